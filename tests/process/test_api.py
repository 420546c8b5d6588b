"""Checks a running cluster's client API against docs/openapi.yaml, and its streams across faults."""

import asyncio
import contextlib
import hashlib
import http.client
import itertools
import json
import re
import subprocess
import time
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path
from socket import create_connection
from typing import Any

import aiohttp
import jsonschema
import nacl.signing
import pytest
import yaml

from localnet import REPOSITORY_DIRECTORY, TIMEOUT_S, Localnet, Validator, reserve_address, wait_until

SPECIFICATION = yaml.safe_load((REPOSITORY_DIRECTORY / "docs/openapi.yaml").read_text())
BUY_ORDER = {"type": "place_order", "market": 0, "side": "buy", "price": 100_000, "quantity": 5}


def validate_value(value: Any, schema: dict[str, Any]) -> None:
    jsonschema.Draft202012Validator({**schema, "components": SPECIFICATION["components"]}).validate(value)


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


class Trader:
    """Signs orders as docs/encoding.md specifies."""

    def __init__(self, localnet: Localnet, name: str) -> None:
        key = json.loads(localnet.create_funded_key(name).read_text())
        self.public_key = key["public_key"]
        self._signing_key = nacl.signing.SigningKey(bytes.fromhex(key["private_key"]))
        self._chain_id = bytes.fromhex(json.loads(Path(localnet.genesis_file).read_text())["chain_id"])
        for validator in localnet.validators:
            wait_until(lambda v=validator: v.try_fetch_json(f"/v1/accounts/{self.public_key}"), "the account exists")

    def sign_order(self, client_order_id: int, **fields: Any) -> dict[str, Any]:
        order = {**BUY_ORDER, "client_order_id": client_order_id, **fields}
        expiry_ms = int(time.time() * 1000) + 50_000
        side = ["buy", "sell"].index(order["side"])
        order_fields = [order["market"], side, order["price"], order["quantity"], client_order_id, 0, 0, 0]
        # No owner, nonce 0, the expiry, one action, and the index of place_order.
        body = bytes.fromhex(self.public_key) + b"".join(map(encode_varint, [0, 0, expiry_ms, 1, 0, *order_fields]))
        signature = self._signing_key.sign(hashlib.sha256(b"\x11" + self._chain_id + body).digest()).signature
        return {
            "body": {"signer": self.public_key, "nonce": 0, "expiry_ms": expiry_ms, "actions": [order]},
            "signature": signature.hex(),
        }


def resolve_reference(value: dict[str, Any]) -> dict[str, Any]:
    if "$ref" not in value:
        return value
    *_, section, name = value["$ref"].split("/")
    return SPECIFICATION["components"][section][name]


def index_parameters(operation: dict[str, Any]) -> dict[str, Any]:
    return {parameter["name"]: parameter for parameter in map(resolve_reference, operation.get("parameters", []))}


def call_operation(validator: Validator, path: str, body: Any = None, **values: Any) -> tuple[int, Any]:
    """Calls the operation at `path` with the parameters `values`, and validates the input and the response."""
    operation = SPECIFICATION["paths"][path]["get" if body is None else "post"]
    parameters = index_parameters(operation)
    query = [f"{name}={str(value).lower()}" for name, value in values.items() if parameters[name]["in"] == "query"]
    if body is not None:
        validate_value(body, operation["requestBody"]["content"]["application/json"]["schema"])
    url = f"{validator.api_url}{path.format(**values)}?{'&'.join(query)}"
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        response = opener.open(url, None if body is None else json.dumps(body).encode(), TIMEOUT_S)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        result = json.load(response)
    description = resolve_reference(operation["responses"].get(str(response.status), operation["responses"]["default"]))
    validate_value(result, description["content"][response.headers["Content-Type"]]["schema"])
    return response.status, result


async def send_frame(socket: aiohttp.ClientWebSocketResponse, **frame: Any) -> None:
    validate_value(frame, {"$ref": "#/components/schemas/ClientFrame"})
    await socket.send_json(frame)


