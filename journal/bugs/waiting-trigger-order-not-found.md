# A waiting stop-loss "did not exist"

Status: fixed. Found by the independent, model-run test `open_stop_loss_is_reported_as_not_found`.

## How it showed

`furrow order status` printed "no order has had this id", and the libraries returned nothing, or an older order with that id.

## Cause

The status searched only the book and its history.

## Fix

All three clients first look at the account's proven trigger orders, and report the status `waiting`. The HTTP route is unchanged, because the Python client of 0.5.0 rejects a status that it does not know.

## Tests

`test_stop_loss_of_an_entry_closes_the_position_without_its_client`, and the TypeScript client's test of a trigger order's status.

## Cost

One more proof for each status in TypeScript, and for each order that is not open in the command.
