# A Python stream waited at each paused endpoint

Status: current.

The independent, model-run client test paused 10 of 31 validators, and a book stream had no update for 13 to 16 s. It tried one endpoint at a time,
for 3 s each.

After a failure, a stream now probes `f + 1` endpoints concurrently and subscribes at one that answers. All streams of a client share these probes.
The original case now takes about 1.3 s.

`test_stream_tries_paused_endpoints_concurrently` fails without the fix. A failover costs `f + 1` status requests.
