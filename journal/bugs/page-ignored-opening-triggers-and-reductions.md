# The trading page ignored opening trigger orders and reductions

Status: fixed. Found by an independent, model-run test of the clients.

**Symptom.** "Cancel all but exits" was disabled if the only open orders were opening trigger orders, which it cancels. The order history showed an order that was reduced from 100 to 60 with the size 100.

**Cause.** The button counted only resting orders. The history showed `original_quantity`, which a reduction leaves unchanged.

**Fix.** The button also counts opening trigger orders. The size is the sum of the filled and the resting or cancelled quantity, as in ccxt.

**Test.** `test_page_shows_a_reduced_size_and_cancels_an_opening_trigger_order`.

**Cost.** None.
