"""Drives headless Chromium."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from localnet import reserve_address, wait_until

MARKUP = '<img src="x" id="injected">'
CHROMIUM_ARGUMENTS = (
    *("--headless", "--disable-gpu", "--disable-dev-shm-usage", "--no-first-run", "--disable-quic"),
    *("--disable-background-networking", "--disable-component-update", "--disable-sync"),
)


@contextlib.contextmanager
def start_browser(profile_directory: Path | None = None) -> Iterator[webdriver.Chrome]:
    options = webdriver.ChromeOptions()
    for argument in CHROMIUM_ARGUMENTS:
        options.add_argument(argument)
    if profile_directory:
        options.add_argument(f"--user-data-dir={profile_directory}")
    if os.geteuid() == 0:  # Chromium refuses to start its sandbox as root.
        options.add_argument("--no-sandbox")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    # Chromium leaves files in TMPDIR, whose path must be short enough for a socket address.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, contextlib.ExitStack() as stack:
        # Selenium would release a free port before chromedriver binds it.
        port = int(reserve_address(stack).rpartition(":")[2])
        service = Service(shutil.which("chromedriver"), port, env={**os.environ, "TMPDIR": directory})
        with webdriver.Chrome(service=service, options=options) as driver:
            yield driver


def open_page(browser: webdriver.Chrome, url: str, width: int = 1400) -> None:
    browser.get("about:blank")
    browser.get_log("browser")
    metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    browser.get(url)


def read_texts(browser: webdriver.Chrome, selector: str) -> list[str]:
    script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.textContent)"
    return browser.execute_script(script, selector)


def wait_for_element(browser: webdriver.Chrome, selector: str, text: str = "") -> None:
    wait_until(lambda: any(text in found for found in read_texts(browser, selector)), f"{selector} shows {text!r}")


def is_visible(browser: webdriver.Chrome, selector: str) -> bool:
    """Whether the first match is neither covered, clipped nor truncated."""
    script = """
        const element = document.querySelector(arguments[0]);
        const { x, y, width, height } = element.getBoundingClientRect();
        const isOnTop = element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
        return isOnTop && element.scrollWidth <= element.clientWidth;
    """
    return browser.execute_script(script, selector)


@contextlib.contextmanager
def remove_web_crypto(browser: webdriver.Chrome) -> Iterator[None]:
    """New pages are as if another host had served them over plain HTTP."""
    source = {"source": "delete Crypto.prototype.subtle"}
    script = browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", source)
    try:
        yield
    finally:
        browser.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", script)


@contextlib.contextmanager
def limit_bandwidth(browser: webdriver.Chrome, bits_per_s: int) -> Iterator[None]:
    browser.set_network_conditions(latency=100, throughput=bits_per_s // 8)
    try:
        yield
    finally:
        browser.delete_network_conditions()
