"""`account`, `markets` and `order status` with false, stale and silent endpoints."""

import json
import time

import pytest
from aiohttp import web

import furrow
from localnet import ExitCode, wait_until
from python_client_support import Proxy, QueryProxy, list_endpoints, wait_for_condition

ORDER = ("order", "place", "--side", "buy", "--price", 990, "--quantity", "0.1")
COLLATERAL = 10_000_000_000
MAX_AGE_MS = 4000


def run_query(localnet, endpoints, *arguments, **options):
    return localnet.run_client(*arguments, "--json", "--endpoints", ",".join(endpoints), **options)


def fetch_answer(localnet, endpoints, *arguments):
    return json.loads(run_query(localnet, endpoints, *arguments).stdout)


def get_proof_path(key_file):
    return f"/v1/proofs/accounts/{furrow.load_key(key_file).public_key.hex()}"


def make_proof_proxy(edit_body):
    return QueryProxy(lambda _path, body: edit_body(body) if "finality" in body else None)


def change_collateral(body):
    for page in body["proof"]["multiproof"]["pages"]:
        page["data"] = page["data"].replace(COLLATERAL.to_bytes(16, "little").hex(), "07" + "00" * 15)


@pytest.mark.parametrize("forgery", ["collateral", "height", "signatures", "other_account", "no_orders", "no_proof"])
def test_false_proof_is_passed_over_or_has_its_own_exit_code(shared_localnet, start_proxy, key_file, forgery):
    shared_localnet.run_client(*ORDER, "--key", key_file)
    fetch_json = shared_localnet.validators[0].fetch_json
    forgeries = {
        "collateral": change_collateral,
        "height": lambda body: body["finality"]["certificate"]["data"]["committed_header"].update(height=10**9),
        "signatures": lambda body: body["finality"]["certificate"].update(signatures=[]),
        "other_account": lambda body: body.update(fetch_json(f"/v1/proofs/accounts/{'11' * 32}")),
        "no_orders": lambda body: body.update(fetch_json(get_proof_path(key_file))),
        "no_proof": lambda body: body.update(proof=None),
    }
    url, query = start_proxy(make_proof_proxy(forgeries[forgery])), ("account", "--key", key_file)
    result = run_query(shared_localnet, [url], *query, expected_exit_code=ExitCode.VERIFICATION_FAILURE)
    assert result.stdout == "" and f"{url} gave a false answer" in result.stderr
    account = fetch_answer(shared_localnet, [url, list_endpoints(shared_localnet)[1]], *query)
    assert (account["is_verified"], account["collateral"], len(account["orders"])) == (True, COLLATERAL, 1)


def test_verified_answers_have_the_members_of_the_api(shared_localnet, key_file):
    shared_localnet.run_client(*ORDER, "--key", key_file, "--id", 5)
    account_path = get_proof_path(key_file).replace("/proofs", "")
    for path, query in [
        ("/v1/markets", ["markets"]),
        (account_path, ["account", "--key", key_file]),
        (f"{account_path}/orders/5", ["order", "status", "--key", key_file, "--id", 5]),
    ]:
        answer = fetch_answer(shared_localnet, list_endpoints(shared_localnet)[:1], *query)
        expected = shared_localnet.validators[0].fetch_json(path) | {"is_verified": True}
        for name in expected.keys() - {"height", "remaining_allowance"}:
            assert answer[name] == expected[name], name


def test_query_needs_one_request(shared_localnet, start_proxy, key_file):
    paths = []
    url = start_proxy(QueryProxy(lambda path, _body: paths.append(path)))
    assert fetch_answer(shared_localnet, [url], "account", "--key", key_file)["collateral"] == COLLATERAL
    assert len(paths) == 1


