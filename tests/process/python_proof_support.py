"""Endpoints that falsify proofs of the state, and omit events from streams."""

import dataclasses
import json

from aiohttp import web

from furrow import frames
from furrow.state_pages import PAGE_BYTES
from localnet import REPOSITORY_DIRECTORY
from python_client_support import Proxy

SCHEMA = json.loads((REPOSITORY_DIRECTORY / "docs/schema.json").read_text())
TABLES = {name: definition for name, definition in SCHEMA.items() if definition["kind"] == "table"}


def list_table_pages(frame, table_name):
    table = TABLES[table_name]
    end_page = table["first_page"] + table["capacity"] * table["record_size"] / PAGE_BYTES
    return [page for page in frame.proof.multiproof.pages if table["first_page"] <= page.index < end_page]


def change_field(frame, table_name, field_name, mask=1):
    """Changes the field's first byte in each record of the table."""
    table = TABLES[table_name]
    for page in list_table_pages(frame, table_name):
        data = bytearray(page.data)
        for offset in range(table["fields"][field_name][0], PAGE_BYTES, table["record_size"]):
            data[offset] ^= mask
        page.data = bytes(data)
    return frame


def falsify_records(frame):
    for field in (("accounts", "collateral"), ("markets", "mark_price"), ("book_levels", "price"), ("orders", "price")):
        change_field(frame, *field)
    return frame


class StateProxy(Proxy):
    """`filter_state` replaces each StateFrame of a query or a stream."""

    def __init__(self, filter_state=lambda frame: frame):
        super().__init__(lambda frame: self.filter_state(frame) if isinstance(frame, frames.StateFrame) else frame)
        self.filter_state = filter_state
        self.paths = []

    def rewrite_path(self, path):
        return path

    async def forward_client_frame(self, frame, upstream, socket):
        if isinstance(frame, frames.ConfigureFrame):
            frame.omit_repeated_signatures = False  # So a replaced frame invalidates no later one.
        await super().forward_client_frame(frame, upstream, socket)

    async def handle_query(self, request):
        self.paths.append(request.path_qs)
        async with self._session.get(self._upstream_url + self.rewrite_path(request.path_qs)) as response:
            body = await response.json()
        if body.get("type") == "state":
            frame = self.filter_state(frames.SERVER_FRAME_CODEC.parse_json(body))
            body.update(finality=dataclasses.asdict(frame.finality), proof=dataclasses.asdict(frame.proof))
        return web.json_response(text=json.dumps(body, default=bytes.hex), status=response.status)


def make_rewriting_proxy(old_text, new_text):
    """Answers another query than the client's, with a valid proof."""
    proxy = StateProxy()
    proxy.rewrite_path = lambda path: path.replace(old_text, new_text)
    return proxy


def omit_events(frame):
    if not isinstance(frame, frames.StreamFrame) or frame.proof is None:
        return [frame]
    return [frames.FinalityFrame(frame.proof.finality), dataclasses.replace(frame, events=[], proof=None)]
