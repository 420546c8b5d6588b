# Goodput falls under overload if the capacity is far below the usual load

Status: open.

**Found by** an independent, model-run test with the clients' order lifetime of 3 s, whose script was lost. In the simulator, these runs had 24 to 40 s of overload and one seed each:

| Network | Limit, orders/s | Offered | Result |
|---|---|---|---|
| Local | Execution, 2,000 and 8,000; signatures, 2,000 and 4,000 | 3 to 5 times | None expired |
| Wide-area, `usual_load_bytes_per_s` a fifth of the default | Execution, 4,000 and 8,000 | 5 times | None expired; at least 85% of the capacity |
| Wide-area | Execution, 4,000 | 5 times | Goodput falls to 175 to 384/s, and recovers after 25 s |
| Wide-area | Signatures, 4,000 | 5 times | 400 to 1,600/s for all 32 s, and most accepted orders expire |

**Cause.** Until a request is late, the window holds 3 s of `mempool.usual_load_bytes_per_s`. At a fifth of that rate, blocks take seconds to execute, the chain reports stalls, and later orders expire behind them.
The short lifetime is not the cause: with 20 s, the third case committed under 1,000/s for all 32 s. Why the fourth case does not recover is unknown.

**Tried.** Refusing orders while the validator's oldest request is older than a threshold. Four validators in the third case, seeds 1 and 2:

| Threshold | 24 s of overload: committed/s | Expired | Burst of 2 s: refused | Expired |
|---|---|---|---|---|
| None | 2,120 and 3,569 | 13,464 and 5,797 | 5.6 and 12.2% | 0 and 578 |
| The lifetime | 2,165 and 3,720 | 11,548 and 5,797 | 5.6 and 12.2% | 0 and 592 |
| Half of it | 3,910 and 3,930 | 0 and 0 | 14.9 and 19.2% | 0 and 0 |

The first changes little, because the backlog is admitted before any request is that old. The second cures the collapse, but refuses 7 to 9% more of a burst, most of which would have committed.
Faulty leaders also cause that age, so they could get the daily load refused. Neither was kept.

**Test.** `OverloadTest.GoodputHoldsFarBelowTheUsualLoad` is an expected failure, and bounds the third case.
