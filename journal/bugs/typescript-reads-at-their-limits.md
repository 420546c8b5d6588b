# TypeScript's streams and queries failed at their limits

Status: current.

## Problem

Independent, model-run tests found five faults.

| Symptom | Cause |
|---|---|
| One frame of 96 MB aborted the program | The decoder built an object for every two bytes |
| An account with 400 positions had no stream | Each part of a proof counted as a whole proof |
| A stream gave up an archive that was delivering | Its full buffer counted as a failure, beside the pruned nodes' refusals |
| After an outage, a silent node held a stream for 32 s | The connection kept the timeout that had grown before it |
| 51,200 orders never arrived from 15 nodes over 20 Mbit/s | The query asked further nodes while the first was answering |

## Fix

A value has at most 2^21 list elements, and a response 2^22 JSON values. Parts are assembled. A stream ends only if every node has refused it, or f + 1 have for `queryTimeoutMs`. A current connection has the plain
timeout. An answer that is arriving gets half of `failoverTimeoutMs` before a further node is asked.

## Tests and cost

`limits.test.js` has a test for each. An endpoint that trickles an answer now delays a query by 1.5 s instead of 0.25 s. A pruned cursor takes 30 s to be reported while a listed node is down.
