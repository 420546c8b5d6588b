# `order cancel --all=false` cancelled every order

Status: fixed. Found by an independent, model-run test.

## How it showed

So did `--all=` from an unset shell variable. `demo` ignored a false value of its two flags.

## Cause

The command tested only that the flag was present. CLI11 reads an empty value as true.

## Fix

Every flag is bound to its value, and `--name=` is a usage error in every command.

## Tests

`test_all_flag_that_is_not_true_cancels_nothing` in `tests/process/test_client_command_faults.py`.

## Cost

None.
