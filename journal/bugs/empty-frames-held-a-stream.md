# Empty frames kept a Python stream at a false endpoint

Status: current.

## Problem

In an independent, model-run test, an endpoint forwarded true proofs of the state, and sent empty frames at just the pace that the progress check accepts. It withheld a fill or a withdrawal for as long as it liked.

## Fix

Events that a proven state counts now have a timeout of 4 s, whatever the empty frames claim. Only events that gain on the chain restart it.

An honest search of a long history also sends only empty frames, and would start over at each endpoint. So the next endpoint continues at the claimed height. The events' numbers expose a false claim,
and the stream then returns to its cursor; after f + 1 such returns the timeout grows.

## Tests and cost

`test_stream_leaves_an_endpoint_that_sends_only_empty_frames`. The withheld events arrive after 3.6 to 4.6 s. A long search changes its endpoint every 4 s.
