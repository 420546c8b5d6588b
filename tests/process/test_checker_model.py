"""Sends random actions of every kind to a localnet with tight limits. The checker's model must agree on every event."""

import contextlib
import hashlib
import json
import random
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path

import pytest
from nacl.bindings import crypto_core_ed25519_add, crypto_scalarmult_ed25519_base_noclamp
from nacl.signing import SigningKey

from governance import Operators
from localnet import TIMEOUT_S, Localnet
from tools.checker.cluster import Cluster
from tools.checker.codec import Record, encode
from tools.checker.native import FIELD_ORDER, GROUP_ORDER, verify_cofactored_signature, verify_signature
from tools.checker.proofs import Chain
from tools.checker.replay import summarize_chain
from tools.checker.schema import VARIANTS
from tools.checker.summary import Summary

ACCOUNT_COUNT = 14
MARKET_COUNT = 3
INITIAL_PRICE = 100_000
ROUND_COUNT = 60
REQUESTS_PER_ROUND = 30
LIMITS = {
    "max_accounts": ACCOUNT_COUNT - 1,
    "max_orders": 60,
    "max_orders_per_account": 10,
    "max_positions": 28,
    "max_trade_keys_per_account": 2,
    "max_actions_per_second": 90,
    "max_matches_per_order": 2,
    "max_bulk_cancels_per_second": 30,
    "max_liquidation_steps_per_second": 24,
    "max_deposit_ids": 20,
    "max_sessions": 30,
}
RESOURCE_PRICES = {
    "entry_fee_micros": 30_000,
    "equity_per_order_micros": 30_000,
    "min_position_margin_micros": 10_000,
    "collateral_per_action_rate_micros": 10_000,
    "min_notional_micros": 200_000,
}


def read_key(path: Path) -> SigningKey:
    return SigningKey(bytes.fromhex(json.loads(path.read_text())["private_key"]))


