# Paging by time for ccxt

ccxt programs ask for the first `limit` rows from `since`, and continue one millisecond after the last. Nodes list from the latest row, by cursor. The class bridged that by reading all
rows back to `since` and cutting. It lost 20 of 120 fills of one block, and a download took quadratic time.

## Where a page ends

| Option | Result |
|---|---|
| Exactly `limit` rows | Loses the rest of the last block |
| End before the block that does not fit | Many loops stop at a short page, and a block above `limit` still does not fit |
| Continue from a trade id | Only for programs written for this class |
| **End after that block** | Loses nothing in either direction. A page can exceed `limit`, like the node's own |

## Where a page starts

A `start_ms` for trades would be a new parameter, which nodes of 0.5.0 refuse. So the client searches.

- Statements and candles take a time range. `iterateAscending` reads the latest rows of a range, and bisects the rest, earlier half first. The first of 100,000 rows takes under 3,000 row reads.
- Proven trades link only backwards. Bisecting with proven pages would verify 32 certificates at each step. The unverified list of heights and times costs no signature, so it chooses where to
  enter the chain, and the proofs then show that nothing down to `since` is missing. The first of 400 trades takes 4 requests instead of 14.
- An account's cursor must be the height of one of its fills, so that list is read linearly, at 1,000 fills a request. [An instance keeps it](bugs/ccxt-trade-download-was-quadratic.md).

Bisection has a trap: on a pruning node, a range that lies before a new account's first event is unavailable, although the whole range is not. So such a failure repeats the read in one piece.

## Pruned history

When the previous block of the chain is pruned, its time is unknown. A proven header between it and `since` shows that it is outside the range, and a bisection of the heights finds one.
Otherwise the call is refused as `OperationRejected`; programs retry `ExchangeNotAvailable` for ever. Without `since`, the retained rows are the latest page, unless there are none. A program takes a short page as the end, so its rows have `info.isPageComplete: false`.

A list of orders is ordered by placement, and so lacks an order whose placement every endpoint has pruned, even if it closed later. No client can do better: the state has no placement time, so such a row has no position in a page.
No answer is wrong. The omitted orders are older than every listed one, a page that reaches them is marked, a `since` that reaches them is refused, and `fetchOpenOrders` still lists the open ones.
