# A lagging node denied a listed market

Status: fixed. Found by the independent, model-run test `lagging_node_denies_listed_market`.

## How it showed

A follower answered `not_found` to the proofs and streams of a market that had already traded, despite `min_height` or `latest`.

## Cause

Both checked the market before they waited for a state.

## Fix

An unknown market first waits for the latest state, as an unknown account does.

## Tests

`QueryFreshnessTest.DeniesAMarketOnlyAfterAPoll`.

## Cost

The refusal of a market that does not exist takes a poll.
