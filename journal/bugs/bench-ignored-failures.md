# `bench` exited with 0 after failed checks

Status: fixed. Found by an independent, model-run review of the checks.

## How it showed

A wrong answer in the preload did not fail the run. Since 7e674e0, a liquidation check that could not run only logged a warning.

## Cause

Only the measuring lanes counted wrong answers. The warning was meant to save the report.

## Fix

The proof verifier, which all phases share, counts them. A check that cannot run is a violation, so the report is still written and the exit code is 7.

## Tests

The two tests of `bench` in `tests/process/test_client_command_faults.py`.

## Cost

None.
