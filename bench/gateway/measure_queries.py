"""Times each query through each client, on a localnet that `furrow bench` has loaded. See docs/performance-api.md.

A cell is p50/p99 in milliseconds, for the small account and then for the busiest. HTTP fetches one unverified page, and
the other clients read ROW_COUNT rows of a history. Every second call reads from a random time of the chain.
"""

import argparse
import asyncio
import json
import sys
import time
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import aiohttp
from measure_api import SAMPLED_KEY_COUNT, Target

import furrow

REPOSITORY = Path(__file__).resolve().parents[2]
SMALL_ACCOUNT_KEY = furrow.Key(bytes(range(1, 33)))
ROW_COUNT = 100
MIN_SAMPLE_COUNT = 4


@dataclass
class Call:
    """The arguments of one query."""

    key: str
    market: int
    end_ms: int


@dataclass
class Query:
    path: str
    call_python: Callable[[furrow.Client, Call], Awaitable[object]]
    command: str = ""


async def read_rows(iterate: Callable[..., AsyncGenerator[Any, None]], call: Call) -> None:
    async with aclosing(iterate(end_ms=call.end_ms, account_key=bytes.fromhex(call.key))) as rows:
        for _ in range(ROW_COUNT):
            await anext(rows, None)


async def read_first_withdrawal(client: furrow.Client, _call: Call) -> None:
    async with aclosing(client.stream_withdrawals()) as updates:
        async for update in updates:
            if isinstance(update, furrow.CommittedEvents) and update.events:
                return


def make_history_query(route: str, method_name: str, command: str) -> Query:
    return Query(
        f"/v1/accounts/{{key}}/{route}?end_ms={{end_ms}}",
        lambda client, call: read_rows(getattr(client, method_name), call),
        f"history {command} --owner {{key}} --end-ms {{end_ms}}",
    )


QUERIES = {
    "account": Query("/v1/accounts/{key}", lambda client, call: client.fetch_account(bytes.fromhex(call.key))),
    "orders": Query(
        "/v1/accounts/{key}/orders",
        lambda client, call: client.fetch_open_orders(bytes.fromhex(call.key)),
        "account --owner {key}",
    ),
    "candles": Query(
        "/v1/markets/{market}/candles?end_ms={end_ms}",
        lambda client, call: client.fetch_candles(call.market, end_ms=call.end_ms),
        "candles --market {market} --end-ms {end_ms}",
    ),
    "tickers": Query("/v1/tickers", lambda client, _: client.fetch_tickers(), "tickers"),
    "ledger": make_history_query("ledger", "iterate_ledger", "ledger"),
    "funding": make_history_query("funding", "iterate_funding_payments", "funding"),
    "order-history": make_history_query("order-history", "iterate_order_history", "orders"),
    "trigger-history": make_history_query("trigger-history", "iterate_trigger_history", "triggers"),
    "withdrawals": Query("/v1/ws", read_first_withdrawal),
}


async def create_small_account(client: furrow.Client) -> None:
    """It gets one deposit, position, open order, cancelled trigger order and withdrawal."""
    key = SMALL_ACCOUNT_KEY
    if await client.fetch_account(key.public_key) is not None:
        return
    deposit = furrow.Deposit(key.public_key, client.collateral.to_units(100_000))
    (await client.execute_actions(deposit)).raise_for_rejection()
    await client.execute_market_order(0, "buy", "0.1", key=key)
    low_price = (await client.fetch_market(0)).mark_price * 95 // 100
    actions: list[furrow.Action] = [
        furrow.PlaceTriggerOrder(0, "sell", "stop_loss", low_price, 1),
        furrow.CancelTriggerOrder(1),
        furrow.PlaceOrder(0, "buy", low_price, 1000, 2),
        furrow.WithdrawTo(client.collateral.to_units(100), b"destination"),
    ]
    for action in actions:
        (await client.execute_actions(action, key=key)).raise_for_rejection()


async def call_http(target: Target, query: Query, call: Call) -> None:
    if query.path != "/v1/ws":
        await target.fetch_bytes(query.path.format(**asdict(call)))
        return
    async with target.open_stream(stream={"type": "withdrawals"}, from_height=1) as socket:
        while not (await socket.receive_json()).get("events"):
            pass


async def run_process(*command: str | Path) -> bytes:
    process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    output, _ = await process.communicate()
    if process.returncode != 0:
        sys.exit(f"{command[:4]} exited with {process.returncode}")
    return output


