# Governance and genesis commands mishandled valid and invalid input

Found by tests of real processes: `signer_rotation_drops_waiting_change`, `epochs_file_exceeds_read_limit` and `change_file_drops_a_repeated_member`, and by trying the commands.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A waiting activation vanished when one surplus signer replaced its operator key | A signature without authority makes a change invalid | The pool and `submit` remove such signatures in each epoch | `RollingUpgradeTest.AWaitingActivationOutlastsTheKeyOfASurplusSigner` |
| A node refused the `epochs_file` that `governance epochs` had written | The limit of 16 MiB for configuration files, about 650 epochs of 100 validators | Its own limit of 2 GiB | `test_a_node_starts_with_an_epochs_file_of_over_16_mib` |
| A change file with `update_markets` twice lost a market's halt | The JSON parser keeps the last member | Every JSON configuration file with a repeated member is refused | `test_propose_names_the_cause_of_an_invalid_change` |
| `propose` accepted the addresses `http://host:1` and `0.0.0.0:1`, and the symbol `2` | The chain's rule is looser than the dialer's and the commands' parsers | `propose` applies the address check of `genesis`, and refuses a number as a symbol | The same |
| `genesis` still accepted the symbol `1` and `--hosts 0.0.0.0` (`genesis_accepts_numeric_symbol`) | The first fix covered only `propose` | A new chain gets both checks | `test_genesis_refuses_a_symbol_that_is_a_number`, `test_bad_arguments_are_named` |
| `genesis` accepted an empty name, and one with a newline | Only changes had their names checked | It applies that check | `test_an_empty_or_unprintable_name_is_refused` |

**Cost.** Configuration files are parsed twice. The chain's own rules are unchanged, so a hand-written proposal can still hold such an address or symbol.
