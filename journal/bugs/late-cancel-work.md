# Late cancel-alls made a block take seconds

Status: current.

## Problem

A [late cancel-all](order-after-its-cancel.md) visited its whole scope to find the orders that were sent before it. A model-run reading of the code noted that the block's work did not include those visits.
Each took about 200 ns, and a full allowance paid for 16 million. So an account with $1.1 million could stop execution for 3 s with one request.

The visits also caused two wrong answers. A cancel without the allowance for them covered the later orders too. So did one beyond its work limit, because it marked a range of order ids.

## Options

| Option | Verdict |
|---|---|
| Take the visits from a pool of the block | Other accounts could empty it, and the cancel would then cover the later orders. Not built |
| Index all orders by session and number | The key exceeds an index entry's 96 bits, and each order would pay for it. Not built |
| Store the cancel as a condition, and scan the scope in later blocks | Chosen |

## Fix

A late cancel-all stops after 32 exempt orders. Its scan makes the other earlier orders unfillable at once, and the timed cancels remove them.
A second cancel joins the scan without restarting it, or repeated cancels could keep unfillable orders in the book. Visits have their own budget, so they take nothing from expiries or liquidations.

These are the execution times of one block, in one process on a shared machine with a load of 45 to 80 on 32 cores. All orders are exempt.

| Accounts | Orders of each | Late cancel-alls of each | Before | After |
|---|---|---|---|---|
| 1 | 1,000,000 | 16 | 4.0, 3.7 and 3.4 s | Under 1 ms in all three |
| 4 | 1,000,000 | 16 | 12.1 s | Under 1 ms |
| 1,000 | 1,000 | 48 | 0.88 s, and later orders are cancelled | 0.18 s |
| 2,300 | 250 | 256 | 2.2 s, and later orders are cancelled | 2.0, 2.9 and 2.0 s |

The last row is a block of nearly `max_block_actions`, at 3 to 5 µs for each action. The time is now proportional to the actions, whatever the size of their scopes.

The cost: earlier orders behind 32 later ones keep their margin until the scan reaches them, at up to 200,000 visits a second for all accounts. `remaining_order_count` is then only an upper bound.
A scan takes 80 bytes. While one exists, each step of matching and each resting order of an ordered session makes two more index lookups.

## Regressions of the first version

The independent, model-run retest found four bugs in commit 589665f.

| How it showed | Cause | Fix |
|---|---|---|
| A quote after a late cancel-all was rejected as a duplicate | The covered order kept its id | An accepted order replaces a covered or marked one with its id. Removing that one first would let a rejected action change the book |
| Another account kept a cancelled order's margin reserved for 20 s | Each scope had a turn, so an account with 400 markets took 400 of 401 | Accounts take turns, and each rotates its scopes with a cursor of 4 bytes. Always taking its first scope would let a renewed scan starve the others |
| A covered order filled after another trade key's late cancel | The scan kept the highest ordered number, which widened the exemption | The range of exempt numbers only narrows |
| A revoked key's false number made the owner's late cancel remove a later order | The first cancel's number applied to newer orders | The orders after the first cancel have their own range |

A single narrowing range would cover the orders that one client places between two late cancels. So the second range takes a cancel's upper bound only if an order exceeds it.
A list of all cancels would be exact, but needs its own capacity, a fallback when that is full, and a budget for its removal. It was not built.

## What remains

A cancel is free while its scope has an order, so one that removes none needs a limit. The first 32 exempt orders each pay for one, and then each takes an action. Without allowance, the next covers the later orders too.
Making it wait could delay the cancel of an earlier order beyond those 32, and cancels of open orders never wait. `OrderedRequestTest.ThirtyThirdLateCancelWithoutAllowanceLeavesLaterOrdersOpen` is expected to fail.

Two ranges are exact for two cancels. From the third in one scan, later orders can be cancelled too if two trade keys share the session, or if a stolen key's false number was not the first to join.
`CancelScanTest.ThirdCancelInAScanOfTwoTradeKeysLeavesLaterOrdersOpen` is expected to fail. A trader with many accounts still gets a turn for each, as with the other timed cancels.

A further independent, model-run test found four places where a covered order still counted as open:

| Find | Outcome |
|---|---|
| A `cancel_order` of its id was not recorded, so the next order with that id filled | Fixed: `CancelScanTest.CancelOfACoveredOrderIsRecorded` |
| It truncates a later reduce-only order | Open, with no attempt |
| Its margin makes a `fill_or_kill` order with its id fail | Open, with no attempt |
| 400 or 800 accounts with scans kept its margin reserved for 20 or 39 s | Open. Turns for each account only raised the cost of that |

The open ones have expected failures in `CancelScanTest`. The scans stay, because without them one account can stop execution for seconds.

## Tests

These cases of `OrderedRequestTest` fail without the fix: `VisitsOfLateCancelsAreBoundedByTheirActionsAndTheCancelBudget`, `LateCancelsStayFinalAndExactDuringAScanAndAcrossASnapshot`,
`SecondLateCancelWithoutAllowanceLeavesManyLaterOrdersOpen` and `LateCancelOfManyNewerOrdersOfAnotherProgramLeavesLaterOrdersOpen`. The last had also let its session's record expire in its set-up.
`ReferenceModelTest.AgreesOnLateCancels` compares scans with the model, across forks and snapshots. It found that the first version did not rebuild their index.
`CancelScanTest` has a case for each regression.
