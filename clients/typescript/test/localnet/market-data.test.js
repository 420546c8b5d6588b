import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { InvalidInputError } from "../../dist/index.js";
import { collectRows, openClient, openFundedClient } from "./support.js";

test("market orders fill within the slippage, and the statements add up", async (context) => {
  const [maker, taker] = [await openFundedClient(context), await openFundedClient(context)];
  const market = maker.getMarket(3);
  assert.equal(await taker.closePosition(market), null);
  await assert.rejects(taker.executeMarketOrder(market, "buy", "1"), { name: "UnfilledOrderError" });
  await maker.executeActions(
    market.makeOrder("sell", "1002", "1", { clientOrderId: 1n }),
    market.makeOrder("sell", "1010", "1"),
    market.makeOrder("sell", "1010.01", "1"),
    market.makeOrder("buy", "995", "5"),
  );
  const { result, ...entry } = await taker.executeMarketOrder(market, "buy", "3");
  assert.deepEqual([entry.filledQuantity, entry.unfilledQuantity, entry.averageFillPrice], [20_000n, 10_000n, 100_600]);
  await assert.rejects(taker.closePosition(market, { maxSlippage: "0.001" }), { name: "UnfilledOrderError" });
  await assert.rejects(taker.executeMarketOrder(market, "sell", "1000000"), { name: "ActionRejectedError" });
  assert.equal((await taker.closePosition(market)).averageFillPrice, 99_500);

  const account = await taker.fetchAccount();
  assert.deepEqual(account.positions, []);
  const entries = await collectRows(taker.iterateLedger());
  assert.equal(
    entries.reduce((sum, { amount }) => sum + amount, 0n),
    account.collateral,
  );
  assert.deepEqual(await collectRows(taker.iterateFundingPayments({ market })), []);
  const orders = await collectRows(taker.iterateOrderHistory({ market }));
  assert.deepEqual(
    orders.map((order) => order.filledQuantity),
    [20_000n, 0n, 20_000n, 0n],
  );
  const status = await taker.fetchOrderStatus(1n, maker.owner);
  assert.deepEqual([status.status, status.averageFillPrice], ["filled", 100_200]);
  assert.equal((await taker.fetchOrderStatusById(status.orderId)).clientOrderId, 1n);
  assert.equal(await taker.fetchOrderStatusById(2n ** 40n), null);
  assert.deepEqual(await taker.fetchAccountKey(status.account), maker.owner);
  assert.equal(await taker.fetchAccountKey(1_000_000), null);
  const { events } = await taker.fetchBlock(result.height);
  assert.deepEqual(events.slice(0, result.events.length), result.events);
  assert.equal(await taker.fetchBlock(2n ** 40n), null);

  const sumVolume = ({ candles }) => candles.reduce((sum, { volume }) => sum + volume, 0n);
  for await (const update of taker.streamCandles(market, "1h")) if (sumVolume(update) === 40_000n) break;
  assert.equal(sumVolume(await taker.fetchCandles(market, "1m", { limit: 5 })), 40_000n);
  while ((await taker.fetchTickers(market)).tradeHeight < account.lastFillHeight) await waitForDelay(50);
  const [ticker] = (await taker.fetchTickers(market)).tickers;
  assert.deepEqual([ticker.high24h, ticker.lastPrice, ticker.bestAsk.price], [101_000, 99_500, 101_001]);
});

test("a statement continues over its pages", async (context) => {
  const client = await openFundedClient(context);
  await client.executeActions(...Array.from({ length: 250 }, () => client.getMarket(4).makeOrder("buy", "990", "0.1")));
  assert.equal(new Set((await collectRows(client.iterateOrderHistory())).map(({ orderId }) => orderId)).size, 250);
});

test("invalid arguments are rejected at once", async (context) => {
  const client = openClient(context, { owner: new Uint8Array(32) });
  for (const call of [
    () => client.fetchCandles(0, "2m"),
    () => client.fetchCandles(0, "1m", { limit: 1001 }),
    () => client.iterateLedger({ startMs: 2, endMs: 1 }).next(),
    () => client.fetchBlock(1.5),
    () => client.executeMarketOrder(0, "buy", "1", { maxSlippage: "1" }),
  ]) {
    await assert.rejects(call, InvalidInputError);
  }
});

test("an account that does not exist has empty statements", async (context) => {
  const client = openClient(context, { owner: new Uint8Array(32).fill(7) });
  for (const name of ["Ledger", "FundingPayments", "OrderHistory", "TriggerHistory"])
    assert.deepEqual(await collectRows(client[`iterate${name}`]()), []);
});
