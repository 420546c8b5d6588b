# The comparison with the reference model missed rules

Status: current.

The independent, model-run review broke 11 rules of the C++ reference model, one at a time, and `ReferenceModelTest` noticed only 5. Its workload draws all actions
independently, so it seldom exhausts a work pool, fills a table of barriers or holds a hedge through a gap.

That workload is unchanged. `FocusedFlow` adds one each for sessions, work limits, hedges and disputes. Two rules have fixed cases instead: the limit of 2,000 orders in a
funding sample, and a hedge's equity after the next step. Three versions of the random hedges missed the second, which needs an equity within one tick for each lot.

The flow of sessions found one disagreement. The model exempted an order from a late cancel whose own ordered number was lower than the order's. The exchange followed the specification.
Seed 684 of the flow of work limits found a second. The exchange's trial of a `fill_or_kill` order counts reduce-only orders that it would have cancelled. That only overestimates
the work, so no such order fills partly, and the specification and the model now have that rule.
The model also lacked the waiting list's limit. Filling that list takes 175,000 accounts, which is too many for the model, so the two were compared once with a limit of two accounts.

`MarginTest` allowed 2,622 liquidations in a block of 10 ms. It now requires the 1,512 that follow from the specified costs.
