# Events that a decoder can skip, and generated decoders

Status: current.

An event had no length, and a result page holds the receipts of several traders. So one new kind of event stopped every deployed client that read such a page.
A length alone does not suffice: a skipped event takes a sequence number, and an account stream would report the gap as an omission.

| Encoding of events from tag 22 on | Added bytes | Decision |
|---|---|---|
| A length | 1 | No: it breaks the check of sequence numbers |
| A length, and new events take no sequence number | 1 | No: a node could omit them unnoticed |
| A length and a copy of the account stamps | 2, and an estimated 5 for each stamp | No: two copies can disagree |
| A length and the number of stamps, with which the record starts | 2 | Chosen. A `static_assert` enforces the order of the fields |

New reasons and statuses broke decoders in the same way. Their encoding delimits itself, so the Python client decodes them as `"unknown"`.

## One definition

The records were written in C++, in Python and in the checker. Reflection now writes `docs/schema.json` from the C++ records, including the offsets of
the hashed tables, and `tools/schema` renders the Python modules and the tables of the manual from that file. Rendering Python directly from C++ would
have left nothing for a client in another language. The checker keeps its own tables, because it is meant to be independent.