async def receive_frame(socket: aiohttp.ClientWebSocketResponse) -> dict[str, Any]:
    frame = await socket.receive_json(timeout=TIMEOUT_S)
    validate_value(frame, {"$ref": "#/components/schemas/ServerFrame"})
    return frame


@pytest.fixture(scope="module")
def maker(shared_localnet: Localnet) -> Trader:
    return Trader(shared_localnet, "maker")


def test_specification_lists_every_route():
    sources = "".join(path.read_text() for path in (REPOSITORY_DIRECTORY / "src/node/gateway").rglob("*_routes.cpp"))
    assert set(re.findall(r'"(/v1/[^"]*|/\w+z)"', sources)) == set(SPECIFICATION["paths"])


def test_every_operation_matches_the_specification(shared_localnet, maker):
    validator = shared_localnet.validators[0]
    taker = Trader(shared_localnet, "taker")
    large_id = 2**64 - 1
    status, accepted = call_operation(validator, "/v1/requests", maker.sign_order(large_id))
    assert status == 202 or accepted["status"] == "committed"
    request_id = accepted["request_ids"][0]
    _, placed = call_operation(validator, "/v1/requests/{request_id}", request_id=request_id, wait=True)
    order = placed["receipts"][0]["events"][0]
    assert order["client_order_id"] == str(large_id)
    _, filled = call_operation(validator, "/v1/requests", taker.sign_order(1, side="sell", quantity=2), wait=True)
    assert filled["receipts"][0]["events"][0]["type"] == "fill"

    values = {
        **{"request_id": filled["request_ids"][0], "key": maker.public_key, "client_order_id": large_id, "market": 0},
        **{"order_id": order["order_id"], "height": filled["height"], "depth": 5, "limit": 5, "proofs": True},
        **{"min_height": filled["height"], "id": order["account"]["id"]},
    }
    results = {}
    for path, operations in SPECIFICATION["paths"].items():
        if operation := operations.get("get"):
            names = index_parameters(operation).keys() & values.keys()
            status, results[path] = call_operation(validator, path, **{name: values[name] for name in names})
            assert status == 200, results[path]
    assert results["/v1/orders/{order_id}"]["resting_quantity"] == 3
    assert results["/v1/accounts/{key}/positions"]["positions"][0]["size"] == 2
    assert results["/v1/accounts/{key}/fills"]["blocks"][0]["height"] == filled["height"]
    assert results["/v1/markets/{market}/trades"]["blocks"][0]["events"] == filled["receipts"][0]["events"][:1]

    _, closed = call_operation(
        validator, "/v1/accounts/{key}/orders/{client_order_id}", key=taker.public_key, client_order_id=1, proofs=True
    )
    assert (closed["status"], closed["filled_quantity"], closed["closed_height"]) == ("filled", 2, filled["height"])


def test_errors_match_the_specification(shared_localnet, maker):
    validator = shared_localnet.validators[0]
    forged = {**maker.sign_order(2), "signature": "00" * 64}
    assert call_operation(validator, "/v1/requests", forged)[1]["code"] == "invalid_signature"
    assert call_operation(validator, "/v1/blocks/{height}", height=10**12)[0] == 404
    assert call_operation(validator, "/v1/markets/{market}/book", market=0, depth=0)[0] == 400
    assert call_operation(validator, "/v1/requests/{request_id}", request_id="00" * 24)[1]["status"] == "expired"


