"""Checks docs/api.md's promises to a client without proofs: after each commit, it asks every honest node about it."""

import itertools
import json
import time
import urllib.error
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException

import furrow
from localnet import fetch_text

PROBE_INTERVAL_S = 0.2
# Two seconds and four block intervals.
MAX_STATE_AGE_S = 3.0
MAX_CONCURRENT_PROBE_COUNT = 128


def fetch_answer(url):
    """Returns the body, also of an error, or None if the node is down."""
    with suppress(OSError, HTTPException):
        try:
            return json.loads(fetch_text(url))
        except urllib.error.HTTPError as error:
            return json.load(error)
    return None


class PlainClientProbe:
    def __init__(self, client, owner, market, urls):
        self.client, self.owner, self.market, self.urls = client, owner, market, urls
        self.checks = []  # The arguments of RecordChecker.check_promise.
        self.refusal_counts = Counter()

    def check_answer(self, name, url, is_correct):
        if (answer := fetch_answer(url)) is None:
            return
        if answer.get("code", "not_found") != "not_found":
            self.refusal_counts[answer["code"]] += 1
        else:
            self.checks.append((name, "code" not in answer and is_correct(answer), url, time.time(), answer))

    def probe_node(self, url, order_id, result):
        def is_current(answer):
            return answer["height"] >= result.height

        start_s, account_url = time.monotonic(), f"{url}/v1/accounts/{self.owner.hex()}"
        probes = [
            ("order_is_never_denied", f"{account_url}/orders/{order_id}", lambda body: body["status"] == "cancelled"),
            ("latest_includes_every_commit", f"{account_url}?latest=true", is_current),
            ("min_height_is_honored", f"{account_url}?min_height={result.height}", is_current),
            (
                "request_is_never_denied",
                f"{url}/v1/requests/{result.request_id.hex()}",
                lambda body: (
                    body["type"] == "accepted" or (body["type"], body["height"]) == ("committed", result.height)
                ),
            ),
        ]
        self.check_answer(*probes[order_id % len(probes)])
        time.sleep(max(0, start_s + MAX_STATE_AGE_S - time.monotonic()))
        self.check_answer("state_is_recent", account_url, is_current)

    def probe_until(self, stop_event):
        with ThreadPoolExecutor(MAX_CONCURRENT_PROBE_COUNT) as executor:
            futures = []
            for order_id in itertools.takewhile(lambda _: not stop_event.wait(PROBE_INTERVAL_S), itertools.count(1)):
                order = furrow.PlaceOrder(self.market, "buy", 1, 1, order_id, "immediate_or_cancel")
                with suppress(furrow.RequestError, furrow.ActionRejectedError):
                    result = self.client.execute_actions(order).raise_for_rejection()
                    futures += (executor.submit(self.probe_node, url, order_id, result) for url in self.urls)
            for future in futures:
                future.result()
