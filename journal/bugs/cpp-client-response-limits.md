# The C++ client could not receive a large result, and one endpoint could abort it

Status: fixed. Found by looking for the mistakes that the independent, model-run gateway and node tests had found in the node.

## How it showed

A request whose result page exceeded 16 MiB never got its outcome. A chunked response that was split within its last chunk aborted a query or the WebSocket handshake, and a header in small pieces had no limit.

## Cause

The message limit was fixed. Beast 1.81 asserts on such a chunk, and applies `header_limit` to each call of the parser.

## Fix

The limit grows 16-fold once `f + 1` endpoints have exceeded it. The client counts the bytes itself, because Beast reports its own limit only after a closing handshake. Queries drive the parser themselves, within limits, and received bytes extend their timeout up to six-fold. The handshake's parser is out of reach, so its stream passes on only 16 KiB that start with the status 101.

## Tests

`ClientTest.ReceivesLargeResultOnceACorrectEndpointHasSentIt`, and `test_malformed_response_is_an_error_of_its_endpoint` in `tests/process/test_client_command_faults.py`.

## Cost

A result over 16 MiB is partly downloaded `f + 1` times first.
