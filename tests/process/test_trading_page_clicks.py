"""A click on the trading page applies once, and to the row that the trader saw."""

import pytest
from selenium.webdriver import ActionChains, Keys

import furrow
from browser_support import read_texts, wait_for_element
from localnet import wait_until
from trading_page_support import (
    click_element,
    click_twice,
    list_activity,
    locate_control,
    open_account,
    send_mouse_events,
    submit_form,
)


def place_bids(client, *prices):
    client.execute_actions(*(client.get_market(0).make_order("buy", price, "0.1") for price in prices))


def list_bid_prices(client):
    return sorted(order.price // 100 for order in client.fetch_open_orders())


def open_orders_tab(browser, localnet, key_file, row_count):
    open_account(browser, localnet, key_file)
    click_element(browser, "[data-tab=Orders]")
    wait_for_row_count(browser, row_count)


def wait_for_row_count(browser, row_count):
    wait_until(lambda: len(read_texts(browser, "#portfolio tbody tr")) == row_count, f"{row_count} rows are shown")


def wait_for_enabled_button(browser, point):
    script = "return document.elementFromPoint(arguments[0].x, arguments[0].y).matches('button:enabled')"
    wait_until(lambda: browser.execute_script(script, point), "another button is under the pointer")


# A touch screen counts each tap as a first click.
@pytest.mark.parametrize("click_count", [2, 1])
def test_double_click_cancels_one_order(browser, shared_localnet, key_file, key_file_client, click_count):
    place_bids(key_file_client, "991", "992")
    open_orders_tab(browser, shared_localnet, key_file, 2)
    with click_twice(browser, "[data-action=cancel]", click_count) as point:
        wait_for_row_count(browser, 1)
        wait_for_enabled_button(browser, point)
    [(status, text)] = list_activity(browser)
    assert (status, text.split(":")[0]) == ("committed", "Cancel buy 0.1000 M0-PERP at 992.00")
    assert list_bid_prices(key_file_client) == [991]


def test_double_click_closes_one_position(browser, shared_localnet, client, key_file, key_file_client):
    for market in (client.get_market(1), client.get_market(2)):
        client.execute_actions(market.make_order("sell", "1001", "1"), market.make_order("buy", "999", "1"))
        key_file_client.execute_actions(market.make_order("buy", "1001", "1"))
    open_account(browser, shared_localnet, key_file)
    wait_for_row_count(browser, 2)
    with click_twice(browser, "[data-action=close]") as point:
        wait_for_row_count(browser, 1)
        wait_for_enabled_button(browser, point)
    [(_, text)] = list_activity(browser)
    assert text.startswith("Close: sell 1.0000 M1-PERP at market, max. slippage 1%, reduce only: filled 1.0000")
    assert [position.market for position in key_file_client.fetch_account().positions] == [2]


def test_row_that_arrives_during_a_press_is_not_cancelled(browser, shared_localnet, key_file, key_file_client):
    place_bids(key_file_client, "991")
    open_orders_tab(browser, shared_localnet, key_file, 1)
    point = locate_control(browser, "[data-action=cancel]")
    send_mouse_events(browser, point, "mousePressed")
    place_bids(key_file_client, "992")
    wait_for_element(browser, "#tabs", "Orders (2)")
    send_mouse_events(browser, point, "mouseReleased")
    wait_for_element(browser, "#last-activity .healthy")
    assert list_bid_prices(key_file_client) == [992]


def test_moved_button_is_disabled_and_stays_with_its_order(browser, shared_localnet, key_file, key_file_client):
    place_bids(key_file_client, "991")
    open_orders_tab(browser, shared_localnet, key_file, 1)
    locate_control(browser, "[data-action=cancel]")
    browser.execute_script("""
        window.button = document.querySelector("[data-action=cancel]");
        const recordState = () => {
          if (document.querySelectorAll("#portfolio tbody tr").length === 2) window.wasDisabled ??= button.disabled;
        };
        new MutationObserver(recordState).observe(document.body, { subtree: true, childList: true });
    """)
    place_bids(key_file_client, "992")
    wait_for_element(browser, "#tabs", "Orders (2)")
    assert browser.execute_script("return wasDisabled")
    wait_until(
        lambda: browser.execute_script("button.focus(); return document.activeElement === button"), "it is enabled"
    )
    ActionChains(browser).send_keys(Keys.ENTER).perform()
    wait_for_element(browser, "#last-activity .healthy")
    assert list_bid_prices(key_file_client) == [992]


def test_button_in_a_just_vacated_position_is_disabled(browser, shared_localnet, key_file, key_file_client):
    place_bids(key_file_client, "991")
    open_orders_tab(browser, shared_localnet, key_file, 1)
    browser.execute_script("const timeMs = performance.now() + 5000; performance.now = () => timeMs;")
    key_file_client.execute_actions(furrow.CancelAll())
    wait_until(lambda: not read_texts(browser, "[data-action=cancel]"), "the row is gone")
    place_bids(key_file_client, "992")
    wait_for_element(browser, "[data-action=cancel]")
    assert browser.execute_script("return document.querySelector('[data-action=cancel]').disabled")


def test_button_of_an_unmoved_row_stays_enabled(browser, shared_localnet, key_file, key_file_client):
    place_bids(key_file_client, "991")
    market = key_file_client.get_market(0)
    stop_order = market.make_trigger_order("stop_loss", "buy", "1500", quantity="0.1", is_reduce_only=False)
    key_file_client.execute_actions(stop_order).raise_for_rejection()
    open_orders_tab(browser, shared_localnet, key_file, 2)
    locate_control(browser, "[data-action=cancel-trigger]")
    browser.execute_script("""
        const buttons = [...document.querySelectorAll("#portfolio tbody button")];
        const recordState = () => {
          if (document.querySelectorAll("#portfolio tbody tr").length === 3)
            window.disabledStates ??= buttons.map((button) => button.disabled);
        };
        new MutationObserver(recordState).observe(document.body, { subtree: true, childList: true });
    """)
    place_bids(key_file_client, "992")
    wait_for_row_count(browser, 3)
    assert browser.execute_script("return disabledStates") == [False, True]


def test_button_is_disabled_while_its_request_is_in_flight(browser, shared_localnet, key_file, key_file_client):
    place_bids(key_file_client, "991", "992")
    open_orders_tab(browser, shared_localnet, key_file, 2)
    locate_control(browser, "[data-action=cancel]")
    script = """
        const buttons = [...document.querySelectorAll("[data-action=cancel]")];
        buttons[0].click();
        return buttons.map((button) => button.disabled);
    """
    assert browser.execute_script(script) == [True, False]


def test_double_click_on_withdraw_reaches_nothing_below(browser, shared_localnet, key_file, key_file_client):
    place_bids(key_file_client, "991", "992", "993", "994", "995")
    open_orders_tab(browser, shared_localnet, key_file, 5)
    click_element(browser, "#open-withdrawal")
    submit_form(browser, "withdrawal", amount="100", ownerFile=key_file)
    with click_twice(browser, "#confirm-withdrawal"):
        wait_for_element(browser, "#withdrawal-outcome .healthy")
    assert read_texts(browser, "#withdrawal-dialog[open] #withdrawal-error") == [""]
    click_element(browser, "#withdrawal-form [data-close]")
    assert [text.split(":")[0] for _, text in list_activity(browser)] == ["Withdraw 100.00 to the owner key"]
    assert len(list_bid_prices(key_file_client)) == 5


def test_repeated_submission_places_one_order_without_an_error(browser, shared_localnet, key_file, key_file_client):
    open_account(browser, shared_localnet, key_file)
    browser.find_element("name", "price").send_keys("990")
    browser.find_element("name", "quantity").send_keys("0.1")
    with click_twice(browser, "#submit-order"):
        wait_for_element(browser, "#last-activity .healthy")
    browser.find_element("name", "quantity").send_keys(Keys.ENTER)
    assert read_texts(browser, "#order-error") == [""]
    assert len(list_activity(browser)) == 1
    assert list_bid_prices(key_file_client) == [990]
