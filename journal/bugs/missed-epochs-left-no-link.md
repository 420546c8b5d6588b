# A node that had missed its peers' new keys or addresses never connected again

Found by two tests of real processes, `follower_misses_upstream_rotations` and `restored_validator_misses_moves`.

**Cause.** Epoch proofs arrive only over a link, and a link needed what they contain. A follower accepted only its upstreams' known keys. Only the higher index dialled, so nobody dialled the last validator.

**Fix for keys.** A follower that finds an unknown key at an upstream's address opens a provisional link for 5 s. The components never see it as up, and receive only `EpochReport` from it, whose proofs they verify as always.
The epoch that replaces the key closes the link, and the next dial is an ordinary one. The key of another known peer is still rejected before the `Hello`, so a wrong address disturbs no link. Asking other validators was no option: they do not admit the follower.
An impostor gains no more than any upstream could with retired keys, against which an `epochs_file` protects.

**Fix for addresses.** A validator whose address an epoch has changed also dials each higher index that has had no link for 2 s. Such a dial never replaces an open link, so the usual direction wins on both sides.

No message is new. Peers of 0.5.0 serve a provisional link. They close a dial from a lower index after the handshake, and log that.

**Tests.** `test_missed_epochs.py`, and `LinkTest.AFollowerTakesOnlyEpochReportsFromAnUpstreamWithAnUnknownKey`. The follower is current 0.2 s after its start, and the validator votes after 2.3 s.

**Cost.** One dial in 2 s from each moved validator to each higher one that is down. A follower whose upstreams have all moved, and a validator that knows none of its peers' keys, still need an `epochs_file`.
