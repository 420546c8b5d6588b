"""Both web pages give a true account of unusual states of the chain, the node and the browser."""

import time

import furrow
from browser_support import open_page, read_texts, wait_for_element
from governance import Operators
from localnet import wait_until
from python_client_support import Proxy, create_funded_keys, list_endpoints, make_trade
from test_python_pruning import is_unavailable
from trading_page_support import click_element, look_up, open_account, open_trading_page, read_table, submit_form


def open_ready_page(browser, url):
    open_trading_page(browser, f"{url}/trade.html")
    wait_for_element(browser, "#condition.healthy")


def test_node_with_a_replaced_key_does_not_call_the_others_down(browser, localnet):
    open_page(browser, localnet.validators[0].api_url)
    wait_for_element(browser, "#condition.healthy")
    operators = Operators(localnet)
    key_file, public_key = operators.create_key()
    operators.apply_change({"update_validators": [{"index": 0, "public_key": public_key}]}, key_file)
    wait_for_element(browser, "#quorum", "or its key replaced")
    assert read_texts(browser, "#validators .unknown .name") == [f"validator-{index}" for index in (1, 2, 3)]
    assert "down" not in read_texts(browser, "#validators")[0]


def test_delisting_is_announced_to_a_position_and_is_no_pause(browser, localnet):
    key_file, (maker_key,) = localnet.create_funded_key("trader"), create_funded_keys(localnet, 1)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, maker_key) as client:
        make_trade(client, furrow.load_key(key_file), 1)
    open_account(browser, localnet, key_file)
    now_ms = int(time.time() * 1000)
    times = {"M1-PERP": now_ms + 3_600_000, "M2-PERP": now_ms}
    updates = [{"symbol": symbol, "delisting_time_ms": time_ms} for symbol, time_ms in times.items()]
    Operators(localnet).apply_change({"update_markets": updates})
    wait_for_element(browser, "#portfolio-notice", "M1-PERP is delisted at")
    open_page(browser, localnet.validators[0].api_url)
    wait_for_element(browser, "#market option", "M2-PERP (delisted)")
    wait_for_element(browser, "#condition.healthy")


def test_isolated_position_is_listed(browser, shared_localnet, client, key_file):
    client.execute_actions(client.get_market(3).make_order("sell", "1001", "1"))
    order = ("--market", "M3-PERP", "--side", "buy", "--quantity", "1", "--isolated-margin", "500")
    shared_localnet.run_client("order", "market", "--key", key_file, *order)
    open_account(browser, shared_localnet, key_file)
    rows = read_table(browser, "Positions")
    assert [(row["Market"], row["Size"], row[""]) for row in rows] == [("M3-PERP", "long 1.0000", "isolated")]
    assert read_texts(browser, "#portfolio button") == []
    click_element(browser, "#open-lookup")
    look_up(browser, "account", furrow.load_key(key_file).public_key.hex(), "Isolated M3-PERP")


def test_slow_clock_is_named(browser, shared_localnet):
    open_ready_page(browser, shared_localnet.validators[0].api_url)
    browser.execute_script("const readTime = Date.now; Date.now = () => readTime() - window.lagMs; window.lagMs = 0")
    for lag_ms in (2800, 4000):
        browser.execute_script("lagMs = arguments[0]", lag_ms)
        wait_for_element(browser, "#outage-notice", "local clock is")
        browser.execute_script("lagMs = 0")
        wait_for_element(browser, "#outage-notice[hidden]")


def test_lookup_finds_an_own_trigger_order(browser, shared_localnet, key_file):
    open_account(browser, shared_localnet, key_file)
    submit_form(browser, "order", price="990", quantity="1", stop_loss="980")
    wait_for_element(browser, "#last-activity .healthy")
    click_element(browser, "[data-tab=Orders]")
    wait_for_element(browser, "[data-action=cancel-trigger]")
    client_order_id = browser.execute_script(
        "return document.querySelector('[data-action=cancel-trigger]').dataset.clientOrderId"
    )
    click_element(browser, "#open-lookup")
    look_up(browser, "order", client_order_id, "stop-loss at 980.00")
    look_up(browser, "order", 2**60, "A trigger order has none until it fires")


def test_lookup_names_a_pruned_block(browser, start_localnet):
    settings = ("retention_age_s=1", "segment_bytes=20000", "snapshot_interval_blocks=10")
    validator = start_localnet(*(f"--set=storage.{setting}" for setting in settings)).validators[0]
    wait_until(lambda: is_unavailable(validator, 1), "height 1 is pruned")
    open_ready_page(browser, validator.api_url)
    click_element(browser, "#open-lookup")
    look_up(browser, "block", 1, "no endpoint has served this history")
    assert "history_unavailable" in read_texts(browser, "#lookup-error")[0]


def test_cancelled_connection_is_not_saved(browser, shared_localnet):
    url, other_url = list_endpoints(shared_localnet)[:2]
    open_ready_page(browser, url)
    browser.execute_script("""
        const fetchFromNode = fetch;
        const release = new Promise((resolve) => (window.releaseGenesis = resolve));
        window.fetch = async (url, options) => {
          if (!url.endsWith("/genesis")) return fetchFromNode(url, options);
          options.signal.addEventListener("abort", () => setTimeout(() => (window.hasEnded = true)));
          return release.then(() => fetchFromNode(url, options));
        };
    """)
    click_element(browser, "#open-connection")
    submit_form(browser, "connection", endpoints=other_url)
    click_element(browser, "#connection-form [data-close]")
    wait_for_element(browser, "#connection-form .primary:enabled")
    browser.execute_script("releaseGenesis()")
    wait_until(lambda: browser.execute_script("return window.hasEnded"), "the genesis has arrived without a reload")
    assert other_url not in browser.execute_script("return JSON.stringify(localStorage)")


def test_new_chain_at_the_same_address_is_named(browser, start_proxy, localnet):
    proxy = Proxy()
    open_ready_page(browser, start_proxy(proxy))
    proxy._upstream_url = localnet.validators[0].api_url
    chain_id = localnet.validators[0].fetch_json("/v1/status")["chain_id"]
    wait_for_element(browser, "#outage-notice", f"serves another chain, with the id {chain_id}")
    click_element(browser, "#open-connection")
    submit_form(browser, "connection", chainId=chain_id)
    wait_for_element(browser, "#identity", chain_id[:8])
