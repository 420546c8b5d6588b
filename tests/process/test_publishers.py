"""`furrow order publish-prices` and the example `oracle_publisher.py`."""

import json
import os
import select
import signal
import subprocess
import threading
import time

import pytest
from aiohttp import web

import furrow
from governance import Operators
from localnet import TIMEOUT_S, make_command, wait_until
from python_client_support import EXAMPLE_ENVIRONMENT, Proxy, decode_request, make_example_command


def read_time_ms():
    return time.time_ns() // 10**6


def format_price_line(prices, time_ms=None):
    return json.dumps({"time_ms": time_ms or read_time_ms()} | prices) + "\n"


class PriceRecordingProxy(Proxy):
    def __init__(self):
        super().__init__()
        self.reports = set()
        self.query_count = 0

    async def handle_query(self, request):
        self.query_count += 1
        async with self._session.get(self._upstream_url + request.path_qs) as response:
            return web.Response(body=await response.read(), status=response.status, content_type=response.content_type)

    async def forward_client_frame(self, frame, upstream, socket):
        for request in getattr(frame, "requests", []):
            for action in decode_request(bytes(32), request).actions:
                if isinstance(action, furrow.UpdateOraclePrices):
                    self.reports |= {(action.publish_time_ms, entry.market, entry.price) for entry in action.prices}
        await super().forward_client_frame(frame, upstream, socket)


@pytest.fixture(params=["command", "example"])
def start_publisher(request, shared_localnet, start_proxy):
    """The `reports` of each process are the publish time, market and price of all that it has sent."""
    processes = []

    def start_process(oracle_index=0):
        proxy = PriceRecordingProxy()
        key_file, url = shared_localnet.description["oracle_key_files"][oracle_index], start_proxy(proxy)
        options = ("--localnet", shared_localnet.directory, "--key", key_file, "--endpoints", url)
        command = make_command("order", "publish-prices", *options)
        if request.param == "example":
            command = make_example_command("oracle_publisher.py", shared_localnet, key_file)
            command[2] = url
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        processes.append(subprocess.Popen(command, env=EXAMPLE_ENVIRONMENT, text=True, bufsize=1, **pipes))
        processes[-1].reports, processes[-1].proxy = proxy.reports, proxy
        return processes[-1]

    yield start_process
    for process in processes:
        with process:
            process.kill()


def finish_input(publisher, text, expected_exit_code=0):
    errors = publisher.communicate(text, TIMEOUT_S)[1]
    assert publisher.returncode == expected_exit_code, errors
    return errors


def wait_for_result(publisher):
    assert select.select([publisher.stdout], [], [], TIMEOUT_S)[0], "the first line has no result"


def test_backlog_of_a_pause_keeps_its_times_however_slowly_it_arrives(start_publisher):
    publisher, time_ms = start_publisher(), read_time_ms()
    backlog = format_price_line({"M6-PERP": 1000}, time_ms) + ("\t" * 999 + "\n") * 100
    publisher.stdin.write(backlog)
    wait_for_result(publisher)
    publisher.send_signal(signal.SIGSTOP)
    os.waitpid(publisher.pid, os.WUNTRACED)
    threading.Timer(1, publisher.send_signal, [signal.SIGCONT]).start()
    for _ in range(28):
        publisher.stdin.write(backlog)
        time.sleep(0.25)
    finish_input(publisher, format_price_line({"M7-PERP": 1000}, time_ms + 1))
    assert publisher.reports == {(time_ms, 6, 100_000), (time_ms + 1, 7, 100_000)}


def test_lines_before_an_incomplete_one_are_sent_and_each_keeps_its_time(start_publisher):
    publisher, time_ms = start_publisher(), read_time_ms()
    lines = [format_price_line({f"M{market}-PERP": 1000}, time_ms + market) for market in (5, 6, 7)]
    publisher.stdin.write(lines[0] + lines[1][:5])
    wait_for_result(publisher)
    finish_input(publisher, lines[1][5:] + lines[2] + format_price_line({"M7-PERP": 999}, time_ms))
    assert publisher.reports == {(time_ms + market, market, 100_000) for market in (5, 6, 7)}


def test_line_without_a_valid_time_is_reported_and_skipped(start_publisher):
    publisher, time_ms = start_publisher(), read_time_ms()
    invalid_times = (time_ms // 1000, time_ms * 1000, time_ms + 3_600_000, time_ms + 0.5, "now", True)
    lines = ['{"M6-PERP": 1000}\n', *(format_price_line({"M6-PERP": 1000}, value) for value in invalid_times)]
    errors = finish_input(publisher, "".join(lines) + format_price_line({"M7-PERP": 1000}, time_ms), 1)
    assert errors.count("time_ms is") == len(lines)
    assert publisher.reports == {(time_ms, 7, 100_000)}


def test_last_line_of_one_millisecond_sets_the_price(start_publisher, shared_localnet):
    for last_price in range(1001, 1004):
        time_ms, invalid_lines = read_time_ms(), ["[invalid\n"] * (last_price == 1003)
        lines = [format_price_line({"M4-PERP": price}, time_ms) for price in [1000] * 19 + [last_price]]
        for publisher in map(start_publisher, range(3)):
            publisher.stdin.write(lines[0])
            wait_for_result(publisher)
            finish_input(publisher, "".join(lines[1:9] + invalid_lines + lines[9:]), len(invalid_lines))
        shared_localnet.wait_until_ready(max(node.get_committed_height() for node in shared_localnet.validators))
        market = shared_localnet.validators[0].fetch_json("/v1/markets/4")
        assert (market["oracle_price"], market["is_stale"]) == (100 * last_price, False)


def test_unlisted_symbols_skip_only_their_prices_and_cause_few_queries(start_publisher):
    publisher, time_ms = start_publisher(), read_time_ms()
    lines = [format_price_line({f"UNLISTED{index}-PERP": 5, "M7-PERP": 1000}, time_ms) for index in range(500)]
    assert "UNLISTED499-PERP" in finish_input(publisher, "".join(lines), 1)
    assert publisher.reports == {(time_ms, 7, 100_000)}
    assert publisher.proxy.query_count < len(lines) // 5


@pytest.fixture(scope="module")
def operators(shared_localnet):
    return Operators(shared_localnet)


def test_publisher_that_starts_after_a_listing_publishes_the_new_market(start_publisher, shared_localnet, operators):
    index = len(shared_localnet.validators[0].fetch_json("/v1/markets")["markets"])
    operators.apply_change({"add_markets": [{"symbol": f"NEW{index}-PERP", "max_open_interest": 10**8}]})
    shared_localnet.wait_until_ready(max(node.get_committed_height() for node in shared_localnet.validators) + 5)
    publisher, time_ms = start_publisher(), read_time_ms()

    def is_published():
        publisher.stdin.write(format_price_line({f"NEW{index}-PERP": 50}, time_ms))
        return select.select([publisher.stdout], [], [], 0.5)[0]

    wait_until(is_published, "a price of the new market commits")
    assert publisher.reports == {(time_ms, index, 5_000)}
