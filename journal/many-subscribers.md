# 10,000 book subscribers on one node

Status: current. The target of 100 ms at p99 is not met: four runs on 32 idle cores gave 100 to 134 ms.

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

## Catching up after a pause

After a pause of 4 s the streams took over 10 s to become current. That was blamed on the busy machine, but on 32 idle cores all 20,000 were still late after 20 s.
The node commits the missed blocks at once, and a commit of over 256 blocks sends every subscription to the history. A timeline of the gateway's metrics showed three causes.

| Cause | Change |
|---|---|
| Each connection queues a scan, and other connections' scans serve it first. Its empty job still made a round trip to the scan thread, 1,200 a second, and the real ones waited behind those. | An empty job ends at once, and a summed scan reads eight times as many blocks. |
| Reading one block of the long commit decoded all of its blocks. | The last two long commits stay decoded. |
| The cache of sums was cleared with each block, and a sum of 2,048 changes ended wherever its start led. Once the cursors had scattered, each turn built its own sum and the round grew until the log overtook everyone. No pause is needed to enter that state. | Long sums are reused while they cover half of the lag, and full ones end at aligned blocks, so cursors converge. |

These runs had 200,000 or 400,000 resting orders, on 12 vCPUs that other jobs shared. Old and new alternated.

| Build | Time until every stream is under 0.5 s old, in each run |
|---|---|
| Before | 18.8 s. In two further runs the streams fell behind for good before the pause. |
| The first two changes | Over 20 s. The scans ended within 5 s instead of 13, and the third cause remained. |
| All three | 2.7 s and 3.2 s. At a load average of 90, a third run did not finish subscribing within its 70 s. |

On 32 idle cores with 2 million resting orders, three runs with all changes took 1.9 to 2.0 s.

A subscription used to get sums from the history whenever the log had overtaken it, even as the only one, which the checker reported after restarts. It now gets them only
while 16 connections wait for a scan or the I/O thread is congested.

## What remains

Several I/O threads would divide the round, but the tracker and the fair queues rely on having one. Followers divide it without that.
