# Replacing every validator lost the history

Status: current.

The test `validator_replacement_loses_history` handed four validators to new machines by the five documented steps. Afterwards no validator had 2,010 of 4,278 heights, among them a committed fill. A successor votes
as soon as it has a snapshot, the last step waited only for that, and a replaced key loses its links at once.

Now no validator accepts or proposes a change of a validator key unless it and a quorum hold the history, and the last step waits for `/readyz`. [last-copies.md](../last-copies.md) has the options and the limits.

`test_replacement_waits_until_a_quorum_has_the_history`, `HistoryTest.HistoryIsScarceUnlessTheNodeAndAQuorumHoldIt` and `ChangePoolTest.NoKeyIsReplacedWhileTheHistoryIsScarce` check it.
The first fix ignored which validator a change replaces, so a dead one could not be replaced while another was backfilling. A validator without a copy now needs only f + 1 holders (`test_a_stopped_validator_is_replaced_while_another_backfills`).
It also took validators that prune for holders, so the last one without a retention limit could be replaced (`test_the_last_validator_without_a_retention_limit_is_not_replaced`, `ArchiveReportTest.NoChangeReplacesTheLastCompleteArchive`).
The cost is that a holder's replacement waits while more than f validators are down or backfilling, and for up to 5 s afterwards. That includes the rotation of a stolen key.
