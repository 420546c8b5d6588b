"""The Python client derives true values from proofs of the state, and no false or old one."""

import asyncio
import copy
import json
import random
import time

import pytest

import furrow
from furrow import frames
from furrow.codec import Codec
from furrow.state_assembler import StateAssembler
from localnet import Localnet, wait_until
from python_client_support import create_funded_keys, list_endpoints, run_with_proxies
from python_proof_support import (
    TABLES,
    StateProxy,
    change_field,
    falsify_records,
    list_table_pages,
    make_rewriting_proxy,
)

ABSENT_KEY = bytes([7]) * 32
SEED = 1


@pytest.fixture(scope="module")
def shared_localnet(tmp_path_factory):
    directory = tmp_path_factory.mktemp("localnet")
    exchange = {"funding_interval_ms": 2000, "max_oracle_age_ms": 600_000}
    (directory / "parameters.json").write_text(json.dumps({"exchange": exchange}))
    with Localnet(directory / "net", "--parameters", directory / "parameters.json") as cluster:
        yield cluster


def publish_prices(localnet, client, *prices):
    action = furrow.UpdateOraclePrices(
        time.time_ns() // 10**6, [furrow.OraclePrice(*entry) for entry in enumerate(prices)]
    )
    for key_file in localnet.description["oracle_key_files"]:
        client.execute_actions(action, key=furrow.load_key(key_file)).raise_for_rejection()


@pytest.fixture(scope="module")
def trader(shared_localnet):
    """Has a long and a short position with profit and funding, a trade key, and open orders with the ids 1 to 9."""
    key, other_key = create_funded_keys(shared_localnet, 2)
    with furrow.BlockingClient(list_endpoints(shared_localnet), shared_localnet.genesis_file, key) as client:
        orders = [
            furrow.PlaceOrder(0, "buy", 100_300, 30_000_007, 1),
            furrow.PlaceOrder(1, "sell", 99_700, 20_000_003, 2),
        ]
        orders += [furrow.PlaceOrder(0, "sell", 101_000 + index, 10, index, "post_only") for index in range(3, 10)]
        client.execute_actions(*orders, furrow.AddTradeKey(furrow.generate_key().public_key)).raise_for_rejection()
        orders = [furrow.PlaceOrder(0, "sell", 100_300, 20_000_001, 1), furrow.PlaceOrder(1, "buy", 99_700, 10**7, 2)]
        client.execute_actions(*orders, key=other_key).raise_for_rejection()
        publish_prices(shared_localnet, client, 100_013, 99_907)
        wait_until(lambda: all(entry.unsettled_funding for entry in client.fetch_account().positions), "funding is due")
        shared_localnet.wait_until_ready(client.fetch_account().height)
    return key


def test_derived_values_equal_those_of_the_node(shared_localnet, trader):
    def wait_for_equal_answers(fetch_value, path, hint, member=None):
        """Funding and allowances change with time, so two answers are equal only if their heights are close."""

        def is_equal():
            body = shared_localnet.validators[0].fetch_json(path)
            values[:] = Codec(hint).parse_json(body[member] if member else body), fetch_value()
            return values[0] == values[1]

        values = []
        wait_until(is_equal, values)

    account_path = f"/v1/accounts/{trader.public_key.hex()}"
    with furrow.BlockingClient(list_endpoints(shared_localnet)[:1], shared_localnet.genesis_file, trader) as client:
        wait_for_equal_answers(client.fetch_account, account_path, furrow.Account)
        wait_for_equal_answers(client.fetch_open_orders, f"{account_path}/orders", list[furrow.Order], "orders")
        wait_for_equal_answers(client.fetch_markets, "/v1/markets", list[furrow.MarketState], "markets")
        wait_for_equal_answers(lambda: client.fetch_book(0).asks, "/v1/markets/0/book", list[furrow.BookLevel], "asks")
        results = [client.fetch_account(), client.fetch_open_orders(), client.fetch_market(0), client.fetch_book(0)]
        assert all(result.is_verified and result.is_confirmed for result in [*results, client.fetch_order(1)])
        assert all(position.liquidation_price for position in results[0].positions)
        assert client.fetch_account(ABSENT_KEY) is client.fetch_order(10) is client.fetch_order_by_id(2**40) is None


def test_account_query_is_one_request_with_the_highest_verified_height(shared_localnet, key):
    async def run_scenario(client):
        height = (await client.fetch_account()).height
        proxies[0].paths.clear()
        await client.fetch_account()
        (path,) = [path for proxy in proxies for path in proxy.paths]
        assert path.endswith(f"min_height={height}")

    proxies = [StateProxy() for _ in range(4)]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("furrow.transport.MIN_RESPONSE_TIMEOUT_S", 30)
        run_with_proxies(shared_localnet, key, proxies, run_scenario, failover_timeout_s=30)


