# Old state passed as current

Status: current.

## Problem

Independent, model-run tests showed four ways. A TypeScript subaccount's client started at height 0, so a close missed the position that its parent had just opened. The command line sent and checked no
`min_height`, and left an isolated margin behind. It also checked the age after the first part of a proof, so an endpoint that delayed the others made a market order fill 3.6% from the mark. Python
and TypeScript measured the age at the request. With a slow clock, both accepted states that much older, and Python no longer named the clock when an order expired.

## Fix

A client and its subaccounts share one verifier. All three check the height against the highest verified one, and the age when the last part has arrived. The command line races whole downloads.
A block that is as far ahead of the clock is not current either.

A fixed limit would fail large accounts, and one that grows with the parts can be padded. So it grows by 1 ms for each proven open order, while the age at the request keeps the plain limit.

## Tests and cost

`test_stale_proofs.py`, and the last two tests of `subaccounts.test.js`. A proof that takes longer than the limit to download now needs a higher limit. TypeScript's first query polls a quorum, as the others' does.
