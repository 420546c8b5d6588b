"""Records committed streams in a history file until SIGTERM or SIGINT, for the checker's `streams` step.

It moves to the next endpoint at a fixed interval and after any failure, and resumes each stream from its cursor.
Each endpoint also gives a snapshot of the books, and some connections ask for proofs and pending content.
It is the only module of the checker that needs aiohttp.
"""

import argparse
import asyncio
import itertools
import random
import signal
import time
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from pathlib import Path
from typing import BinaryIO

import aiohttp

from .cluster import get_address, parse_endpoints
from .codec import Record, decode, decode_prefix, encode
from .history import CONNECTED, FILE_HEADER, FRAME_TYPES, RECEIVED, RECORD_HEADER, SENT

SUBPROTOCOL = "furrow.binary.v1"
RECONNECT_DELAY_S = 0.02
PROOF_CONNECTION_SHARE = 0.3


def encode_subscription(stream: Record, from_height: int | None, has_proofs: bool) -> bytes:
    flags = {"send_pending_results": has_proofs, "send_proofs": has_proofs}
    return encode("ClientFrame", {"type": "SubscribeFrame", "stream": stream, "from_height": from_height, **flags})


async def exchange_frames(session: aiohttp.ClientSession, url: str, frames: list[bytes]) -> AsyncGenerator[bytes, None]:
    """Sends `frames` on a new connection, and yields the answers until the connection or one of its streams ends."""
    async with session.ws_connect(
        f"http://{get_address(url)}/v1/ws", protocols=[SUBPROTOCOL], max_msg_size=0
    ) as socket:
        for frame in frames:
            await socket.send_bytes(frame)
        async for message in socket:
            if message.type != aiohttp.WSMsgType.BINARY or FRAME_TYPES[message.data[0]] == "UnsubscribedFrame":
                return
            yield message.data


class StreamRecorder:
    def __init__(self, file: BinaryIO, streams: list[Record]) -> None:
        self.file = file
        self.cursors = {encode("Stream", stream): 1 for stream in streams}
        self.books = [stream for stream in streams if stream["type"] == "BookStream"]
        self.random = random.Random(1)
        file.write(FILE_HEADER)

    def write_record(self, kind: int, endpoint_index: int, payload: bytes) -> None:
        self.file.write(RECORD_HEADER.pack(kind, endpoint_index, time.time_ns() // 1000, len(payload)) + payload)

    async def record_snapshots(self, session: aiohttp.ClientSession, endpoint_index: int, url: str) -> None:
        subscriptions = [encode_subscription(book, None, has_proofs=False) for book in self.books]
        missing_count = len(subscriptions)
        async with aclosing(exchange_frames(session, url, subscriptions)) as frames:
            while missing_count and (frame := await anext(frames, None)):
                if FRAME_TYPES[frame[0]] == "SubscribedFrame":
                    self.write_record(RECEIVED, endpoint_index, frame)
                    missing_count -= 1

    async def record_connection(self, session: aiohttp.ClientSession, endpoint_index: int, url: str) -> None:
        has_proofs = self.random.random() < PROOF_CONNECTION_SHARE
        streams = [decode("Stream", stream) for stream in self.cursors]
        # A node may sum a book's blocks behind the unsent output of other streams, and the checker allows no sum.
        groups = [streams] if has_proofs else [self.books, [stream for stream in streams if stream not in self.books]]
        self.write_record(CONNECTED, endpoint_index, url.encode())

        async def record_group(group: list[Record]) -> None:
            cursors = (self.cursors[encode("Stream", stream)] for stream in group)
            subscriptions = list(map(encode_subscription, group, cursors, itertools.repeat(has_proofs)))
            with suppress(aiohttp.ClientError, OSError):
                await self.record_subscriptions(session, endpoint_index, url, subscriptions)

        async with asyncio.TaskGroup() as tasks:
            for group in filter(None, groups):
                tasks.create_task(record_group(group))

    async def record_subscriptions(
        self, session: aiohttp.ClientSession, endpoint_index: int, url: str, subscriptions: list[bytes]
    ) -> None:
        for subscription in subscriptions:
            self.write_record(SENT, endpoint_index, subscription)
        async with aclosing(exchange_frames(session, url, subscriptions)) as frames:
            async for frame in frames:
                self.write_record(RECEIVED, endpoint_index, frame)
                if FRAME_TYPES[frame[0]] == "StreamFrame":
                    prefix, _ = decode_prefix("StreamFramePrefix", frame, 1)
                    self.cursors[encode("Stream", prefix["stream"])] = prefix["height"] + 1

    async def record_streams(self, urls: list[str], connection_duration_s: float) -> None:
        async with aiohttp.ClientSession() as session:
            for endpoint_index, url in itertools.cycle(enumerate(urls)):
                for record_frames in (self.record_connection, self.record_snapshots):
                    with suppress(aiohttp.ClientError, OSError):
                        await asyncio.wait_for(record_frames(session, endpoint_index, url), connection_duration_s)
                await asyncio.sleep(RECONNECT_DELAY_S)


def run_recorder() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tools.checker.stream_recorder", description=__doc__)
    parser.add_argument("--endpoints", type=parse_endpoints, required=True, help="the API URLs of honest nodes")
    parser.add_argument("--account", type=bytes.fromhex, nargs="*", default=[], help="owner keys in hexadecimal")
    parser.add_argument("--book", type=int, nargs="*", default=[0], help="market indexes")
    parser.add_argument("--connection-duration-s", type=float, default=1.0)
    parser.add_argument("history_file", type=Path)
    options = parser.parse_args()
    streams: list[Record] = [
        {"type": name, "market": market} for name in ("TradeStream", "PriceStream") for market in (None, *options.book)
    ]
    streams += [{"type": "BookStream", "market": market} for market in options.book]
    streams += [{"type": "AccountStream", "key": key} for key in options.account]
    # Each record is one unbuffered write, so the signals can end the process at once.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    with options.history_file.open("wb", buffering=0) as file:
        asyncio.run(StreamRecorder(file, streams).record_streams(options.endpoints, options.connection_duration_s))


if __name__ == "__main__":
    run_recorder()
