# `publish-prices` kept a corrected clock step

Status: fixed. Found by the independent, model-run client test.

## How it showed

After its clock had been an hour ahead for 1 s, every price was rejected as `invalid_time` for an hour.

## Cause

It kept `publish_time_ms` increasing, also beyond any time that the chain accepts.

## Fix

A previous time that is more than `max_oracle_age_ms` ahead of the clock is forgotten. A nearer one is kept, because the chain may have stored it and would ignore an earlier one. Forgetting it after each failed request was rejected for that reason: a request with an unknown outcome may have executed. A backlog's age now comes from a clock that does not step.

## Tests

`test_publisher_recovers_from_a_corrected_clock_step` in `tests/process/test_client_command_faults.py`.

## Cost

None.