def test_old_proof_is_passed_over_or_has_its_own_exit_code(shared_localnet, start_proxy, key_file):
    old_body = shared_localnet.validators[0].fetch_json(get_proof_path(key_file))
    shared_localnet.run_client("order", "withdraw", "--key", key_file, "--amount", 5000)
    wait_until(lambda: 1000 * time.time() > old_body["time_ms"] + MAX_AGE_MS, "the proof is too old")
    url, query = start_proxy(make_proof_proxy(lambda body: body.update(old_body))), ("account", "--key", key_file)
    assert run_query(shared_localnet, [url, url], *query, expected_exit_code=ExitCode.UNCONFIRMED_ANSWER).stdout == ""
    endpoints = [url, list_endpoints(shared_localnet)[1]]
    assert fetch_answer(shared_localnet, endpoints, *query)["collateral"] == COLLATERAL // 2
    assert fetch_answer(shared_localnet, [url], *query, "--max-age-ms", 600_000)["collateral"] == COLLATERAL


def test_any_number_of_old_proofs_is_unverified_and_yields_to_a_recent_one(shared_localnet, start_proxy, key_file):
    shared_localnet.run_client(*ORDER, "--key", key_file, "--id", 5)
    old_body = shared_localnet.validators[0].fetch_json(get_proof_path(key_file) + "?include_orders=true&latest=true")
    shared_localnet.run_client("order", "cancel", "--key", key_file, "--id", 5)
    wait_until(lambda: 1000 * time.time() > old_body["time_ms"] + MAX_AGE_MS, "the proof is too old")
    false_urls = [start_proxy(QueryProxy(lambda _path, _body: web.json_response(old_body))) for _ in range(2)]
    endpoints = [*false_urls, *list_endpoints(shared_localnet)]
    account = fetch_answer(shared_localnet, false_urls, "account", "--key", key_file)
    assert (account["is_verified"], account["is_confirmed"]) == (False, True)
    account = fetch_answer(shared_localnet, endpoints[:3], "account", "--key", key_file)
    assert (account["is_verified"], account["orders"]) == (True, [])
    order = fetch_answer(shared_localnet, endpoints[:3], "order", "status", "--key", key_file, "--id", 5)
    assert order["status"] == "cancelled"


def test_wrong_clock_needs_proofs_from_more_endpoints_than_can_lie(shared_localnet, offset_files):
    offset_files["REALTIME"].write_bytes(bytes(3600))
    endpoints = list_endpoints(shared_localnet)
    assert "the clock is wrong" in run_query(shared_localnet, endpoints, "markets").stderr
    run_query(shared_localnet, endpoints[:1], "markets", expected_exit_code=ExitCode.UNCONFIRMED_ANSWER)


