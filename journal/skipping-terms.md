# Skipping the terms that the previous epoch has used

Status: current. [docs/epochs.md](../docs/epochs.md#the-boundary) has the rule, and `term_skipper.cpp` the code.

## Problem

If an outage starts after the closing block L is certified, terms keep timing out in the old epoch, and validators keep voting for L's descendants. The next epoch starts just
above L, and no validator signs one height twice. So each of those terms timed out again, at one round trip each: [26 s after a partition of 60 s](bugs/boundary-outage-replayed-terms.md).

## Options

| Option | Verdict |
|---|---|
| Start the epoch above the closing certificate's height | Several closing certificates can exist, and faulty validators can hide a low one until the others have voted far above it. Validators would disagree on the first term. |
| Reset the last voted height | Safe, because digests have the epoch id, and the simplest. But a validator would sign two blocks at one height, which is a promise. |
| Leave a gap of millions of heights at each boundary | Snapshots, retention and sync all measure distances in heights |
| Slow the terms down while an epoch closes | The wait then follows the heal. No validator can tell f + 1 honest and f faulty ones from a healthy quorum. |
| Sign ordinary timeouts for a later term | The first guess. It breaks the start-up rule, which assumes that a certificate's honest signers have stored the certificate of their own term. With a hidden TC far ahead, a validator that lost its disk could vote twice. |
| **A certificate that only moves the term** | Chosen |

## The rule, and why it is safe

A validator that must abstain for over two more terms of an epoch without a QC sends a `SkipRequest`. It repeats the term that f + 1 others request, so a validator that was cut off
joins, and faulty ones cannot raise it. A request stands for all lower terms too, so the validators need not name the same one. A quorum of requests is a *skip certificate* for the lowest of them, J.
It is encoded as a TC for term 0, so the safety record and all messages carry it unchanged.

The certificate opens term J + 1 and promises nothing else:

- No validator proposes or votes on it. Votes resume in J + 2, on an ordinary TC that reports real QCs, so `two_chain` keeps its argument.
- A validator announces its suspicion in J + 1 only once the certificate is durable, and times out only when a quorum has. Before any honest signature in J + 1, f + 1 honest
  validators have thus stored a certificate for it, and one of them answers each start-up query.

It costs the epoch nothing: if one honest validator abstains until term A, then f + 1 do until A − 1, so no QC could have formed in a skipped term.

## Cost

One or two message delays and an fsync, only after such an outage. Release 0.5.0 cannot decode the request, and would vote on the certificate, so both exist only from rules version 6 on.
