"""Uses the trading page in headless Chromium, from a node and from the disk."""

import json
import os
import re
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

import pytest

import furrow
from browser_support import (
    MARKUP,
    is_visible,
    open_page,
    read_texts,
    remove_web_crypto,
    start_browser,
    wait_for_element,
)
from governance import Operators
from localnet import FURROW_BINARY, REPOSITORY_DIRECTORY, TIMEOUT_S, wait_until
from python_client_support import EXAMPLE_ENVIRONMENT, list_endpoints, make_trade
from trading_page_support import (
    click_element,
    connect_account,
    look_up,
    open_trading_page,
    read_table,
    submit_form,
    withdraw_collateral,
)

DISK_PAGE_URL = (Path(FURROW_BINARY).resolve().parent / "web/trade.html").as_uri()


def parse_amount(text):
    return Decimal(text.replace("−", "-").replace(",", ""))


def read_documented_commands(localnet, directory):
    """Returns the shell blocks of docs/web-page.md, with this test's paths and address."""
    text = (REPOSITORY_DIRECTORY / "docs/web-page.md").read_text()
    values = {"/tmp/net": localnet.directory, "/tmp": directory, "python3": sys.executable}
    values["http://127.0.0.1:9000"] = localnet.validators[0].api_url
    text = re.sub("|".join(values), lambda match: str(values[match[0]]), text)
    return re.findall(r"```sh\n(.*?)```", text, re.DOTALL)


def test_new_user_is_stopped_out_while_the_browser_is_closed_and_withdraws(localnet, tmp_path):
    quote_script, price_script, bridge_script = read_documented_commands(localnet, tmp_path)
    path = f"{Path(FURROW_BINARY).resolve().parent}:{os.environ['PATH']}"
    environment = {**EXAMPLE_ENVIRONMENT, "PATH": path, "FURROW_LOCALNET": str(localnet.directory)}
    options = {"env": environment, "cwd": REPOSITORY_DIRECTORY, "text": True}
    key_file, url = localnet.create_funded_key("trader", "10000"), f"{localnet.validators[0].api_url}/trade.html"
    subprocess.run(["bash", "-ec", quote_script], check=True, timeout=TIMEOUT_S, **options)
    with start_browser(tmp_path / "profile") as browser:
        open_page(browser, url)
        connect_account(browser, ownerFile=key_file)
        submit_form(browser, "order", type="market", quantity="1", stop_loss="980")
        wait_for_element(browser, "#portfolio [data-exit-side]", "980.00")
        click_element(browser, "#portfolio [data-exit-side]")
        submit_form(browser, "order", kind="take_profit", triggerPrice="1100")
        wait_for_element(browser, "#tabs", "Orders (2)")
        orders = {row["Type"]: (row["Side"], row["Open"]) for row in read_table(browser, "Orders")}
        assert orders == {"stop-loss at 980.00": ("sell", "1.0000"), "take-profit at 1,100.00": ("sell", "position")}

    subprocess.run(["bash", "-ec", price_script], check=True, timeout=TIMEOUT_S, **options)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, furrow.load_key(key_file)) as client:
        wait_until(lambda: not client.fetch_account().positions, "the stop-loss has closed the position")

    with start_browser(tmp_path / "profile") as browser:
        open_page(browser, url)
        wait_for_element(browser, "#account-notice[hidden]")
        wait_for_element(browser, "#account dt", "Equity")
        assert read_table(browser, "Positions") == read_table(browser, "Orders") == []
        assert "fired" in [row["Status"] for row in read_table(browser, "Trigger history")]
        click_element(browser, "#open-withdrawal")
        withdraw_collateral(browser, amount="9000", destination=MARKUP, format="text", ownerFile=key_file)
        wait_for_element(browser, "#withdrawal-outcome:has(.healthy)", f'Withdraw 9,000.00 to the text "{MARKUP}"')
        click_element(browser, "#withdrawal-form [data-close]")
        wait_for_element(browser, "#last-activity:has(.healthy)", f'Withdraw 9,000.00 to the text "{MARKUP}"')
        ledger = [(row["Kind"], parse_amount(row["Amount"])) for row in read_table(browser, "Ledger")]
        assert {("deposit", 10_000), ("realized profit", Decimal("-25.5")), ("withdrawal 1", -9000)} < set(ledger)
        collateral = sum(amount for _, amount in ledger).quantize(Decimal("0.01"), "ROUND_DOWN")
        wait_for_element(browser, "#account div", f"Collateral{collateral}")

    with subprocess.Popen(["bash", "-c", f"exec {bridge_script}"], stdout=subprocess.PIPE, **options) as bridge:
        try:
            assert bridge.stdout.readline() == f"paid withdrawal 1: 9000.000000 to {MARKUP.encode().hex()}\n"
        finally:
            bridge.kill()