class RandomTrader:
    def __init__(self, localnet: Localnet, seed: int) -> None:
        self.localnet = localnet
        self.chain = Chain(localnet.genesis_file)
        self.random = random.Random(seed)
        self.owners = [SigningKey(self.random.randbytes(32)) for _ in range(ACCOUNT_COUNT)]
        self.trade_keys = [SigningKey(self.random.randbytes(32)) for _ in range(ACCOUNT_COUNT)]
        self.bridge_key = read_key(localnet.directory / "keys/bridge.key")
        self.oracle_keys = [read_key(path) for path in sorted(localnet.directory.glob("keys/oracle-*.key"))]
        self.prices = [INITIAL_PRICE] * MARKET_COUNT
        self.last_order_id = 0

    def send_request(
        self, key: SigningKey, actions: list[Record], owner: SigningKey | bytes | None = None, nonce: int | None = None
    ) -> None:
        body = {
            "signer": bytes(key.verify_key),
            "owner": bytes(owner.verify_key) if isinstance(owner, SigningKey) else owner,
            "nonce": self.random.getrandbits(63) if nonce is None else nonce,
            "expiry_ms": int(time.time() * 1000) + self.random.randint(500, 1500),
            "actions": actions,
        }
        unsigned = encode("RequestBody", body)
        signature = key.sign(self.chain.hash_request(unsigned + bytes(64))).signature
        url = self.random.choice(self.localnet.validators).api_url + "/v1/requests"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(urllib.error.HTTPError):  # Unknown signers are refused.
            opener.open(url, json.dumps((unsigned + signature).hex()).encode(), TIMEOUT_S).close()

    def draw_value(self, usual: int, *unusual: int) -> int:
        return self.random.choice(unusual) if self.random.random() < 0.03 else usual

    def make_action(self, action_type: str) -> Record:
        """Returns the fields of all action types. Encoding takes those of `action_type`."""
        choice, draw_integer = self.random.choice, self.random.randint
        market = self.random.randrange(MARKET_COUNT)
        deadline_ms = int(time.time() * 1000) + draw_integer(0, 600)
        fields = {
            "type": action_type,
            "market": self.draw_value(market, MARKET_COUNT),
            "side": choice(("buy", "sell")),
            "price": self.draw_value(self.prices[market] * draw_integer(985, 1015) // 1000, 0, 1, 10**9, 10**9 + 1),
            "quantity": self.draw_value(draw_integer(1, 40), 0, 2**48 - 1, 2**48),
            "client_order_id": draw_integer(1, 25),
            "time_in_force": choice((0, 0, 0, 1, 2, 3)),
            "is_reduce_only": self.random.random() < 0.15,
            "good_till_ms": choice((0, 0, deadline_ms)),
            "order_id": max(0, self.last_order_id - draw_integer(0, 20)),
            "deadline_ms": choice((0, deadline_ms)),
            "recipient": bytes(choice(self.owners).verify_key) if self.draw_value(1, 0) else self.random.randbytes(32),
            "loss_limit_ppm": choice((0, 5_000, 100_000, 10**6, 10**6 + 1)),
            "amount": self.draw_value(draw_integer(1, 400_000), 0, -1, 2**63 - 1),
            "deposit_id": self.last_order_id + draw_integer(0, 30),
            "number": self.last_order_id + draw_integer(0, 100),
            "after": choice((0, 0, self.last_order_id)),
            "trade_key": bytes(choice(self.trade_keys).verify_key),
            "publish_time_ms": self.draw_value(int(time.time() * 1000), 0, 2**60),
            "prices": [
                {"market": self.draw_value(index, MARKET_COUNT), "price": self.draw_value(price + market, 0)}
                for index, price in enumerate(self.prices * self.draw_value(1, 2))
            ],
        }
        if action_type == "WithdrawTo":
            fields["destination"] = bytes(choice((0, 1, 20, 64, 65)))
        elif action_type == "SetLeverageLimit":
            fields["max_leverage"] = choice((0, 1, 2, 3, 7, 65_535))
        elif action_type == "PlaceTriggerOrder":
            fields |= self.make_exit(market, choice((0, 1))) | {"is_reduce_only": choice((False, True))}
            fields["quantity"] = choice((None, fields["quantity"], fields["quantity"]))
        elif action_type == "PlaceBracketOrder":
            fields["exits"] = [self.make_exit(market, kind) for kind in choice(((0, 1), (1, 0), (0,), (1,), (0, 0)))]
        return fields

    def make_exit(self, market: int, kind: int) -> Record:
        price = self.prices[market] * self.random.choice((90, 97, 99, 101, 103, 110)) // 100
        return {
            "kind": kind,
            "trigger_price": self.draw_value(price, 0),
            "client_order_id": self.random.randint(1, 60),
            "limit_price": self.random.choice((None, None, price)),
            "max_slippage_ppm": self.draw_value(self.random.choice((0, 20_000, 500_000)), 10**6),
        }

    def run_round(self) -> None:
        self.last_order_id = self.localnet.validators[0].fetch_json("/v1/status")["totals"]["last_order_id"]
        action_types = VARIANTS["Action"].split()
        weights = [
            {"PlaceOrder": 90, "ReplaceOrder": 20, "CancelOrder": 6, "CancelOrderById": 6}.get(name, 1)
            for name in action_types
        ]
        self.send_request(self.bridge_key, [self.make_action(name) for name in ("Deposit", "DepositOnce") * 2])
        self.prices = [price * self.random.choice((75, 94, 100, 106, 133)) // 100 for price in self.prices]
        for key in self.random.sample(self.oracle_keys, len(self.oracle_keys) - self.random.choice((0, 0, 0, 1, 2))):
            self.send_request(key, [self.make_action("UpdateOraclePrices")])
        for _ in range(REQUESTS_PER_ROUND):
            names = self.random.choices(action_types, weights, k=self.random.choice((1, 1, 2, 12)))
            actions = [self.make_action(name) for name in names]
            owner = self.random.choice(self.owners)
            nonce = self.random.choice((0, 1, 2, None, None, None, None))
            if nonce is not None:
                actions = [*actions[self.draw_value(0, 12) :], self.make_action("Sequence")]
            if self.random.random() < 0.2:
                self.send_request(self.random.choice(self.trade_keys), actions, owner, nonce)
            else:
                self.send_request(owner, actions, None, nonce)


def trade_at_moving_prices(trader: RandomTrader, weights: dict[str, int]) -> None:
    """Sends 600 requests, whose action types have the relative frequencies `weights`."""
    owners, choice, observer = trader.owners, trader.random.choice, trader.localnet.validators[0]
    for index in range(600):
        if index % 15 == 0:
            trader.prices = [price * choice((97, 99, 101, 103)) // 100 for price in trader.prices]
            for key in trader.oracle_keys:
                trader.send_request(key, [trader.make_action("UpdateOraclePrices")])
            observer.wait_until_ready(observer.get_committed_height() + 1)
        names, owner = trader.random.choices(list(weights), list(weights.values()), k=6), choice(owners)
        trader.send_request(choice((owner, owner, *trader.trade_keys)), list(map(trader.make_action, names)), owner)


def assert_model_agrees(trader: RandomTrader) -> Summary:
    urls = [validator.api_url for validator in trader.localnet.validators]
    summary = summarize_chain(Cluster(trader.chain, urls, set()), 2)
    assert dict(summary.examples) == {}
    return summary


def test_model_agrees_on_random_actions(start_localnet: Callable[..., Localnet], tmp_path: Path) -> None:
    parameters_file = tmp_path / "parameters.json"
    exchange = {
        "markets": [{"symbol": f"M{index}", "max_open_interest": 60 * index} for index in range(MARKET_COUNT)],
        "limits": LIMITS,
        "resource_prices": RESOURCE_PRICES,
        "max_oracle_age_ms": 1000,
        "funding_interval_ms": 1500,
        "max_stale_seconds": 1,
    }
    parameters_file.write_text(json.dumps({"exchange": exchange}))
    localnet = start_localnet("--parameters", parameters_file, market_count=MARKET_COUNT)
    trader = RandomTrader(localnet, seed=1)
    observer = localnet.validators[0]
    for _ in range(ROUND_COUNT):
        trader.run_round()
        observer.wait_until_ready(observer.get_committed_height() + 1)

    summary = assert_model_agrees(trader)
    assert summary.counters["chain_fills"] > 0
    assert summary.counters["chain_liquidations"] > 0


def draw_change(generator: random.Random, symbols: list[str]) -> Record:
    rate_ppm = generator.choice((20_000, 100_000))
    members = {"initial_margin_ppm": 100_000 + rate_ppm, "maintenance_margin_ppm": rate_ppm, "price_band_ppm": rate_ppm}
    choices = [members, members, {"is_halted": True}, {"delisting_time_ms": 10**12}, {"delisting_time_ms": 2**46}]
    reopening = {"is_halted": False, "delisting_time_ms": 0}
    return {"update_markets": [{"symbol": symbol, **reopening, **generator.choice(choices)} for symbol in symbols]}


def test_model_agrees_on_changes_of_markets(start_localnet: Callable[..., Localnet], tmp_path: Path) -> None:
    parameters_file = tmp_path / "parameters.json"
    limits = {"max_bulk_cancels_per_second": 30, "max_liquidation_steps_per_second": 24}
    exchange = {"limits": limits, "resource_prices": RESOURCE_PRICES, "funding_interval_ms": 1500}
    parameters_file.write_text(json.dumps({"exchange": exchange}))
    localnet = start_localnet("--parameters", parameters_file, market_count=MARKET_COUNT - 1)
    trader, operators, observer = RandomTrader(localnet, seed=1), Operators(localnet), localnet.validators[0]
    operators.apply_change({"add_markets": [{"symbol": "M2-PERP"}]})
    for index in range(ROUND_COUNT // 2):
        trader.run_round()
        observer.wait_until_ready(observer.get_committed_height() + 1)
        if index % 5 == 4:
            operators.apply_change(draw_change(trader.random, [f"M{market}-PERP" for market in range(MARKET_COUNT)]))

    summary = assert_model_agrees(trader)
    assert summary.counters["chain_fills"] > 0


def test_model_agrees_on_closes_and_loss_budgets(start_localnet: Callable[..., Localnet], tmp_path: Path) -> None:
    parameters_file = tmp_path / "parameters.json"
    prices = RESOURCE_PRICES | {"min_notional_micros": 700_000}
    exchange = {"limits": {"max_orders_per_account": 4}, "resource_prices": prices}
    parameters_file.write_text(json.dumps({"exchange": exchange}))
    localnet = start_localnet("--parameters", parameters_file, market_count=MARKET_COUNT)
    trader, observer = RandomTrader(localnet, seed=1), localnet.validators[0]
    owners, choice = trader.owners, trader.random.choice
    del trader.trade_keys[1:]
    deposits = [{"type": "Deposit", "recipient": bytes(key.verify_key), "amount": 250_000} for key in owners]
    trader.send_request(trader.bridge_key, deposits)
    names, weights = (
        ("PlaceOrder", "ReplaceOrder", "CancelAll", "AddTradeKey", "SetTradeKeyLossLimit"),
        (30, 20, 1, 1, 1),
    )
    for index in range(1_200):
        if index % REQUESTS_PER_ROUND == 0:
            observer.wait_until_ready(observer.get_committed_height() + 1)
        actions = [
            trader.make_action(name) | {"market": 0, "quantity": 5 * choice((1, 1, 2, 3, 4, 8))}
            for name in trader.random.choices(names, weights, k=6)
        ]
        owner = choice(owners)
        trader.send_request(choice((owner, *trader.trade_keys)), actions, owner)

    summary = assert_model_agrees(trader)
    assert summary.counters["chain_fills"] > 100


def test_model_agrees_on_trigger_orders(start_localnet: Callable[..., Localnet], tmp_path: Path) -> None:
    parameters_file = tmp_path / "parameters.json"
    limits = {"max_orders": 300, "max_matches_per_order": 2, "max_liquidation_steps_per_second": 200}
    parameters_file.write_text(json.dumps({"exchange": {"limits": limits, "resource_prices": RESOURCE_PRICES}}))
    localnet = start_localnet("--parameters", parameters_file, market_count=MARKET_COUNT)
    trader = RandomTrader(localnet, seed=1)
    owners = trader.owners
    del trader.trade_keys[1:]
    deposits = [{"type": "Deposit", "recipient": bytes(key.verify_key), "amount": 2_000_000} for key in owners]
    trader.send_request(trader.bridge_key, deposits)
    weights = {"PlaceOrder": 20, "PlaceBracketOrder": 30, "PlaceTriggerOrder": 20, "ReplaceOrder": 8, "CancelOrder": 8}
    weights |= {"CancelTriggerOrder": 8, "CancelAll": 1, "ScheduleCancelAll": 1, "AddTradeKey": 1, "WithdrawTo": 1}
    weights |= {"CancelAllInMarket": 1, "SetTradeKeyLossLimit": 2}
    trade_at_moving_prices(trader, weights)

    summary = assert_model_agrees(trader)
    assert summary.counters["chain_fired_trigger_orders"] > 0


def test_model_agrees_on_subaccounts(start_localnet: Callable[..., Localnet], tmp_path: Path) -> None:
    parameters_file = tmp_path / "parameters.json"
    prices = RESOURCE_PRICES | {"collateral_per_action_rate_micros": 100_000}
    parameters_file.write_text(json.dumps({"exchange": {"resource_prices": prices}}))
    localnet = start_localnet("--parameters", parameters_file, market_count=MARKET_COUNT)
    trader, observer = RandomTrader(localnet, seed=1), localnet.validators[0]
    parents, choice = trader.owners[:4], trader.random.choice
    del trader.trade_keys[1:]
    deposits = [{"type": "Deposit", "recipient": bytes(key.verify_key), "amount": 10**8} for key in parents]
    trader.send_request(trader.bridge_key, deposits)

    def draw_account(parent: SigningKey) -> bytes:
        key, index = bytes(parent.verify_key), choice((None, None, 0, 0, 5_095, 5_096))
        return key if index is None else index.to_bytes(2, "little") + key[2:26] + b"subacc"

    weights = {"PlaceOrder": 20, "Transfer": 8, "TransferToExistingAccount": 1, "Withdraw": 3, "CancelOrder": 4}
    weights |= {"AddTradeKey": 1, "RevokeTradeKey": 1, "SetTradeKeyLossLimit": 1, "CancelAll": 1}
    for index in range(900):
        parent = choice(parents)
        if index % REQUESTS_PER_ROUND == 0:
            observer.wait_until_ready(observer.get_committed_height() + 1)
            trader.send_request(
                trader.bridge_key, [trader.make_action("Deposit") | {"recipient": draw_account(parent)}]
            )
        actions = [
            trader.make_action(name) | {"recipient": draw_account(choice((parent, parent, *parents)))}
            for name in trader.random.choices(list(weights), list(weights.values()), k=choice((1, 6)))
        ]
        trader.send_request(choice((*[parent] * 4, choice(parents), *trader.trade_keys)), actions, draw_account(parent))

    summary = assert_model_agrees(trader)
    assert summary.counters["chain_accounts"] == 3 * len(parents)
    assert summary.counters["chain_fills"] > 0


def test_model_agrees_on_leverage_limits(start_localnet: Callable[..., Localnet], tmp_path: Path) -> None:
    parameters_file = tmp_path / "parameters.json"
    exchange = {"limits": {"max_accounts": 20}, "resource_prices": RESOURCE_PRICES}
    parameters_file.write_text(json.dumps({"exchange": exchange}))
    localnet = start_localnet("--parameters", parameters_file, market_count=MARKET_COUNT)
    trader = RandomTrader(localnet, seed=1)
    owners = trader.owners
    del trader.trade_keys[1:]
    deposits = [{"type": "Deposit", "recipient": bytes(key.verify_key), "amount": 3_000_000} for key in owners]
    trader.send_request(trader.bridge_key, deposits)
    weights = {
        "PlaceOrder": 30,
        "SetLeverageLimit": 8,
        "ReplaceOrder": 4,
        "CancelAll": 4,
        "AddTradeKey": 1,
        "Withdraw": 1,
    }
    trade_at_moving_prices(trader, weights)

    summary = assert_model_agrees(trader)
    assert summary.counters["chain_fills"] > 0
    observer = localnet.validators[0]
    assert any(observer.fetch_json(f"/v1/accounts/{bytes(key.verify_key).hex()}")["leverage_limits"] for key in owners)


def test_model_agrees_on_reordered_sessions_of_several_keys(
    start_localnet: Callable[..., Localnet], tmp_path: Path
) -> None:
    parameters_file = tmp_path / "parameters.json"
    limits = {"max_matches_per_order": 1, "max_bulk_cancels_per_second": 400, "max_actions_per_second": 200}
    parameters = {"max_request_lifetime_ms": 5_000, "exchange": {"limits": limits | {"max_sessions": 80}}}
    parameters_file.write_text(json.dumps(parameters))
    localnet = start_localnet("--parameters", parameters_file, market_count=MARKET_COUNT)
    trader, observer = RandomTrader(localnet, seed=1), localnet.validators[0]
    owners, choice = trader.owners, trader.random.choice
    del trader.trade_keys[2:]
    trader.send_request(
        trader.bridge_key, [{"type": "Deposit", "recipient": bytes(key.verify_key), "amount": 10**11} for key in owners]
    )
    names = ("CancelAll", "CancelAllInMarket", "CancelAllInMarket", "AddTradeKey", "RevokeTradeKey", "ReplaceOrder")
    for index in range(1_200):
        if index % REQUESTS_PER_ROUND == 0:
            observer.wait_until_ready(observer.get_committed_height() + 1)
        owner, fields = choice(owners), {"market": choice((0, 0, 1))}
        actions, number = [trader.make_action(choice(names)) | fields], index + trader.random.randrange(100)
        if index % 3 == 0:
            fields |= {"side": "buy", "time_in_force": 0, "is_reduce_only": False, "good_till_ms": 0}
            order, number = trader.make_action("PlaceOrder") | fields, index + choice((50, 100))
            actions = [order | {"client_order_id": 30 * index + offset} for offset in range(choice((1, 30)))]
        actions.append({"type": "Sequence", "number": number, "after": choice((0, 0, number // 2))})
        trader.send_request(choice((owner, owner, *trader.trade_keys)), actions, owner, choice((0, 0, 0, index)))

    assert_model_agrees(trader)
    assert observer.fetch_json("/v1/status")["totals"]["last_order_id"] > 0


@pytest.mark.parametrize(("account_count", "trade_key_count", "id_bit_count"), [(1, 1, 32), (2, 2, 10)])
def test_model_agrees_on_requotes_while_cancelled_orders_await_removal(
    start_localnet: Callable[..., Localnet], tmp_path: Path, account_count: int, trade_key_count: int, id_bit_count: int
) -> None:
    parameters_file = tmp_path / "parameters.json"
    limits = {"max_matches_per_order": 1, "max_bulk_cancels_per_second": 200, "max_orders": 250}
    parameters_file.write_text(json.dumps({"exchange": {"limits": limits}}))
    localnet = start_localnet("--parameters", parameters_file, market_count=MARKET_COUNT)
    trader, observer = RandomTrader(localnet, seed=1), localnet.validators[0]
    owners, trade_keys = trader.owners[:account_count], trader.trade_keys[:trade_key_count]
    choice = trader.random.choice
    deposits = [{"type": "Deposit", "recipient": bytes(owner.verify_key), "amount": 10**12} for owner in owners]
    trader.send_request(trader.bridge_key, deposits)
    key_additions = [{"type": "AddTradeKey", "trade_key": bytes(key.verify_key)} for key in trade_keys]
    for index in range(600):
        owner = owners[index // 4 % account_count]
        if index % 4 == 0:
            observer.wait_until_ready(observer.get_committed_height() + 1)
            trader.send_request(owner, key_additions)
        fields = {"market": choice((0, 0, 1)), "side": "buy", "time_in_force": 0, "is_reduce_only": False}
        order = trader.make_action("PlaceOrder") | fields | {"good_till_ms": 0}
        actions = [order | {"client_order_id": trader.random.getrandbits(id_bit_count)} for _ in range(20)]
        if index % 7 == 0:
            actions = [trader.make_action(choice(("CancelAll", "CancelAllInMarket"))) | fields]
        trader.send_request(choice((owner, *trade_keys)), actions, owner)

    assert_model_agrees(trader)
    assert observer.fetch_json("/v1/status")["totals"]["last_order_id"] > 0


def test_only_the_cofactored_rule_accepts_a_commitment_with_a_torsion_component() -> None:
    def encode_integer(value: int) -> bytes:
        return value.to_bytes(32, "little")

    def sign_message(commitment: bytes, nonce: int, offset: int = 0) -> bytes:
        challenge = int.from_bytes(hashlib.sha512(commitment + public_key + b"message").digest(), "little")
        return commitment + encode_integer((nonce + 5 * challenge) % GROUP_ORDER + offset)

    public_key, point = (crypto_scalarmult_ed25519_base_noclamp(encode_integer(scalar)) for scalar in (5, 7))
    torsion = encode_integer(FIELD_ORDER - 1)
    commitment = crypto_core_ed25519_add(point, torsion)
    assert verify_signature(public_key, b"message", sign_message(point, 7))
    assert not verify_signature(public_key, b"message", sign_message(commitment, 7))
    assert verify_cofactored_signature(public_key, b"message", sign_message(commitment, 7))
    for signature in (sign_message(commitment, 8), sign_message(commitment, 7, GROUP_ORDER), sign_message(torsion, 0)):
        assert not verify_cofactored_signature(public_key, b"message", signature)
