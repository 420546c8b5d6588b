# Validators at a central site kept the inline route

Status: fixed before any release. Found by `furrow-sim latency --network three_sites`.

## How it showed

After validators began to [return to the inline route sooner](../starved-routes.md), three seeds of 3 s took 169 / 525, 259 / 553 and 346 / 507 ms at p50 / p99, against about 130 / 183 before. Up to half of the requests travelled inline.

## Cause

A validator estimates a leader's upload from its own median round trip, and assumed relays below 20 ms. That median is 18 ms at the central site, but most leaders send each proposal to every peer. The earlier rules had hidden the error by leaving the route after two full proposals.

## Fix

From a median of 10 ms on, the estimate counts a copy for every peer. The same seeds take 131 / 180, 126 / 182 and 129 / 181.

## Test

`InlineRouteTest.ValidatorAtACentralSiteCountsACopyForEveryPeer`.

## Cost

A network whose round trips are all between 10 and 20 ms broadcasts from a lower load. That was not measured.
