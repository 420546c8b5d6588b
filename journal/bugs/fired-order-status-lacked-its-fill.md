# The status of a fired stop-loss had no complete proof

Status: current.

## Problem

In an independent, model-run test, Python rejected every node's status of some filled stop-losses. A fired order's events belong to no request, so a page can end between its last fill and its
`order_placed`. The node proved only the latter.

## Fix

The proof includes the page of that fill.

## Tests and cost

`test_status_of_a_fired_order_is_proven_wherever_a_page_ends`. Such a proof has one more page.