def test_trader_places_cancels_closes_and_looks_up(browser, shared_localnet, client, key_file):
    market = client.get_market(1)
    quotes = client.execute_actions(market.make_order("sell", "1001", "5"), market.make_order("buy", "999", "5"))
    open_trading_page(browser, f"{shared_localnet.validators[0].api_url}/trade.html#market=M1-PERP")
    connect_account(browser, ownerFile=key_file)
    assert json.loads(key_file.read_text())["private_key"] not in browser.execute_script(
        "return JSON.stringify(localStorage)"
    )

    click_element(browser, "#bids tr")
    submit_form(browser, "order", quantity="0.5")
    wait_for_element(browser, "#last-activity", "Buy 0.5000 M1-PERP at 999.00: 0.5000 open, verified in block")
    wait_for_element(browser, "#bids .own", "5.5000")
    assert [(row["Open"], row["Status"]) for row in read_table(browser, "Orders")] == [("0.5000", "committed")]
    click_element(browser, "[data-action=cancel]")
    wait_for_element(browser, "#portfolio-note", "None")

    submit_form(browser, "order", price="999.001", quantity="1")
    wait_for_element(browser, "#order-error", "not a multiple of 0.01")
    submit_form(browser, "order", price="999", quantity="1000")
    wait_for_element(browser, "#last-activity:has(.unhealthy)", "insufficient margin")
    submit_form(browser, "order", type="market", quantity="2")
    wait_for_element(browser, "#last-activity", "filled 2.0000 at 1,001.00")
    wait_for_element(browser, "#tabs", "Positions (1)")
    assert [(row["Size"], row["Entry"]) for row in read_table(browser, "Positions")] == [("long 2.0000", "1,001.00")]
    click_element(browser, "#book-section [data-panel=trade]")
    wait_for_element(browser, "#trade-section:not([hidden]) td", "1,001.00")
    wait_for_element(browser, "#chart .candle")
    click_element(browser, "#portfolio [data-exit-side]")
    submit_form(browser, "order", triggerPrice="980", quantity="0.5")
    wait_for_element(browser, "#portfolio [data-exit-side]", "980.00 for 0.5000")
    click_element(browser, "[data-action=close]")
    wait_for_element(browser, "#portfolio-note", "None")
    fills = read_table(browser, "Fills")
    assert [(row["Side"], row["Realized profit"]) for row in fills] == [("sell", "−4.00"), ("buy", "0.00")]
    assert [row["Status"] for row in read_table(browser, "Order history")] == [
        "filled",
        "filled",
        "cancelled (requested)",
    ]

    click_element(browser, "#open-lookup")
    look_up(browser, "order", quotes.events[0].order_id, "Open3.0000Filled2.0000")
    look_up(browser, "account", quotes.events[0].account.id, "sell 3.0000 M1-PERP at 1,001.00")
    look_up(browser, "block", quotes.height, "order_placed")
    look_up(browser, "account", MARKUP, "64 hexadecimal digits")
    assert browser.get_log("browser") == []


def test_page_shows_a_reduced_size_and_cancels_an_opening_trigger_order(browser, shared_localnet, client, key_file):
    market, key = client.get_market(1), furrow.load_key(key_file)
    order, reduction = market.make_order("buy", "900", "1", client_order_id=1), market.make_replacement(1, "900", "0.6")
    stop = market.make_trigger_order("stop_loss", "buy", "1100", "1", is_reduce_only=False)
    result = client.execute_actions(order, reduction, stop, key=key)
    result.raise_for_rejection()
    shared_localnet.wait_until_ready(result.height)
    open_trading_page(browser, f"{shared_localnet.validators[0].api_url}/trade.html#market=M1-PERP")
    connect_account(browser, ownerFile=key_file)
    assert [row["Size"] for row in read_table(browser, "Order history")] == ["0.6000"]
    client.execute_actions(furrow.CancelOrder(1), key=key).raise_for_rejection()
    wait_for_element(browser, "#tabs", "Orders (1)")
    click_element(browser, "[data-tab=Orders]")
    click_element(browser, "[data-action=cancel-all]:enabled")
    wait_for_element(browser, "#portfolio-note", "None")


