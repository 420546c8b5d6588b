"""Changes of markets, oracle keys and bridge keys on a running chain, through `furrow governance`."""

import json
import time

import pytest

import furrow
from governance import Operators
from localnet import TIMEOUT_S, ExitCode, wait_until
from python_client_support import create_funded_keys, list_endpoints, make_trade
from tools.checker.cluster import Cluster
from tools.checker.proofs import Chain
from tools.checker.replay import summarize_chain

SYMBOL = "NEW-PERP"


def open_client(localnet, key=None, **settings):
    return furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key, furrow.Settings(**settings))


def apply_change(operators, change, *new_key_files):
    """Returns once every validator has executed a block of the new epoch."""
    operators.apply_change(change, *new_key_files)
    localnet = operators.localnet
    root_height = max(int(validator.fetch_json("/v1/epochs")["root_height"]) for validator in localnet.validators)
    localnet.wait_until_ready(root_height + 1)


def update_market(operators, **members):
    apply_change(operators, {"update_markets": [{"symbol": SYMBOL, **members}]})


def get_rejection(client, action):
    (event,) = client.execute_actions(action).events
    return event.reason


def check_chain(localnet):
    urls = [validator.api_url for validator in localnet.validators]
    assert dict(summarize_chain(Cluster(Chain(localnet.genesis_file), urls, set()), 2).examples) == {}
    localnet.assert_state_equals_replay(localnet.validators[1])


