# A gap in the history made older results unverifiable

Status: fixed for a client without a trusted epoch. Below a trusted epoch no fix is possible. Found by the independent, model-run test `archive_gap_still_disables_older_results`.

## How it showed

An archive was down for longer than its peers' retention, and later two of four validators replaced their keys. No client could verify a withdrawal from before the gap, although the archive served its certificate.

## Cause

A certificate of which at most f signers still had their keys needed [every header up to the last replacement](../retired-keys.md), also in a client without a trusted epoch.

## Fix

That rule is deleted from all three clients. Only a trusted epoch demands the headers. A client without one assumes that no past quorum's keys leak, as the guarantees always said, and under that assumption the certificate is a proof.
The rule gave such a client no guarantee anyway: the holder of those keys can serve a new client another history of epochs.

Accepting the certificate only after f + 1 endpoints report the gap was the alternative. A forger would choose a pruned height, so it would add a poll to three clients and protect only chains that never prune.

## Why a trusted epoch cannot have both

Take a true result below the gap, and one that the retired keys have forged for the same height. Both have a quorum's valid signatures. The only data that ties the true one to the trusted epoch are the headers between them,
because no state holds a digest of earlier headers, and some of those exist nowhere. So a client sees the same evidence in both cases, and must accept both or neither. A trusted epoch promises to reject the forgery.
A user who needs such a result reads it with a client that trusts no epoch, or one from before the replacement. An accumulator of headers in the state would help only blocks after its introduction.

## Tests

`test_only_a_trusted_epoch_demands_headers`, with three retired keys of four, for the three clients. `test_true_proof_below_the_trusted_epoch_verifies_despite_a_gap` remains an expected failure.

## Cost

A client without a trusted epoch again accepts what a leaked quorum signs for its own epoch, even once it knows the replacement, as in release 0.5.0. It downloads no headers.
