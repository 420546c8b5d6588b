# One false endpoint falsified a streamed book, or hid one market's trades

Status: replaced by [python-verified-reads.md](../python-verified-reads.md).

The independent, model-run client test added a level to a book snapshot, and emptied the frames of one market's trade stream. The client yielded both
without an error, for as long as the stream lasted. Neither a book nor the absence of a fill has a proof.

## Options

Prevention needs `f + 1` copies of each stream, and each update must wait for the slowest. Only the cost of the copies was measured, with one client
per endpoint; no comparison of them was built. The table has the client's CPU in cores, as the range of three runs of 45 s. There were four validators
on loopback, 400 markets and about 100 fills/s in one of them. All processes shared four cores of a loaded machine.

| Streams | One endpoint | Audits | Four copies |
|---|---|---|---|
| The book and the trades of the busy market | 0.10 | 0.10 to 0.11 | 0.27 to 0.28 |
| Those of 400 markets | 0.15 to 0.16 | 0.18 to 0.23 | 0.79 to 0.80 |

By extrapolation, the 34 copies of a network of 100 validators exceed the one core of a Python process even for one market. So the client audits instead:
it compares the stream with queries of `f + 1` endpoints every 2 s, within a fixed budget of requests. Updates whose latency matters little wait for their audit:
the first book from an endpoint, which took 28 to 36 ms instead of 12 to 16, and trade updates without events.

An endpoint is left only if `f + 1` contradict it, so false endpoints cannot move a stream. A book is compared at the height of each answer. Levels
in a conflated frame that spans that height are skipped, or correct endpoints would contradict each other.

## Tests, and what remains

In `test_python_audits.py`, `test_false_endpoint_cannot_add_a_level_to_a_streamed_book` and `test_false_endpoint_cannot_omit_a_fill_of_one_market` fail
without the fix. Audits detect most false content only after it was yielded, and only if it lasts. Two tests are expected to fail: a false book change is
yielded, and a fill is yielded before an earlier omission shows. [python-price-stream-audits.md](python-price-stream-audits.md) covers price streams.

Holding each fill until its audit was built and dropped. With 16 streams on 100 validators that shared three cores, the median fill came 64 to 75 ms after its taker's result instead of
-11 to 11 ms, in three runs without any fault. That more than doubles a 47 ms latency, and beyond 16 streams the audits are seconds apart. No cheaper check exists: a stream with an omitted block is identical
to a correct stream of a market without that fill, until another endpoint or the block's other results are read. The stream of all markets has no such gap.

The independent, model-run client test kept a false bid by changing it by one lot in every conflated frame, whose prices the audit ignored. The first fix counted a quantity that matched neither end of the frame
if two consecutive audits found it. That missed a level whose true quantity kept changing, and accused a correct endpoint whenever a quantity recurred, which on a loaded machine failed 26 of 100 runs of
`test_audits_accept_a_correct_endpoint_despite_a_false_one[200]`. The audit now [replays](python-price-stream-audits.md) the other endpoint's changes up to the end of the frame, and compares exactly.
That costs a temporary connection for each comparison whose books differ within a frame. `test_audit_compares_a_conflated_frame_at_its_last_height` and
`test_audit_detects_a_false_quantity_of_a_level_that_keeps_changing` fail without it. `test_audits_accept_a_correct_endpoint_despite_a_false_one` also timed out in 2 of 96 overloaded runs, because an overdue order had demoted its false endpoint; it now fixes the ranking.

The same test found that a silent standby raised an idle trade stream's `age_s` to 3.1 s, the documented sign of a failure, because each update waited 0.5 s
for its audit. The wait now ends at an age of 2.75 s; the maximum in three runs was 2.76 s. `test_update_waits_for_its_audit_only_until_the_maximum_age` fails
without the fix.

One soak of 0.3.0 saw 1,853 of 1,854 fills in a trade stream behind a liar, and kept no details. Four runs behind `furrow-liar`, at 1 to 50% of lies, did not reproduce it: the streams of all markets, of one market
and of the account each had all 2,000 fills. An omission from one market's stream would explain it, and the audits now find those.
