"""The scenario of test_request_order.py for the TypeScript client. As two files, they run in parallel."""

import os

import pytest

import test_request_order as scenario

shared_localnet = scenario.shared_localnet


@pytest.mark.parametrize("seed", range(int(os.environ.get("FURROW_SEED_COUNT", 1))))
@pytest.mark.parametrize("fault_rate", scenario.FAULT_RATES)
def test_requests_take_effect_in_order(shared_localnet, client, key, unused_keys, tmp_path, seed, fault_rate):
    scenario.test_requests_take_effect_in_order(
        shared_localnet, client, key, unused_keys, tmp_path, "typescript", seed, fault_rate
    )
