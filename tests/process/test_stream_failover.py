"""Streams stay on honest endpoints at no further cost, and leave those that withhold events."""

import asyncio

import pytest

import furrow
from account_readers import ByteProxy
from furrow import frames, stream_progress
from python_client_support import Proxy, run_with_proxies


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


@pytest.mark.parametrize("skips_event", [False, True])
def test_stream_leaves_an_endpoint_that_sends_only_empty_frames(shared_localnet, client, key, skips_event, monkeypatch):
    monkeypatch.setattr(stream_progress, "MIN_CATCH_UP_RATIO", 0)  # An endpoint can meet any such rate.
    event_height = client.execute_actions(furrow.Withdraw(1)).height
    shared_localnet.wait_until_ready(event_height + 130)

    class EmptyFrameProxy(Proxy):
        """Its claims advance, but stay below every proven state."""

        async def forward_client_frame(self, frame, upstream, socket):
            if not isinstance(frame, frames.SubscribeFrame) or not isinstance(frame.stream, frames.AccountStream):
                return await super().forward_client_frame(frame, upstream, socket)
            self.sender = asyncio.create_task(self.send_empty_frames(frame, socket))

        async def send_empty_frames(self, request, socket):
            await self.forward_server_frame(frames.SubscribedFrame(request.stream, request.from_height, None), socket)
            first_height, last_height = request.from_height, event_height if skips_event else request.from_height
            while not socket.closed:
                frame = frames.StreamFrame(request.stream, first_height, last_height, 0, None, [], [], None)
                await self.forward_server_frame(frame, socket)
                first_height = last_height = last_height + 1
                await asyncio.sleep(1)

    async def read_withdrawal(client):
        async for update in client.stream_account(cursor=furrow.Cursor()):
            if update.height >= event_height:
                return update.events

    events = run_with_proxies(shared_localnet, key, [EmptyFrameProxy(), Proxy()], read_withdrawal)
    assert isinstance(events[0], furrow.Withdrawn)
