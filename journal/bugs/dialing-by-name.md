# One peer's name or address delayed every link

Status: fixed. Found by the independent, model-run node and cluster tests.

## How it showed

- With one crashed validator's DNS name unanswered, the others needed 17 s to reconnect after a heal.
- A name whose first address dropped packets was never reached.
- At round trips of 410 ms, a heal took up to 7.7 s.

## Cause

Asio resolves all names of an `io_context` on one thread. One timeout covered a name's whole address list, which every attempt began again. That timeout was a constant 400 ms.

## Fix

Each peer has at most one lookup running, on its own thread. An attempt uses the last answer, so a name server that fails during a partition delays no heal.
Attempts rotate through the addresses, which also passes one that accepts and then says nothing. The connect timeout follows `max_round_trip_ms`.
That alone left links at up to 2.3 s, and one heal at 5.02 s, because a heal waited for the running attempt to time out. Attempts now overlap until one connects.

## Tests

`LinkTest.NameWithoutAnAnswerDelaysNeitherAnotherPeerNorARedial`, `DialsTheSecondAddressOfANameIfTheFirstIsSilent` and `EveryConnectTimeoutExceedsTheRoundTripOfTheGenesis`.

## Cost

The first link to a name, or to its new address, takes one more attempt. A thread is started for each lookup.
