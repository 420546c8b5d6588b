# A resting split stop-limit dropped a trade key's lots

Status: fixed in rules version 6. Found by the independent, model-run test `split_stop_limit_drops_trade_keys_lots`.

## How it showed

An owner had $100 of a position and its honest trade key $50,000, with a full default loss budget. The owner's stop-limit for the whole position, 3% below its trigger price, fired
into an empty book. Only the $100 rested. After their fill, $50,000 stayed open with no order and no trigger order. Version 5 rests all lots.

## Cause

Only one order or trigger order can hold a client order id, and an order was exempt or budgeted as a whole. If the budget could not cover all lots at the limit price, only the
[exempt lots](trade-key-enlarged-owners-exit.md) rested. Otherwise all rested as budgeted lots, and a key's later losses could cancel the owner's.

## Fix

A split stop-limit takes what crosses it with its exempt lots, and then fires again and rests with all lots. `FiredOrders` stores the exempt lots by order slot. They fill first, in a step of their own, so the fill check,
the budget and the prediction of a fill-or-kill order still see one kind of lot in each step. The rule that compared the budget with all lots is deleted.

A resting remainder that exceeds the budget is cancelled like any maker, and is now armed again like a taker's. That also keeps a trade key's own stop-limit, which had the same flaw.
The ccxt class joins such an order with its successor. It first missed the fills since the firing, because the trigger history has only those of that moment; `ccxt-orders.test.js` showed that.
It also kept "no successor" from a scan while the order rested, so `ccxt_reports_rearmed_stop_limit_as_cancelled` got one id as both cancelled and open. A row that the budget has cancelled now discards that entry, at the cost of one scan for each listing of such a row without a successor.

| Option | Verdict |
|---|---|
| Never rest a split, and arm it again | After a gap through the limit price, a recovery fills nothing. One lot of a trade key would do that to the owner's order |
| Keep the trigger order beside the resting one | Every client and history assumes that a client order id names one of them |
| Rest the exempt lots, and place the others once those have filled | No query shows the others meanwhile, and a sweep of the book misses them |
| Arm a cancelled remainder as due | One taker could make thousands of orders fire in every block, for free |

## Tests

`LossBudgetTest.OwnersRestingStopLimitKeepsAnOrderForATradeKeysLots`, which was an expected failure, and `RestingStopLimitFillsItsExemptLotsWithoutBudgetAndRearmsTheOthers`.
`ReferenceModelTest.AgreesOnStopLimitsWithExemptLots` compares the C++ model, and `test_resting_stop_limit_fills_the_owners_lots_and_keeps_a_stop_for_a_trade_keys` the checker's.

## Cost

24 bytes of state for each slot in which such an order has rested, one flag test in each matching step, and a second fill event where the exempt lots end. A replace at another price makes the order its signer's as a whole.
An account that has meanwhile used all 32 trigger orders of the market, or its 1,024, does not get the remainder armed.

## The prediction dropped a small remainder

The independent, model-run test `split_stop_limit_rejects_fill_or_kill` gave the trade key $5 of the position. A fill-or-kill order for the whole resting stop-limit was rejected, although an immediate-or-cancel one filled it.
The prediction took every remainder below the minimum notional for cancelled. That was harmless while only the end of the position caused a second step, but a remainder that is the whole position stays.
It now runs the resting check on the assumed position, without the orders that its earlier steps removed. The checker's model had the same mistake. The C++ model, which forks the state, did not, but no random flow had reached the case.

The test is `LossBudgetTest.FillOrKillReachesASmallRemainderBehindExemptLotsIfItIsTheWholePosition`. Only such a remainder costs more, one lookup of the account's closing orders.
