# Limits on the queues between threads

Status: current. [network.md](../docs/network.md#queues-between-threads) has the table.

**Problem.** The rule was that every sender bounds its own outstanding work. Reading the senders with the question "what if the receiver's
thread stops?" showed that it held for requests, which are answered, and not for one-way messages. None of these was observed in a run.

| Queue | Growth while its thread is stalled | Policy |
|---|---|---|
| `PrepareBatch` to the executor, `StoreBatch` to the log writer | The chain's data rate | Both are hints, and are dropped above 128 MiB. The message that ends an admitted deferral always passes, because execution would otherwise wait for it forever. |
| Frames to a lane's thread | Everything that the node sends. The send limits were enforced by that same thread. | Dropped above the total limit. A live link promises order without loss, so their links close. |
| Notifications: commits, link changes, round trips, pruning | A few messages per block | The process aborts at 262,144. |

**Rejected for notifications.** Blocking the sender lets a background thread stop consensus. Keeping only the latest of each type fits some, but not link changes or the
mempool's commits, so a hard limit is needed anyway. An orderly stop joins the stalled thread and never ends. Peers' messages and clients' requests have their own
limits and do not count, and so do [submitted changes](bugs/changes-displaced-each-other.md). Link changes do count: 33 peers that reconnect as often as they may shorten the ten minutes of a stalled thread to three.

**Tests.** `InboxLimitTest`, `InboxLimitDeathTest` and `DeliveryTest.StalledLaneThread*` are new. The other limits have `ComponentRunnerTest.HoldsALease*`,
`RecoveryTest.AStalledDisk*`, `CatchUpTest.Stalled*`, `ShadowChainTest.WaitsForASlowHasher`, `RequestTest.LimitsPreparedBatches*` and `TracerTest.Drops*`.

**Not solved.** New connections for a stalled lane's thread are limited only by the rate of new links and the open file limit.
