# Retired keys forged results despite a trusted epoch

Status: current.

## Problem

An independent, model-run test rotated three of four keys, and signed invented headers of epoch 0 with the old ones. All three clients reported them as verified, and a follower with an
`epochs_file` executed a second chain. The height that a certificate claims selected its keys. One false epoch proof also stayed in a client for good, so that it rejected every honest node.

## Fix

A header that a replaced key has signed must hash-link to the current keys, and epochs are adopted only once they lead to the trusted one. [retired-keys.md](../retired-keys.md) has the design, and a second forgery
that it uncovered. The C++ client also accepted a cached vote with any signatures; it now checks each signature once.

## Tests and cost

`test_retired_keys.py` for the three clients, `TrustedEpochTest`, `HeaderLinkDownloadTest` and `ClientTest.RejectsACachedVoteWithInvalidSignatures`. A result from before a key's replacement costs
a download of the headers since then, about 15,000 a second, from a node of this release. Other results cost nothing more.

## Errors of the first fix

A second independent, model-run test found these. `test_retired_keys.py` covers each, unless another test is named.

| Error | Correction | Cost |
|---|---|---|
| A trusted `epoch_id` was adopted from one endpoint if no other answered, and a forged withdrawal verified | It needs f + 1 endpoints. The error names `history_id` | A client with fewer endpoints must change its id |
| One replaced key made an archive's results below a gap unverifiable | Without a trusted epoch, f + 1 current signers suffice | See [retired-keys.md](../retired-keys.md) |
| Streams ended while their node backfilled the headers | The block routes answer `syncing` then, and both libraries continue a short page. `MarketDataTest.MissingBlockIsTemporaryDuringABackfill` | A pruned block is reported only after the backfill |
| `governance epochs --output` wrote a closing header of retired keys, on which a node banned its correct peers | With `--trusted-epoch`, it needs f + 1 equal answers or a hash chain | A second download of the proofs |
| It wrote an unsigned certificate for a block that another endpoint had proven | The verified certificate replaces it | None |
| Nodes of 0.5.0 serve no pages of headers, so streams waited for ever | The clients fetch single headers | 16 a round trip; the command line 1 |
| Python's pages of 1.4 MB timed out below 4 Mbit/s | They start at 64 headers and double while they are fast. `test_python_header_pages.py` | 6 more round trips |
