# A large receipt stopped the Python client's streams and history

Status: current.

The independent, model-run client, exchange and public-reports tests each made one large block: 280,000 events in a receipt, a page over 32 MiB, or
60,000 fills. The client had fixed limits on bytes, events and time, so it dropped every validator at that block, without an end.

Without limits, one faulty endpoint could exhaust the client's memory. They now grow fourfold whenever `f + 1` endpoints have exceeded them.
A stream's idle timeout grows in the same way. Proven pages have no
limit on events, and are decoded lazily. History is requested with `events=false`.

`test_python_large_results.py` scales the limits down, and fails without the fix. The three original cases pass on a node without the bound on a
request's work. Each step of a WebSocket limit costs `f + 1` aborted downloads, and decoding a million events blocks the event loop for seconds.

The first version also raised the limit, to 512 MiB, on the claim of the only endpoint that could serve the block. One false endpoint could then use
that much memory. The byte limit now needs `f + 1` endpoints, or all and at least two. The limit on a list's length, which the byte limit bounds, still grows
on one claim. `test_response_above_the_limit_is_never_read` fails without this. The cost: reading a block of over 32 MiB from a single archive needs
`max_faulty_endpoints=0`, which a warning says.
