# A node that had missed its peers' new keys or addresses never connected again

Found by two tests of real processes, `follower_misses_upstream_rotations` and `restored_validator_misses_moves`.

**Cause.** Epoch proofs arrive only over a link, and a link needed what they contain. A follower accepted only its upstreams' known keys. Only the higher index dialled, so nobody dialled the last validator.

**Fix for keys.** A follower that finds an unknown key at an upstream's address opens a provisional link for 5 s. The components never see it as up, and receive only `EpochReport` from it, whose proofs they verify as always.
The epoch that replaces the key closes the link, and the next dial is an ordinary one. The key of another known peer is still rejected before the `Hello`, so a wrong address disturbs no link. Asking other validators was no option: they do not admit the follower.
An impostor gains no more than any upstream could with retired keys, against which an `epochs_file` protects.

**Fix for addresses.** A validator whose address an epoch has changed also dials each higher index that has had no link for 2 s. Such a dial never replaces an open link, so the usual direction wins on both sides.

No message is new. Peers of 0.5.0 serve a provisional link. They close a dial from a lower index after the handshake, and log that.

**Tests.** `test_missed_epochs.py`, and `LinkTest.AFollowerTakesOnlyEpochReportsFromAnUpstreamWithAnUnknownKey`. The follower is current 0.2 s after its start, and the validator votes after 2.3 s.

**Cost.** One dial in 2 s from each moved validator to each higher one that is down. A validator that knows none of its peers' keys still needs an `epochs_file`.

**The address of `peers.json`.** Once a change had set an upstream's address, only that one allowed a provisional link, because a replaced node may still run at the old one and would delay the other dials by 5 s each time.
A follower that reaches its upstream only through `peers.json`, as on a private network, therefore never learned a rotation that it had missed. That address now allows a provisional link too, once in 30 s and again after each new epoch.
The same lets a follower that has missed a move recover by an edit of `peers.json`; no protocol can tell it the new address. The test is `test_a_follower_learns_the_new_key_of_its_upstream[True]`.
