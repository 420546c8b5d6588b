"""Operates the trading page as a user does."""

import contextlib
import time

from selenium.common.exceptions import ElementClickInterceptedException, StaleElementReferenceException
from selenium.webdriver.support.select import Select

from browser_support import open_page, read_texts, wait_for_element
from localnet import wait_until


def click_element(browser, selector):
    def try_click():
        # A redraw can move or replace the element between the driver's steps. It has then not been clicked.
        with contextlib.suppress(ElementClickInterceptedException, StaleElementReferenceException):
            browser.find_element("css selector", selector).click()
            return True

    wait_for_element(browser, f":is({selector}):not(:disabled)")
    # Otherwise the page can take this click and the previous one for a double click.
    browser.execute_script("dispatchEvent(new Event('input'))")
    wait_until(try_click, f"{selector} can be clicked")


def submit_form(browser, name, **fields):
    """A field is a text, a path of a file, a value of a radio group or a list, or True for a check box."""
    for field_name, value in fields.items():
        selector = f"#{name}-form [name={field_name}]"
        field = browser.find_element("css selector", selector)
        if field.get_attribute("type") == "radio":
            click_element(browser, f"#{name}-form label:has([name={field_name}][value={value}])")
        elif field.tag_name == "select":
            Select(field).select_by_value(value)
        elif value is True:
            field.click()
        else:
            field.clear()
            field.send_keys(str(value))
    click_element(browser, f"#{name}-form .primary")


def open_trading_page(browser, url, width=1400):
    """Opens it without the settings and keys of earlier tests."""
    open_page(browser, url.replace("trade.html", "icon.svg"), width)
    browser.execute_script("localStorage.clear()")
    open_page(browser, url, width)


def connect_account(browser, **fields):
    wait_for_element(browser, "#condition.healthy")
    click_element(browser, "#open-account")
    submit_form(browser, "account", **fields)
    wait_for_element(browser, "#account dt", "Equity")


def read_table(browser, tab):
    """Returns the rows of a tab, each by the names of its columns."""
    click_element(browser, f"[data-tab='{tab}']")
    wait_until(lambda: read_texts(browser, "#portfolio-note") != ["Loading…"], f"the tab {tab} has loaded")
    script = "return [...document.querySelectorAll('#portfolio tr')].map((r) => [...r.cells].map((c) => c.textContent))"
    names, *rows = browser.execute_script(script) or [[]]
    return [dict(zip(names, row, strict=True)) for row in rows]


def look_up(browser, kind, query, expected_text):
    submit_form(browser, "lookup", kind=kind, query=query)
    wait_for_element(browser, "#lookup-result, #lookup-error", expected_text)


def open_account(browser, localnet, key_file, market="M0-PERP", width=1280):
    open_trading_page(browser, f"{localnet.validators[0].api_url}/trade.html#market={market}", width)
    connect_account(browser, ownerFile=key_file)
    wait_for_element(browser, "#account-notice[hidden]")
    wait_for_element(browser, "#condition.healthy")


def withdraw_collateral(browser, **fields):
    submit_form(browser, "withdrawal", **fields)
    click_element(browser, "#confirm-withdrawal")


def read_value(browser, form_name, field_name):
    return browser.find_element("css selector", f"#{form_name}-form [name={field_name}]").get_attribute("value")


def locate_control(browser, selector):
    """Scrolls to the first match once it is enabled, and returns the coordinates of its center."""
    script = """
        const element = document.querySelector(arguments[0]);
        if (!element || element.disabled || element.hidden) return null;
        element.scrollIntoView({ block: "nearest" });
        const { x, y, width, height } = element.getBoundingClientRect();
        return { x: x + width / 2, y: y + height / 2 };
    """
    return wait_until(lambda: browser.execute_script(script, selector), f"{selector} is enabled")


def send_mouse_events(browser, point, *types, **options):
    for event_type in types:
        parameters = {"type": event_type, "button": "left", "clickCount": 1, **point, **options}
        browser.execute_cdp_cmd("Input.dispatchMouseEvent", parameters)


@contextlib.contextmanager
def click_twice(browser, selector, click_count=2):
    """The block runs between the clicks, whose timestamps are 200 ms apart however long it takes."""
    point, start_time_s = locate_control(browser, selector), time.time()
    send_mouse_events(browser, point, "mousePressed", "mouseReleased", timestamp=start_time_s)
    yield point
    send_mouse_events(
        browser, point, "mousePressed", "mouseReleased", timestamp=start_time_s + 0.2, clickCount=click_count
    )


def list_activity(browser):
    """Returns the status and the text of each entry, from the latest."""
    return [(row["Status"], row[""]) for row in read_table(browser, "Activity")]