async def time_calls(run: Callable[[Call], Awaitable[object]], calls: list[Call], duration_s: float) -> list[float]:
    durations_ms: list[float] = []
    for call in calls:
        start_time_s = time.perf_counter()
        await run(call)
        durations_ms.append(1000 * (time.perf_counter() - start_time_s))
        if len(durations_ms) >= MIN_SAMPLE_COUNT and sum(durations_ms) > 1000 * duration_s:
            break
    return durations_ms


async def time_query(
    arguments: argparse.Namespace, target: Target, client: furrow.Client, name: str, interface: str, calls: list[Call]
) -> list[float]:
    query, directory = QUERIES[name], arguments.localnet
    if interface == "http":
        return await time_calls(partial(call_http, target, query), calls, arguments.duration_s)
    if interface == "python":
        return await time_calls(partial(query.call_python, client), calls, arguments.duration_s)
    if interface == "typescript":
        script = REPOSITORY / "clients/typescript/benchmarks/measure-queries.js"
        plan = {"name": name, "durationMs": 1000 * arguments.duration_s, "calls": list(map(asdict, calls))}
        return list(json.loads(await run_process("node", script, directory, json.dumps(plan))))
    if not (command := query.command):
        return []
    return await time_calls(
        lambda call: run_process(arguments.furrow, *command.format(**asdict(call)).split(), "--localnet", directory),
        calls,
        arguments.duration_s,
    )


def format_quantiles(durations_ms: list[float]) -> str:
    ordered = sorted(durations_ms)
    return "/".join(f"{ordered[int(share * len(ordered))]:.0f}" for share in (0.5, 0.99)) if ordered else "-"


async def run_measurement(arguments: argparse.Namespace) -> None:
    localnet = json.loads((arguments.localnet / "localnet.json").read_text())
    urls = [validator["api_url"] for validator in localnet["validators"]]
    async with (
        aiohttp.ClientSession(raise_for_status=True) as session,
        furrow.Client(urls[:1], localnet["genesis_file"], furrow.load_key(localnet["bridge_key_file"])) as client,
    ):
        await create_small_account(client)
        if arguments.prepare:
            return
        target = Target(session, urls[0])
        await target.collect_keys(SAMPLED_KEY_COUNT)
        large = await target.fetch_json(f"/v1/accounts/{target.keys[0]}")
        print(
            f"height {target.height}; busiest: {large['open_order_count']} orders, {len(large['positions'])} positions"
        )
        first_time_ms = (await target.fetch_json("/v1/blocks/1/finality?or_next=true"))["certificate"]["data"][
            "committed_header"
        ]["time_ms"]
        random, last_time_ms = Random(), (await target.fetch_json("/v1/status"))["committed_time_ms"]

        def draw_calls(key: str, market: int) -> list[Call]:
            return [
                Call(key, market, random.randint(first_time_ms, last_time_ms) if index % 2 else 1 << 52)
                for index in range(arguments.max_calls)
            ]

        accounts = (SMALL_ACCOUNT_KEY.public_key.hex(), len(client.genesis.exchange.markets) - 1), (target.keys[0], 0)
        print("|".join(["query", *arguments.interfaces]))
        for name in arguments.queries:
            cells = [name]
            for interface in arguments.interfaces:
                time_account = partial(time_query, arguments, target, client, name, interface)
                cells.append(" ".join([format_quantiles(await time_account(draw_calls(*entry))) for entry in accounts]))
            print("|".join(cells), flush=True)


def main() -> None:
    interfaces = ["http", "python", "typescript", "command"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("localnet", type=Path, help="the localnet's directory")
    parser.add_argument("--prepare", action="store_true", help="only create the small account, so that it can age")
    parser.add_argument("--queries", nargs="+", choices=QUERIES, default=list(QUERIES))
    parser.add_argument("--interfaces", nargs="+", choices=interfaces, default=interfaces)
    parser.add_argument("--max-calls", type=int, default=500, help="for each cell and account")
    parser.add_argument("--duration-s", type=float, default=1, help="the time after which those calls end early")
    parser.add_argument("--furrow", type=Path, default=REPOSITORY / "build/release/furrow")
    asyncio.run(run_measurement(parser.parse_args()))


if __name__ == "__main__":
    main()
