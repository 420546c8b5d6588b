# Old certificates got orders accepted without a quorum

**Found by** `tests/process/soak.py` with 100 validators on one machine, whose checker saw an order accepted 1.5 s into a quorum loss.

**How it showed.** On four real processes: validator 0 is paused, the others 0.5 s later, and validator 0 resumes after another 1.2 s. It accepted orders until 1.9 s into the loss. The soak itself was not repeated, so this cause is inferred for it.

**Cause.** A validator accepts orders for 850 ms after it *reads* a certificate. After a pause it reads those that waited in its sockets. The links count their silence in ticks, so they stayed up too.
The mempool also kept the health from before the pause until consensus had run.

**Fix.** Consensus wakes at least every 100 ms. A certificate that it reads just after a late wakeup counts as old as the pause, and the mempool holds submissions after its own pause until consensus reports again. They are then accepted with the next fresh certificate, or refused.
One `PauseDetector` now serves this rule, the view timer and the hand-over.

**Test.** `QuorumLossTest.CertificatesThatWaitedDuringAPauseGetNoOrderAccepted`.

**Cost.** After a pause of over 850 ms, submissions wait for up to 250 ms and one block. An idle validator has up to ten more wakeups a second.
A validator that falls behind in reading without any late wakeup is not covered; only the block's time shows that, and clocks may differ by 2 s.