QUERIES = {
    "account": (
        "accounts/{key}?include_orders=true",
        lambda state, key: (state.find_account(key), state.read_open_orders(key)),
    ),
    "absent_account": (f"accounts/{ABSENT_KEY.hex()}", lambda state, _key: state.find_account(ABSENT_KEY)),
    "market": ("markets/0", lambda state, _key: state.read_market(0)),
    "book": ("markets/0/book", lambda state, _key: state.read_book(0)),
}


def iterate_mutations(frame, generator):
    """Yields functions that change a copy of `frame`."""
    for table_name in filter(lambda name: list_table_pages(frame, name), TABLES):
        for field_name in TABLES[table_name]["fields"]:
            yield lambda other, field=(table_name, field_name): change_field(other, *field, generator.randrange(1, 256))
    for index in range(len(frame.proof.multiproof.pages)):
        for change_pages in (
            list.pop,
            lambda pages, index: pages.insert(index, pages[index]),
            lambda pages, index: pages.append(pages[index]),
            lambda pages, index: setattr(pages[index], "index", pages[index].index + (1 << 27)),
            lambda pages, index: setattr(pages[index], "data", pages[index].data + b"\0"),
        ):
            yield lambda other, change=change_pages, index=index: change(other.proof.multiproof.pages, index)
    for name, size in (("sibling_masks", 1), ("sibling_digests", 32)):
        value = getattr(frame.proof.multiproof, name)
        for changed in (value[:-size], value + bytes(size), value + value[-size:]):
            yield lambda other, name=name, changed=changed: setattr(other.proof.multiproof, name, changed)
    for name in ("height", "time_ms"):
        yield lambda other, name=name: setattr(other.finality.certificate.data.committed_header, name, 2**50)
    yield lambda other: other.finality.certificate.signatures.clear()


@pytest.mark.parametrize("name", QUERIES)
def test_changed_proof_gives_no_other_answer(shared_localnet, trader, name):
    genesis, generator = furrow.load_genesis(shared_localnet.genesis_file), random.Random(SEED)
    verifier, (path, evaluate) = furrow.ProofVerifier(genesis), QUERIES[name]

    def read_answer(frame):
        if (state := StateAssembler(verifier).add_part(frame)) is None:
            raise furrow.ProofError("the proof is incomplete")
        return state.height, state.time_ms, evaluate(state, trader.public_key)

    body = shared_localnet.validators[0].fetch_json("/v1/proofs/" + path.format(key=trader.public_key.hex()))
    expected = read_answer(frame := frames.SERVER_FRAME_CODEC.parse_json(body))
    frame_codec = Codec(frames.StateFrame)

    def is_rejected(encoded):
        """A change can be harmless, such as the omission of an empty page that the answer does not need."""
        try:
            assert read_answer(frame_codec.decode_value(bytes(encoded))) == expected
        except furrow.ProtocolError:
            return True
        return False

    accepted_count = 0
    for mutate in iterate_mutations(frame, generator):
        mutate(changed_frame := copy.deepcopy(frame))
        accepted_count += not is_rejected(frame_codec.encode_value(changed_frame))
    assert accepted_count <= sum(not any(page.data) for page in frame.proof.multiproof.pages)
    for _ in range(2000):
        encoded = bytearray(frame_codec.encode_value(frame))
        offset, (old_size, new_size) = generator.randrange(len(encoded)), generator.choices([0, 1, 1, 32], k=2)
        encoded[offset : offset + old_size] = generator.randbytes(new_size)
        accepted_count += not is_rejected(encoded)
    assert accepted_count < 1000


async def fetch_collateral(client):
    return (await client.fetch_account()).collateral


async def fetch_mark_price(client):
    return (await client.fetch_market(0)).mark_price


async def fetch_asks(client):
    return (await client.fetch_book(0)).asks


def fetch_first_order(client):
    return client.fetch_order(1)


