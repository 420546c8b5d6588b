# Reopening a market put every oracle into cooldown

Status: current.

## Problem

A reading of the rule suggested it, and `ConfigChangeTest.ReportsWhileAMarketIsDelistedPutNoOracleIntoCooldown` confirmed it. After the reopening, the first report of a gap paused nothing.

## Cause

Reports were compared with the frozen price of the delisted market, and opened disputes that nothing ended. If the price had returned by the reopening, each oracle paid for a false dispute of 20 s, which is 100 minutes.

## Fix

In rules version 6, no report of a delisted market is a claim.

## Tests and cost

That test.

It costs nothing.
