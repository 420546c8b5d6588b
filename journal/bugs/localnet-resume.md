# A resumed localnet refused its own options, and discarded edits

Status: fixed. Found by the independent, model-run operator test.

## How it showed

A localnet of 0.1.0 whose parameters set `max_actions_per_second` was "another chain". Edits of `node.toml` vanished without a message.

## Cause

The stored value was converted to the current format and the requested one was not. A parameter that was renamed or removed could not be read at all. Each start overwrote `node.toml`.

## Fix

Parameters that match the stored genesis in its own format are replaced by their converted values. Each parameter with a former default may have been given or omitted. `node.toml` is merged with the differences from a copy of what was last generated. Never rewriting it was rejected, because the ports and `--set` can change with each start.

## Tests

`test_parameters_in_the_old_format_describe_the_same_chain` in `tests/process/test_upgrade.py`, and `test_resumed_localnet_keeps_edited_settings` in `test_operator_commands.py`.

## Cost

One more file for each validator. A `--set` of an earlier release counts as an edit.