@pytest.mark.parametrize(
    ("fetch_value", "rewrite"),
    [
        (fetch_collateral, None),
        (fetch_mark_price, None),
        (fetch_asks, None),
        (furrow.Client.fetch_open_orders, None),
        (fetch_first_order, None),
        (fetch_collateral, ("{key}", ABSENT_KEY.hex())),
        (fetch_collateral, ("{key}", "{other_key}")),
        (fetch_mark_price, ("markets/0", "markets/7")),
        (fetch_asks, ("markets/0", "markets/1")),
        (furrow.Client.fetch_open_orders, ("include_orders=true", "include_orders=false")),
        (fetch_first_order, ("orders/1?", "orders/9?")),
    ],
)
def test_query_needs_one_correct_endpoint(shared_localnet, trader, key, fetch_value, rewrite):
    def make_false_proxy():
        if rewrite is None:
            return StateProxy(falsify_records)
        keys = {"key": trader.public_key.hex(), "other_key": key.public_key.hex()}
        return make_rewriting_proxy(*(text.format_map(keys) for text in rewrite))

    expected = run_with_proxies(shared_localnet, trader, [StateProxy()], fetch_value)
    false_proxies = [make_false_proxy() for _ in range(3)]
    assert run_with_proxies(shared_localnet, trader, [*false_proxies, StateProxy()], fetch_value) == expected
    with pytest.raises(furrow.UnavailableError, match="ProofError"):
        run_with_proxies(shared_localnet, trader, false_proxies, fetch_value, query_timeout_s=3)


@pytest.mark.parametrize("is_height_known", [True, False], ids=["below_min_height", "above_max_age"])
def test_replayed_proof_is_not_returned(shared_localnet, client, key, is_height_known):
    body = shared_localnet.validators[0].fetch_json(f"/v1/proofs/accounts/{key.public_key.hex()}")
    old_frame = frames.SERVER_FRAME_CODEC.parse_json(body)
    shared_localnet.wait_until_ready(client.execute_actions(furrow.Withdraw(1)).height)
    if not is_height_known:
        wait_until(lambda: time.time() > body["time_ms"] / 1000 + 3, "the proof is older than max_state_age_s")

    def replay_account(frame):
        return old_frame if frame.query == old_frame.query else frame

    async def fetch_value(other):
        if is_height_known:
            await other.fetch_market(0)
        return await fetch_collateral(other)

    proxies = [StateProxy(replay_account) for _ in range(3)]
    with pytest.raises(furrow.UnavailableError, match="below min_height"):
        run_with_proxies(shared_localnet, key, proxies, fetch_value, query_timeout_s=3)
    expected = client.fetch_account().collateral
    assert run_with_proxies(shared_localnet, key, [*proxies, StateProxy()], fetch_value) == expected


def test_download_of_many_orders_may_exceed_the_age_of_a_proof(shared_localnet, client, key):
    for first_id in range(0, 6000, 250):
        orders = [furrow.PlaceOrder(4, "buy", 90_000, 1, first_id + index) for index in range(250)]
        client.execute_actions(*orders).raise_for_rejection()

    class SlowProxy(StateProxy):
        async def handle_query(self, request):
            response = await super().handle_query(request)
            await asyncio.sleep(3 if "part_index=1" in request.query_string else 0)
            return response

    fetch_orders = furrow.Client.fetch_open_orders
    assert run_with_proxies(shared_localnet, key, [SlowProxy()], fetch_orders, failover_timeout_s=30).is_verified


def test_orders_of_several_parts_are_complete(shared_localnet, client, key):
    order_count = 4500  # Four orders fill a page, and 1,024 pages a part.
    for first_id in range(0, order_count, 250):
        orders = [furrow.PlaceOrder(2, "buy", 90_000, 1, first_id + index) for index in range(250)]
        client.execute_actions(*orders).raise_for_rejection()
    assert [order.client_order_id for order in client.fetch_open_orders()] == list(range(order_count))

    def omit_last_part(frame):
        frame.proof.part_count = 1
        return frame

    def repeat_first_part(frame):
        if frame.proof.part_index == 0:
            first_parts.append(frame.proof.multiproof)
        frame.proof.multiproof = first_parts[-1]
        return frame

    def add_parts(frame):
        frame.proof.part_count = 2**32 - 1
        return frame

    first_parts = []
    proxies = [*map(StateProxy, (omit_last_part, repeat_first_part, add_parts)), StateProxy()]
    assert len(run_with_proxies(shared_localnet, key, proxies, furrow.Client.fetch_open_orders)) == order_count
    assert any("part_index=1" in path for path in proxies[-1].paths)


def test_concurrent_queries_share_a_limit_on_requests(shared_localnet, key, monkeypatch):
    monkeypatch.setattr("furrow.queries.MAX_CONCURRENT_REQUESTS", 4)
    monkeypatch.setattr("furrow.queries.MAX_CAPACITY_HOLD_S", 60)
    open_queries, open_counts = set(), []

    def count_queries(frame):
        open_queries.add(frame.query.key)
        open_counts.append(len(open_queries))
        return frame

    async def run_scenario(client):
        async def fetch_account(account_key):
            await client.fetch_account(account_key)
            open_queries.remove(account_key)

        await asyncio.gather(*(fetch_account(bytes([index]) * 32) for index in range(50)))

    run_with_proxies(shared_localnet, key, [StateProxy(count_queries)], run_scenario)
    assert max(open_counts) <= 4
