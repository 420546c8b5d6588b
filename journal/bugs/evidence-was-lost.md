# Evidence of an equivocation was lost or hidden

Found by three tests of real processes: `evidence_of_new_key_is_not_stored`, `restarted_node_drops_evidence` and `one_endpoint_hides_evidence`.

| Symptom | Cause | Fix |
|---|---|---|
| After a restart, the alert for a validator's new key was gone | Storage kept the first four records of an index, which were against its retired key | It keeps the last four. A peer's evidence against a retired key is ignored, so it displaces nothing. |
| A node that started two epochs behind never got the evidence | Peers send it once on a link, before the node has that epoch | The node keeps f + 1 such reports of each peer, and verifies them when the epoch starts |
| `governance evidence` found none on the word of one endpoint | It took the first answer | It joins the verified answers of f + 1 endpoints, and warns if it has fewer |

**Tests.** `LogTest.EvidenceAgainstOneValidatorIsLimited` and `test_evidence_reaches_a_node_that_was_epochs_behind_and_one_endpoint_cannot_hide_it`.

**Cost.** A faulty peer can hold 400 KiB of a node's memory with 100 validators.
