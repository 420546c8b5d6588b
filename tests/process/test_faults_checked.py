"""Faults under load, with the independent checker's verdict on every promise."""

from collections.abc import Callable
from pathlib import Path

import pytest

from fault_run import FOLLOWER_DIRECTORY_NAME, SMALL_STORAGE_ARGUMENTS, FaultRun
from follower_node import create_follower_key
from localnet import Localnet

# Longer than the second within which orders must be refused.
QUORUM_LOSS_S = 2.0
ALWAYS_EXERCISED = (
    *("valid_proofs", "committed_is_final", "served_again", "quorum_of_disks", "common_prefix", "correct_execution"),
    *("at_most_once", "gapless_sequences", "pending_is_labelled", "commits_resume", "no_double_signing", "rejoin"),
    *("commit_rule", "complete_streams", "solvency"),
)


@pytest.fixture
def start_run(start_localnet: Callable[..., Localnet], tmp_path: Path) -> Callable[..., FaultRun]:
    def start(*arguments: str, validator_count: int, liar_count: int = 0) -> FaultRun:
        arguments += (*SMALL_STORAGE_ARGUMENTS, *create_follower_key(tmp_path / FOLLOWER_DIRECTORY_NAME))
        localnet = start_localnet(*arguments, validator_count=validator_count)
        return FaultRun(localnet, seed=1, rate=1000, liar_count=liar_count)

    return start


def assert_promises_hold(run: FaultRun, *further_exercised: str) -> None:
    verdicts = run.check_promises()
    assert [name for name in ALWAYS_EXERCISED + further_exercised if not verdicts[name].startswith("holds")] == []


@pytest.mark.parametrize("commit_rule", ["three_chain", "two_chain"])
def test_promises_hold_while_leaders_fail(start_run: Callable[..., FaultRun], commit_rule: str) -> None:
    run = start_run("--commit-rule", commit_rule, validator_count=7)
    for _ in range(2):
        run.kill_leader()
        run.pause_leader()
    run.kill_max_faulty()
    assert_promises_hold(run)


def test_promises_hold_through_quorum_losses(start_run: Callable[..., FaultRun]) -> None:
    run = start_run(validator_count=4)
    run.lose_quorum(QUORUM_LOSS_S, is_killed=False)
    run.lose_quorum(QUORUM_LOSS_S, is_killed=True)
    run.restart_rapidly()
    run.kill_all_validators()
    assert_promises_hold(run, "no_commit_without_quorum", "refusal_without_quorum", "refused_never_executes")


def test_promises_hold_through_disk_faults_with_a_lying_peer(start_run: Callable[..., FaultRun]) -> None:
    run = start_run(validator_count=7, liar_count=1)
    run.restart_with_old_disk()
    run.restart_with_damaged_disk()
    run.fill_disk()
    run.restart_with_empty_disk()
    assert_promises_hold(run)


def test_promises_hold_while_max_faulty_validators_lie(start_run: Callable[..., FaultRun]) -> None:
    run = start_run(validator_count=7, liar_count=2)
    for _ in range(4):
        run.wait_for_progress(run.honest)
    run.kill_all_validators()
    assert_promises_hold(run)
