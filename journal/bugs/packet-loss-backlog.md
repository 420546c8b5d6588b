# Ten seconds without a commit after packet loss

Status: current.

## Problem

The independent, model-run cluster test dropped 2% of the packets for 15 s, at round trips of 100 ms and 20,000 orders/s. No new order committed for 10 to 14 s afterwards. Every retry of a
fetch queued another copy of its batches.

## Steps

| Change | Time until a new order commits | Peak of the send queues |
|---|---|---|
| None | 10 to 14 s | 16 to 78 MiB |
| A request counts the responses received, and the server skips the batches of later ones | 9.7 and 10.0 s | 1.7 and 3.9 MiB |
| The same with BBR on every socket | 0.8 s | 0 |
| The same, but a bulk connection switches to BBR only once loss limits it (chosen) | 0.5 to 0.6 s | 0 to 2 MiB |

The copies were thus only half of the cause. CUBIC carried about a fifth of the load during the loss, so over 1 MB of accepted requests waited in each socket's buffer, and its window took 8 s to grow back.
Requests must commit in order, so nothing may overtake that backlog. BBR keeps the full load committing during the loss.

A timer for responses in flight was rejected, because no timeout fits both a lossy link and a lost response.

The first version checked for loss only before a write, so one large sync response stayed on CUBIC with a window of two segments; a heal after 30% loss took 6.8 s. A timer now checks every 100 ms while 16 KiB are queued.

Without BBR the second row still applied (9.5 s). The link is now replaced, which restarts slow start: 2.9, 3.3 and 3.6 s. An unconditional version reset 29 links in one run with 1 s
without a retransmission as the end of the loss, and 18 with 1.5 s. A link is kept if its round trip has grown, which shows a full path, or until it has delivered as much as its largest message.

## Tests and cost

`FetchingTest.RepeatedRequestGetsNoCopyOfABatchInFlight`, `SocketTunerTest`, `LossMonitorTest`, and `PacketLossTest`, which drops real packets and is skipped without root.
Without BBR, links can also be replaced while the loss lasts, and orders are then briefly refused as `no_quorum`. A fetch can still get one copy from each peer that it asks.
