"""The client commands with faulty endpoints, signals, unwritable output and clock steps."""

import asyncio
import contextlib
import fcntl
import json
import os
import re
import select
import signal
import socket
import socketserver
import subprocess
import threading
import time

import pytest
from aiohttp import web

import furrow
from furrow import frames
from furrow.keys import SIGNATURE_BYTES
from furrow.requests import REQUEST_BODY_CODEC
from localnet import TIMEOUT_S, ExitCode, build_preload_environment, make_command, wait_until
from python_client_support import (
    EXAMPLE_ENVIRONMENT,
    Proxy,
    QueryProxy,
    decode_request,
    list_endpoints,
    make_example_command,
    wait_for_condition,
)

ORDER = ("order", "place", "--side", "buy", "--price", 990, "--quantity", 1)


@pytest.fixture
def key_file(shared_localnet, tmp_path):
    key_file = shared_localnet.create_funded_key(tmp_path.name, "10000")
    shared_localnet.wait_until_ready(max(node.get_committed_height() for node in shared_localnet.validators))
    return key_file


@pytest.fixture
def start_proxy(shared_localnet):
    """Returns a function that serves a Proxy of validator `index` on another thread, and returns its URL."""
    loop, stack = asyncio.new_event_loop(), contextlib.AsyncExitStack()
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()

    def start(proxy, index=0):
        context = proxy.serve_upstream(shared_localnet.validators[index].api_url)
        asyncio.run_coroutine_threadsafe(stack.enter_async_context(context), loop).result(TIMEOUT_S)
        return proxy.url

    yield start
    asyncio.run_coroutine_threadsafe(stack.aclose(), loop).result(TIMEOUT_S)
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


@pytest.fixture
def offset_files(shared_localnet, tmp_path, monkeypatch):
    """Preloads data/system_faults.c into later commands, not the validators. Returns its files by clock name."""
    for name, value in build_preload_environment(tmp_path).items():
        monkeypatch.setenv(name, value)
    files = {clock: tmp_path / clock for clock in ("REALTIME", "BOOTTIME")}
    for clock, path in files.items():
        monkeypatch.setenv(f"{clock}_OFFSET_FILE", str(path))
    return files


class WithholdingProxy(Proxy):
    def __init__(self):
        super().__init__()
        self.requests = []

    async def forward_client_frame(self, frame, upstream, socket):
        self.requests += getattr(frame, "requests", [])


class EditingProxy(Proxy):
    """Replaces members of the status and of every other response."""

    def __init__(self, status_members, answer_members):
        super().__init__()
        self.status_members, self.answer_members = status_members, answer_members

    async def handle_query(self, request):
        response = await super().handle_query(request)
        members = self.status_members if request.path == "/v1/status" else self.answer_members
        return web.json_response(json.loads(response.text) | members, status=response.status)


def interrupt_command(localnet, start_proxy, key_file, arguments, signal_number):
    """Returns the command's standard error, and its request, which no validator has received."""
    proxy = WithholdingProxy()
    options = ("--key", key_file, "--localnet", localnet.directory, "--endpoints", start_proxy(proxy))
    command = make_command(*arguments, *options, "--lifetime-ms", 55_000)
    # A test runner in the background ignores some signals, and the command would inherit that.
    with subprocess.Popen(["env", "--default-signal", *command], stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: proxy.requests, "the request is sent")
        finally:
            process.send_signal(signal_number)
        errors = process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == -signal_number
    body = REQUEST_BODY_CODEC.decode_value(proxy.requests[0][:-64])
    chain_id = bytes.fromhex(json.loads(localnet.genesis_file.read_text())["chain_id"])
    return errors, furrow.sign_request(furrow.load_key(key_file), chain_id, body.actions, body.expiry_ms, body.nonce)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_interrupted_command_has_given_the_request_id(shared_localnet, start_proxy, key_file, signal_number):
    arguments = ("order", "withdraw", "--amount", 1)
    errors, request = interrupt_command(shared_localnet, start_proxy, key_file, arguments, signal_number)
    assert request.request_id.hex() in errors
    assert signal_number == signal.SIGKILL or "it may have executed" in errors


