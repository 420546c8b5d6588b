"""Steps of the validators' system clocks, together with restarts, pauses and crashes."""

import time

import pytest

from localnet import build_preload_environment, wait_until

# Above the timeout of wait_until, so that no test passes by waiting for the end of a step.
STEP_TIMEOUT_S = 300
COMMIT_COUNT = 20


def wait_for_new_blocks(validator):
    """Counts commits instead of heights, because view changes skip heights."""
    heights = set()

    def count_commits():
        heights.add(validator.get_committed_height())
        return len(heights)

    wait_until(lambda: count_commits() > COMMIT_COUNT, "new blocks commit")


def set_clock_offsets(cluster, offsets_s):
    for index, offset_s in enumerate(offsets_s):
        (cluster.directory / f"clock-offset-{index}").write_bytes(bytes(offset_s))


def restart_together(validators):
    for validator in validators:
        validator.kill_process()
    for validator in validators:
        validator.restart_process()


@pytest.fixture
def cluster(start_localnet, tmp_path):
    """Four validators whose clocks set_clock_offsets controls, and that have all seen new blocks certified."""
    cluster = start_localnet("--set", f"consensus.clock_step_timeout_s={STEP_TIMEOUT_S}")
    variables = [f"{name}={value}" for name, value in build_preload_environment(tmp_path).items()]
    for index, validator in enumerate(cluster.validators):
        offset_variable = f"REALTIME_OFFSET_FILE={cluster.directory}/clock-offset-{index}"
        validator.command = ["env", *variables, offset_variable, *validator.command]
    restart_together(cluster.validators)
    cluster.wait_until_ready()
    for validator in cluster.validators:
        wait_for_new_blocks(validator)
    return cluster


@pytest.mark.parametrize("step_s", [240, 3_600])
def test_step_that_only_one_running_validator_has_seen_stops_no_block_and_can_be_undone(cluster, step_s):
    observer = cluster.validators[3]
    set_clock_offsets(cluster, [step_s] * 4)
    cluster.validators[2].pause_process()
    restart_together(cluster.validators[:2])
    wait_for_new_blocks(observer)
    cluster.validators[2].resume_process()
    set_clock_offsets(cluster, [0] * 4)
    assert observer.fetch_json("/v1/status")["committed_time_ms"] <= 1000 * time.time()
    cluster.wait_until_ready()
    cluster.create_funded_key("trader")


def test_orders_commit_after_steps_on_both_sides_of_the_threshold_while_a_validator_is_down(cluster):
    cluster.validators[0].kill_process()
    set_clock_offsets(cluster, [7, 7, 9, 9])
    wait_for_new_blocks(cluster.validators[3])
    cluster.wait_until_ready()
    cluster.create_funded_key("trader")
