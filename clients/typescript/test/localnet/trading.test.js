import assert from "node:assert/strict";
import { test } from "node:test";
import { ClientClosedError, Key, RequestFailedError } from "../../dist/index.js";
import { openClient, openFundedClient, readEvents } from "./support.js";

test("a fill appears in its result, the streams, the state and the histories", async (context) => {
  const [maker, taker] = [await openFundedClient(context), await openFundedClient(context)];
  const market = maker.getMarket("M0-PERP");
  const [trades, accountEvents] = [await taker.openTradeStream(null), await taker.openAccountStream()];
  const clientOrderId = 2n ** 64n - 1n;
  await maker.executeActions(market.makeOrder("sell", "1000", "2", { clientOrderId }));
  const result = await taker.executeActions(market.makeOrder("buy", "1000", "0.5"));
  const fill = result.events.find((event) => event.type === "fill");
  assert.deepEqual([fill.quantity, fill.maker.clientOrderId], [5000n, clientOrderId]);
  assert.deepEqual((await readEvents(trades, 1)).events, [fill]);
  assert.deepEqual((await readEvents(accountEvents, 2)).events, result.events.slice(0, -1));
  assert.equal((await taker.fetchAccount()).positions[0].size, 5000n);
  assert.equal((await taker.fetchMarkets())[0].openInterest, 5000n);
  assert.equal((await taker.fetchOpenOrders(maker.owner)).orders[0].clientOrderId, clientOrderId);
  const asks = [{ price: 100_000, quantity: 15_000n, orderCount: 1 }];
  assert.deepEqual((await taker.fetchBook(market)).asks, asks);
  assert.deepEqual((await taker.streamBook(market).next()).value.asks, asks);
  for (const history of [taker.iterateFills(), taker.iterateTrades(market)]) {
    assert.deepEqual((await history.next()).value.events, [fill]);
    assert.ok((await history.next()).done);
  }
});

test("pipelined requotes of a trade key take effect in order", async (context) => {
  const [owner, key] = [await openFundedClient(context), await Key.generateRandom()];
  await owner.executeActions({ type: "add_trade_key", tradeKey: key.publicKey });
  const client = openClient(context, { key, owner: owner.owner });
  const orders = Array.from({ length: 200 }, () => client.getMarket(1).makeOrder("buy", "990", "0.1"));
  await Promise.allSettled(
    orders.map((order, index) =>
      client.executeActions({ type: "cancel_order", clientOrderId: orders.at(index - 1).clientOrderId }, order),
    ),
  );
  assert.deepEqual(
    (await client.fetchOpenOrders()).orders.map((order) => order.clientOrderId),
    [orders.at(-1).clientOrderId],
  );
});

test("a cancel-all repeats the latest schedule only while a schedule is undecided", async (context) => {
  const client = await openFundedClient(context);
  const deadlineMs = BigInt(Date.now() + 600_000);
  const schedules = [deadlineMs + 1n, deadlineMs].map((deadlineMs) =>
    client.executeActions({ type: "schedule_cancel_all", deadlineMs }),
  );
  const [first] = await Promise.all([client.executeActions({ type: "cancel_all" }), Promise.allSettled(schedules)]);
  const second = await client.executeActions({ type: "cancel_all" });
  const listDeadlines = ({ events }) => events.flatMap((event) => event.deadlineMs ?? []);
  assert.deepEqual([listDeadlines(first), listDeadlines(second)], [[deadlineMs], []]);
  assert.equal((await client.fetchAccount()).cancelAllDeadlineMs, deadlineMs);
});

test("a proof in several parts lists every open order", async (context) => {
  const client = await openFundedClient(context);
  for (let index = 0; index < 20; index++) {
    await client.executeActions(
      ...Array.from({ length: 250 }, () => client.getMarket(2).makeOrder("buy", "990", "0.1")),
    );
  }
  assert.equal((await client.fetchOpenOrders()).orders.length, 5000);
});

test("a key without an account has none, and its order fails with the cause", async (context) => {
  const client = openClient(context, { key: await Key.generateRandom(), orderLifetimeMs: 3000 });
  assert.equal(await client.fetchAccount(), null);
  const order = client.getMarket(0).makeOrder("buy", "990", "1");
  await assert.rejects(client.executeActions(order), { name: "RequestFailedError", message: /unknown_account/ });
});

test("closing ends streams, queries and requests", async (context) => {
  const client = await openFundedClient(context);
  const calls = Promise.allSettled([
    client.streamBook(0).next(),
    client.fetchMarket(0),
    client.executeActions({ type: "cancel_all" }),
  ]);
  client.close();
  const [read, query, request] = await calls;
  assert.ok(
    read.value.done && query.reason instanceof ClientClosedError && request.reason instanceof RequestFailedError,
  );
});

test("an exit, a cursor or a range in the wrong form is an error instead of being ignored", async (context) => {
  const client = await openFundedClient(context);
  const cursor = { height: 1n, lastSequence: 0n };
  for (const runCall of [
    () => client.executeMarketOrder(0, "buy", "1", { exits: client.getMarket(0).makeExit("stop_loss", "900") }),
    () => client.openAccountStream(cursor),
    () => client.openTradeStream(0, cursor),
    () => client.openWithdrawalStream(cursor),
    () => client.fetchCandles(0, "1m", { since: 5 }),
    () => client.iterateLedger({ since: 5 }).next(),
  ]) {
    await assert.rejects(runCall, { name: "InvalidInputError" }, String(runCall));
  }
});
