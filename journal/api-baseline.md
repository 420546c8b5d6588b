# The cost of queries and streams at 250 ms blocks

Status: partly superseded by [responsive-rounds](responsive-rounds.md) and [gateway-cost](gateway-cost.md).

These figures are of release 0.1.0, except those of the history index, which are of 0.2.0. Blocks are now far smaller and more
frequent, so order latency is lower and a stream has more frames.

`bench/gateway/run-measurements` produced them. The setup is four validators and the load generator on one otherwise idle 32-core AMD EPYC virtual machine, over loopback,
with 250 ms blocks, 400 markets, 2 million resting orders, 1 million accounts, and 20,000 orders/s with one signature
each. All queries and subscriptions go to one validator, which also takes its share of the orders. The client is Python
with JSON, so the times include about 0.4 ms of its own. The figures are from three runs.

## Effect on orders

Latency is from submit to verified `committed`, over the whole cluster.

| Meanwhile, at one validator | p50 ms | p99 ms |
|---|---|---|
| Nothing | 654 to 655 | 777 |
| The queries and stream resumes below, one at a time | 654 to 655 | 776 to 777 |
| 10,000 connections resume account streams from cursors up to 40 blocks old | 655 | 777 to 778 |
| 10,000 live connections: each follows an account, and 1,000 also follow a book | 664 to 665 | 815 to 817 |

The live connections receive 10,800 messages/s, which takes 0.27 of a core on the gateway's I/O thread. That thread
writes a block's stream frames in one run, and other clients of the same validator wait for it. All connections
were at one validator; spread them over validators or followers to divide the cost. The 10,000 resuming streams
had all caught up after 11.1 to 11.9 s, including the Python client's time to connect.

## Queries

`{account}` is `/v1/accounts/{key}` of the busiest account, and market 0 is the busiest market. A block holds about 5,000
requests. The median is that of the middle run; the worst is over all runs, of 50 calls each.

| Query | Median ms | Worst ms | KiB |
|---|---|---|---|
| `/v1/status` | 0.4 | 4.2 | 0.7 |
| `/v1/pipeline` | 0.4 | 4.0 | 11 |
| `/v1/genesis` | 0.4 | 2.2 | 96 |
| `/v1/markets` | 1.3 | 9.0 | 137 |
| `/v1/markets/0/book` | 0.6 | 6.0 | 10 |
| `/v1/markets/0/book?depth=10000` | 1.6 | 5.2 | 193 |
| `{account}` | 0.8 | 4.1 | 37 |
| `{account}/positions` | 0.8 | 2.7 | 37 |
| `{account}/orders?limit=1000` | 1.5 | 8.5 | 196 |
| `{account}/orders/{client_order_id}` | 0.6 | 4.3 | 0.2 |
| `/v1/orders/{order_id}` | 0.5 | 3.4 | 0.2 |
| `{account}/fills` | 2.9 | 6.0 | 69 |
| `{account}/fills?limit=1000&proofs=true` | 10.7 | 23.3 | 1,273 |
| `/v1/requests/{request_id}`, before its expiry | 0.6 | 6.2 | 3.3 |
| `/v1/blocks/{height}` | 0.6 | 4.7 | 0.7 |
| `/v1/blocks/{height}/finality` | 0.6 | 3.4 | 1.1 |
| `/v1/blocks/{height}/requests` | 4.4 | 9.1 | 1,185 |
| `/v1/blocks/{height}/results` | 9.0 | 19.3 | 2,201 |
| `/v1/blocks/{height}/results?format=binary` | 1.6 | 3.4 | 270 |

The following queries use the [history index](../docs/history-index.md). They were measured separately, in one run of
`bench/gateway/measure_api.py` on a busy machine, after 25 s at 1,500 orders/s and about 95 blocks a second.

| Query | Median ms | Worst ms |
|---|---|---|
| `/v1/requests/{request_id}`, expired without executing | 1.1 | 3.7 |
| `/v1/orders/{order_id}` of an order with an old fill | 1.6 | 4.0 |
| `{account}/orders/{client_order_id}`, never used | 1.3 | 2.4 |
| `/v1/markets/0/trades` | 2.2 | 4.2 |
| `/v1/markets/0/mark-prices` | 2.5 | 8.9 |

## Streams

A resume covers 240 blocks, which is one minute of the chain.

| Operation | Median ms | Worst ms | KiB |
|---|---|---|---|
| Connect and get the busiest book's snapshot | 2.7 | 8.5 | 193 |
| Resume the busiest account, with proofs | 643 | 773 | 195,249 |
| Resume a quiet account | 275 | 287 | 11 to 346 |
| Resume the busiest book | 300 | 313 | 2,609 |
| Resume all trades | 441 | 473 | 56,109 |

Reading and decoding the history takes about 1.1 ms per block. Subscriptions that resume together share that work.
