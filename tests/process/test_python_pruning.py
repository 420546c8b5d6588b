"""The Python client on a network in which every validator has pruned its first blocks."""

import urllib.error

import pytest
from aiohttp import web

import furrow
from localnet import TIMEOUT_S, ExitCode, wait_until
from python_client_support import QueryProxy, create_funded_keys, list_endpoints, run_with_proxies

SETTINGS = ("storage.segment_bytes=20000", "storage.snapshot_interval_blocks=10")


def is_pruned(validator, height):
    # A node can still serve the height of the snapshot that it restored, from memory.
    return is_unavailable(validator, height) or is_unavailable(validator, height + 1)


def is_unavailable(validator, height):
    try:
        validator.fetch_json(f"/v1/blocks/{height}/results")
    except urllib.error.HTTPError as error:
        return error.code == 410
    return False


def restart_validators(localnet):
    for validator in localnet.validators:
        validator.restart_process()
    localnet.wait_until_ready()


def prune_history(localnet, height):
    """Afterwards, the validators prune nothing more."""
    for validator in localnet.validators:
        validator.command.append("--set=storage.retention_age_s=1")
    restart_validators(localnet)
    wait_until(lambda: all(is_pruned(node, height) for node in localnet.validators), f"height {height} is pruned")
    for validator in localnet.validators:
        validator.command.pop()
    restart_validators(localnet)


def test_account_stream_skips_pruned_heights_only_if_they_have_no_event(start_localnet):
    localnet = start_localnet(*(f"--set={setting}" for setting in SETTINGS))
    old_key, idle_key = create_funded_keys(localnet, 2)
    height = localnet.validators[0].get_committed_height() + 1
    prune_history(localnet, height)
    (new_key,) = create_funded_keys(localnet, 1)

    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, new_key) as client:
        events = next(update.events for update in client.stream_account() if update.events)
        assert [(type(event), event.account.sequence) for event in events] == [(furrow.Deposited, 1)]

        updates = client.stream_account(furrow.Cursor(height, height, 1), account_key=idle_key.public_key)
        assert updates.read_update(TIMEOUT_S).events == []
        expected = client.execute_actions(furrow.Withdraw(1), key=idle_key).events
        assert next(update.events for update in updates if update.events) == expected

        for _ in range(2):  # Without and with a retained event behind the pruned one.
            with pytest.raises(furrow.StreamError):
                client.stream_account(account_key=old_key.public_key).read_update(TIMEOUT_S)
            client.execute_actions(furrow.Withdraw(1), key=old_key)


def test_order_that_is_not_open_needs_no_history(shared_localnet, key):
    def report_pruned(path, _body):
        return web.Response(status=410) if "/orders/" in path and "/proofs/" not in path else None

    async def run_scenario(client):
        await client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1))
        assert (await client.fetch_order(1)).price == 99_000
        assert await client.fetch_order(2) is None
        order_id = (await client.execute_actions(furrow.CancelOrder(1))).events[0].order_id
        assert await client.fetch_order_by_id(order_id) is None
        with pytest.raises(furrow.UnavailableError, match="retains the history"):
            await client.fetch_order_status(2)

    run_with_proxies(shared_localnet, key, [QueryProxy(report_pruned) for _ in range(4)], run_scenario)


def test_retained_fills_and_rows_precede_the_error_for_pruned_ones(start_localnet):
    localnet = start_localnet(*(f"--set={setting}" for setting in SETTINGS))
    maker_key, taker_key = create_funded_keys(localnet, 2)

    def execute_trade():
        with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, taker_key) as client:
            market = client.get_market(0)
            client.execute_actions(market.make_order("sell", "1000", "0.1"), key=maker_key).raise_for_rejection()
            return client.execute_actions(market.make_order("buy", "1000", "0.1")).raise_for_rejection().height

    prune_history(localnet, execute_trade())
    height = execute_trade()

    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, taker_key) as client:
        blocks = client.iterate_fills()
        assert ((block := next(blocks)).height, block.is_confirmed) == (height, True)
        with pytest.raises(furrow.UnavailableError, match="retains the history"):
            next(blocks)
    owner = taker_key.public_key.hex()
    command = localnet.run_client(
        "history", "orders", "--owner", owner, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE
    )
    assert "filled" in command.stdout
    assert "the earlier rows are unavailable" in command.stderr


def test_statements_of_an_absent_account_are_empty(client):
    key = {"account_key": furrow.generate_key().public_key}
    assert list(client.iterate_ledger(**key)) == list(client.iterate_funding_payments(**key)) == []
    assert list(client.iterate_order_history(**key)) == list(client.iterate_trigger_history(**key)) == []
