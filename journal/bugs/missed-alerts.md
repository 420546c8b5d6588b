# Two alerts did not fire

Status: fixed. Found by the independent, model-run operator test, with a real Prometheus.

## How it showed

A quorum loss of 100 s raised no `FurrowNotReady`. An equivocation before the first scrape raised no `FurrowEquivocation`.

## Cause

Prometheus evaluates rules once a minute by default, and each change of the `reason` label restarted the 30 s. `increase()` needs a sample before the rise, and the counter rises once per validator.

## Fix

Each rule group sets an interval of 15 s. `FurrowNotReady` aggregates over the reasons. `FurrowEquivocation` tests the counter itself.

## Tests

The last case of `packaging/alerts_test.yml`, and `test_every_rule_group_is_evaluated_at_each_scrape`.

## Cost

`FurrowNotReady` has no `reason` label, and `FurrowEquivocation` lasts until the node restarts.
