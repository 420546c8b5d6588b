"""Quotes both sides of one market around the mark price, until SIGINT or SIGTERM.

It prints one JSON line per quote and per fill, and a last line with its position. The account must be funded, and used
for nothing else.
"""

import argparse
import asyncio
import json
import signal
import sys
import time
from contextlib import aclosing, suppress

import furrow

# The chain cancels the quotes if this program cannot renew them for this long.
CANCEL_ALL_DELAY_MS = 60_000
# A quote stops on the side that would grow the position beyond this many quote sizes.
MAX_POSITION_QUOTES = 100
# Bounds `retry_after_s`, which is one validator's claim.
MAX_PAUSE_S = 10.0
CANCEL_RETRY_DELAY_S = 0.5


def print_record(**members: object) -> None:
    print(json.dumps(members, default=str), flush=True)


class MarketMaker:
    def __init__(self, client: furrow.Client, account: furrow.Account, arguments: argparse.Namespace) -> None:
        self.client = client
        self.market = client.get_market(arguments.market)
        self.half_spread_ticks = self.market.price.to_units(arguments.half_spread)
        self.quote_lots = self.market.quantity.to_units(arguments.quantity)
        self.account_id = account.id
        self.position_lots = sum(entry.size for entry in account.positions if entry.market == self.market.index)
        self.cursor = furrow.make_account_cursor(account)
        self.cursor_changed = asyncio.Condition()
        self.next_client_order_id = time.time_ns()

    async def record_fills(self) -> None:
        async with aclosing(self.client.stream_account(self.cursor)) as updates:
            async for update in updates:
                assert isinstance(update, furrow.CommittedEvents), "pending events were not requested"
                for event in update.events:
                    if isinstance(event, furrow.Fill) and event.market == self.market.index:
                        self.record_fill(event)
                async with self.cursor_changed:
                    self.cursor = update.cursor
                    self.cursor_changed.notify_all()

    def record_fill(self, fill: furrow.Fill) -> None:
        is_buy = (fill.taker_side == "buy") == (fill.taker.account.id == self.account_id)
        lots = fill.quantity if is_buy else -fill.quantity
        self.position_lots += lots
        price, quantity = self.market.price.to_decimal(fill.price), self.market.quantity.to_decimal(lots)
        print_record(type="fill", trade_id=fill.trade_id, price=price, quantity=quantity)

    def make_quote(self, side: furrow.Side, ticks: int) -> furrow.PlaceOrder:
        self.next_client_order_id += 1
        return furrow.PlaceOrder(
            self.market.index, side, ticks, self.quote_lots, self.next_client_order_id, "post_only"
        )

    async def replace_quotes(self) -> None:
        state = await self.client.fetch_market(self.market)
        mark_ticks = state.mark_price
        deadline_ms = time.time_ns() // 1_000_000 + CANCEL_ALL_DELAY_MS
        actions: list[furrow.Action] = [furrow.CancelAll(), furrow.ScheduleCancelAll(deadline_ms)]
        if self.position_lots < MAX_POSITION_QUOTES * self.quote_lots:
            actions.append(self.make_quote("buy", max(1, mark_ticks - self.half_spread_ticks)))
        if self.position_lots > -MAX_POSITION_QUOTES * self.quote_lots:
            actions.append(self.make_quote("sell", mark_ticks + self.half_spread_ticks))
        # If the orders are refused, the client still sends the cancels, so the previous quotes do not stay.
        result = await self.client.execute_actions(*actions)
        rejections = [event.reason for event in result.events if isinstance(event, furrow.ActionRejected)]
        print_record(type="quote", height=result.height, rejections=rejections)

    async def commit_cancel_all(self) -> furrow.Result:
        """Signs a new request whenever one fails, as in an outage that outlasts it, unless waiting cannot help."""
        while True:
            try:
                return await self.client.execute_actions(furrow.CancelAll())
            except furrow.RequestError as error:
                if isinstance(error, furrow.RequestRefusedError) and error.retry_after_s is None:
                    raise
                print(f"{error}; the quotes may still rest, so the cancel is repeated", file=sys.stderr)
                await asyncio.sleep(CANCEL_RETRY_DELAY_S)

    async def cancel_quotes(self) -> None:
        """Returns once every fill before the cancel is recorded."""
        result = (await self.commit_cancel_all()).raise_for_rejection()
        last_sequence = furrow.get_sequence(result.events[-1], self.account_id) or 0
        async with self.cursor_changed:
            await self.cursor_changed.wait_for(lambda: self.cursor.last_sequence >= last_sequence)


async def run_market_maker(arguments: argparse.Namespace) -> None:
    is_stopping = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, is_stopping.set)
    key = furrow.load_key(arguments.key_file)
    if arguments.owner is not None:
        key = key.as_trade_key(bytes.fromhex(arguments.owner))
    async with furrow.Client(arguments.endpoints, arguments.genesis_file, key) as client:
        if (account := await client.fetch_account()) is None:
            raise SystemExit(f"{arguments.key_file} has no account; deposit collateral first")
        maker = MarketMaker(client, account, arguments)
        async with asyncio.TaskGroup() as tasks:
            recorder = tasks.create_task(maker.record_fills())
            while not is_stopping.is_set():
                try:
                    await maker.replace_quotes()
                except (furrow.RequestError, furrow.UnavailableError) as error:
                    print(error, file=sys.stderr)
                    if isinstance(error, furrow.UnavailableError):  # The previous quotes have no current price.
                        with suppress(furrow.RequestError):
                            await client.execute_actions(furrow.CancelAll())
                    if isinstance(error, furrow.RequestRefusedError):
                        await asyncio.sleep(min(error.retry_after_s or 0, MAX_PAUSE_S))
                await asyncio.sleep(arguments.interval_s)
            await maker.cancel_quotes()
            recorder.cancel()
        print_record(type="position", quantity=maker.market.quantity.to_decimal(maker.position_lots))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", help="API URLs, separated by commas")
    parser.add_argument("genesis_file")
    parser.add_argument("key_file")
    parser.add_argument("--owner", help="the account's public key, if key_file is one of its trade keys")
    parser.add_argument("--market", default="M0-PERP")
    parser.add_argument("--half-spread", default="0.50")
    parser.add_argument("--quantity", default="0.1")
    parser.add_argument("--interval-s", type=float, default=1.0)
    asyncio.run(run_market_maker(parser.parse_args()))


if __name__ == "__main__":
    main()
