# Python streams fetched the epoch proofs for most frames

Status: current.

## Problem

In an independent, model-run test at a round trip of 50 ms, none of 22 fills arrived beside 100 books. A connection checked a frame's certificate before it restored the omitted signatures, took the failure for a new
epoch, and waited for `/v1/epochs`.

## Fix

The signatures are restored first.

## Tests and cost

`test_streams_with_omitted_signatures_fetch_no_epochs`. In the same run all 22 fills arrive within 0.3 s. It costs nothing.
