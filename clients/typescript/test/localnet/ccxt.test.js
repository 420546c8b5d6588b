import assert from "node:assert/strict";
import { test } from "node:test";
import ccxt from "ccxt";
import { bytesToHex } from "../../dist/index.js";
import { assertMembers, openExchange, openFundedExchange } from "./ccxt-support.js";
import { endpoints } from "./support.js";

const SYMBOL = "M6/USD:USD";

test("a ccxt program quotes, trades and reads its history", async (context) => {
  const [maker, taker] = [await openFundedExchange(context), await openFundedExchange(context)];
  assertMembers((await maker.loadMarkets())[SYMBOL], {
    id: "M6-PERP",
    swap: true,
    precision: { price: 0.01, amount: 0.0001 },
  });
  const ask = await maker.createOrder(SYMBOL, "limit", "sell", 2.00009, 1002.004, { postOnly: true });
  assertMembers(ask, { status: "open", amount: 2, price: 1002, filled: 0, remaining: 2 });
  assertMembers(await maker.editOrder(ask.id, SYMBOL, "limit", "sell", 3, 1001), {
    id: ask.id,
    amount: 3,
    price: 1001,
  });
  const bid = await maker.createLimitBuyOrder(SYMBOL, 5, 999, { clientOrderId: "7" });
  assertMembers(await maker.fetchOrderBook(SYMBOL), { bids: [[999, 5]], asks: [[1001, 3]] });

  const entry = await taker.createMarketBuyOrder(SYMBOL, 1);
  assertMembers(entry, { type: "market", status: "closed", filled: 1, average: 1001, cost: 1001 });
  assertMembers((await taker.fetchPositions([SYMBOL]))[0], {
    side: "long",
    contracts: 1,
    entryPrice: 1001,
    markPrice: 1000,
    unrealizedPnl: -1,
  });
  assertMembers(await maker.fetchOrder(ask.id), { status: "open", amount: 3, filled: 1, remaining: 2, average: 1001 });
  assertMembers(await taker.createMarketBuyOrder(SYMBOL, 3), { status: "canceled", amount: 3, filled: 2 });
  assertMembers(await taker.closePosition(SYMBOL), { side: "sell", status: "closed", filled: 3, average: 999 });
  assertMembers(await maker.cancelOrder("7"), { id: bid.id, status: "canceled" });
  assertMembers(await maker.fetchOrder("7"), { status: "canceled", amount: 5, filled: 3 });
  assert.deepEqual(await maker.fetchOpenOrders(SYMBOL), []);

  const trades = await maker.fetchMyTrades(SYMBOL);
  assert.deepEqual(
    trades.map(({ side, amount, order }) => [side, amount, order]),
    [
      ["sell", 1, ask.id],
      ["sell", 2, ask.id],
      ["buy", 3, "7"],
    ],
  );
  assert.deepEqual(
    (await taker.fetchTrades(SYMBOL, undefined, 2)).map(({ id }) => id),
    [trades[1].id, trades[2].id],
  );
  assert.equal((await taker.fetchTrades(SYMBOL, 1, 1))[0].id, trades[0].id);
  assert.deepEqual(
    (await maker.fetchOrders(SYMBOL)).map(({ status, amount }) => [status, amount]),
    [
      ["closed", 3],
      ["canceled", 5],
    ],
  );
  assert.equal((await taker.fetchClosedOrders(SYMBOL)).length, 2);
  assertMembers(await taker.withdraw("USD", 100, "0xab01"), { status: "pending", amount: 100 });
  const total = (await taker.fetchLedger()).reduce(
    (sum, { amount, direction }) => sum + (direction === "in" ? amount : -amount),
    0,
  );
  assert.equal(total.toFixed(6), (await taker.fetchBalance()).USD.total.toFixed(6));
  assert.deepEqual(await taker.fetchFundingHistory(), []);
  assertMembers(await taker.fetchFundingRate(SYMBOL), { symbol: SYMBOL, markPrice: 1000 });
  while ((await taker.fetchTicker(SYMBOL)).baseVolume < 6) await taker.sleep(50);
  assertMembers(await taker.fetchTicker(SYMBOL), { last: 999, high: 1001, baseVolume: 6 });
  const candles = await taker.fetchOHLCV(SYMBOL, "1m", entry.timestamp - 60_000, 10);
  assert.deepEqual([candles[0][1], candles.at(-1)[4]], [1001, 999]);
});

