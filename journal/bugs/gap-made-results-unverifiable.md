# A gap in the history made older results unverifiable

Status: open. No fix is possible that also rejects forgeries. Found by the independent, model-run test `archive_gap_still_disables_older_results`.

## How it showed

An archive was down for longer than its peers' retention, and later two of four validators replaced their keys. No client could verify a withdrawal from before the gap, although the archive served its certificate.

## Cause

A certificate of which at most f signers still have their keys needs [every header up to the last replacement](../retired-keys.md), also in a client without a trusted epoch.

## What was tried

Commit 7e605caf deleted that rule from all three clients, so that only a trusted epoch demanded the headers. It was undone: a running client that had followed the replacements then accepted a withdrawal that
the retired keys had forged. A forged result is worse than one that cannot be verified.

Accepting the certificate only after f + 1 endpoints report the gap was the alternative. A forger would choose a pruned height, so it would add a poll to three clients and protect only chains that never prune.

## Why a client cannot have both

Take a true result below the gap, and one that the retired keys have forged for the same height. Both have a quorum's valid signatures. The only data that ties the true one to a later epoch are the headers between them,
because no state holds a digest of earlier headers, and some of those exist nowhere. So a client sees the same evidence in both cases, and must accept both or neither.
An accumulator of headers in the state would help only blocks after its introduction.

## Test

`test_true_proof_below_the_trusted_epoch_verifies_despite_a_gap` is an expected failure.

## Cost

None, because nothing changed.
