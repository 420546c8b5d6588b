# `governance submit` reported an expiry, and the change then committed

Found by a test of real processes, `change_commits_after_reported_expiry`.

**Symptom.** All links failed for 7 s just after the closing block of a key replacement was certified. The proposal's lifetime of 5 s ended, and `submit` exited
with 8, "the change has expired". After the heal the change committed, and the old key stopped voting.

**Cause.** `submit` compared the deadline with its own clock. The deadline bounds the closing block's time, not the time of its commit.

**Fix.** Once its clock has passed the deadline, `submit` fetches `/v1/finality`, and reports the expiry only with a verified block from after the deadline. Block times
rise, so a closing block would be its ancestor, and the verifier would have that epoch. Without such a block it exits with 4 at its timeout.
A second `submit` of an applied change said "already applied or another change superseded it". It now names the height and the epoch.

**Test.** `test_submit_reports_an_expiry_only_once_a_later_block_has_committed`, which fails on 0.5.0.

**Cost.** Reporting an expiry takes one more request, and needs a chain that commits.
