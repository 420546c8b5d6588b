# A false endpoint omitted status changes, prices or part of a block

Status: replaced by [python-verified-reads.md](../python-verified-reads.md).

The independent, model-run client test emptied the frame of a status change, and that of a price in the stream of all markets. No [audit](python-stream-audits.md) noticed, because audits compared the heights
in history queries, and no query lists those events.

| Option | Verdict |
|---|---|
| Compare each market's current status | It misses a pause that has ended, and the stream does not know the initial status |
| Keep copies of the stream open on `f` further endpoints | An idle copy reports its height only every 2 s, so each audit would wait that long |
| Replay the unaudited heights from further endpoints, without proofs | Chosen. A replay ends at once at the committed height, and needs no change to nodes |

Reading the audit's code found three more bugs.

| Bug | Fix |
|---|---|
| A proof can lack some of a block's pages, which equal heights do not show. Price events are numbered by position, so reading such a block again would repeat one event and lose another | Audits compare counts, and a block that is read again is matched by content. A trade audit replays only if its page of history leaves the count in doubt |
| An endpoint omitted an event and disconnected, and the audit demoted its correct successor | An endpoint is blamed only if it delivered all audited heights. Otherwise the stream only rewinds |
| If no other endpoint answered, the stream's own endpoint confirmed it | The heights stay unaudited |

The independent, model-run test of followers found a fourth: a correct endpoint that was one block behind answered a trade audit with `not_found`, and was demoted. The audit now waits for it.

`test_false_endpoint_cannot_omit_a_status_change`, `test_false_endpoint_cannot_omit_a_price[all_markets]`, `test_audit_waits_for_an_endpoint_that_is_below_its_cursor` and the tests in `test_python_omissions.py` fail without the fixes.

## Cost

A false endpoint can end a price stream with `StreamError`, as it can one market's trade stream. Yielding the omitted event late was rejected, because events would be out of order.

The table has the client's CPU in cores, from one run of 40 s with both versions side by side, on loopback, with 400 markets and about 45 price events a second.

| Streams | 4 validators, before | After | 31 validators, before | After |
|---|---|---|---|---|
| The prices of all markets | 0.010 | 0.012 | 0.014 | 0.027 |
| 400 streams of one market's prices | 0.062 | 0.063 | 0.068 | 0.064 |

A node scans the audited blocks for each replay. With `furrow bench --rate 100000`, one stream of all markets took 0.006 cores of the auditing node's scan thread in each of three runs, and none before.

## What remains

An audit covers the latest 1,000 blocks with events, or 1,000 fills. From 1,000 fills between two audits, it does not detect a missing page.