def test_market_is_listed_changed_halted_and_delisted_with_open_positions(localnet, tmp_path):
    operators, (maker, taker) = Operators(localnet), create_funded_keys(localnet, 2)
    taker.save_file(key_file := tmp_path / "taker.key")
    with open_client(localnet, maker) as client:
        make_trade(client, taker, 0)
        apply_change(operators, {"add_markets": [{"symbol": SYMBOL, "price_decimals": 3, "initial_price": 1_000_000}]})
        assert client.fetch_markets()[-1].symbol == SYMBOL
        market = client.get_market(SYMBOL)
        trades = client.stream_trades(market, cursor=furrow.Cursor())
        client.execute_actions(market.make_order("sell", "1000", "3")).raise_for_rejection()
        order = ("--key", key_file, "--market", SYMBOL, "--side", "buy", "--price", "1000", "--quantity", "1")
        assert f"fill: buy 1.000 {SYMBOL} at 1000.000" in localnet.run_client("order", "place", *order).stdout

        old_margin = client.fetch_account().initial_margin
        update_market(operators, initial_margin_ppm=200_000, maintenance_margin_ppm=100_000, taker_fee_ppm=1_000)
        events = client.execute_actions(market.make_order("buy", "1000", "1"), key=taker).events
        assert events[0].taker.fee == client.collateral.to_units(1)
        expected_margin = old_margin + client.collateral.to_units(300)
        with open_client(localnet, maker, verify_proofs=False) as unverified_client:
            wait_until(lambda: unverified_client.fetch_account().initial_margin == expected_margin, "the margin rises")
        assert client.fetch_account().initial_margin == expected_margin
        account = json.loads(localnet.run_client("account", "--key", key_file, "--json").stdout)
        assert int(account["initial_margin"]) == expected_margin
        assert localnet.validators[0].fetch_json(f"/v1/markets/{market.index}")["taker_fee_ppm"] == 1_000

        update_market(operators, is_halted=True)
        localnet.validators[2].restart_process()
        assert get_rejection(client, market.make_order("sell", "1001", "1")) == "market_halted"
        assert client.fetch_market(market).status == "halted"
        localnet.wait_until_ready()
        update_market(operators, is_halted=False, delisting_time_ms=2**46)
        assert get_rejection(client, market.make_order("sell", "1001", "1")) == "market_delisted"
        close = ("--key", key_file, "--market", SYMBOL, "--side", "sell", "--price", "1005", "--quantity", "1")
        localnet.run_client("order", "place", *close, "--reduce-only")

        equity = client.fetch_account().equity
        update_market(operators, delisting_time_ms=time.time_ns() // 10**6)
        wait_until(lambda: client.fetch_market(market).open_interest == 0, "the positions are closed")
        account = client.fetch_account()
        assert ([entry.market for entry in account.positions], account.open_order_count) == ([0], 0)
        assert account.equity == equity
        fills = []
        while len(fills) < 3:
            fills += getattr(trades.read_update(TIMEOUT_S), "events", [])
        assert [(fill.kind, fill.quantity) for fill in fills] == [
            ("trade", 1000),
            ("trade", 1000),
            ("deleverage", 2000),
        ]
    assert f"{SYMBOL}  delisted" in localnet.run_client("markets").stdout
    check_chain(localnet)


def test_bridge_and_oracle_keys_are_replaced(localnet):
    operators, (trader,) = Operators(localnet), create_funded_keys(localnet, 1)
    *bridge_keys, oracle_key = [operators.create_key() for _ in range(4)]
    exchange = json.loads(localnet.genesis_file.read_text())["exchange"]
    change = {
        "add_bridge_keys": [key for _, key in bridge_keys],
        "remove_bridge_keys": [exchange["bridge_key"]],
        "bridge_threshold": 2,
        "add_oracle_keys": [oracle_key[1]],
        "remove_oracle_keys": exchange["oracle_keys"],
    }
    proposal_file = operators.propose_change(change)
    operators.sign_proposal(proposal_file, operators.key_files)
    result = localnet.run_client("governance", "submit", proposal_file, expected_exit_code=ExitCode.REQUEST_REJECTED)
    assert "lacks the signature of the new key" in result.stderr
    apply_change(operators, change, *(key_file for key_file, _ in (*bridge_keys, oracle_key)))
    assert "bridge_threshold: 2" in localnet.run_client("governance", "epochs").stdout

    deposit = furrow.DepositOnce(trader.public_key, 5_000_000, 7)
    with open_client(localnet, trader) as client:
        old_collateral = client.fetch_account().collateral
        old_key = furrow.load_key(localnet.description["bridge_key_file"])
        request = client.sign_actions(deposit, key=old_key, expiry_ms=time.time_ns() // 10**6 + 2000)
        with pytest.raises(furrow.RequestRefusedError, match="unknown_account"):
            client.submit_request(request).result(TIMEOUT_S)
        result = client.execute_actions(deposit, key=furrow.load_key(bridge_keys[0][0]))
        assert result.events == [furrow.DepositApproved(0, 7, 1)]
        command = ("order", "deposit", "--recipient", trader.public_key.hex(), "--amount", 5, "--deposit-id", 7)
        assert "deposited 5.0" in localnet.run_client(*command, "--bridge-key", bridge_keys[2][0]).stdout
        localnet.run_client("order", "publish-prices", "--key", oracle_key[0], "0=1001")
        wait_until(lambda: client.fetch_market(0).oracle_price == 100_100, "the new oracle's price counts")
        assert client.fetch_account().collateral == old_collateral + deposit.amount
    check_chain(localnet)


def test_invalid_change_files_name_their_cause(shared_localnet, tmp_path):
    cases = [
        ({"add_markets": [{}]}, "a symbol must have"),
        ({"add_markets": [{"symbol": "A", "margin": 1}]}, '"margin"'),
        ({"add_market": []}, '"add_market"'),
        ({"update_markets": [{"symbol": "M0-PERP", "delisting_time_ms": 1_900_000_000}]}, "in milliseconds"),
        ({"sole_operator": 0, "add_markets": [{"symbol": "A"}]}, "only a quorum"),
        ({"add_bridge_keys": ["00" * 32]}, "not a valid Ed25519 public key"),
        ([], "object"),
    ]
    for change, message in cases:
        (change_file := tmp_path / "change.json").write_text(json.dumps(change))
        command = ("governance", "propose", "--change", change_file, "--output", tmp_path / "proposal.json")
        assert message in shared_localnet.run_client(*command, expected_exit_code=ExitCode.CONFIGURATION_ERROR).stderr
