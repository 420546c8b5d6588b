"""Sends a plan's requests through the Python client until standard input ends, and prints what it gets as JSON lines.

clients/typescript/test/record-client.js takes the same arguments and prints the same records.
"""

import asyncio
import json
import sys
import time
from pathlib import Path

import furrow
from furrow.actions import ACTION_CODEC
from furrow.events import EVENT_CODEC

QUERY_INTERVAL_S = 0.2
MAX_UNDECIDED_COUNT = 2000


def write_record(kind, **fields):
    print(json.dumps({"kind": kind, "time_ms": int(time.time() * 1000), **fields}), flush=True)


def encode_events(events):
    return [EVENT_CODEC.encode_value(event).hex() for event in events]


class Recorder:
    def __init__(self, client, market):
        self.client, self.market, self.result_height = client, market, 0

    async def record_outcome(self, index, future):
        try:
            result = await future
        except (furrow.RequestExpiredError, furrow.RequestRefusedError) as error:
            write_record("failed", index=index, message=str(error))
        except furrow.OutcomeUnknownError as error:
            write_record("unknown", index=index, message=str(error))
        else:
            self.result_height = max(self.result_height, result.height)
            write_record("committed", index=index, height=result.height, events=encode_events(result.events))

    async def send_requests(self, plan_file, input_end):
        tasks = set()
        for index, line in enumerate(Path(plan_file).read_text().splitlines()):
            delay_ms, *actions = line.split()
            await asyncio.sleep(int(delay_ms) / 1000)
            if len(tasks) >= MAX_UNDECIDED_COUNT:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if input_end.done():
                break
            write_record("submitted", index=index)
            request = self.client.sign_actions(*(ACTION_CODEC.decode_value(bytes.fromhex(text)) for text in actions))
            tasks.add(
                task := asyncio.create_task(self.record_outcome(index, await self.client.submit_request(request)))
            )
            task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)

    async def record_stream(self, name, updates):
        async for update in updates:
            write_record("stream", name=name, height=update.height, events=encode_events(update.events))

    async def record_state(self):
        min_height = self.result_height
        account = await self.client.fetch_account()
        write_record(
            "account",
            min_height=min_height,
            height=account.height,
            last_sequence=account.last_sequence,
            collateral=account.collateral,
            position=sum(position.size for position in account.positions),
            trigger_ids=sorted(order.client_order_id for order in account.trigger_orders),
        )
        orders = await self.client.fetch_open_orders()
        rows = sorted([order.client_order_id, order.resting_quantity] for order in orders)
        write_record("orders", min_height=account.height, height=orders.height, rows=rows)
        book = await self.client.fetch_book(self.market)
        rows = [[[level.price, level.quantity] for level in levels] for levels in (book.bids, book.asks)]
        write_record("book", min_height=min_height, height=book.height, rows=rows)

    async def poll_state(self):
        while True:
            try:
                await self.record_state()
            except furrow.UnavailableError as error:
                write_record("unavailable", message=str(error))
            await asyncio.sleep(QUERY_INTERVAL_S)


async def record_client(endpoints, genesis_file, key_file, symbol, plan_file):
    async with (
        furrow.Client(endpoints, genesis_file, furrow.load_key(key_file)) as client,
        asyncio.TaskGroup() as group,
    ):
        await client.fetch_markets()
        recorder = Recorder(client, symbol)
        readers = [
            recorder.record_stream("account", client.stream_account()),
            recorder.record_stream("trades", client.stream_trades(symbol, furrow.Cursor())),
            recorder.poll_state(),
        ]
        tasks = list(map(group.create_task, readers))
        await recorder.send_requests(plan_file, asyncio.create_task(asyncio.to_thread(sys.stdin.read)))
        for task in tasks:
            task.cancel()


if __name__ == "__main__":
    asyncio.run(record_client(*sys.argv[1:]))
