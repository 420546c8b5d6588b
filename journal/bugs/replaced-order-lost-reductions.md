# A replaced order's status omitted its reductions

Status: fixed. Found by the independent, model-run test `replaced_order_status_loses_quantity`.

## How it showed

A reduce-only order of 10,000 lots shrank by 6,000 and was then replaced. Its quantities summed to 4,000.

## Cause

`OrderTrace` took the replacement for the event that defines the order's whole quantity, so the search ended there.

## Fix

A replacement gives only the filled quantity. The cancelled quantity counts from the placement or last amendment, as for every other closing. The order history's rows have it too.

## Test

`HistoryCostTest.ReplacedOrderCountsItsEarlierReductionsAsCancelled`.

## Cost

The status of a replaced order reads one more block.