def test_page_on_disk_pins_the_chain_fails_over_and_keeps_pending_apart(start_localnet, browser, tmp_path):
    (tmp_path / "parameters.json").write_text(json.dumps({"exchange": {"markets": [{"symbol": "<b>A</b>"}]}}))
    options = ("--chain-name", MARKUP, "--parameters", tmp_path / "parameters.json")
    localnet = start_localnet(*options, "--min-block-interval-ms", 250, block_interval_ms=250)
    key_file, endpoints = localnet.create_funded_key("trader"), "\n".join(list_endpoints(localnet))
    open_trading_page(browser, DISK_PAGE_URL)
    wait_for_element(browser, "#connection-dialog[open]")
    submit_form(browser, "connection", endpoints=endpoints, chainId="ab" * 32)
    wait_for_element(browser, "#connection-error", f"expected {'ab' * 32}")
    submit_form(browser, "connection", chainId=localnet.validators[0].fetch_json("/v1/status")["chain_id"])
    connect_account(browser, owner=furrow.load_key(key_file).public_key.hex())
    wait_for_element(browser, "#account-notice", "not authorized")
    command = read_texts(browser, "#authorize-command")[0].replace("OWNER_KEY_FILE", str(key_file))
    localnet.run_client(*command.split()[1:])
    wait_for_element(browser, "#account-notice[hidden]")

    # The observer sees rows that last for less than the interval of a poll.
    browser.execute_script("""
        window.statuses = new Set();
        const recordStatus = () => statuses.add(document.querySelector("#portfolio td:nth-child(7)")?.textContent);
        new MutationObserver(recordStatus).observe(document.body, { subtree: true, childList: true });
    """)
    click_element(browser, "[data-tab=Orders]")

    def place_order():
        submit_form(browser, "order", price="990", quantity="1")
        wait_for_element(browser, "#last-activity .healthy")
        return browser.execute_script("return statuses.has('pending') && statuses.has('committed')")

    # A node may skip a preview.
    wait_until(place_order, "an order is shown as pending, and then as committed")

    localnet.validators[0].kill_process()
    click_element(browser, "[data-action=cancel-all]")
    wait_for_element(browser, "#portfolio-note", "None")
    assert MARKUP in read_texts(browser, "#identity")[0]
    assert read_texts(browser, "#market option") == ["<b>A</b>"]
    assert read_texts(browser, "#injected, b") == []

    localnet.validators[1].kill_process()
    wait_for_element(browser, "#condition.unhealthy", "not current")
    wait_for_element(browser, "#book-section[data-stale]")
    localnet.validators[1].restart_process()
    wait_for_element(browser, "#condition.healthy")


def test_both_pages_show_a_market_that_is_listed_and_halted_at_run_time(localnet, browser):
    url = localnet.validators[0].api_url
    open_trading_page(browser, f"{url}/trade.html#market=NEW-PERP")
    wait_for_element(browser, "#condition", "no market is named NEW-PERP")
    listing = {"add_markets": [{"symbol": "NEW-PERP", "max_open_interest": 10**8}]}
    Operators(localnet).apply_change({**listing, "update_markets": [{"symbol": "NEW-PERP", "is_halted": True}]})
    wait_for_element(browser, "#pause-notice", "the operators have halted it")
    assert read_texts(browser, "#market option:checked") == ["NEW-PERP"]
    open_page(browser, f"{url}/#market=NEW-PERP")
    wait_for_element(browser, "#condition", "NEW-PERP is paused: the operators have halted it")


def test_page_without_web_crypto_verifies_a_small_chain_and_refuses_a_large_one(
    browser, shared_localnet, start_localnet
):
    with remove_web_crypto(browser):
        open_trading_page(browser, f"{shared_localnet.validators[0].api_url}/trade.html")
        wait_for_element(browser, "#condition.healthy")
        localnet = start_localnet(validator_count=11, block_interval_ms=250)
        open_trading_page(browser, f"{localnet.validators[0].api_url}/trade.html")
        wait_for_element(browser, "#outage-notice", "11 validators needs WebCrypto")


def test_invalid_unverified_data_is_reported_and_leaves_the_book_current(browser, shared_localnet, client, unused_keys):
    make_trade(client, unused_keys.pop(), 2)
    open_trading_page(browser, f"{shared_localnet.validators[0].api_url}/trade.html#market=M2-PERP")
    wait_for_element(browser, "#condition.healthy")
    browser.execute_script("""
        const fetchFromNode = fetch;
        window.fetch = async (url, options) => {
          const response = await fetchFromNode(url, options);
          if (!url.includes("/trades")) return response;
          const { blocks } = await response.json();
          return Response.json({ blocks: blocks.map((block) => ({ ...block, time_ms: String(2n ** 63n) })) });
        };
    """)
    wait_for_element(browser, "#outage-notice", "a node sent invalid data")
    client.execute_actions(client.get_market(2).make_order("buy", "987.65", "1"))
    wait_for_element(browser, "#bids td", "987.65")
    assert read_texts(browser, "#condition") == ["not current"]


@pytest.mark.parametrize("width", [1400, 1100, 640, 320])
def test_layout_fits_the_width(browser, shared_localnet, width):
    open_trading_page(browser, f"{shared_localnet.validators[0].api_url}/trade.html", width)
    wait_for_element(browser, "#condition.healthy")
    list_overflows = """
        const elements = [...document.querySelectorAll("html, header, section, h2, form")];
        return elements.filter((element) => element.scrollWidth > element.clientWidth).map((e) => e.id || e.tagName);
    """
    assert browser.execute_script(list_overflows) == []
    assert is_visible(browser, "#market")
