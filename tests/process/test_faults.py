"""Validators are killed, paused and restarted under load."""

import json
import shutil
import signal
import time
from collections.abc import Callable
from typing import Any

import pytest

from background_load import BackgroundLoad, wait_for_new_trade
from localnet import PIPELINE_DEPTH, Localnet, Validator, wait_until

# Long enough for the next proposal to arrive, and shorter than the view timeout.
PROPOSAL_WAIT_S = 0.1


def list_blocks_in_flight(validator: Validator) -> list[Any]:
    blocks = validator.fetch_json("/v1/pipeline")["blocks"]
    return [block for block in blocks if block["stage"] not in ("committed", "discarded") and block["has_shadow_state"]]


def try_kill_leader_with_full_pipeline(localnet: Localnet) -> Validator | None:
    """Pauses two voters so that the newest proposal gets no certificate. If three blocks with orders are then in
    flight, kills their leader. Returns the leader if the newest block is discarded."""
    leader_index = localnet.validators[0].fetch_json("/v1/status")["leader"]
    leader = localnet.validators[leader_index]
    observer, *paused_voters = (validator for validator in localnet.validators if validator is not leader)
    wait_for_new_trade(observer)
    for voter in paused_voters:
        voter.pause_process()
    time.sleep(PROPOSAL_WAIT_S)
    blocks = [block for block in list_blocks_in_flight(observer) if block["batch_count"] > 0]
    is_full = len(blocks) >= PIPELINE_DEPTH and blocks[-1]["proposer"] == leader_index
    if is_full:
        leader.kill_process()
    for voter in paused_voters:
        voter.resume_process()
    if not is_full:
        return None
    newest_height = blocks[-1]["height"]
    localnet.wait_until_ready(min_height=newest_height + 1)
    if observer.fetch_json(f"/v1/blocks/{newest_height}")["block_id"] is None:
        return leader
    # The block was certified before the pause, and its successor took longer than PROPOSAL_WAIT_S.
    leader.restart_process()
    leader.wait_until_ready(observer.get_committed_height())
    return None


@pytest.mark.parametrize("pacing_options", [(), ("--min-block-interval-ms", 50)], ids=["default", "fixed_cadence"])
def test_leader_killed_with_three_blocks_in_flight_leaves_state_equal_to_replay(
    start_localnet: Callable[..., Localnet], pacing_options: tuple[object, ...]
) -> None:
    localnet = start_localnet(*pacing_options, block_interval_ms=50)
    load = BackgroundLoad(localnet)
    leader = wait_until(lambda: try_kill_leader_with_full_pipeline(localnet), "the third block in flight is discarded")
    survivors = localnet.list_running_validators()
    wait_for_new_trade(survivors[0])
    report = load.stop_load()

    assert report["state_hash_check"]["agreeing_count"] == 3
    assert report["state_hash_check"]["unreachable"] == [leader.api_url]
    for validator in survivors:
        localnet.assert_state_equals_replay(validator)


def test_killing_every_validator_loses_no_committed_result(localnet: Localnet) -> None:
    key_file = localnet.create_funded_key("trader")
    load = BackgroundLoad(localnet)
    order = ("order", "place", "--key", key_file, "--side", "buy", "--price", 1, "--quantity", 1, "--id", 7, "--json")
    result = json.loads(localnet.run_client(*order).stdout.splitlines()[-1])
    for validator in localnet.validators:
        validator.send_signal(signal.SIGKILL)
    for validator in localnet.validators:
        validator.restart_process()
    localnet.wait_until_ready(min_height=result["height"])
    # Blocks that were in flight at the crash commit first; the awaited trade must come from the reconnected load.
    localnet.wait_until_ready(localnet.validators[0].get_committed_height() + 2 * PIPELINE_DEPTH)
    wait_for_new_trade(localnet.validators[0])
    report = load.stop_load()

    assert report["state_hash_check"]["agreeing_count"] == 4
    measurement = report["measurement"]
    proven_blocks = {
        height: block for height, block in measurement["blocks"].items() if block["arrival_ms"] is not None
    }
    assert min(map(int, proven_blocks)) <= result["height"] < max(map(int, proven_blocks))
    for validator in localnet.validators:
        served = validator.fetch_json(f"/v1/requests/{result['request_id']}")
        assert (served["status"], served["height"]) == ("committed", result["height"])
        events = [*result["events"], {"type": "session_advanced", "previous_number": 0}]
        assert {"request_id": result["request_id"], "events": events} in served["receipts"]
        for height, block in proven_blocks.items():
            header = validator.fetch_json(f"/v1/blocks/{height}")["header"]
            assert (header["height"], header["time_ms"]) == (
                int(height),
                measurement["start_unix_ms"] + block["time_ms"],
            )


@pytest.mark.parametrize("is_disk_lost", [False, True], ids=["old_disk", "empty_disk"])
def test_restarted_validator_catches_up_and_votes(localnet: Localnet, is_disk_lost: bool) -> None:
    missed_height_count = 30
    load = BackgroundLoad(localnet)
    observer, _, other_voter, restarted = localnet.validators
    restarted.kill_process()
    if is_disk_lost:
        shutil.rmtree(restarted.data_directory)
    target_height = observer.get_committed_height() + missed_height_count
    observer.wait_until_ready(target_height)
    restarted.restart_process()
    restarted.wait_until_ready(target_height)
    # From here on, every quorum includes the restarted validator.
    other_voter.kill_process()
    restarted.wait_until_ready(observer.get_committed_height() + 2 * PIPELINE_DEPTH)
    wait_for_new_trade(restarted)

    assert load.stop_load()["state_hash_check"]["agreeing_count"] == 3


def test_load_fails_over_from_paused_validator(localnet: Localnet) -> None:
    resend_timeout_ms = 300
    load = BackgroundLoad(localnet, "--resend-timeout-ms", resend_timeout_ms)
    observer, paused, *_ = localnet.validators
    paused.pause_process()
    time.sleep(4 * resend_timeout_ms / 1000)  # 20 blocks alone can take less than the timeout.
    observer.wait_until_ready(observer.get_committed_height() + 20)
    paused.resume_process()
    report = load.stop_load()

    assert report["resend_count"] > 0
    assert report["state_hash_check"]["agreeing_count"] == 4
