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

A timer for responses in flight was rejected, because no timeout fits both a lossy link and a lost response. Resetting a slow link would drop the backlog, but could keep a
large message from ever arriving.

## Tests and limits

`FetchingTest.RepeatedRequestGetsNoCopyOfABatchInFlight` and `SocketTunerTest`. Real packet loss needs root, so CI tests the condition for the switch, but not its effect.
Where the kernel does not permit BBR, the second row applies; the node logs that at its start. A fetch can still get one copy from each peer that it asks.
