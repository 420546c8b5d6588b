"""State queries at a validator whose process was paused."""

import http.client
import time
from contextlib import closing
from urllib.parse import urlsplit

from localnet import TIMEOUT_S, Localnet, wait_until

PAUSE_DURATION_S = 3  # Above 2 s and four block intervals.
HEALTH_REPORT_DELAY_S = 1.5  # Consensus can report the halt later than the mempool refuses orders.


def test_refuses_state_queries_after_a_pause_that_began_during_a_halt(localnet: Localnet) -> None:
    localnet.wait_until_ready()
    validator = localnet.validators[3]
    wait_until(lambda: validator.try_fetch_json("/v1/markets/0/book"), "the validator answers state queries")
    for peer in localnet.validators[:2]:
        peer.kill_process()
    wait_until(lambda: not validator.fetch_json("/v1/status")["accepting_orders"], "the quorum loss is reported")
    time.sleep(HEALTH_REPORT_DELAY_S)
    with closing(http.client.HTTPConnection(urlsplit(validator.api_url).netloc, timeout=TIMEOUT_S)) as connection:
        connection.connect()
        validator.pause_process()
        wait_until(validator.is_paused, "the validator is paused")
        time.sleep(PAUSE_DURATION_S)
        connection.request("GET", "/v1/markets/0/book")
        validator.resume_process()
        assert connection.getresponse().status == 503
