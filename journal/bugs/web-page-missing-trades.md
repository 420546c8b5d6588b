# The web page was green while it was wrong

Status: fixed. Found by an independent, model-run test.

## How it showed

After an outage, Recent trades had a gap or said that there were none. Selected bids stayed under another market's name. Rates were five times too high just after a catch-up.

## Cause

The page read one page of trades and ignored `next_cursor` and errors. Selected content is not redrawn. The node divided the blocks of its remaining backlog by the short time in which it committed them.

## Fix

The page follows the cursor until it has 50 trades or reaches heights that it has covered. Until then, or if the node lacks those blocks, it says that the list is incomplete. A change of market or chain ends the selection. The rates count only blocks whose own times lie within the window.

## Tests

The tests of a later page, of incomplete trades and of the previous market in `tests/process/test_web_page.py`, and `PipelineMonitorTest.RatesExcludeABacklogThatIsOlderThanTheWindow`.

## Cost

Opening a market with few trades searches its whole history once, and every 5 s on a node that lacks some of it.

The outage test failed once in CI. After a reconnection within 3.5 s, the page was green between the answers to its book and trade subscriptions, because
a search from before the outage still counted as recent. That now counts only while the page polls, and the test has a case that delays the trades.
