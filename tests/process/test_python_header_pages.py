"""The Python client's download of the headers that link an old proof to the current keys."""

import asyncio

import pytest

import furrow
from furrow.epoch_download import EpochDownloader
from furrow.errors import ProofError
from furrow.linked_headers import MIN_PAGE_LENGTH, LinkedHeaders, hash_header
from furrow.proof_records import HEADER_CODEC, ExecutionHeader

HEADER_COUNT = 6000


@pytest.fixture(scope="module")
def headers():
    headers, zero_hash = [], bytes(32)
    for height in range(HEADER_COUNT):
        previous_hash = hash_header(headers[-1]) if headers else zero_hash
        headers.append(ExecutionHeader(height, zero_hash, 0, zero_hash, zero_hash, 0, zero_hash, previous_hash))
    return headers


class History:
    def __init__(self, checkpoint):
        self.linked_headers = LinkedHeaders()
        self.linked_headers.add_checkpoint(checkpoint)


def test_download_resumes_on_a_link_that_carries_only_short_pages(headers):
    history, timeout_count = History(headers[-1]), 0

    async def fetch_page(_endpoint, path):
        height, limit = int(path.split("/")[3]), int(path.partition("=")[2])
        if limit > 4 * MIN_PAGE_LENGTH:
            raise TimeoutError
        page = headers[height::-1][:limit]
        return {"encoded_headers": [HEADER_CODEC.encode_value(header).hex() for header in page]}

    downloader = EpochDownloader(history, fetch_page, ["node"], 1, furrow.Settings())
    while not history.linked_headers.contains_header(headers[1]):
        try:
            asyncio.run(downloader._fetch_headers("node", 1))
        except TimeoutError:
            timeout_count += 1
            assert timeout_count < HEADER_COUNT / MIN_PAGE_LENGTH
    assert len(history.linked_headers._checkpoints) <= 4


def test_short_page_must_link_too(headers):
    linked_headers = History(headers[-1]).linked_headers
    assert not linked_headers.add_page(
        linked_headers.find_next_page(1, 64), [HEADER_CODEC.encode_value(headers[-1])], 1
    )
    for page in ([], [HEADER_CODEC.encode_value(headers[-3])]):
        with pytest.raises(ProofError):
            linked_headers.add_page(linked_headers.find_next_page(1, 64), page, 1)
