/** The validators have pruned the only fill and the placement of the open order of `pruned.key`, and prune no further. */

import assert from "node:assert/strict";
import { test } from "node:test";
import ccxt from "ccxt";
import { assertMembers, openExchange, openFundedExchange } from "./ccxt-support.js";
import { Key } from "../../dist/index.js";
import { openClient, openFundedClient, readEvents, readLocalnetFile } from "./support.js";

const SYMBOL = "M0/USD:USD";

test("retained trades and orders are served, and a pruned range is refused with its cause", async (context) => {
  const taker = openExchange(context, { privateKey: JSON.parse(readLocalnetFile("pruned.key")).private_key });
  const maker = await openFundedExchange(context);
  const { timestamp: since } = await maker.createLimitSellOrder(SYMBOL, 1, 1000);
  const isRefusal = (error) => error instanceof ccxt.OperationRejected && /history_unavailable/.test(error.message);
  assert.deepEqual(await taker.fetchMyTrades(SYMBOL, since), []);
  await assert.rejects(taker.fetchMyTrades(SYMBOL), isRefusal);
  await taker.createMarketBuyOrder(SYMBOL, 1);
  for (const method of ["fetchMyTrades", "fetchTrades"]) {
    assert.deepEqual([(await taker[method](SYMBOL, since)).length, (await taker[method](SYMBOL)).length], [1, 1]);
    await assert.rejects(taker[method](SYMBOL, 1), isRefusal);
  }
  const orders = await taker.fetchOrders(SYMBOL);
  assert.deepEqual(
    orders.map(({ info }) => info.isPageComplete),
    [false],
  );
  const listOpenTimes = async (start) => (await taker.fetchOpenOrders(SYMBOL, start)).map(({ timestamp }) => timestamp);
  assert.deepEqual([await listOpenTimes(1), await listOpenTimes(since)], [[undefined], [undefined]]);
  await assert.rejects(taker.fetchOHLCV(SYMBOL, "1m", 1), isRefusal);
  assertMembers(await taker.fetchTicker(SYMBOL), { markPrice: 1000, baseVolume: undefined });

  const { id } = await taker.createStopLossOrder(SYMBOL, "market", "sell", 1, undefined, 950);
  // Only the instance that has placed it knows that the pruned blocks have none of its firings.
  assertMembers(await taker.fetchOrder(id), { status: "open", filled: 0 });
  const restarted = openExchange(context, { privateKey: taker.privateKey });
  assertMembers(await restarted.fetchOrder(id), { status: "open", filled: undefined, remaining: 1 });
  await taker.cancelOrder(id, SYMBOL);
  assertMembers(await taker.fetchOrder(id, SYMBOL), { status: "canceled" });
  await assert.rejects(taker.editOrder(id, SYMBOL, "limit", "sell", 1, 950), ccxt.OrderNotFound);
});

test("the totals of a stop-loss omit no pruned fills", async (context) => {
  // Half of this account's stop-loss has filled in a pruned firing, and half in a retained one.
  const exchange = openExchange(context, { privateKey: JSON.parse(readLocalnetFile("stop-loss.key")).private_key });
  const [order] = await exchange.fetchClosedOrders("M1/USD:USD");
  const unknownTotals = { status: "closed", filled: undefined, amount: undefined, cost: undefined };
  assertMembers(await exchange.fetchOrder(order.id), unknownTotals);
  assertMembers(order, unknownTotals);
});

test("a stream passes over pruned heights only if they had none of its events", async (context) => {
  const client = await openFundedClient(context);
  await client.executeActions({ type: "withdraw", amount: 5n });
  assert.equal((await readEvents(await client.openWithdrawalStream(), 1)).events[0].amount, 5n);
  const cursor = { height: 1n, lastSequence: 0n };
  assert.equal((await readEvents(await client.openAccountStream({ cursor }), 1)).events[0].type, "deposited");
  const pruned = openClient(context, { key: await Key.parseFile(readLocalnetFile("pruned.key")) });
  await assert.rejects(readEvents(await pruned.openAccountStream({ cursor }), 1), /history_unavailable/);
});
