# An exception in a query would end the node

Status: fixed. Found by a model-run review of the code. No chain is known whose events cause one.

## How it showed

`MarketDataTest.StoredEventsThatAQueryDoesNotExpectAreRefused` stores a fired order without its trigger. One anonymous `GET` then terminated the process.

## Cause

The queries assume an order of the stored events, and their threads had no exception handler.

## Fix

A state, history or proof query that throws is refused as `history_unavailable`, with the cause.

## Tests

That test.

## Cost

None.
