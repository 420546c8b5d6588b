# 10,000 book subscribers on one node

Status: current. The target of 100 ms at p99 is not met.

## Problem

With a frame for each subscription and block, 10,000 connections that follow two busy books need 4 million frames a second. The I/O thread
manages a few hundred thousand. The subscribers fell out of the block log and into history scans, from which they never returned.

## Method

`measure_subscribers` opens 9,999 binary connections to one of four local validators, each following the two busiest books. The delay of each subscription and
commit runs from that commit's arrival at a single subscriber of another validator. Validators, load and readers shared 9 vCPUs of a
virtual machine that other work kept at a load average of 30 to 130, so the I/O thread had only 0.3 to 0.7 of a core. Each row is one run, at 10,000 or 20,000
orders/s and about 180 blocks/s, and includes the rows above it.

## Options

| Change | Result |
|---|---|
| None | After 50 s, 12,085 of 19,998 subscriptions were open, and 6,698 had been overtaken. |
| Shared sums, `send` on four threads, and going live from the log after a snapshot | 95% of the deliveries arrived; p50 174 ms. In another run 82% did, at 33 µs of the I/O thread per turn. |
| A turn that sends a sum costs a fixed 500 µs in the fair queue | 9 µs per turn; p50 133 ms; 95% |
| A scan's frames go out in each receiver's own share, 16 scans at a time; subscriptions share snapshots | All arrived. p50 89 and 87 ms, p99 235 and 578 ms, at 0.63 and 0.69 of a core. The set-up fell from 70 s to 19. |
| Scans send sums too | No effect while nothing is overtaken. By calculation, 20,000 overtaken subscriptions otherwise need four times the I/O thread. |

Three later runs of the whole gave a p50 of 89, 68 and 162 ms, and a p99 of 277, 162 and 987 ms. The measured processes themselves saturate the 9 vCPUs.

**The fixed cost.** The fair queue charged each turn its duration. A turn that built a sum took 20 times as long as those that reused it, and so its connection skipped 20
rounds and was overtaken. A first version gave every step a minimum cost, but an order then waits a whole round behind the subscribers. With the minimum on
summed turns alone, orders and queries overtake them.

**Scans.** A scan's owner used to send the frames of all 1,024 receivers in its own share, which under congestion is one receiver per round.

## Roofline

The delay is between zero and one round of 10,000 turns, so 100 ms allows 9 µs per turn and 110,000 `send` calls a second. A turn takes 7.5 µs, and a `send` over loopback 9 µs,
so the target needs a whole core for the I/O thread and one for the writers, with no margin. The profile is flat: a turn misses the cache in about 20 objects, of which the fair
queue's take a fifth.

## What remains

- On a saturated machine, where the I/O thread had a quarter of a core and the scan thread a tenth, a pause of 4 s sent all subscriptions to the history, and they had not
  returned after 15 s. With most of a core, 88% of the deliveries arrived in time to be counted, and 4,900 subscriptions were overtaken
  again at the log's oldest block. With a log of 2,048 blocks instead of 512, none was overtaken twice and all arrived, but the return still takes over 10 s.
- Several I/O threads would divide the round, but the tracker and the fair queues rely on having one. Followers divide it without that.
