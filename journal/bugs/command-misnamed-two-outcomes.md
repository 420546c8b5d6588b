# The command called an answer under newer rules false, and omitted a renewed cancel's ids

The first was a known issue. The second was found by comparing the clients after TypeScript's fix of the same omission.

**Newer rules.** A query evaluated a proven state without checking its rules version, so a layout that it could not read counted as a false answer. It now exits with code 11 and names the version once the verified epoch
proofs have activated one that it lacks. An endpoint cannot cause that without such a proof. Test: `test_next_rules_version_is_rolled_out_rolled_back_and_activated_under_load`.
Cost: an outdated command also refuses a state whose layout is unchanged, as Python does, because the valuation may differ.

**Renewed cancels.** The message for an unknown outcome had the first version's id and expiry, although a later version could have executed, or still execute. It now has every id with an action, and the last expiry. Test:
`OutcomeDescriptionTest`. The notice after a signal names one id, which was listed as a known issue. But no command renews a cancel: one of only cancels has no session and keeps its bytes, and
any other has one action in a session of its own, so its only further version is a no-op. A handler for further ids was written, could not be triggered, and was dropped.
`test_retried_cancel_keeps_the_id_that_an_interruption_names` guards that. Python's error holds the request itself, whose versions include the renewals.
