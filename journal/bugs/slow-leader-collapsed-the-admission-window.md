# One slow leader collapsed the admission window

**Found** in the metrics of the independent, model-run test of misattributed batches: validators refused orders while the faulty leader delayed its proposals. In the simulator, one leader of four that inflated its round trip and
delayed each proposal by 400 ms got 90% of 20,000 orders/s refused, for as long as it went on.

**Cause.** The window is the commit rate times a delay of at most 2.5 target delays, once requests are refused. If the latency exceeds that for a reason other than the load, less is admitted, the commit rate falls, and so does the window:
from 3 MB to its minimum of 128 KiB in 10 s.

**Fix.** An overload empties the queue only through refusals, whereas the honest terms between slow ones do. For 5 s after the offered load has committed without a queue or a recent refusal, the window holds 5 s of it, up to the usual load.

**Test.** `OverloadTest.LeaderThatDelaysEachProposalGetsNoOrderOfTheDailyLoadRefused`.

**Cost.** If execution or disks suddenly fall below a load that they carried, refusals start after up to 5 s instead of 1 to 2 s, so more of those orders expire. Slow links and checkers have their own signals.

**Failed attempt.** Counting an empty queue after refusals too cut the refusals at 40,000 orders/s from 65% to 18%. But overloaded disks also empty their queue now and then, and their p99 rose from under 1 s to 5 s.
`DailyLoadOnDisksThatAllowHalfOfIt` guards against that.

**Above the usual load.** That rule ended at 1.5 times the usual load, because a delay there is more often an overload. But an overload starts with a rise of the load or with slightly longer rounds, and a slow leader with an
overdue proposal at an unchanged load. In that case the window now holds 5 s of any carried load, at the same cost. `...DoesNotCollapseTheWindowAboveTheUsualLoad` was the expected failure.

**Remaining.** Once refusals have begun, after a burst or 5 s of slow leaders in a row, the window can still collapse while such leaders go on: to a tenth of the load in `...DoesNotProlongTheRefusalsOfABurst`, the expected failure.
Leaving the wait for proposals out of the commit rate was rejected on paper: a fast validator also waits while the quorum is overloaded, and would keep 5 s of orders queued.