def test_websocket_frames_match_the_specification(shared_localnet, maker):
    validator = shared_localnet.validators[1]
    client_order_ids = itertools.count(1000)

    async def collect_frame_types() -> set[str]:
        url = f"{validator.api_url}/v1/ws"
        async with aiohttp.ClientSession() as session, session.ws_connect(url) as socket:
            await send_frame(socket, type="configure", finality_interval_ms=100, omit_repeated_signatures=True)
            account_stream = {"type": "account", "key": maker.public_key}
            state_stream = {"type": "state", "query": {"type": "book", "market": 1}}
            for stream in (account_stream, {"type": "book", "market": 1}, {"type": "prices"}, state_stream):
                await send_frame(socket, type="subscribe", stream=stream, send_pending_results=True)
                while (await receive_frame(socket))["type"] != "subscribed":
                    pass
            while (await receive_frame(socket))["type"] != "state":
                pass
            request = maker.sign_order(next(client_order_ids), market=1)
            await send_frame(socket, type="submit", requests=[request], send_pending_results=True)
            frame_types = set()
            while not ((frame := await receive_frame(socket))["type"] == "stream" and frame["book_changes"]):
                frame_types.add(frame["type"])
            return frame_types

    def collect_own_frame_types() -> set[str] | None:
        """Returns None if the validator lagged and reported a peer's receipt, which no `pending` frame precedes."""
        fetched_count = validator.fetch_metrics()["furrow_gateway_fetched_receipts_total"]
        frame_types = asyncio.run(collect_frame_types())
        assert "committed" in frame_types
        is_own = validator.fetch_metrics()["furrow_gateway_fetched_receipts_total"] == fetched_count
        return frame_types if is_own else None

    frame_types = wait_until(collect_own_frame_types, "the validator reports a result of its own execution")
    assert frame_types >= {"accepted", "pending", "pending_stream", "committed", "stream"}


def index_book(book: dict[str, Any]) -> Counter[tuple[str, int]]:
    sides = (("buy", book["bids"]), ("sell", book["asks"]))
    return Counter({(side, level["price"]): level["quantity"] for side, levels in sides for level in levels})


def wait_for_later_height(validator):
    """Returns a height that commits after the call, once the chain is 3 s beyond it."""
    height = validator.get_committed_height() + 10
    validator.wait_until_ready(height)
    end_time_ms = validator.fetch_json("/v1/status")["committed_time_ms"] + 3_000
    wait_until(lambda: validator.fetch_json("/v1/status")["committed_time_ms"] > end_time_ms, "the chain advances")
    return height


def test_resumed_validator_presents_no_old_state(localnet):
    paused, running = localnet.validators[:2]
    host, port = paused.api_url.removeprefix("http://").split(":")
    paused.pause_process()
    wait_until(paused.is_paused, "the validator is paused")
    height = wait_for_later_height(running)
    with contextlib.closing(http.client.HTTPConnection(host, int(port), timeout=TIMEOUT_S)) as connection:
        connection.request("GET", "/v1/markets/0/book")
        paused.resume_process()
        response = json.load(connection.getresponse())
    assert response.get("code") in ("syncing", "no_quorum") or response["height"] >= height
    wait_until(lambda: paused.try_fetch_json("/v1/markets/0/book"), "the validator answers again")


def test_validator_that_lacks_a_committed_order_does_not_deny_it(localnet):
    paused, running = localnet.validators[:2]
    trader = Trader(localnet, "trader")
    with contextlib.closing(
        http.client.HTTPConnection(paused.api_url.removeprefix("http://"), timeout=TIMEOUT_S)
    ) as connection:
        for client_order_id in range(1, 6):
            paused.pause_process()
            wait_until(paused.is_paused, "the validator is paused")
            _, result = call_operation(running, "/v1/requests", trader.sign_order(client_order_id), wait=True)
            assert result["status"] == "committed"
            connection.request("GET", f"/v1/accounts/{trader.public_key}/orders/{client_order_id}")
            paused.resume_process()
            response = json.load(connection.getresponse())
            assert response["status"] == "open" or response["retry_after_ms"] > 0
            paused.wait_until_ready(result["height"])


