# A download of `fetchMyTrades` took quadratic time

Status: fixed. Found by reading [the design of the pages](../ccxt-paging.md).

## How it showed

Each page read the heights and times of all later fills again, 1,000 in a request. A download of 100,000 fills in pages of 100 would take about 50,000 such requests.

## Cause

An account's cursor must be the height of one of its fills, so the list cannot be bisected like a market's, and no call kept it.

## Fix

`StampCache` keeps one contiguous range of that list for the instance's account, and extends it at either end. The list stays unverified and only chooses where the proofs start. A stamp that no node proves clears it.

A cursor at any height, or a `start_ms`, would need no memory, but nodes of 0.5.0 refuse both.

## Tests

"a download of an account's fills reads each stamp once, in either direction" in `ccxt-paging.test.js`: 100 pages over 19,500 fills take 24 requests.

## Cost

About 100 bytes for each block with a fill in that range. Beyond a million such blocks nothing is kept, so the earliest pages of a longer history still read the list again. The first page still reads it once.
