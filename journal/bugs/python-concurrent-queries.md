# Concurrent Python queries all timed out

Status: current.

The independent, model-run client test gathered `fetch_book` for 400 markets on 40 idle validators. All 400 calls failed, and a cancel beside them expired. 400 streams
without a cursor never started. The client of 0.3.0 took 0.2 s.

Each query now asks `f + 1` endpoints, and nothing limited how many ran at once. The client's own backlog made requests overdue, which widened each query to all endpoints.

Queries now start in order, with about 256 requests in flight. One that lasts 2 s stops counting, so that queries that cannot be answered block no others. One without a result after a third
of `query_timeout_s` asks a single endpoint and is marked unconfirmed: without that, 400 queries of 100 validators on four shared cores took 27 and 30 s, and one failed. Streams share the block times
that their searches need.

On 40 validators the 400 queries take 3.3 s and the cancel 0.4 s. `test_concurrent_queries_share_a_limit_on_requests` and `test_streams_share_the_search_for_their_start` fail without the fix.

The same fallback serves a slow link. At 2 Mbit/s, 34 copies of the market list did not arrive within 30 s. `test_query_takes_one_answer_if_concurrent_downloads_are_too_slow` fails without it.
At first it shared the limit of seven queries, so 121 of 600 still failed at a round trip of 250 ms. It now has its own.

## Bursts were still 25 times slower than in 0.3.0

400 confirmed queries of 100 validators are at least 13,600 requests, and aiohttp takes 0.5 ms for each. No tuning makes that fast. In commit 7b429cf, a query that has waited 1 s for its turn compares two endpoints,
and keeps waiting only if they differ while the state is steady. Taking any two equal answers was rejected, because two false standby endpoints could then outvote a correct first one.

| 400 `fetch_book` calls, three alternating runs | Time, s | Confirmed by 34 | Otherwise from |
|---|---|---|---|
| 0.3.0 | 0.3 to 0.5 | 0 | One endpoint |
| Before | 10.1 to 10.2 | 325 to 362 | One endpoint |
| After | 1.7 to 1.9 | 33 to 49 | Two endpoints |

The books were empty, the 100 validators shared three cores, and the client had a fourth. The cost is that a false first endpoint can falsify more of a burst, marked as unconfirmed, if the second colludes or the state keeps changing.
`None` still needs `f + 1` endpoints, so a burst of queries for absent orders stays slow.

The change was reverted, because it gives up confirmation for speed. Bursts stay slow.