def test_cancel_all_covers_an_order_from_before_the_session_changed(
    shared_localnet, start_proxy, key_file, client, offset_files
):
    _, order = interrupt_command(shared_localnet, start_proxy, key_file, ORDER, signal.SIGKILL)
    session_duration_s = 2**32 * 16e-6
    remaining_s = session_duration_s - time.clock_gettime(time.CLOCK_BOOTTIME) % session_duration_s
    offset_files["BOOTTIME"].write_bytes(bytes(int(remaining_s) + 1))
    shared_localnet.run_client("order", "cancel", "--all", "--key", key_file)
    with pytest.raises(furrow.ActionRejectedError, match="already_cancelled"):
        client.submit_request(order).result().raise_for_rejection()


def test_cancel_all_covers_an_earlier_command_that_waits_for_an_endpoint(shared_localnet, key_file):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_S)
        endpoints = ",".join([f"http://127.0.0.1:{listener.getsockname()[1]}", *list_endpoints(shared_localnet)])
        options = ("--key", key_file, "--localnet", shared_localnet.directory, "--endpoints", endpoints)
        with subprocess.Popen(make_command(*ORDER, *options, "--lifetime-ms", 55_000)) as process, listener.accept()[0]:
            process.send_signal(signal.SIGSTOP)
            try:
                shared_localnet.run_client("order", "cancel", "--all", "--key", key_file)
            finally:
                process.send_signal(signal.SIGCONT)
    assert json.loads(shared_localnet.run_client("account", "--json", "--key", key_file).stdout)["orders"] == []


def test_committed_withdrawal_succeeds_with_a_full_standard_output(shared_localnet, key_file):
    command = make_command(
        "order", "withdraw", "--amount", 1, "--key", key_file, "--localnet", shared_localnet.directory
    )
    with open("/dev/full", "w") as full_device:
        result = subprocess.run(command, stdout=full_device, stderr=subprocess.PIPE, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0
    assert re.search(r"request [0-9a-f]{48}.*committed", result.stderr, re.DOTALL)


def test_outage_check_does_not_delay_the_failover_of_an_order_with_a_long_lifetime(shared_localnet, key_file):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_S)
        endpoints = ",".join([f"http://127.0.0.1:{listener.getsockname()[1]}", *list_endpoints(shared_localnet)])
        options = ("--key", key_file, "--localnet", shared_localnet.directory, "--endpoints", endpoints)
        with subprocess.Popen(make_command(*ORDER, *options, "--lifetime-ms", 55_000)) as process:
            with listener.accept()[0] as connection, connection.makefile("rb") as stream:
                connection.settimeout(TIMEOUT_S)
                start_time = time.monotonic()
                http_request = stream.read()
                elapsed_s = time.monotonic() - start_time
            assert process.wait(TIMEOUT_S) == 0
    assert http_request.startswith(b"GET /v1/status")
    assert elapsed_s < 3


def test_blocked_standard_output_does_not_delay_a_failover(shared_localnet, start_proxy, key_file, client):
    class AcceptingProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket):
            for encoded in getattr(frame, "requests", ()):
                request_id = decode_request(client.chain_id, encoded).request_id
                await self.forward_server_frame(frames.AcceptedFrame([request_id]), socket)

    endpoints = ",".join([start_proxy(AcceptingProxy()), *list_endpoints(shared_localnet)[1:]])
    options = ("--key", key_file, "--localnet", shared_localnet.directory, "--endpoints", endpoints)
    updates = client.stream_account(account_key=furrow.load_key(key_file).public_key)
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb"), open(write_descriptor, "wb", buffering=0) as output:
        output.write(bytes(fcntl.fcntl(output, fcntl.F_GETPIPE_SZ)))
        with subprocess.Popen(make_command("order", "cancel", "--all", *options), stdout=output) as process:
            try:
                deadline, events = time.monotonic() + 20, []  # The request's lifetime.
                while furrow.CancelAllAccepted not in map(type, events):
                    events = updates.read_update(max(0, deadline - time.monotonic())).events
            finally:
                process.kill()


