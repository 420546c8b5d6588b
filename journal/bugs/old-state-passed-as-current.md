# Old state passed as current

Status: current.

## Problem

Independent, model-run tests showed four ways. A TypeScript subaccount's client started at height 0, so a close missed the position that its parent had just opened. The command line sent and checked no
`min_height`, and left an isolated margin behind. It also checked the age after the first part of a proof, so an endpoint that delayed the others made a market order fill 3.6% from the mark. Python
and TypeScript measured the age at the request. With a slow clock, both accepted states that much older, and Python no longer named the clock when an order expired.

## Fix

A client and its subaccounts share one verifier. All three check the height against the highest verified one, and the age when the last part has arrived. The command line races whole downloads.
A block that is as far ahead of the clock is not current either.

A fixed limit would fail large accounts, and one that grows with the parts can be padded. The first fix added 1 ms for each proven open order. A second independent, model-run test then got 20,000
orders as verified 9 s after their cancel, and could not read 400 positions at 1 Mbit/s. The limit is now fixed. Late orders are current only if a new proof of the account, without orders, has
the same `last_sequence`; the result then has that proof's height. An account that trades during a longer download needs a higher limit.

No small proof shows that positions and prices are unchanged. So the node compresses an account's proof of 128 pages or more: 400 positions and 800 trigger orders take 79 kB instead of 565 kB
(binary: 60 instead of 273), for about 3 ms on a worker. The command line does not accept gzip yet.

## Tests and cost

`test_stale_proofs.py`, and the last two tests of `subaccounts.test.js`. A proof that takes longer than the limit to download now needs a higher limit. TypeScript's first query polls a quorum, as the others' does.
