"""Records committed streams in a history file until SIGTERM or SIGINT, for the checker's `streams` step.

It moves to the next endpoint at a fixed interval and after any failure, and resumes each stream from its cursor.
It is the only module of the checker that needs aiohttp.
"""

import argparse
import asyncio
import itertools
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import aiohttp

from .cluster import get_address, parse_endpoints
from .codec import Record, decode, encode
from .history import CONNECTED, FILE_HEADER, RECEIVED, RECORD_HEADER

SUBPROTOCOL = "furrow.binary.v1"
RECONNECT_DELAY_S = 0.02


class StreamRecorder:
    def __init__(self, file: BinaryIO, streams: list[Record]) -> None:
        self.file = file
        self.cursors = {encode("Stream", stream): 1 for stream in streams}
        file.write(FILE_HEADER)

    def write_record(self, kind: int, endpoint_index: int, payload: bytes) -> None:
        self.file.write(RECORD_HEADER.pack(kind, endpoint_index, time.time_ns() // 1000, len(payload)) + payload)

    async def record_connection(self, session: aiohttp.ClientSession, endpoint_index: int, url: str) -> None:
        """Returns when the connection or one of its streams ends."""
        socket_url = f"http://{get_address(url)}/v1/ws"
        async with session.ws_connect(socket_url, protocols=[SUBPROTOCOL], max_msg_size=0) as socket:
            self.write_record(CONNECTED, endpoint_index, url.encode())
            for stream, cursor in self.cursors.items():
                fields = {"stream": decode("Stream", stream), "from_height": cursor}
                flags = {"send_pending_results": False, "send_proofs": False}
                await socket.send_bytes(encode("ClientFrame", {"type": "SubscribeFrame", **fields, **flags}))
            async for message in socket:
                if message.type != aiohttp.WSMsgType.BINARY:
                    return
                self.write_record(RECEIVED, endpoint_index, message.data)
                frame = decode("ServerFrame", message.data)
                if frame["type"] == "StreamFrame":
                    self.cursors[encode("Stream", frame["stream"])] = frame["height"] + 1
                elif frame["type"] == "UnsubscribedFrame":
                    return

    async def record_streams(self, urls: list[str], connection_duration_s: float) -> None:
        async with aiohttp.ClientSession() as session:
            for endpoint_index, url in itertools.cycle(enumerate(urls)):
                with suppress(aiohttp.ClientError, OSError):
                    await asyncio.wait_for(self.record_connection(session, endpoint_index, url), connection_duration_s)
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
