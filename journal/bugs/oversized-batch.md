# A certified batch that nobody served

Status: current.

## Problem

The independent, model-run consensus test had one leader propose a batch of 4.1 MB, hide it from f validators and exit. The chain halted, also after a restart of
all. Voters limited only the block's size. The server took a batch's size from a token bucket of a second's share of the uplink, 0.95 MB at 100 validators, so a
larger batch never left.

## Fix

Either half ends the halt, and both are needed. A proposal's batch is limited to 256 KiB, which sync and the message limit assume too. The server checks each limit
before it adds a cost, so it serves whatever it holds, and sends a large batch alone. A chain of 0.3.0 that had halted this way committed 0.8 s after the upgrade.

The other limits were compared too; docs/consensus.md has the table. A request for many digests could be starved by small ones, and a burst of responses could
exceed a small `network.max_bulk_queue_bytes` and close the link. Both are fixed. A response number inside `BatchResponse` was rejected, because the largest batch of an old
block would no longer fit one message.

## Tests and cost

`StrategyTest.AnOversizedBatchGetsNoVote`, `FetchingTest.ServesAStoredBatchOfAnySizeWithinTheMessageLimit`, and the planted bug `oversized_batch_is_never_served`, which the random
adversary finds. Honest validators never made larger batches, so there is no cost.
