# A follower did not start once its upstream follower had become a validator

Status: fixed. Suspected by reading, and shown by `test_a_follower_restarts_after_its_upstream_follower_has_become_a_validator`.

**Symptom.** After a change had given a validator's index to a follower's key, each follower that named that key in `network.upstream_followers` exited with 3 at its next start.

**Cause.** The check against a validator's key in that setting used the keys of all stored epochs, so a change could invalidate another operator's configuration.

**Fix.** Only a key of the genesis is an error. The entry keeps working, and is skipped if `network.upstream_keys` names the same validator, because two links with one key replace each other.

**Cost.** None.