def test_halted_chain_gives_its_highest_state_with_a_warning(localnet, start_proxy):
    key_file, validator = localnet.create_funded_key("trader", "10000"), localnet.validators[0]
    old_body = validator.fetch_json(get_proof_path(key_file) + "?latest=true")
    localnet.run_client("order", "withdraw", "--key", key_file, "--amount", 5000)
    validator.fetch_json("/v1/markets?latest=true")
    for stopped_validator in localnet.validators[2:]:
        stopped_validator.kill_process()
    wait_until(lambda: validator.fetch_json("/v1/status")["last_commit_age_ms"] > MAX_AGE_MS, "commits stop")

    url, query = start_proxy(make_proof_proxy(lambda body: body.update(old_body))), ("account", "--key", key_file)
    result = run_query(localnet, [url, validator.api_url], *query)
    assert json.loads(result.stdout)["collateral"] == COLLATERAL // 2 and "the chain has halted" in result.stderr
    result = run_query(localnet, [validator.api_url], *query, expected_exit_code=ExitCode.UNCONFIRMED_ANSWER)
    assert "the chain has halted" in result.stderr
    localnet.run_client("order", "status", "--order-id", 7, expected_exit_code=ExitCode.FAILURE)

    foreign_url = start_proxy(Proxy())
    for command in [query, ("order", "status", "--order-id", 10**9)]:
        result = run_query(localnet, [foreign_url], *command, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
        assert "chain_id" in result.stderr


def test_large_account_has_the_orders_of_one_height(shared_localnet, start_proxy):
    key_file, order_count = shared_localnet.create_funded_key("maker", "100000000"), 5000
    endpoints, key = list_endpoints(shared_localnet), furrow.load_key(key_file)
    with furrow.BlockingClient(endpoints, shared_localnet.genesis_file, key) as client:
        orders = [furrow.PlaceOrder(0, "buy", 95_000, 200, number) for number in range(order_count)]
        for index in range(0, order_count, 250):
            client.execute_actions(*orders[index : index + 250])
    part_indexes = []

    def cancel_orders(body):
        part_indexes.append(body["proof"]["part_index"])
        shared_localnet.run_client("order", "cancel", "--all", "--key", key_file)

    query = ("account", "--key", key_file, "--max-age-ms", 60_000)
    account = fetch_answer(shared_localnet, [start_proxy(make_proof_proxy(cancel_orders))], *query)
    assert [order["client_order_id"] for order in account["orders"]] == list(range(order_count))
    assert (account["open_order_count"], part_indexes) == (order_count, [0, 1])


def test_silent_endpoint_is_asked_once(shared_localnet, start_proxy, key_file):
    paths = []

    class SilentProxy(Proxy):
        async def handle_query(self, request):
            paths.append(request.path)
            await wait_for_condition(lambda: request.transport is None)

    endpoints = [start_proxy(SilentProxy()), list_endpoints(shared_localnet)[1]]
    assert fetch_answer(shared_localnet, endpoints, "account", "--key", key_file)["collateral"] == COLLATERAL
    assert len(paths) == 1


def report_filled_order(path, body):
    if "/proofs/" in path:
        return web.json_response({}, status=404)
    return body.update(status="filled")


def test_false_endpoint_cannot_close_an_order_during_slow_lookups(shared_localnet, start_proxy, key_file, offset_files):
    shared_localnet.run_client(*ORDER, "--key", key_file, "--id", 5)
    slow_url = list_endpoints(shared_localnet)[1].replace("127.0.0.1", "slow.invalid")
    endpoints = [start_proxy(QueryProxy(report_filled_order)), slow_url]
    order = fetch_answer(shared_localnet, endpoints, "order", "status", "--key", key_file, "--id", 5)
    assert (order["status"], order["is_verified"]) == ("open", True)


def test_closed_order_is_confirmed_or_labelled(shared_localnet, start_proxy, key_file):
    options = ("--key", key_file, "--id", 5)
    shared_localnet.run_client(*ORDER, *options)
    shared_localnet.run_client("order", "cancel", *options)
    endpoints = [start_proxy(QueryProxy(report_filled_order)), *list_endpoints(shared_localnet)[1:]]
    for urls, is_confirmed in [(endpoints, True), (endpoints[1:2], False)]:
        order = fetch_answer(shared_localnet, urls, "order", "status", *options)
        assert (order["status"], order["is_verified"], order["is_confirmed"]) == ("cancelled", False, is_confirmed)
    assert "unverified" in shared_localnet.run_client("order", "status", *options, "--endpoints", endpoints[1]).stdout
    run_query(
        shared_localnet, endpoints[:2], "order", "status", *options, expected_exit_code=ExitCode.UNCONFIRMED_ANSWER
    )


def test_one_endpoint_proves_an_absent_account_but_not_an_absent_order(shared_localnet):
    endpoints, order_query = list_endpoints(shared_localnet), ("order", "status", "--order-id", 10**9)
    run_query(shared_localnet, endpoints[:1], "account", "--owner", "11" * 32, expected_exit_code=ExitCode.FAILURE)
    run_query(shared_localnet, endpoints[:1], *order_query, expected_exit_code=ExitCode.UNCONFIRMED_ANSWER)
    run_query(shared_localnet, endpoints, *order_query, expected_exit_code=ExitCode.FAILURE)


@pytest.mark.parametrize(("status", "text"), [(400, 'unknown field "latest"'), (404, "{}")])
def test_error_of_an_older_node_names_the_upgrade(shared_localnet, start_proxy, status, text):
    url = start_proxy(QueryProxy(lambda _path, _body: web.Response(text=text, status=status)))
    result = run_query(shared_localnet, [url], "markets", expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
    assert "upgrade the node" in result.stderr
