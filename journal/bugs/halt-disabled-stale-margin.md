# A halt disabled the margin of a stale market

Status: current.

## Problem

A reading of the rule suggested it, and a test even asserted it. While a halted market had no price, the losing side of a gap could withdraw down to 10% at the old one, for as long as the halt lasted.

## Cause

Stale seconds were counted by the status, in which `halted` hides `stale`.

## Fix

In rules version 6 they count during a halt too, up to the full margin. They stop short of `max_stale_seconds`, so a long halt closes no position.

## Tests and cost

`ConfigChangeTest.HaltedMarketWithoutPricesNeedsTheStaleMarginButKeepsItsPositions`.

Oracles should keep reporting a halted market, or its positions need their whole value as initial margin after an hour.
