# Idle connections to the peer port stopped a node with a low open file limit

Status: fixed. Found by the independent, model-run operator test.

## How it showed

With a hard `RLIMIT_NOFILE` of 256, idle connections to the peer port stopped a validator with exit code 5.

## Cause

Only the gateway's connections were fitted to the limit. 256 unfinished handshakes left storage no descriptor.

## Fix

`network.max_unauthenticated_connections` is lowered to a quarter of the limit. The gateway leaves at least twice that free under the default.

## Tests

`LinkTest.HandshakesTakeAQuarterOfALowOpenFileLimit`.

## Cost

None with a limit of 1,024 or more.