test("trigger orders are listed and cancelled by id, and a stop-loss outlasts a cancel of all orders", async (context) => {
  const exchange = await openFundedExchange(context);
  const stop = await exchange.createTriggerOrder(SYMBOL, "market", "buy", 1, undefined, 1100);
  assertMembers(stop, { status: "open", triggerPrice: 1100, stopLossPrice: 1100, reduceOnly: false });
  await exchange.createTriggerOrder(SYMBOL, "limit", "buy", 1, 901, 900);
  await exchange.createOrderWithTakeProfitAndStopLoss(SYMBOL, "limit", "buy", 1, 990, 1200, 950);
  assert.equal((await exchange.fetchOpenOrders()).length, 5);
  assertMembers(await exchange.cancelOrder(stop.id), { status: "canceled" });
  assertMembers(await exchange.fetchOrder(stop.id), { status: "canceled" });
  assert.equal((await exchange.fetchOpenOrders()).filter((order) => order.takeProfitPrice === 900).length, 1);
  await (await openFundedExchange(context)).createLimitSellOrder(SYMBOL, 1, 1000);
  await exchange.createMarketBuyOrder(SYMBOL, 1);
  const stopLoss = await exchange.createStopLossOrder(SYMBOL, "market", "sell", 1, undefined, 960);
  await exchange.cancelAllOrders(SYMBOL);
  await exchange.cancelAllOrdersAfter(60_000);
  assert.deepEqual(
    (await exchange.fetchOpenOrders()).map(({ id }) => id),
    [stopLoss.id],
  );
  await exchange.cancelAllOrders(undefined, { trigger: true });
  assert.deepEqual(await exchange.fetchOpenOrders(), []);
});

test("errors have ccxt's classes", async (context) => {
  const exchange = await openFundedExchange(context);
  const placeOrder = (amount, params) => exchange.createOrder(SYMBOL, "limit", "buy", amount, 990, params);
  await assert.rejects(placeOrder(1e7), ccxt.InsufficientFunds);
  await assert.rejects(placeOrder(1, { timeInForce: "FOK" }), ccxt.OrderNotFillable);
  await assert.rejects(placeOrder(1, { trailingPercent: 1 }), ccxt.NotSupported);
  await assert.rejects(placeOrder(1, { clientOrderId: "abc" }), ccxt.InvalidOrder);
  await assert.rejects(exchange.cancelOrder("1"), ccxt.OrderNotFound);
  await assert.rejects(exchange.fetchOrder("2"), ccxt.OrderNotFound);
  await assert.rejects(exchange.fetchTicker("X/USD:USD"), ccxt.BadSymbol);
  await assert.rejects(
    openExchange(context, { privateKey: bytesToHex(new Uint8Array(32)) }).fetchBalance(),
    ccxt.AuthenticationError,
  );
  const otherChain = { endpoints: endpoints.slice(0, 1), chainId: "ab".repeat(32) };
  await assert.rejects(openExchange(context, { options: otherChain }).loadMarkets(), ccxt.ExchangeNotAvailable);
});