@pytest.mark.parametrize("code", ["overloaded", "no_quorum", "unknown_account"])
@pytest.mark.parametrize("is_released", [False, True])
def test_order_is_reported_as_refused_only_after_its_expiry(
    shared_localnet, start_proxy, key_file, client, is_released, code
):
    requests = []

    class RefusingProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket):
            if isinstance(frame, frames.SubmitFrame):
                requests.append(decode_request(client.chain_id, frame.requests[0]))
                refusal = frames.RefusedFrame([requests[-1].request_id], code, 100, "")
                await self.forward_server_frame(refusal, socket)
            else:
                await super().forward_client_frame(frame, upstream, socket)

    endpoints = ",".join(start_proxy(RefusingProxy()) for _ in range(3))
    options = ("--key", key_file, "--localnet", shared_localnet.directory, "--endpoints", endpoints)
    order = ("--side", "buy", "--price", 990, "--quantity", 1, "--lifetime-ms", 50_000 if is_released else 8000)
    with subprocess.Popen(
        make_command("order", "place", *order, *options), stderr=subprocess.PIPE, text=True
    ) as process:
        assert any("waiting for the expiry" in line for line in process.stderr)
        if is_released:
            client.submit_request(requests[0]).result(TIMEOUT_S)
            assert process.wait(TIMEOUT_S) == 0
        else:
            assert f"was refused: {code}" in process.stderr.read()
            assert isinstance(client.submit_request(requests[0]).exception(TIMEOUT_S), furrow.RequestExpiredError)


@pytest.mark.parametrize("refusing_count", [1, 2])
def test_refused_order_moves_to_an_endpoint_that_connects_later(
    shared_localnet, start_proxy, key_file, client, refusing_count
):
    refusal_event = asyncio.Event()

    class RefusingProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket):
            for encoded in getattr(frame, "requests", ()):
                request_id = decode_request(client.chain_id, encoded).request_id
                await self.forward_server_frame(frames.RefusedFrame([request_id], "no_quorum", 100, ""), socket)
                refusal_event.set()

    class DistantProxy(Proxy):
        async def handle_socket(self, request):
            await refusal_event.wait()
            await asyncio.sleep(0.2)
            return await super().handle_socket(request)

    urls = [start_proxy(DistantProxy()), *(start_proxy(RefusingProxy()) for _ in range(refusing_count))]
    options = ("--key", key_file, "--endpoints", ",".join(urls), "--lifetime-ms", 20_000)
    assert "committed" in shared_localnet.run_client(*ORDER, *options).stdout


