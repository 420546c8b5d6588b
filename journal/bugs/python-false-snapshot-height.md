# A confirmed answer had one endpoint's height

Status: current.

The independent, model-run client test changed only `height` in one endpoint's answers, to 1. The open orders were confirmed with that height, and a
program that applied the stream from there counted a fill twice. The comparison left out `height` and `remaining_allowance`, and the poll returned the
answer with the lowest height.

Equal heights cannot be required, because distant endpoints rarely answer from the same block. `Tally` instead keeps, for each answer and endpoint, the
range of each of the two fields over the poll's rounds. An answer is agreed once one value is within `f + 1` ranges. So a correct endpoint gave this
answer at that height, or both before and after it. State that changed and changed back between two rounds is not detected; an account's sequence
number excludes that.

`test_height_of_a_confirmed_answer_is_confirmed` and `test_allowance_of_a_confirmed_account_is_confirmed` fail without the fix. A query whose first
answers have different heights takes at least one more round trip.
