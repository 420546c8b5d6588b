"""The client commands with faulty endpoints, signals, unwritable output and clock steps."""

import asyncio
import contextlib
import fcntl
import json
import os
import re
import signal
import socket
import socketserver
import subprocess
import threading
import time
import urllib.error
import urllib.request

import pytest

import furrow
from furrow import frames
from furrow.requests import REQUEST_BODY_CODEC
from localnet import TIMEOUT_S, ExitCode, make_command, wait_until
from python_client_support import (
    Proxy,
    QueryProxy,
    decode_request,
    list_endpoints,
)
from test_publishers import format_price_line

ORDER = ("order", "place", "--side", "buy", "--price", 990, "--quantity", 1)


class WithholdingProxy(Proxy):
    def __init__(self):
        super().__init__()
        self.requests = []

    async def forward_client_frame(self, frame, upstream, socket):
        self.requests += getattr(frame, "requests", [])


def post_request(localnet, encoded_request):
    """Submits the bytes to validator 0, and returns its final status or refusal."""
    # A lagging validator reports a result from a peer's proof, and still admits what that result has superseded.
    localnet.validators[0].wait_until_ready(max(node.get_committed_height() for node in localnet.validators))
    url = f"{localnet.validators[0].api_url}/v1/requests?wait=true"
    try:
        with urllib.request.urlopen(url, json.dumps(encoded_request.hex()).encode(), TIMEOUT_S) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        return json.load(error)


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


def test_retried_cancel_keeps_the_id_that_an_interruption_names(shared_localnet, start_proxy, key_file, client):
    request_ids = []

    class RefusingProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket):
            for encoded in getattr(frame, "requests", []):
                request_ids.append(decode_request(client.chain_id, encoded).request_id)
                await self.forward_server_frame(frames.RefusedFrame(request_ids[-1:], "overloaded", 10, ""), socket)

    options = ("--key", key_file, "--localnet", shared_localnet.directory, "--endpoints", start_proxy(RefusingProxy()))
    command = make_command("order", "cancel", "--all", *options, "--lifetime-ms", 55_000)
    with subprocess.Popen(["env", "--default-signal", *command], stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: len(request_ids) > 3, "the cancel is retried")
        finally:
            process.send_signal(signal.SIGINT)
        errors = process.communicate(timeout=TIMEOUT_S)[1]
    (request_id,) = set(request_ids)
    assert f"request {request_id.hex()} was interrupted" in errors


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
                requests.append(frame.requests[0])
                refusal = frames.RefusedFrame([decode_request(client.chain_id, requests[-1]).request_id], code, 100, "")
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
            assert post_request(shared_localnet, requests[0])["status"] == "committed"
            assert process.wait(TIMEOUT_S) == 0
        else:
            assert f"was refused: {code}" in process.stderr.read()
            assert post_request(shared_localnet, requests[0])["status"] == "expired"


@pytest.mark.parametrize("arguments", [ORDER, ("order", "withdraw", "--amount", 1)], ids=["order", "withdrawal"])
@pytest.mark.parametrize("refuses_no_op", [False, True])
def test_request_that_the_only_endpoint_refuses_is_proven_not_to_execute_or_unknown(
    shared_localnet, start_proxy, key_file, client, arguments, refuses_no_op
):
    requests = []

    class RefusingProxy(Proxy):
        async def forward_client_frame(self, frame, upstream, socket):
            if isinstance(frame, frames.SubmitFrame) and (refuses_no_op or not requests):
                requests.append(frame.requests[0])
                request_id = decode_request(client.chain_id, requests[-1]).request_id
                await self.forward_server_frame(frames.RefusedFrame([request_id], "malformed", 0, ""), socket)
            else:
                await super().forward_client_frame(frame, upstream, socket)

    options = ("--key", key_file, "--endpoints", start_proxy(RefusingProxy()), "--lifetime-ms", 50_000)
    errors = shared_localnet.run_client(*arguments, *options, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    answer = post_request(shared_localnet, requests[0])
    if refuses_no_op:
        assert "may have executed" in errors and answer["status"] == "committed"
    else:
        assert "was refused: malformed" in errors and answer["code"] == "superseded"


def test_request_with_a_distant_expiry_is_not_reported_as_refused(shared_localnet, key_file):
    options = ("--key", key_file, "--lifetime-ms", 3_600_000)
    errors = shared_localnet.run_client(*ORDER, *options, expected_exit_code=ExitCode.REQUEST_REJECTED).stderr
    assert re.search(r"may have executed, or execute until Unix time \d+ ms.*expiry_too_late", errors)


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


def test_table_command_asks_a_second_endpoint_while_the_first_is_paused(shared_localnet):
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        endpoints = ",".join(f"http://127.0.0.1:{listener.getsockname()[1]}" for listener in (first, second))
        command = make_command("tickers", "--endpoints", endpoints, "--localnet", shared_localnet.directory)
        with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
            first.settimeout(TIMEOUT_S)
            second.settimeout(TIMEOUT_S)
            with first.accept()[0] as connection, second.accept()[0]:
                assert connection.recv(4096).startswith(b"GET ")
                with pytest.raises(BlockingIOError):  # The command has not closed this connection.
                    connection.recv(1, socket.MSG_DONTWAIT)
            assert b"no endpoint answered" in process.communicate(timeout=TIMEOUT_S)[1]


def test_unanswered_host_name_does_not_block_a_cancel(shared_localnet, key_file, offset_files):
    endpoints = ",".join(["http://unanswered.invalid:1", *list_endpoints(shared_localnet)])
    result = shared_localnet.run_client("order", "cancel", "--all", "--key", key_file, "--endpoints", endpoints)
    assert "committed" in result.stdout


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
        print(format_price_line({"M7-PERP": 1000}), file=publisher.stdin, flush=True)
        assert "expiry_too_late" in publisher.stderr.readline()
        offset_files["REALTIME"].unlink()
        output = publisher.communicate(format_price_line({"M7-PERP": 1001}), TIMEOUT_S)[0]
    assert json.loads(output.splitlines()[-1])["events"][0]["type"] == "oracle_prices_accepted"


def test_publisher_sends_the_lines_before_a_read_error(shared_localnet):
    master, slave = os.openpty()
    os.write(slave, format_price_line({"M7-PERP": 1000}).encode())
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
    url = start_proxy(QueryProxy(lambda _path, body: body.update(positions=None)))
    result = shared_localnet.run_client(*bench, "--endpoints", url, expected_exit_code=ExitCode.VERIFICATION_FAILURE)
    assert "liquidation_check failed" in json.loads(result.stdout)["violations"][0]
