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
