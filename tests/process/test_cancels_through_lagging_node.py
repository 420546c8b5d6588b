"""Each client cancels through a validator that has no state, and therefore proves no recent block."""

import shutil

import pytest

import furrow
from client_drivers import INTERFACES, start_driver
from localnet import wait_until
from python_client_support import create_funded_keys, list_endpoints, run_async
from test_lagging_validator import stop_executor


@pytest.mark.parametrize("interface", INTERFACES)
def test_cancel_commits_through_a_validator_with_an_empty_disk(localnet, tmp_path, interface):
    (key,) = create_funded_keys(localnet, 1)
    validator, *peers = localnet.validators
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
        client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1)).raise_for_rejection()
    validator.kill_process()
    shutil.rmtree(validator.data_directory)
    for peer in peers:
        peer.pause_process()
    validator.restart_process()
    wait_until(lambda: validator.try_fetch_json("/v1/blocks/0"), "the validator has the genesis state")

    async def cancel_order():
        async with furrow.Client([validator.api_url], localnet.genesis_file, key) as client:
            arguments = [key], [validator.api_url], localnet.genesis_file, tmp_path
            driver = await start_driver(interface, client, *arguments, lifetime_ms=20_000)
            try:
                _, has_executed = await (await driver.submit_actions(0, [furrow.CancelOrder(1)], False))
                return has_executed
            finally:
                await driver.close()

    with stop_executor(validator):
        for peer in peers:
            peer.resume_process()
        peers[0].wait_until_ready(peers[0].get_committed_height() + 10)
        wait_until(lambda: validator.fetch_json("/v1/status")["accepting_orders"], "the validator accepts orders")
        assert run_async(cancel_order())
