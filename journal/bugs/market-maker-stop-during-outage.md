# The example market maker left its quotes when it was stopped during an outage

Status: current.

An independent, model-run test sent SIGTERM to `market_maker.py` at the start of a 30 s loss of the quorum. Its one `CancelAll` expired after 20 s, so it exited with a traceback and without its position, and its quotes later filled.

It now signs a new cancel after each failure, unless the refusal is permanent. `test_market_maker_repeats_its_last_cancel_after_the_expiry` fails without the fix. The cost: during an outage, only SIGKILL ends it.
