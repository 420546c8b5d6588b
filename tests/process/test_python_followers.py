"""The Python client's first f + 1 endpoints are followers that fall behind."""

from contextlib import ExitStack

import furrow
from follower_node import start_follower
from localnet import run_furrow
from python_client_support import create_funded_keys, list_endpoints


def assert_queries_reflect_a_fill(client, taker, client_order_id):
    market = client.get_market(0)
    client.execute_actions(furrow.CancelAll(), market.make_order("sell", "1000", "2", client_order_id=client_order_id))
    result = client.execute_actions(market.make_order("buy", "1000", "1"), key=taker).raise_for_rejection()
    quantity = market.quantity.to_units("1")
    assert client.fetch_order(client_order_id).filled_quantity == quantity
    assert client.fetch_order_status(client_order_id).filled_quantity == quantity
    assert [order.client_order_id for order in client.fetch_open_orders()] == [client_order_id]
    assert client.fetch_account().last_fill_height == result.height
    assert client.fetch_market(0).open_interest == client_order_id * quantity
    assert client.fetch_book(0).height >= result.height
    assert next(client.iterate_fills()).height == next(client.iterate_trades(0)).height == result.height


def test_queries_reflect_earlier_results_despite_lagging_followers(start_localnet, tmp_path):
    directories, public_keys = [tmp_path / f"follower-{index}" for index in range(2)], []
    for directory in directories:
        directory.mkdir()
        public_keys.append(run_furrow("keygen", "--output", directory / "validator.key").stdout.strip())
    localnet = start_localnet("--set", f"network.follower_keys={public_keys}")
    key, taker = create_funded_keys(localnet, 2)
    with ExitStack() as stack:
        followers = [stack.enter_context(start_follower(localnet, directory, [3])) for directory in directories]
        endpoints = [*(follower.api_url for follower in followers), *list_endpoints(localnet)[:3]]
        settings = furrow.Settings(order_lifetime_s=20)
        client = stack.enter_context(furrow.BlockingClient(endpoints, localnet.genesis_file, key, settings))
        assert_queries_reflect_a_fill(client, taker, 1)
        localnet.validators[3].pause_process()
        assert_queries_reflect_a_fill(client, taker, 2)
