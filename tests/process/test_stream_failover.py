"""Streams stay on honest endpoints at no further cost, and leave those that withhold events."""

import asyncio

from account_readers import ByteProxy
from python_client_support import run_with_proxies


def test_streams_with_omitted_signatures_fetch_no_epochs(shared_localnet, key):
    paths = []

    async def record_path(request):
        paths.append(request.path)

    async def read_books(client):
        streams = [client.stream_book(market) for market in range(4)]
        for _ in range(4):
            await asyncio.gather(*map(anext, streams))

    run_with_proxies(shared_localnet, key, [ByteProxy(record_path)], read_books)
    assert "/v1/status" in paths and "/v1/epochs" not in paths
