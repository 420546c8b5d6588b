# The example oracle publisher left an older price on the chain

Status: current.

The independent, model-run client test piped 20 lines into `oracle_publisher.py` at once. It reported each as published, but lines of one millisecond
had the same `publish_time_ms`, and the chain keeps the first.

The example now merges all lines that have arrived into one request, and its times increase strictly. It forgets a time that is too far ahead for the
chain to accept, so a corrected clock step does not stop it. It also skips a bad line, and exits with 1 after any failure.

`test_oracle_publisher_publishes_the_last_line_of_a_burst` fails without the fix. Each request waits 1 ms.
