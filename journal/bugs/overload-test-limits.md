# Two limits of the overload tests were not met

Status: current.

**Found by** a model-run review of checks that had been loosened after failing.

## 95% of the execution capacity

`SlowExecutionTest` passed or failed with its seed, because it counted whole blocks of about 2,000 orders in 3 s. Counting from the first commit in the interval to the last looked better, at 38,600/s, but an independent, model-run
review showed that it ignores a stall at either end. The test now counts from the last commit before the interval to the first after it.

| Block limit; target delay | Seeds | At 110% of 40,000/s | At 200% |
|---|---|---|---|
| A quarter of the window; 220 ms, as released | 12 | 36,770 to 38,776 | 37,395 to 38,713 |
| A fifth; 220 ms | 12 | 36,955 to 38,978 | 37,714 to 38,372 |
| A third; 220 ms | 6 | 36,656 to 38,611 | 36,362 to 37,620 |
| A quarter; 260 ms | 6 | 37,228 to 38,740, with a p99 above 500 ms | 38,009 to 38,249 |

No setting reached 38,000 on every seed. A trace showed blocks in groups of three, with an idle round between groups. The cause was the simulator's cost model: the executor paid for all queued blocks before it
hashed or committed the first. The real executor takes 512 actions at a time, and reads its inbox between steps. The simulator now delays a large block by its cost and lets results and commits pass.
That gave 37,793 to 38,357 on six seeds, and the test requires 95% again. Of those 12 cases, one missed that and one had a p99 of 502 ms, both on other seeds than the test's. The node is unchanged.

A block limit of two ninths passed all 12, at 38,363 to 38,525. It was undone, because on disks that allow 10,000 orders/s it committed 6,300 to 7,800 on 15 seeds. A quarter commits over 8,200 on 11 of them, and as little on the other four.

## A steady delay of 500 ms

`RefusesNothingAtASteadyDelayAboveTheTarget` had its stall cut to 320 ms. With 500 ms, at a load of exactly the capacity, the window refused 162 of 10,000 requests, because the stall stays in the ratio of the offered and committed rates for a while.
Holding the window while the recent commit rate matches the load refused as many, and raised the p99 at 110% from 410 ms to as much as 752. It was undone.

**Fix.** Until a request is refused, the narrowing window stays a quarter above the lowest backlog. A steady backlog never reaches that, and an overload does. The test has its 500 ms again.
A refusal for the author's quota now counts as one too, because the quota can stop the backlog below the window.
