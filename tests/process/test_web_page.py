"""Tests the page that each validator serves, in headless Chromium."""

import contextlib
import gzip
import json
import select
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

import pytest
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

import furrow
from browser_support import MARKUP, is_visible, limit_bandwidth, open_page, read_texts, wait_for_element
from follower_node import create_follower_key, start_follower
from localnet import REPOSITORY_DIRECTORY, reserve_address, wait_until
from python_client_support import create_funded_keys


class ReverseProxy(socketserver.ThreadingTCPServer):
    """Forwards to `upstream_url`. `websocket_mode` is "forward", "close" or "stall"."""

    daemon_threads = True

    def __init__(self, upstream_url: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.upstream_url = upstream_url
        self.websocket_mode = "forward"

    def finish_request(self, downstream: socket.socket, _address: object) -> None:
        upstream_url = self.upstream_url
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", urlsplit(upstream_url).port)) as upstream,
        ):
            is_websocket = downstream.recv(64, socket.MSG_PEEK).startswith(b"GET /v1/ws")
            while self.upstream_url == upstream_url and not (is_websocket and self.websocket_mode == "close"):
                is_stalled = is_websocket and self.websocket_mode == "stall"
                for source in select.select([downstream] if is_stalled else [downstream, upstream], [], [], 0.05)[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    (upstream if source is downstream else downstream).sendall(data)


@pytest.fixture
def proxy(shared_localnet) -> Iterator[ReverseProxy]:
    with ReverseProxy(shared_localnet.validators[0].api_url) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        yield server
        server.shutdown()


@contextlib.contextmanager
def start_nginx(directory: Path, upstream_url: str) -> Iterator[str]:
    """Serves `upstream_url` with the packaged configuration, and yields the proxy's URL."""
    with contextlib.ExitStack() as stack:
        address = reserve_address(stack)
        location = (REPOSITORY_DIRECTORY / "packaging/nginx.conf").read_text()
        location = location.replace("http://127.0.0.1:7401", upstream_url)
        paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (directory / "nginx.conf").write_text(
            "daemon off; master_process off; pid nginx.pid; events {}"
            f"http {{ access_log off; {paths} server {{ listen {address}; {location} }} }}"
        )
        command = ["/usr/sbin/nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until((directory / "nginx.pid").exists, "nginx listens")
        yield f"http://{address}/furrow/"


def test_shows_live_data_and_keeps_names_as_text(start_localnet, browser, tmp_path):
    parameters_file = tmp_path / "parameters.json"
    parameters_file.write_text(json.dumps({"exchange": {"markets": [{"symbol": "<b>A</b>"}, {"symbol": "B"}]}}))
    localnet = start_localnet("--chain-name", MARKUP, "--parameters", parameters_file, block_interval_ms=250)
    localnet.start_client("bench", "--rate", 500, "--resting-orders", 1000, "--duration-s", 600)
    api_url = localnet.validators[0].api_url
    open_page(browser, api_url)

    wait_for_element(browser, "#condition", "accepting orders")
    for selector in (
        *(f"#pipeline .{stage}" for stage in ("locked", "certified", "committed")),
        *("#bids tr", "#asks tr", "#book .pending", "#trades .pending-trade", "#trades .committed-trade"),
    ):
        wait_for_element(browser, selector)
    wait_for_element(browser, "#latency", "ms")
    wait_until(lambda: read_texts(browser, "#order-rate") not in (["0"], ["–"]), "the order rate is shown")
    assert MARKUP in read_texts(browser, "#identity")[0]
    assert read_texts(browser, "#market option") == ["<b>A</b>", "B"]
    assert read_texts(browser, "#injected, #market b") == []
    resources = browser.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert resources and all(url.startswith(api_url) for url in resources)
    assert browser.get_log("browser") == []


def test_shows_faults_and_recovers_after_a_restart(localnet, browser):
    key_file = localnet.create_funded_key("trader")
    open_page(browser, localnet.validators[0].api_url, width=375)
    localnet.run_client("order", "cancel", "--all", "--key", key_file)
    wait_for_element(browser, "#quorum", "4 of 4")
    wait_for_element(browser, "#latency", "ms")
    for validator in localnet.validators[2:]:
        validator.pause_process()
    wait_for_element(browser, "#condition.unhealthy", "no commit for")
    assert read_texts(browser, "#block-rate, #latency") == ["0.0", "–"]
    assert "s ago" in read_texts(browser, "#commit-age.unhealthy")[0]
    wait_until(lambda: len(read_texts(browser, "#validators .down")) == 2, "two validators are shown as down")

    localnet.validators[0].kill_process()
    wait_for_element(browser, "#condition", "unreachable")
    assert set(read_texts(browser, "#figures dd")) == {"–"}
    assert "connected" not in read_texts(browser, "#quorum")[0]
    assert len(read_texts(browser, ".notice:not([hidden])")) == 3
    script = "scrollTo(0, 9999); return [scrollY, document.getElementById('condition').getBoundingClientRect().top]"
    assert min(browser.execute_script(script)) > 0

    restart_time = time.monotonic()
    for index in (0, 2):
        localnet.validators[index].restart_process()
    wait_for_element(browser, "#condition.healthy")
    rates = localnet.validators[0].fetch_json("/v1/pipeline")["rates"]
    assert rates["window_ms"] / 1000 <= time.monotonic() - restart_time, "the rates must not cover the downtime"
    wait_for_element(browser, "#view-changes li", "were skipped")


@pytest.mark.parametrize(("websocket_mode", "market_index"), [("close", 1), ("stall", 2)])
def test_failed_websocket_is_reported_and_replaced_by_polling(browser, proxy, client, websocket_mode, market_index):
    market = client.get_market(market_index)
    open_page(browser, f"{proxy.url}/#market={market.symbol}")
    wait_for_element(browser, "#condition.healthy")
    proxy.websocket_mode = websocket_mode
    wait_for_element(browser, "#condition.degraded", "WebSocket failed")
    client.execute_actions(market.make_order("buy", "987.65", "1"))
    wait_for_element(browser, "#bids td", "987.65")
    proxy.websocket_mode = "forward"
    wait_for_element(browser, "#condition.healthy")


def test_trades_and_market_outlast_a_reload_but_not_their_chain(browser, proxy, client, unused_keys, localnet):
    market = client.get_market(3)
    client.execute_actions(market.make_order("sell", "999.25", "1"))
    client.execute_actions(market.make_order("buy", "999.25", "1"), key=unused_keys.pop())
    open_page(browser, proxy.url)
    wait_for_element(browser, "#condition.healthy")
    Select(browser.find_element("id", "market")).select_by_index(market.index)
    wait_for_element(browser, "#trades .committed-trade", "999.25")
    assert browser.current_url.endswith("#market=M3-PERP")
    browser.refresh()
    wait_for_element(browser, "#trades .committed-trade", "999.25")

    proxy.upstream_url = localnet.validators[0].api_url
    wait_until(lambda: read_texts(browser, "#trades tr, #condition") == ["accepting orders"], "the new chain is shown")


def test_tab_key_keeps_the_best_levels_and_every_level_can_be_shown(browser, proxy, client):
    client.execute_actions(*(furrow.PlaceOrder(4, "buy", 99_900 - index, 100, index) for index in range(150)))
    open_page(browser, f"{proxy.url}/#market=M4-PERP")
    wait_for_element(browser, "#more-levels", "50 further levels")
    while browser.switch_to.active_element.get_attribute("id") != "trade-pane":
        browser.switch_to.active_element.send_keys(Keys.TAB)
    assert browser.execute_script("return [...document.querySelectorAll('.pane')].map((e) => e.scrollTop)") == [0] * 3
    browser.find_element("id", "more-levels").click()
    wait_until(lambda: len(read_texts(browser, "#bids tr")) == 150, "all bids are shown")


def test_follower_behind_nginx_claims_only_what_it_knows(start_localnet, browser, tmp_path):
    localnet = start_localnet(*create_follower_key(tmp_path / "follower"))
    (key,) = create_funded_keys(localnet, 1)
    with (
        start_follower(localnet, tmp_path / "follower", [1, 2]) as follower,
        start_nginx(tmp_path, follower.api_url) as url,
        furrow.BlockingClient([url], localnet.genesis_file, key) as client,
    ):
        open_page(browser, url, width=390)
        wait_for_element(browser, "#condition.healthy")
        wait_for_element(browser, "#quorum", "2 of 2 upstreams")
        assert read_texts(browser, "#validators .unknown .name") == ["validator-0", "validator-3"]
        assert read_texts(browser, ".down, .leader") == []
        assert read_texts(browser, "#identity")[0].startswith("follower") and is_visible(browser, "#identity")
        assert browser.find_element("id", "book").text.count("No ") == 2
        client.execute_actions(client.get_market(0).make_order("buy", "987.65", "1"))
        wait_for_element(browser, "#bids td", "987.65")
        assert "No bids" not in browser.find_element("id", "book").text
        assert (client.fetch_status().is_follower, client.fetch_status().leader) == (True, None)
        localnet.run_client("order", "deposit", "--recipient", key.public_key.hex(), "--amount", 1, "--endpoints", url)
        assert "M0-PERP" in localnet.run_client("markets", "--endpoints", url).stdout
        assert browser.get_log("browser") == []
        localnet.validators[1].kill_process()
        wait_for_element(browser, "#validators .down", "validator-1")


def test_stale_market_is_shown_as_paused_until_prices_resume(start_localnet, browser, tmp_path):
    (tmp_path / "parameters.json").write_text('{"exchange": {"is_initial_price_tradable": false}}')
    localnet = start_localnet("--parameters", tmp_path / "parameters.json", market_count=2)
    open_page(browser, localnet.validators[0].api_url)
    wait_for_element(browser, "#condition.degraded", "M0-PERP is paused: its oracle price is stale")
    wait_for_element(browser, "#pause-notice", "market_stale")
    for key_file in localnet.description["oracle_key_files"]:
        localnet.run_client("order", "publish-prices", "--key", key_file, "M0-PERP=1001.25")
    wait_for_element(browser, "#condition.degraded", "accepting orders; 1 of 2 markets paused")
    wait_for_element(browser, "#market-state", "oracle 1,001.25")
    assert read_texts(browser, "#market option, #pause-notice") == ["M0-PERP", "M1-PERP (paused)", ""]


def test_selection_outlasts_redraws(browser, proxy):
    open_page(browser, proxy.url)
    wait_for_element(browser, "#condition.healthy")
    read_selection = "return getSelection().toString()"
    select = "getSelection().selectAllChildren(document.getElementById('committed-height'));"
    height = browser.execute_script(select + read_selection)
    blocks = read_texts(browser, "#pipeline strong")
    wait_until(lambda: not set(blocks) & set(read_texts(browser, "#pipeline strong")), "the blocks are replaced")
    assert browser.execute_script(read_selection) == height != ""
    wait_for_element(browser, "#condition.degraded", "selected content is not updated")


def test_selection_does_not_keep_the_book_of_the_previous_market(browser, proxy, client):
    client.execute_actions(client.get_market(5).make_order("buy", "987.65", "1"))
    open_page(browser, f"{proxy.url}/#market=M5-PERP")
    wait_for_element(browser, "#bids td", "987.65")
    browser.execute_script(
        "getSelection().selectAllChildren(document.getElementById('bids')); location.hash = 'market=M0-PERP'"
    )
    wait_until(lambda: read_texts(browser, "#level-count") == ["0 levels"], "the other market is shown")
    assert read_texts(browser, "#bids td") == []


# Makes the first page of trades end after one block, as on a busy chain. Later pages get `olderPageStatus`, if set.
SHORTEN_TRADE_PAGES = """
    const fetchFromNode = fetch;
    window.olderPageStatus = arguments[0];
    window.fetch = async (path, options) => {
      const response = await fetchFromNode(path, options);
      if (!path.includes("/trades")) return response;
      if (path.includes("cursor")) return olderPageStatus ? new Response("", { status: olderPageStatus }) : response;
      const page = await response.json();
      const blocks = page.blocks.filter((block) => block.height === page.height);
      return Response.json({ ...page, blocks, next_cursor: page.height - 1 });
    };
"""


def make_trade(client, taker_key, market_index, price):
    market = client.get_market(market_index)
    client.execute_actions(market.make_order("sell", price, "1"))
    return client.execute_actions(market.make_order("buy", price, "1"), key=taker_key).height


DELAY_TRADES = """
    const [delayMs] = arguments;
    const send = WebSocket.prototype.send;
    WebSocket.prototype.send = function (text) {
        if (delayMs && text.includes('"trades"')) setTimeout(() => send.call(this, text), delayMs);
        else send.call(this, text);
    };
    const fetchAtOnce = fetch;
    window.fetch = async (path, options) => {
        const response = await fetchAtOnce(path, options);
        if (path.includes("/trades")) await new Promise((resolve) => setTimeout(resolve, delayMs));
        return response;
    };
"""


@pytest.mark.parametrize(("trade_delay_ms", "price"), [(0, "999.25"), (1500, "999.75")])
def test_trade_during_an_outage_is_found_on_a_later_page(
    browser, proxy, client, unused_keys, shared_localnet, trade_delay_ms, price
):
    open_page(browser, f"{proxy.url}/#market=M6-PERP")
    wait_for_element(browser, "#condition.healthy")
    earlier_prices = read_texts(browser, "#trades td:first-child")
    browser.execute_script(SHORTEN_TRADE_PAGES, None)
    browser.execute_script(DELAY_TRADES, trade_delay_ms)
    with contextlib.ExitStack() as stack:
        node_url, proxy.upstream_url = proxy.upstream_url, f"http://{reserve_address(stack)}"
        wait_for_element(browser, "#condition", "unreachable")
        shared_localnet.wait_until_ready(make_trade(client, unused_keys.pop(), 6, price) + 2)
        proxy.upstream_url = node_url
    wait_for_element(browser, "#condition.healthy")
    assert read_texts(browser, "#trades td:first-child") == [price, *earlier_prices]


@pytest.mark.parametrize(("status", "expected_notice"), [(503, "being loaded"), (410, "this node lacks the trades")])
def test_trades_are_marked_as_incomplete_until_the_history_is_served(
    browser, proxy, client, unused_keys, shared_localnet, status, expected_notice
):
    shared_localnet.wait_until_ready(make_trade(client, unused_keys.pop(), 7, "999.25") + 2)
    open_page(browser, proxy.url)
    wait_for_element(browser, "#condition.healthy")
    browser.execute_script(SHORTEN_TRADE_PAGES + "location.hash = 'market=M7-PERP'", status)
    wait_for_element(browser, "#history-notice", expected_notice)
    wait_for_element(browser, "#condition.degraded", "recent trades are incomplete")
    assert "No recent trades" not in browser.find_element("id", "trade-pane").text
    browser.execute_script("olderPageStatus = null")
    wait_for_element(browser, "#condition.healthy")
    assert "999.25" in read_texts(browser, "#trades td")


def test_slow_responses_do_not_make_the_node_unreachable(browser, proxy):
    open_page(browser, proxy.url)
    wait_for_element(browser, "#condition.healthy")
    browser.execute_script("""
        const fetchNow = fetch;
        window.delayedCount = 0;
        window.fetch = async (path, options) => {
          await new Promise((resolve) => setTimeout(resolve, 900));
          if (path === "v1/pipeline") ++delayedCount;
          return fetchNow(path, options);
        };
    """)
    while browser.execute_script("return delayedCount") < 3:
        assert read_texts(browser, "#committed-height") != ["–"]
        time.sleep(0.02)


def test_layout_fits_each_width_and_names_a_validator_that_is_down(start_localnet, browser):
    localnet = start_localnet(validator_count=16, block_interval_ms=250)
    localnet.validators[11].kill_process()
    # Runs between two renderings, with the longest plausible figures.
    list_overflows = """
        for (const figure of document.querySelectorAll("dd")) {
          figure.textContent = figure.id === "latency" ? "9,999 ms / 9,999 ms" : "12,345,678,901";
          figure.style.setProperty("--length", figure.textContent.length);
        }
        const elements = [...document.querySelectorAll("html, header, section, h2, dt, dd, th, td, #figures div")];
        return elements.filter((element) => element.scrollWidth > element.clientWidth).map((e) => e.outerHTML);
    """
    for width in (1400, 1280, 1180, 1024, 860, 375, 320):
        open_page(browser, localnet.validators[0].api_url, width)
        wait_for_element(browser, "#validators .down", "validator-11")
        assert browser.execute_script(list_overflows) == []
        assert is_visible(browser, "#identity")
        wait_until(lambda: is_visible(browser, "#pipeline .committed"), "a committed block is in view")
    assert browser.find_element("id", "market").size["height"] >= 44


def test_markets_and_book_load_over_a_slow_link_from_a_url_with_parameters(start_localnet, browser):
    localnet = start_localnet(market_count=400)
    order = ("--market", "M0-PERP", "--side", "buy", "--price", "987.65", "--quantity", 1)
    localnet.run_client("order", "place", "--key", localnet.create_funded_key("trader"), *order)
    api_url = localnet.validators[0].api_url
    with limit_bandwidth(browser, bits_per_s=400_000):
        for path in ("/?utm_source=x", "/trade.html?utm_source=x"):
            open_page(browser, api_url + path)
            wait_for_element(browser, "#condition.healthy")
            assert len(read_texts(browser, "#market option")) == 400
            wait_for_element(browser, "#bids td", "987.65")
    for path in ("/v1/genesis", "/v1/markets", "/trade.js"):
        bodies = {}
        for coding in ("br, GZIP;q=0.5", "gzip;q=0, identity"):
            with urlopen(Request(api_url + path, headers={"Accept-Encoding": coding})) as response:
                bodies[response.headers["Content-Encoding"]] = response.read()
        assert gzip.decompress(bodies["gzip"])[-1000:] == bodies[None][-1000:]
        assert len(bodies["gzip"]) < len(bodies[None]) / 2


def test_halt_is_shown_despite_a_selection_a_restart_or_a_follower(start_localnet, browser, tmp_path):
    localnet = start_localnet(*create_follower_key(tmp_path / "follower"))
    with start_follower(localnet, tmp_path / "follower", [1]) as follower:
        follower.wait_until_ready()
        open_page(browser, localnet.validators[0].api_url)
        wait_for_element(browser, "#quorum", "4 of 4")
        browser.execute_script("getSelection().selectAllChildren(document.querySelector('#validators .name'))")
        for validator in localnet.validators[2:]:
            validator.pause_process()
        halt_time = time.monotonic()
        wait_until(lambda: len(read_texts(browser, "#validators .down")) == 2, "two validators are shown as down")
        assert browser.execute_script("return getSelection().toString()") == "validator-0"

        localnet.validators[0].kill_process()
        wait_for_element(browser, "#condition", "unreachable")
        localnet.validators[0].restart_process()
        min_age_s = time.monotonic() - halt_time
        wait_for_element(browser, "#commit-age", "s ago")
        assert float(read_texts(browser, "#commit-age")[0].split()[0]) >= min_age_s - 1
        assert read_texts(browser, "#committed-height") != ["0"]

        open_page(browser, follower.api_url)
        wait_for_element(browser, "#condition.unhealthy", "no commit for")


def test_counts_are_blank_during_a_restore(browser, proxy):
    open_page(browser, proxy.url)
    wait_for_element(browser, "#condition.healthy")
    browser.execute_script("""
        const fetchFromNode = fetch;
        window.fetch = async (path, options) => {
          const body = await (await fetchFromNode(path, options)).json();
          Object.assign(body.status ?? {}, { committed_height: 0, syncing: true, sync_progress: "restoring" });
          return Response.json(body);
        };
    """)
    wait_for_element(browser, "#condition", "restoring")
    assert set(read_texts(browser, "#committed-height, #commit-age, #resting-orders, #trade-count")) == {"–"}
