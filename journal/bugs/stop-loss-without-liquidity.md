# A stop-loss that met no liquidity was gone

Status: current.

## Problem

The manual admitted it. The stop-loss fired into an empty book, and the position stayed open without one.

## Cause

Only a remainder that the loss budget blocked was armed again.

## Fix

In rules version 6, any reduce-only trigger order of which nothing rests is armed again for its remainder, one tick beyond the mark price. The action that this costs may use the overdraft.

The first fix still dropped the order once both were spent, which a stolen key can bring about. An independent, model-run review noticed that. An unpaid retry is now armed 0.5% further, so a fall of 10% gives an order
20 free firings. At one tick it would get one for each new low, and such orders could take the stage's budget from all others.

| Option | Verdict |
|---|---|
| Arm it at its old price | It fires in every block, and uses up the allowance in seconds |
| Fire only when the book has a crossing order | Orders that cannot fire stay at the head of the queue, so each block's work has no bound |
| Let the remainder rest | The price moves away from it, which is when it is needed |
| One tick further | Chosen. Each further loss causes a retry, and a constant price none |

## Tests and cost

`TriggerOrderTest.StopLossWithoutLiquidityStaysArmedForWhatItDidNotClose`, `StopLossIsArmedAgainWithoutAllowanceButNotOnceItRests` and `StopLossOutlastsTheAllowanceAndTheOverdraft`.

Each retry takes one action. If the price stays constant or recovers, the position stays open, with its stop-loss armed.
