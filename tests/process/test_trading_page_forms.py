"""The trading page's forms send what the trader meant, and confirm all of it."""

import pytest

import furrow
from browser_support import is_visible, read_texts, wait_for_element
from trading_page_support import (
    click_element,
    list_activity,
    open_account,
    read_value,
    submit_form,
    withdraw_collateral,
)

ADDRESS = "52908400098527886E0F7030069857D2E4169EE7"


@pytest.fixture
def long_position(browser, shared_localnet, client, key_file, key_file_client):
    """Opens the page on an account that is long 2 in a market with bids."""
    market = client.get_market(0)
    client.execute_actions(market.make_order("sell", "1001", "2"), market.make_order("buy", "995", "5"))
    key_file_client.execute_actions(market.make_order("buy", "1001", "2"))
    open_account(browser, shared_localnet, key_file)
    click_element(browser, "#portfolio [data-exit-side]")


def list_triggers(client):
    orders = client.fetch_account().trigger_orders
    return sorted((order.kind, order.trigger_price, order.limit_price, order.quantity) for order in orders)


def test_stop_loss_does_not_inherit_the_limit_of_a_take_profit(browser, long_position, key_file_client):
    submit_form(browser, "order", kind="take_profit", triggerPrice="1100", limitPrice="1099")
    confirmation = "Sell the whole position in M0-PERP, take-profit at 1,100.00 (limit 1,099.00), reduce only"
    wait_for_element(browser, "#last-activity:has(.healthy)", confirmation)
    submit_form(browser, "order", kind="stop_loss", triggerPrice="980")
    wait_for_element(browser, "#last-activity:has(.healthy)", "stop-loss at 980.00 (market, max. slippage 1%)")
    assert list_triggers(key_file_client) == [
        ("stop_loss", 98_000, None, None),
        ("take_profit", 110_000, 109_900, None),
    ]
    submit_form(browser, "order", triggerPrice="970", limitPrice="1099")
    wait_for_element(browser, "#order-error", "fires at 970.00 or below, where it cannot sell at 1,099.00")


def test_entry_does_not_inherit_exits_and_confirms_its_terms(browser, shared_localnet, key_file, key_file_client):
    open_account(browser, shared_localnet, key_file)
    submit_form(browser, "order", price="990", quantity="1", stop_loss="980")
    wait_for_element(browser, "#last-activity:has(.healthy)", "at 990.00, stop-loss at 980.00")
    submit_form(browser, "order", price="991", quantity="1", timeInForce="post_only")
    wait_for_element(browser, "#last-activity:has(.healthy)", "Buy 1.0000 M0-PERP at 991.00, post only: ")
    assert len(list_triggers(key_file_client)) == 1


def test_book_level_sets_the_price_of_a_stop_loss(browser, long_position, key_file_client):
    click_element(browser, "#bids tr")
    submit_form(browser, "order", quantity="1")
    wait_for_element(browser, "#last-activity .healthy")
    assert list_triggers(key_file_client) == [("stop_loss", 99_500, None, 10_000)]
    assert key_file_client.fetch_account().positions[0].size == 20_000


def test_corrected_stop_loss_keeps_its_size(browser, long_position, key_file_client):
    submit_form(browser, "order", triggerPrice="1080", quantity="0.5")
    wait_for_element(browser, "#last-activity .unhealthy")
    submit_form(browser, "order", triggerPrice="980")
    wait_for_element(browser, "#last-activity .healthy")
    assert list_triggers(key_file_client) == [("stop_loss", 98_000, None, 5000)]


def test_withdrawal_is_reviewed_and_never_guessed_to_be_text(browser, shared_localnet, key_file, key_file_client):
    open_account(browser, shared_localnet, key_file)
    click_element(browser, "#open-withdrawal")
    submit_form(browser, "withdrawal", amount="1", destination=ADDRESS.replace("0", "O", 1), ownerFile=key_file)
    wait_for_element(browser, "#withdrawal-error", 'digit 4 of the destination is "O"')
    submit_form(browser, "withdrawal", destination="ab")
    wait_for_element(browser, "#withdrawal-review", "to 0xab (1 bytes)")
    browser.find_element("name", "destination").send_keys("cd")
    assert not browser.find_element("id", "confirm-withdrawal").is_displayed()

    owner = furrow.load_key(key_file).public_key
    for text, name in ((ADDRESS, f"0x{ADDRESS.lower()} (20 bytes)"), (owner.hex(), f"the owner key 0x{owner.hex()}")):
        submit_form(browser, "withdrawal", amount="1", destination=text, ownerFile=key_file)
        wait_for_element(browser, "#withdrawal-review", f"Withdraw 1.00 to {name}")
        click_element(browser, "#confirm-withdrawal")
        wait_for_element(browser, "#withdrawal-outcome:has(.healthy)", name)
    height = max(validator.get_committed_height() for validator in shared_localnet.validators)
    shared_localnet.wait_until_ready(height + 1)
    destinations = [entry.destination for entry in key_file_client.iterate_ledger() if entry.kind == "withdrawal"]
    assert destinations == [owner, bytes.fromhex(ADDRESS)]


def test_refused_withdrawal_is_in_view_on_a_phone(browser, shared_localnet, key_file):
    open_account(browser, shared_localnet, key_file, width=390)
    click_element(browser, "#open-withdrawal")
    withdraw_collateral(browser, amount="20000", ownerFile=key_file)
    wait_for_element(browser, "#withdrawal-outcome:has(.unhealthy)", "insufficient")
    assert is_visible(browser, "#withdrawal-outcome")
    assert read_value(browser, "withdrawal", "amount") == "20000"


def test_error_names_the_field_and_the_comma(browser, shared_localnet, key_file):
    open_account(browser, shared_localnet, key_file)
    submit_form(browser, "order", price="1,000.5", quantity="1")
    assert read_texts(browser, "#order-error") == [
        "Price: write 1,000.5 without a comma, and with a point before any decimals"
    ]
    submit_form(browser, "order", price="990", stop_loss="980.001")
    wait_for_element(browser, "#order-error", "Stop-loss: M0-PERP price 980.001 is not a multiple of 0.01")
    assert list_activity(browser) == []


def test_orders_show_all_their_terms_on_a_phone(browser, shared_localnet, key_file, key_file_client):
    key_file_client.execute_actions(key_file_client.get_market(0).make_order("buy", "990", "1"))
    open_account(browser, shared_localnet, key_file, width=390)
    click_element(browser, "[data-tab=Orders]")
    wait_for_element(browser, "#portfolio td", "990.00")
    browser.execute_script("document.querySelector('#portfolio-section').scrollIntoView()")
    assert [index for index in range(1, 9) if not is_visible(browser, f"#portfolio td:nth-child({index})")] == []
    click_element(browser, "[data-action=cancel]")
    wait_for_element(browser, "#last-activity .healthy")
    assert is_visible(browser, "#last-activity")