test("an invalid argument changes nothing", async (context) => {
  const [exchange, maker, symbol] = [
    await openFundedExchange(context),
    await openFundedExchange(context),
    "M7/USD:USD",
  ];
  await maker.createLimitSellOrder(symbol, 5, 1001);
  await maker.createLimitBuyOrder(symbol, 5, 999);
  await exchange.createMarketBuyOrder(symbol, 1);
  const { id } = await exchange.createLimitBuyOrder(symbol, 1, 990);
  const fetchSequence = async () => (await exchange.fetchBalance()).info.lastSequence;
  const initialSequence = await fetchSequence();
  const placeOrder = (params) => exchange.createOrder(symbol, "limit", "buy", 1, 990, params);
  for (const [runCall, errorClass] of [
    [() => exchange.withdraw("USD", 1, null), ccxt.BadRequest],
    [() => exchange.withdraw("USD", 1, { address: "0xab" }), ccxt.BadRequest],
    [() => exchange.withdraw("USD", 1, "0xab", undefined, { network: "other" }), ccxt.NotSupported],
    [() => exchange.createOrder(symbol, "market", "buy", 1, undefined, { timeInForce: "PO" }), ccxt.InvalidOrder],
    [() => exchange.createLimitBuyOrder(symbol, NaN, 990), ccxt.BadRequest],
    [() => exchange.createLimitBuyOrder(symbol, 1, null), ccxt.BadRequest],
    [() => placeOrder({ stopLoss: { triggerPrice: 900, limitPrice: 899 } }), ccxt.NotSupported],
    [() => placeOrder({ stopLoss: { triggerPrice: 900, type: "limit" } }), ccxt.InvalidOrder],
    [() => exchange.editOrder(id, symbol, "limit", "sell", 1, 1005), ccxt.InvalidOrder],
    [() => exchange.editOrder(id, SYMBOL, "limit", "buy", 1, 991), ccxt.InvalidOrder],
    [() => exchange.closePosition(symbol, "short"), ccxt.InvalidOrder],
    [() => exchange.cancelAllOrdersAfter(NaN), ccxt.BadRequest],
    [() => exchange.fetchMyTrades(symbol, undefined, undefined, { endTime: 1 }), ccxt.NotSupported],
  ]) {
    await assert.rejects(runCall, errorClass, String(runCall));
  }
  assert.equal(await fetchSequence(), initialSequence);
});

test("parameters apply to exits and filter lists", async (context) => {
  const [exchange, symbol] = [await openFundedExchange(context), "M5/USD:USD"];
  await (await openFundedExchange(context)).createLimitSellOrder(symbol, 2, 1000);
  const stopLoss = { triggerPrice: 900, price: 899, type: "market" };
  const first = await exchange.createMarketBuyOrder(symbol, 1, { stopLoss, slippage: 0.05 });
  const { id, timestamp } = await exchange.createLimitBuyOrder(symbol, 2, 1000);
  const [stop, ...otherTriggers] = await exchange.fetchOpenOrders(symbol, undefined, undefined, { trigger: true });
  assert.deepEqual([stop.type, stop.info.maxSlippagePpm, otherTriggers], ["market", 50_000, []]);
  const listIds = async (rows, name) => (await rows).map((row) => row[name]);
  assert.deepEqual(await listIds(exchange.fetchOpenOrders(symbol, undefined, undefined, { trigger: false }), "id"), [
    id,
  ]);
  assert.deepEqual(await listIds(exchange.fetchMyTrades(symbol, undefined, 1, { until: timestamp - 1 }), "order"), [
    first.id,
  ]);
  while ((await exchange.fetchOHLCV(symbol)).length === 0) await exchange.sleep(50);
  assert.deepEqual(
    await exchange.fetchOHLCV(symbol, "1m", undefined, undefined, { until: first.timestamp - 60_000 }),
    [],
  );
});

test("setLeverage raises the margin of a position", async (context) => {
  const [exchange, maker, symbol] = [
    await openFundedExchange(context),
    await openFundedExchange(context),
    "M4/USD:USD",
  ];
  await assert.rejects(exchange.setLeverage(11, symbol), ccxt.BadRequest);
  await exchange.setLeverage(4, symbol);
  await maker.createLimitSellOrder(symbol, 1, 1000);
  await exchange.createMarketBuyOrder(symbol, 1);
  assert.equal((await exchange.fetchPositions([symbol]))[0].initialMarginPercentage, 0.25);
  const { initialMargin, leverageLimits } = (await exchange.fetchBalance()).info;
  assert.deepEqual([String(initialMargin), leverageLimits], ["250000000", [{ market: 4, maxLeverage: 4 }]]);
});
