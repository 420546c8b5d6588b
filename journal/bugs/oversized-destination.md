# One account wrote 720 GB a day to every disk

Status: current.

## Problem

The independent, model-run overload test sent withdrawals whose destinations had 16,200 bytes. Each was rejected, cost one action, and was stored for ever.

## Cause

An action costs the same whatever its size, and only execution checked the destination. Every other member of variable size already adds to the cost.

## Fix

The gateway refuses a request with a destination of over 128 bytes as `too_large`, under any rules version. Version 6 also skips it, so it counts as unexecuted bytes against a validator that passes it on.
A destination of 65 to 128 bytes is still rejected as `invalid_destination`, which keeps the rest of a request with an ordinary mistake.

## Tests and cost

`SubmissionTest.RefusesAnOversizedDestination` and `DefaultRulesTest.RequestWithAnOversizedDestinationIsSkipped`.

Each request's actions are read once more.
