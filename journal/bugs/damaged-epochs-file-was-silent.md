# Damage to the epochs file was not logged

Status: fixed. Suspected by reading, and shown by `test_a_damaged_epochs_file_is_logged_and_repaired`.

**Symptom.** A node with a damaged proof started in an earlier epoch without a message. If it then knew none of its peers' keys, nothing named the cause.

**Cause.** `read_stored_epochs` returns the proofs before the first damaged one, and did not say that it had stopped early.

**Fix.** The start logs a warning with the number of intact proofs. A damaged last record cannot be told from a torn write, so the warning covers both.

**Cost.** None.
