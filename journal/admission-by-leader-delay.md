# The admission window against additive increase and multiplicative decrease

Status: current. It amends [admission-window](admission-window.md).

## Problem

On a wide-area network with a slow needed voter, accepted orders took up to 32 s. The window could not tell slow leaders from overload, so it held 48 round times of the usual load, and guessed about leaders with five constants.

## Options

The simple control kept each author's fixed quota. It halved the window when a request that was accepted since the last decrease exceeded an age, and otherwise added a quarter of the usual load per second.
It was a one-line experiment and is not in the history. Its parameters were not tuned further. The kept window tolerates 3 s, plus the time in which the chain waited for proposals, which
[vote broadcasts](two-deadlines.md) make observable. Simulated, one seed each:

| | Halving at one target delay | At four | Kept window |
|---|---|---|---|
| Failures among 22 overload tests | 10 | 12, one by exceeding an expected failure | 0 |
| Twice the execution capacity: committed; p99 | 98%; 432 ms | 92%; 1,569 ms | 96%; 478 ms |
| Three times the disks' capacity | 84%; 572 ms | Oscillates; 1,874 ms | 98%; 854 ms |
| One leader delays each proposal by 540 ms: refused | 87% | 66% | 0 |
| The same after a burst | 93% | 88% | 0; before, 94% |
| Distant censors: refused | 29% | 0 | 0 |
| A needed wide-area voter falls below the load: committed; p99 | 46%; 3.3 s | 78%; 8.6 s | 79%; 7.9 s |
| Links fall to a tenth of the load: expired orders | 708 | 5,510 | 5,518 |

Early halving is better when capacity falls, but lets one faulty leader get most orders refused. Halving on an age without the leaders' delays was not tried, and may get both.

## Details

- **The delay alone was not enough.** 0.1 to 1.1% were refused under a slow leader until that time also stopped the narrowing and the peak's decay.
- **Leaving the delay out of the commit rate** was rejected on paper: a slow leader would then inflate the capacity sevenfold.
- **A lagging validator** that missed the block with one of its batches counted that batch as a backlog until it expired. With 40% of its proposals lost, it refused 46% of its orders; with its peers'
  `CommittedBatches`, none. That this caused the refusals on real machines is inferred.

## What remains

When capacity falls below the load on a wide-area network, the first orders take up to 9 s, because the feedback is as slow as the commits. A machine whose mempool thread is saturated accepts orders that then expire.
