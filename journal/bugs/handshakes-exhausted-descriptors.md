# Idle connections to the peer port stopped a node with a low open file limit

Status: fixed. Found by the independent, model-run operator test.

## How it showed

With a hard `RLIMIT_NOFILE` of 256, idle connections to the peer port stopped a validator with exit code 5.

## Cause

Only the gateway's connections were fitted to the limit. 256 unfinished handshakes left storage no descriptor.

## Fix

Unfinished handshakes take at most a quarter of the limit, and the gateway leaves their descriptors free. The first version left out the two handshakes for each peer, and the gateway's reserve ignored the setting and the followers; the next independent test exhausted both.

## Tests

`LinkTest.HandshakesTakeAQuarterOfALowOpenFileLimit`.

## Cost

None with the service's limit of 65,536.
