"""What a client or a validator can cause with requests that do not execute."""

import time
from collections.abc import Iterable

import aiohttp
import pytest

import furrow
from localnet import Localnet, Validator, wait_until
from python_client_support import create_funded_keys, run_async

LARGE_ACTIONS = [furrow.Transfer(bytes(32), 2**62)] * 256
IDLE_CHAIN_BYTES_PER_S = 0.3e9 / 86_400
MAX_INITIAL_JUNK_BYTES = 40 * 2**20


class DiskGrowthError(Exception):
    pass


def count_exhausted_budgets(validator: Validator) -> float:
    return validator.fetch_metrics()["furrow_mempool_exhausted_budgets_total"]


async def submit_requests(validator: Validator, requests: Iterable[furrow.Request]) -> set[str]:
    """Sends one message, and returns the refusal codes once each request has an answer."""
    encoded_requests = [request.encoded.hex() for request in requests]
    answered_ids, codes = set(), set()
    async with aiohttp.ClientSession() as session, session.ws_connect(validator.api_url + "/v1/ws") as socket:
        await socket.send_json({"type": "submit", "requests": encoded_requests})
        while len(answered_ids) < len(encoded_requests):
            frame = await socket.receive_json()
            answered_ids.update(frame.get("request_ids", []))
            codes.add(frame.get("code"))
    return codes - {None}


def test_skipped_requests_leave_a_trader_at_the_same_address_its_large_requests(localnet: Localnet) -> None:
    validator = localnet.validators[0]
    owner, trader = create_funded_keys(localnet, 2)
    with furrow.BlockingClient([validator.api_url], localnet.genesis_file, owner) as client:

        def sign_request(key: furrow.Key, *actions: furrow.Action) -> furrow.Request:
            return client.sign_actions(*actions, key=key, expiry_ms=time.time_ns() // 10**6 + 20_000)

        def send_skipped_requests(count: int) -> set[str]:
            key = furrow.generate_key()
            client.execute_actions(furrow.AddTradeKey(key.public_key)).raise_for_rejection()
            revocation = sign_request(owner, furrow.RevokeTradeKey(key.public_key))
            requests = [sign_request(key.as_trade_key(owner.public_key), *LARGE_ACTIONS) for _ in range(count)]
            return run_async(submit_requests(validator, [revocation, *requests]))

        wait_until(lambda: send_skipped_requests(40) and count_exhausted_budgets(validator), "a warning", 240)
        wait_until(lambda: "rate_limited" in send_skipped_requests(1), "the address has used up its limit", 240)
        assert not run_async(submit_requests(validator, [sign_request(trader, LARGE_ACTIONS[0])]))
        assert not run_async(submit_requests(validator, [sign_request(trader, *LARGE_ACTIONS) for _ in range(2)]))


# Not strict: on a busy machine the liar's term can time out, and its abandoned blocks then use up its budget.
@pytest.mark.xfail(raises=DiskGrowthError, reason="a leader is charged only after its blocks commit")
def test_leaders_first_useless_blocks_stay_within_a_minute_of_an_idle_chain(localnet: Localnet) -> None:
    honest, liar = localnet.validators[0], localnet.validators[3]
    liar.restart_as_liar("--behaviors", "expensive_blocks", "--invented-batch-count", 16, "--flood-batch-bytes", 40_000)
    wait_until(lambda: count_exhausted_budgets(honest), "the leader is in debt", 240)
    heights = range(1, honest.get_committed_height() + 2)
    honest.wait_until_ready(heights[-1])
    blocks = filter(None, (honest.try_fetch_json(f"/v1/blocks/{height}/requests") for height in heights))
    size_bytes = sum(batch["size_bytes"] for block in blocks for batch in block["block"]["batches"])
    assert size_bytes <= MAX_INITIAL_JUNK_BYTES
    if size_bytes > 60 * IDLE_CHAIN_BYTES_PER_S:
        raise DiskGrowthError(f"the chain holds {size_bytes} useless bytes")
