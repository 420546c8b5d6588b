# Subscribers pull blocks from a log

**Problem.** 6,000 connections with ten busy books each, all within the limits, stopped a validator's API for every client at 20,000 orders/s, and its memory grew by 21 MiB/s.
Each commit appended to the backlog of every matching subscription, outside the fair scheduler. That took longer than the 5 ms between blocks, and commits were posted to the I/O thread without a limit.

| Option | Result |
|---|---|
| Lower `max_subscriptions` | Not built. The cost depends on how busy the streams are, and 100,000 quiet ones are cheap. |
| Let storage wait for the gateway | Not built. Subscribers could then slow a voter. |
| Run the fan-out in scheduler steps | Not built. The work per block stays the same, so its queue still grows. |
| **One shared log, which each connection reads in its own share** | A commit wakes only idle connections, and a connection becomes idle only through a step that it has paid for. The log also replaces each resuming subscription's list of deferred blocks. |

The frames of a history scan were also sent outside the scheduler, to up to 1,024 subscriptions at once. They now go in the steps of the scan's owner, and the next scan waits for them.

The inbox cannot drop single commits or block its sender. But the gateway already handles a jump of the state after a snapshot, so an overflowing inbox turns its commits into such a jump.

**Result.** In the same scenario, with four validators, the load generator and the subscribers on three shared cores, each order of another address committed and `/livez` answered. Memory grew by 0.8 to 1.0 MiB/s over 20 s in four runs; longer runs were not made.
The subscribers ask for about 12 million frames a second, so they fall behind.

**Cost.** While anyone subscribes, the log retains up to 512 blocks or 16 MiB of results, with their decoded content and cached frames. The frame cache now counts certificates too, which are most of a proven frame with 100 validators.
