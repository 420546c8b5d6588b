"""The trading page reports each request's true outcome, and signs only with a key that is still in use."""

import json
import time

import pytest

import furrow
from browser_support import read_texts, wait_for_element
from localnet import Localnet, wait_until
from trading_page_support import click_element, list_activity, locate_control, open_account, read_value, submit_form

# The page's WebSockets lose incoming frames while `losesInput` is set, and requests while `losesRequests` is.
LOSSY_SOCKETS = """
    const MIN_REQUEST_BYTES = 150;
    window.WebSocket = class extends WebSocket {
      constructor(...parameters) {
        super(...parameters);
        this.addEventListener("message", (event) => {
          if (window.losesInput) event.stopImmediatePropagation();
        });
      }
      send(data) {
        const isRequest = data.length >= MIN_REQUEST_BYTES;
        if (!(isRequest && window.losesRequests)) super.send(data);
        if (isRequest) window.onRequest?.();
      }
    };
"""


@pytest.fixture(scope="module")
def shared_localnet(tmp_path_factory):
    """A request's lifetime is short, so that the chain soon shows that a lost one cannot execute."""
    directory = tmp_path_factory.mktemp("localnet")
    (directory / "parameters.json").write_text(json.dumps({"max_request_lifetime_ms": 16_000}))
    with Localnet(directory / "chain", "--parameters", directory / "parameters.json") as localnet:
        yield localnet


@pytest.fixture(scope="module", autouse=True)
def lossy_sockets(browser):
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": LOSSY_SOCKETS})


def end_outage_after_timeout(browser):
    """Advances the page's clock beyond the client's timeout for an outcome, and then restores it and the sockets."""
    browser.execute_script("window.readTime = Date.now; Date.now = () => readTime() + 40_000")
    wait_for_element(browser, "#last-activity", "outcome unknown")
    browser.execute_script("Date.now = readTime; losesInput = false; onRequest = null")


def test_unknown_outcome_of_a_filled_order_is_resolved(browser, shared_localnet, client, key_file, key_file_client):
    client.execute_actions(client.get_market(0).make_order("sell", "1001", "1"))
    open_account(browser, shared_localnet, key_file)
    browser.execute_script("onRequest = () => (losesInput = true)")
    submit_form(browser, "order", price="1001", quantity="1")
    wait_until(lambda: key_file_client.fetch_account().positions, "the order has filled")
    assert read_texts(browser, "#submit-order:enabled") == []
    end_outage_after_timeout(browser)
    wait_for_element(browser, "#last-activity:has(.healthy)", "filled 1.0000 at 1,001.00, verified in block")
    assert read_value(browser, "order", "quantity") == ""


def lose_requests(browser):
    browser.execute_script("losesRequests = true; onRequest = () => (window.hasSent = true)")


def wait_for_request(browser):
    wait_until(lambda: browser.execute_script("return window.hasSent"), "the page has sent a request")


def test_unknown_outcome_of_a_lost_order_is_resolved(browser, shared_localnet, key_file, key_file_client):
    open_account(browser, shared_localnet, key_file)
    lose_requests(browser)
    submit_form(browser, "order", price="990", quantity="1")
    wait_for_request(browser)
    end_outage_after_timeout(browser)
    wait_for_element(browser, "#last-activity:has(.unhealthy)", "had no effect")
    assert not list(key_file_client.fetch_open_orders())


def test_cancel_does_not_outlast_the_revocation_of_its_key(browser, shared_localnet, key_file, key_file_client):
    key_file_client.execute_actions(key_file_client.get_market(0).make_order("buy", "990", "1"))
    open_account(browser, shared_localnet, key_file)
    trade_key = bytes.fromhex(read_texts(browser, "#authorize-command")[0].split()[-1])
    click_element(browser, "[data-tab=Orders]")
    lose_requests(browser)
    click_element(browser, "[data-action=cancel-all]")
    wait_for_request(browser)
    key_file_client.execute_actions(furrow.RevokeTradeKey(trade_key))
    browser.execute_script("losesRequests = false")
    wait_for_element(browser, "#account-notice", "not authorized")
    click_element(browser, "[data-action=cancel]")
    wait_for_element(browser, "#last-activity:has(.unhealthy)", "nothing was sent. This browser's trade key is not")
    key_file_client.execute_actions(furrow.AddTradeKey(trade_key))
    wait_until(lambda: [status for status, _ in list_activity(browser)] == ["failed"] * 2, "both cancels have failed")
    assert len(list(key_file_client.fetch_open_orders())) == 1


def test_close_without_liquidity_is_not_shown_as_a_success(browser, shared_localnet, client, key_file, key_file_client):
    market = client.get_market(1)
    client.execute_actions(market.make_order("sell", "1001", "2"))
    key_file_client.execute_actions(market.make_order("buy", "1001", "2"))
    open_account(browser, shared_localnet, key_file)
    click_element(browser, "[data-action=close]")
    wait_for_element(browser, "#last-activity", "2.0000 not filled")
    assert read_texts(browser, "#last-activity .unhealthy") == ["not filled"]
    client.execute_actions(market.make_order("buy", "999", "0.5"))
    click_element(browser, "[data-tab=Positions]")
    click_element(browser, "[data-action=close]")
    wait_for_element(browser, "#last-activity", "1.5000 not filled")
    assert read_texts(browser, "#last-activity .degraded") == ["partly filled"]


def test_disconnect_applies_to_every_tab(browser, shared_localnet, key_file):
    open_account(browser, shared_localnet, key_file)
    first_tab, url = browser.current_window_handle, browser.current_url
    browser.switch_to.new_window("tab")
    try:
        browser.get(url)
        wait_for_element(browser, "#account dt", "Equity")
        click_element(browser, "#open-account")
        click_element(browser, "#forget-account")
        wait_for_element(browser, "#account-notice", "Connect an account")
    finally:
        browser.close()
        browser.switch_to.window(first_tab)
    wait_for_element(browser, "#submit-order", "Connect an account")


def test_stop_loss_without_liquidity_is_not_shown_as_a_success(
    browser, shared_localnet, client, key_file, key_file_client
):
    market = client.get_market(4)
    client.execute_actions(market.make_order("sell", "1000", "1"))
    key_file_client.execute_actions(market.make_order("buy", "1000", "1"))
    key_file_client.execute_actions(market.make_trigger_order("stop_loss", "sell", "998")).raise_for_rejection()
    open_account(browser, shared_localnet, key_file)
    locate_control(browser, "[data-action=close]")
    prices = furrow.UpdateOraclePrices(int(time.time() * 1000), [market.make_oracle_price("997")])
    for oracle_file in shared_localnet.description["oracle_key_files"]:
        client.execute_actions(prices, key=furrow.load_key(oracle_file)).raise_for_rejection()
    wait_for_element(browser, "#last-activity", "armed again at 99")
    assert read_texts(browser, "#last-activity .unhealthy") == ["not filled"]