def test_endpoint_of_another_chain_does_not_make_a_sent_request_refused(
    shared_localnet, localnet, start_proxy, key_file
):
    proxy = WithholdingProxy()
    endpoints = f"{localnet.validators[0].api_url},{start_proxy(proxy)}"
    arguments = (
        "order",
        "withdraw",
        "--amount",
        1,
        "--key",
        key_file,
        "--endpoints",
        endpoints,
        "--lifetime-ms",
        5_000,
    )
    errors = shared_localnet.run_client(*arguments, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    assert proxy.requests
    assert re.search(r"request [0-9a-f]{48} .*may have executed.*reports chain_id", errors)


@pytest.mark.parametrize("flag", ["--all=false", "--all=0", "--all=no", "--all=", "--all=maybe"])
def test_all_flag_that_is_not_true_cancels_nothing(shared_localnet, key_file, flag):
    result = shared_localnet.run_client(
        "order", "cancel", flag, "--key", key_file, expected_exit_code=ExitCode.USAGE_ERROR
    )
    assert "--all" in result.stderr and "request" not in result.stderr


def test_unanswered_host_name_blocks_neither_an_order_nor_a_query(shared_localnet, key_file, offset_files):
    endpoints = ",".join(["http://unanswered.invalid:1", *list_endpoints(shared_localnet)])
    options = ("--key", key_file, "--endpoints", endpoints)
    assert "committed" in shared_localnet.run_client(*ORDER, *options, "--lifetime-ms", 11_000).stdout
    assert "open orders: 1" in shared_localnet.run_client("account", *options).stdout


def test_lifetime_of_an_order_includes_the_time_to_connect(shared_localnet, start_proxy, key_file):
    class SlowHandshakeProxy(WithholdingProxy):
        async def handle_socket(self, request):
            await asyncio.sleep(0.3)
            return await super().handle_socket(request)

    proxy = SlowHandshakeProxy()
    options = ("--key", key_file, "--endpoints", start_proxy(proxy), "--lifetime-ms", 250)
    result = shared_localnet.run_client(*ORDER, *options, expected_exit_code=ExitCode.REQUEST_REJECTED)
    assert not proxy.requests
    assert "it was not sent" in result.stderr


def test_paused_endpoint_takes_little_of_a_short_lifetime(shared_localnet, key_file):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        endpoints = ",".join([f"http://127.0.0.1:{listener.getsockname()[1]}", *list_endpoints(shared_localnet)])
        options = ("--key", key_file, "--endpoints", endpoints, "--localnet", shared_localnet.directory)
        command = make_command(*ORDER, *options, "--lifetime-ms", 100)
        # A wait of 100 ms for the paused endpoint would stop every attempt, and a busy machine can stop some.
        results = (subprocess.run(command, capture_output=True, timeout=TIMEOUT_S, check=False) for _ in range(10))
        assert any(b"sending request" in result.stderr for result in results)


def test_query_waits_for_slow_lookups_instead_of_trusting_one_endpoint(
    shared_localnet, start_proxy, key_file, offset_files
):
    shared_localnet.run_client(*ORDER, "--key", key_file, "--id", 5)
    names = [url.replace("127.0.0.1", "slow.invalid") for url in list_endpoints(shared_localnet)[1:3]]
    endpoints = ",".join([*names, start_proxy(EditingProxy({}, {"status": "filled"}))])
    result = shared_localnet.run_client("order", "status", "--key", key_file, "--id", 5, "--endpoints", endpoints)
    assert "open" in result.stdout and "fewer than" not in result.stderr


def test_unanswered_host_name_does_not_block_a_cancel(shared_localnet, key_file, offset_files):
    endpoints = ",".join(["http://unanswered.invalid:1", *list_endpoints(shared_localnet)])
    result = shared_localnet.run_client("order", "cancel", "--all", "--key", key_file, "--endpoints", endpoints)
    assert "committed" in result.stdout


@pytest.mark.parametrize(
    "status_members", [{"refusal": "no_quorum"}, {"committed_time_ms": 1}, {"chain_id": "00" * 32}]
)
def test_query_ignores_old_and_foreign_state(shared_localnet, start_proxy, key_file, status_members):
    url = start_proxy(EditingProxy(status_members, {"collateral": 7}))
    query = ("account", "--json", "--key", key_file, "--endpoints")
    account = shared_localnet.run_client(*query, ",".join([url, *list_endpoints(shared_localnet)[1:]])).stdout
    assert json.loads(account)["collateral"] == 10_000_000_000
    assert shared_localnet.run_client(*query, url, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE).stdout == ""


@pytest.mark.parametrize("false_members", [{"collateral": 7}, {"height": 1}, {"remaining_allowance": 1}])
def test_false_endpoint_changes_no_value_of_a_query(shared_localnet, start_proxy, key_file, false_members):
    endpoints = [start_proxy(EditingProxy({}, false_members)), *list_endpoints(shared_localnet)[1:]]
    result = shared_localnet.run_client("account", "--json", "--key", key_file, "--endpoints", ",".join(endpoints))
    account = json.loads(result.stdout)
    assert account["collateral"] == 10_000_000_000
    assert min(account["height"], account["remaining_allowance"]) > 1


def test_lagging_endpoints_do_not_outvote_the_first_one(shared_localnet, start_proxy, key_file):
    urls = [start_proxy(EditingProxy({"committed_height": 1}, {"collateral": 7}), index) for index in (1, 2)]
    endpoints = ",".join([list_endpoints(shared_localnet)[0], *urls])
    result = shared_localnet.run_client("account", "--json", "--key", key_file, "--endpoints", endpoints)
    assert json.loads(result.stdout)["collateral"] == 10_000_000_000


@pytest.mark.parametrize(
    "false_index",
    [
        pytest.param(0, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first answer is used")),
        1,
        2,
    ],
)
def test_query_names_the_values_that_are_unconfirmed(shared_localnet, start_proxy, key_file, false_index):
    members = [{"equity": 1}, {"equity": 2}]
    members.insert(false_index, {"collateral": 7, "equity": 0})
    endpoints = ",".join(start_proxy(EditingProxy({}, entry), index) for index, entry in enumerate(members))
    result = shared_localnet.run_client("account", "--json", "--key", key_file, "--endpoints", endpoints)
    assert json.loads(result.stdout)["collateral"] == 10_000_000_000
    assert "equity" in result.stderr and "collateral" not in result.stderr


@pytest.mark.parametrize("false_members", [{}, {"equity": 2, "last_sequence": 2, "collateral": 7}])
def test_standby_endpoint_cannot_replace_an_unconfirmed_answer(shared_localnet, start_proxy, key_file, false_members):
    def replace_members(_path, body):
        if "equity" in body:
            del body["equity"], body["last_sequence"], body["collateral"]
            body.update(false_members)

    proxies = [EditingProxy({}, {"equity": value, "last_sequence": value}) for value in (1, 2)]
    proxies.append(QueryProxy(replace_members))
    endpoints = ",".join(start_proxy(proxy, index) for index, proxy in enumerate(proxies))
    result = shared_localnet.run_client("account", "--json", "--key", key_file, "--endpoints", endpoints)
    account = json.loads(result.stdout)
    assert (account["equity"], account["collateral"]) == (1, 10_000_000_000)


@pytest.mark.parametrize("change_count", [1, 100])
def test_account_gives_the_height_of_its_orders(shared_localnet, start_proxy, key_file, change_count):
    changes = iter(range(change_count))

    def place_order_after_query(_path, body):
        if "open_order_count" in body and next(changes, None) is not None:
            shared_localnet.run_client(*order, "--endpoints", list_endpoints(shared_localnet)[0])

    order = ("order", "place", "--side", "buy", "--price", 990, "--quantity", "0.1", "--key", key_file)
    shared_localnet.run_client(*order, "--endpoints", list_endpoints(shared_localnet)[0])
    url, start_time = start_proxy(QueryProxy(place_order_after_query)), time.monotonic()
    result = shared_localnet.run_client("account", "--json", "--key", key_file, "--endpoints", url)
    account = json.loads(result.stdout)
    if "order_heights" in account:
        assert change_count > 1 or time.monotonic() - start_time > 2  # The timeout of the repeated queries.
        assert account["order_heights"]["first"] > account["height"]
        assert "open orders are from heights" in result.stderr
    else:
        assert len(account["orders"]) == account["open_order_count"] == 2


def test_account_waits_for_a_silent_endpoint_once(shared_localnet, start_proxy, key_file):
    paths = []

    class SilentProxy(Proxy):
        async def handle_query(self, request):
            paths.append(request.path)
            await wait_for_condition(lambda: request.transport is None)

    shared_localnet.run_client(*ORDER, "--key", key_file, "--endpoints", list_endpoints(shared_localnet)[0])
    members = {"height": 1, "remaining_allowance": 1}  # The other endpoints thus agree in the first round.
    endpoints = ",".join(map(start_proxy, [EditingProxy({}, members), SilentProxy(), EditingProxy({}, members)]))
    assert "open orders: 1" in shared_localnet.run_client("account", "--key", key_file, "--endpoints", endpoints).stdout
    assert paths == ["/v1/status"]


def test_error_for_an_unknown_parameter_names_the_upgrade(shared_localnet, start_proxy, key_file):
    def reject_parameter(path, _body):
        return web.Response(text='unknown field "allow_stalled"', status=400) if "/accounts/" in path else None

    query = ("account", "--key", key_file, "--endpoints", start_proxy(QueryProxy(reject_parameter)))
    result = shared_localnet.run_client(*query, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
    assert re.search(r"allow_stalled.*upgrade the node", result.stderr)


def test_false_endpoint_changes_no_value_of_a_halted_chain(shared_localnet, start_proxy, key_file):
    status = {"committed_time_ms": 1, "committed_height": 5}
    # The real chain keeps committing, whereas a halted one has a single state.
    account = json.loads(shared_localnet.run_client("account", "--json", "--key", key_file).stdout)
    halted_members = {name: account[name] for name in ("height", "remaining_allowance")}
    proxies = [
        EditingProxy(status | {"committed_height": 6}, halted_members | {"collateral": 7}),
        EditingProxy(status, halted_members),
        EditingProxy(status, halted_members),
    ]
    endpoints = ",".join(start_proxy(proxy, index) for index, proxy in enumerate(proxies))
    result = shared_localnet.run_client("account", "--json", "--key", key_file, "--endpoints", endpoints)
    assert json.loads(result.stdout)["collateral"] == 10_000_000_000


def test_query_of_a_halted_chain_gives_the_highest_state_with_a_warning(shared_localnet, start_proxy, key_file):
    proxies = [
        EditingProxy({"committed_time_ms": 1, "committed_height": height}, {"collateral": height}) for height in (5, 9)
    ]
    endpoints = ",".join(start_proxy(proxy, index) for index, proxy in enumerate(proxies))
    result = shared_localnet.run_client("account", "--json", "--key", key_file, "--endpoints", endpoints)
    assert json.loads(result.stdout)["collateral"] == 9
    assert "the chain has halted" in result.stderr


@contextlib.contextmanager
def serve_response(pieces):
    """Answers each connection with `pieces`, one packet at a time, and yields the URL."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.request.recv(1 << 16)
                for piece in pieces:
                    self.request.sendall(piece)
                    time.sleep(0.02)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


CHUNKED_HEADER = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"


@pytest.mark.parametrize("command", [("account",), ("order", "cancel", "--all")], ids=["http", "websocket"])
@pytest.mark.parametrize(
    ("pieces", "expected_pattern"),
    [
        ([CHUNKED_HEADER, b"0\r\n", b"\r", b"\n"], "GET|declined"),
        ([b"HTTP/1.1 101 OK\r\nName: value\r\na", b":\r\na" * 5_000], "header limit"),
        ([CHUNKED_HEADER + b"1;", *[b"a" * 5_000] * 5], "header limit|declined"),
    ],
    ids=["split_last_chunk", "long_header", "long_chunk_header"],
)
def test_malformed_response_is_an_error_of_its_endpoint(shared_localnet, key_file, command, pieces, expected_pattern):
    with serve_response(pieces) as url:
        options = ("--key", key_file, "--endpoints", url)
        result = shared_localnet.run_client(*command, *options, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
    assert re.search(expected_pattern, result.stderr)


def test_publisher_recovers_from_a_corrected_clock_step(shared_localnet, offset_files):
    options = (
        "--json",
        "--key",
        shared_localnet.description["oracle_key_files"][0],
        "--localnet",
        shared_localnet.directory,
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    offset_files["REALTIME"].write_bytes(bytes(3_600))
    with subprocess.Popen(make_command("order", "publish-prices", *options), **pipes, text=True) as publisher:
        print('{"M7-PERP": 1000}', file=publisher.stdin, flush=True)
        assert "expiry_too_late" in publisher.stderr.readline()
        offset_files["REALTIME"].unlink()
        output = publisher.communicate('{"M7-PERP": 1001}\n', TIMEOUT_S)[0]
    assert json.loads(output.splitlines()[-1])["events"][0]["type"] == "oracle_prices_accepted"


class PriceRecordingProxy(Proxy):
    def __init__(self):
        super().__init__()
        self.updates = {}

    async def forward_client_frame(self, frame, upstream, socket):
        for request in getattr(frame, "requests", []):
            (update,) = REQUEST_BODY_CODEC.decode_value(request[:-SIGNATURE_BYTES]).actions
            self.updates[update.publish_time_ms] = [price.market for price in update.prices]
        await super().forward_client_frame(frame, upstream, socket)


@pytest.fixture
def publisher(request, shared_localnet, start_proxy):
    """A publish-prices process. Its `updates` are the markets of its requests by publish time."""
    proxy = PriceRecordingProxy()
    key_file, url = shared_localnet.description["oracle_key_files"][0], start_proxy(proxy)
    options = ("--localnet", shared_localnet.directory, "--key", key_file, "--endpoints", url)
    command = make_command("order", "publish-prices", *options)
    if getattr(request, "param", None) == "example":
        command = make_example_command("oracle_publisher.py", shared_localnet, key_file)
        command[2] = url
    with subprocess.Popen(
        command, env=EXAMPLE_ENVIRONMENT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as process:
        process.updates = proxy.updates
        fcntl.fcntl(process.stdout, fcntl.F_SETPIPE_SZ, 1 << 20)  # The results are read only at the end.
        yield process
        process.kill()


def test_publisher_dates_a_line_from_before_its_own_pause(publisher):
    publisher.stdin.write(b'{"M6-PERP": 1000}\n')
    assert select.select([publisher.stdout], [], [], TIMEOUT_S)[0], "the first line has no result"
    time.sleep(0.2)  # It waits for input again.
    publisher.send_signal(signal.SIGSTOP)
    os.waitpid(publisher.pid, os.WUNTRACED)
    publisher.stdin.write(b'{"M7-PERP": 1000}\n')
    write_time_ms = time.time() * 1_000
    time.sleep(1)
    publisher.send_signal(signal.SIGCONT)
    publisher.communicate(timeout=TIMEOUT_S)
    assert list(publisher.updates.values()) == [[6], [7]]
    assert max(publisher.updates) < write_time_ms + 500


def test_publisher_sends_the_lines_before_an_incomplete_one(publisher):
    publisher.stdin.write(b'{"M5-PERP": 1000}\n{"M6-')
    assert select.select([publisher.stdout], [], [], TIMEOUT_S)[0], "the first line has no result"
    time.sleep(1)
    write_time_ms = time.time() * 1_000
    publisher.communicate(b'PERP": 1000}\n{"M7-PERP": 1000}\n', TIMEOUT_S)
    assert list(publisher.updates.values()) == [[5], [6], [7]]
    _, interrupted_time_ms, last_time_ms = publisher.updates
    assert interrupted_time_ms + 500 < min(write_time_ms, last_time_ms)


SLOW_BACKLOG_MARK = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="lines have no time")


@pytest.mark.parametrize(
    ("publisher", "duration_s"),
    [("command", 0.2), ("example", 0.2), pytest.param("command", 7, marks=SLOW_BACKLOG_MARK)],
    indirect=["publisher"],
)
def test_publisher_dates_a_long_backlog_from_before_its_own_pause(publisher, duration_s):
    publisher.stdin.write(b'{"M6-PERP": 1000}\n')
    assert select.select([publisher.stdout], [], [], TIMEOUT_S)[0], "the first line has no result"
    publisher.send_signal(signal.SIGSTOP)
    os.waitpid(publisher.pid, os.WUNTRACED)
    pause_time_ms = time.time() * 1_000
    backlog = b'{"M6-PERP": 1000}\n' + b"\t" * 999 + b"\n"
    threading.Timer(6, publisher.send_signal, [signal.SIGCONT]).start()
    publisher.stdin.write(backlog * 3_000)
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        publisher.stdin.write(backlog * 10)
        time.sleep(0.001)
    publisher.communicate(b'{"M7-PERP": 1000}\n', TIMEOUT_S)
    assert 7 in publisher.updates[max(publisher.updates)]
    if (delay_ms := max(publisher.updates) - pause_time_ms) >= 500:
        pytest.fail(f"the last line is dated {delay_ms} ms after the start of the pause")


@pytest.mark.parametrize("publisher", ["command", "example"], indirect=True)
def test_second_backlog_does_not_inherit_the_date_of_the_first(publisher):
    publisher.stdin.write(b'{"M5-PERP": 1000}\n')
    assert select.select([publisher.stdout], [], [], TIMEOUT_S)[0], "the first line has no result"
    for market_index, pause_s in ((6, 6), (7, 11)):
        publisher.send_signal(signal.SIGSTOP)
        os.waitpid(publisher.pid, os.WUNTRACED)
        publisher.stdin.write(b'{"M%d-PERP": 1000}' % market_index + b"\n" * 5_000)
        time.sleep(pause_s)
        publisher.send_signal(signal.SIGCONT)
        wait_until(lambda index=market_index: [index] in list(publisher.updates.values()), "the backlog is published")
    _, first_time_ms, second_time_ms = publisher.updates
    assert second_time_ms > first_time_ms + 5_000


def test_publisher_sends_the_lines_before_a_read_error(shared_localnet):
    master, slave = os.openpty()
    os.write(slave, b'{"M7-PERP": 1000}\n')
    os.close(slave)
    options = ("--key", shared_localnet.description["oracle_key_files"][0], "--localnet", shared_localnet.directory)
    with os.fdopen(master) as feed:
        command = make_command("order", "publish-prices", *options)
        result = subprocess.run(command, stdin=feed, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    assert "committed" in result.stdout
    assert "cannot read standard input" in result.stderr
    assert result.returncode == ExitCode.FAILURE


class PageReversingProxy(Proxy):
    def __init__(self):
        super().__init__(self.reverse_pages)
        self.reversal_count = 0

    def reverse_pages(self, frame):
        if isinstance(frame, frames.CommittedFrame) and len(frame.pages) > 1:
            frame.pages.reverse()
            self.reversal_count += 1
        return frame


def test_replay_accepts_the_results_of_a_block_in_any_order(shared_localnet, start_proxy, tmp_path):
    rows = [f"a{line % 2},place,{line},1,{('buy', 'sell')[line % 2]},100000,10" for line in range(2, 1_002)]
    (tmp_path / "actions.csv").write_text(
        "\n".join(["account,action,order_id,market,side,price_ticks,quantity_lots", *rows])
    )
    proxy = PageReversingProxy()
    fills = shared_localnet.run_client("replay", tmp_path / "actions.csv", "--endpoints", start_proxy(proxy)).stdout
    assert proxy.reversal_count > 0
    assert [int(fill.split(",")[0]) for fill in fills.splitlines()[1:]] == list(range(3, 1_002, 2))


def test_bench_fails_after_an_invalid_proof_in_its_preload(shared_localnet, start_proxy):
    edited_frames = []

    def edit_first_proof(frame):
        if isinstance(frame, frames.CommittedFrame) and not edited_frames:
            frame.pages[0].path.append(bytes(32))
            edited_frames.append(frame)
        return frame

    bench = ("bench", "--resting-orders", 0, "--static-workload", "--endpoints", start_proxy(Proxy(edit_first_proof)))
    for phases in (("--preload-only",), ("--duration-s", 0.1)):
        edited_frames.clear()
        result = shared_localnet.run_client(*bench, *phases, expected_exit_code=ExitCode.VERIFICATION_FAILURE)
        assert "1 answers failed verification" in result.stderr


def test_bench_reports_and_fails_if_the_liquidation_check_cannot_run(shared_localnet, start_proxy):
    bench = ("bench", "--resting-orders", 0, "--leveraged-accounts", 5, "--duration-s", 0.1, "--price-drop", 0.001)
    url = start_proxy(EditingProxy({}, {"positions": None}))
    result = shared_localnet.run_client(*bench, "--endpoints", url, expected_exit_code=ExitCode.VERIFICATION_FAILURE)
    assert "liquidation_check failed" in json.loads(result.stdout)["violations"][0]