def test_validator_whose_only_peer_hides_commits_presents_no_old_state(localnet):
    isolated, liar, honest, _ = localnet.validators
    # A second process with the liar's key keeps a link to the isolated validator, and knows of no later commit.
    addresses = ("network.listen_address", "gateway.listen_address", "gateway.admin_address")
    settings = [f"{name}={reserve_address(localnet.resources)}" for name in addresses]
    settings.append(f"data_directory={localnet.directory / 'twin'}")
    twin_command = liar.command + [argument for setting in settings for argument in ("--set", setting)]
    peers = json.loads((localnet.directory / "peers.json").read_text())
    peers["validators"][0]["address"] = reserve_address(localnet.resources)
    peers_file = localnet.directory / "partition.json"
    peers_file.write_text(json.dumps(peers))
    for validator in localnet.validators[1:]:
        validator.command += ["--set", f"peers_file={peers_file}"]
        validator.restart_process()
    twin = localnet.resources.enter_context(subprocess.Popen(twin_command))
    localnet.resources.callback(twin.kill)
    honest.wait_until_ready()
    wait_until(lambda: isolated.fetch_json("/v1/status")["connected_peer_count"] == 1, "the twin has connected")
    height = wait_for_later_height(honest)
    book = isolated.try_fetch_json("/v1/markets/0/book")
    assert book is None or book["height"] >= height


def test_book_from_a_stream_equals_the_validators_across_a_leader_kill(localnet):
    """The stream's validator is killed while it leads, and the stream resumes from its cursor on another."""
    localnet.start_client("bench", "--rate", 2000, "--resting-orders", 2000, "--duration-s", 600)
    first, second = localnet.validators[:2]
    wait_until(lambda: first.fetch_json("/v1/status")["totals"]["last_trade_id"], "trading starts")
    stream = {"type": "book", "market": 0}

    def apply_frame(frame: dict[str, Any], book: Counter[tuple[str, int]], cursor: int) -> int:
        assert frame["from_height"] == cursor
        for change in frame["book_changes"]:
            book[change["side"], change["price"]] += change["quantity_change"]
        assert min(book.values()) >= 0
        bids, asks = ([price for (side, price) in +book if side == expected] for expected in ("buy", "sell"))
        assert not bids or not asks or max(bids) < min(asks)
        return frame["height"] + 1

    async def follow_book() -> None:
        async with aiohttp.ClientSession() as session:
            async with session.ws_connect(f"{first.api_url}/v1/ws") as socket:
                await send_frame(socket, type="subscribe", stream=stream)
                snapshot = await receive_frame(socket)
                book, cursor = index_book(snapshot["book"]), snapshot["from_height"]
                while cursor < snapshot["from_height"] + 10 or first.fetch_json("/v1/status")["leader"] != 0:
                    cursor = apply_frame(await socket.receive_json(timeout=TIMEOUT_S), book, cursor)
                first.kill_process()
            second.wait_until_ready(cursor + 30)
            async with session.ws_connect(f"{second.api_url}/v1/ws") as socket:
                await send_frame(socket, type="subscribe", stream=stream, from_height=cursor)
                assert (await receive_frame(socket))["from_height"] == cursor
                expected = second.fetch_json("/v1/markets/0/book?depth=10000")
                while (frame := await socket.receive_json(timeout=TIMEOUT_S))["height"] <= expected["height"]:
                    cursor = apply_frame(frame, book, cursor)
                assert +book == index_book(expected)

    asyncio.run(follow_book())


@pytest.mark.parametrize(("path", "expected_status"), [("/readyz", 200), ("/v1/genesis", 200), ("/v1/nothing", 404)])
def test_head_has_the_headers_of_get_and_no_body(shared_localnet: Localnet, path: str, expected_status: int) -> None:
    host, port = shared_localnet.validators[0].api_url.removeprefix("http://").split(":")
    with create_connection((host, int(port)), TIMEOUT_S) as connection:
        connection.sendall(f"HEAD {path} HTTP/1.1\r\n\r\nGET {path} HTTP/1.0\r\n\r\n".encode())
        head_header, get_header, body = connection.makefile("rb").read().decode().split("\r\n\r\n")
    assert head_header.startswith(f"HTTP/1.1 {expected_status} ")
    assert get_header.startswith(f"HTTP/1.0 {expected_status} ")
    assert f"Content-Length: {len(body)}" in head_header.splitlines()
