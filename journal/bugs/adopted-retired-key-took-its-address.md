# An operator that adopted a retired key took over its entry in `peers.json`

Found by a test of real processes, `adopted_retired_key_isolates_honest_validator`.

**Symptom.** An honest validator rotated away from a leaked key, and another operator set that key for its own index. Each honest node that then restarted never dialled the honest validator again, and the chain halted with one faulty operator of four.

**Cause.** `peers.json` and `network.upstream_keys` name validators by key, and a key meant its index in the latest epoch that had it.

**Fix.** They mean the index that the key had first. Nobody can take a key before its owner, because a new key signs its change. Refusing a retired key instead would need a rules version, and would leave
existing chains exposed.

**Test.** `test_an_operator_that_adopts_a_retired_key_does_not_take_its_address`, which fails on 0.5.0.

**Cost.** None.
