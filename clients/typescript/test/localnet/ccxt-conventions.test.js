/** The ccxt class against the conventions of ccxt's own exchanges. The last test lists a market. */

import assert from "node:assert/strict";
import { test } from "node:test";
import ccxt from "ccxt";
import { assertMembers, openExchange, openFundedAccount, openFundedExchange } from "./ccxt-support.js";
import { applyChange } from "./support.js";

const getSymbol = (index) => `M${index}/USD:USD`;
const listIds = (rows) => rows.map(({ id }) => id);

async function openPair(context) {
  return [await openFundedExchange(context), await openFundedExchange(context)];
}

test("pages of trades hold whole blocks, and skip the later ones", async (context) => {
  const [[maker, taker], symbol] = [await openPair(context), getSymbol(0)];
  await Promise.all(Array.from({ length: 110 }, () => maker.createLimitSellOrder(symbol, 0.1, 1000)));
  await maker.createLimitSellOrder(symbol, 100, 1001);
  const trades = [...(await taker.createMarketBuyOrder(symbol, 11)).trades];
  for (let index = 0; index < 100; index++) trades.push(...(await taker.createLimitBuyOrder(symbol, 0.1, 1001)).trades);
  for (const method of ["fetchMyTrades", "fetchTrades"]) {
    for (const limit of [undefined, 13]) {
      const [forward, backward] = [[], []];
      for (
        let since = 0, page;
        (page = await taker[method](symbol, since, limit))[0];
        since = page.at(-1).timestamp + 1
      )
        forward.push(...page);
      for (
        let until, page;
        (page = await taker[method](symbol, null, limit, { until }))[0];
        until = page[0].timestamp - 1
      )
        backward.unshift(...page);
      assert.deepEqual([listIds(forward), listIds(backward)], [listIds(trades), listIds(trades)]);
    }
    const [since, until] = [trades[120].timestamp, trades[125].timestamp];
    assert.deepEqual(
      listIds(await taker[method](symbol, since, undefined, { until })),
      listIds(trades.filter(({ timestamp }) => timestamp >= since && timestamp <= until)),
    );
  }
  const { mock } = context.mock.method(globalThis, "fetch");
  await taker.fetchTrades(symbol, 0, 1);
  const cursors = mock.calls.map(({ arguments: [url] }) => url.match(/proofs=true.*cursor=(\d+)/)?.[1]).filter(Boolean);
  assert.ok(new Set(cursors).size <= 3, `the cursors of the proven pages are ${cursors}`);
});

test("a false list of heights omits no trade", async (context) => {
  const [[maker, taker], symbol] = [await openPair(context), getSymbol(1)];
  await maker.createLimitSellOrder(symbol, 10, 1000);
  const trades = [];
  for (let index = 0; index < 40; index++) trades.push(...(await taker.createLimitBuyOrder(symbol, 0.1, 1000)).trades);
  const fetchOriginal = fetch;
  context.mock.method(globalThis, "fetch", async (url, init) => {
    const response = await fetchOriginal(url, init);
    if (!url.includes("limit=1000")) return response;
    const page = await response.json();
    const blocks = page.blocks
      .filter((_, index) => index % 3 !== 0)
      .map((block) => ({ ...block, time_ms: Date.now() }));
    return Response.json({ ...page, blocks });
  });
  const { timestamp: until } = trades[5];
  const expected = listIds(trades.filter(({ timestamp }) => timestamp <= until));
  assert.deepEqual(listIds(await taker.fetchTrades(symbol, 0, 100, { until })), expected);
  assert.deepEqual(listIds(await taker.fetchTrades(symbol, undefined, 100, { until })), expected);
});

test("a reused id selects the latest order", async (context) => {
  const [[maker, taker], symbol] = [await openPair(context), getSymbol(2)];
  await maker.createLimitSellOrder(symbol, 2, 1000);
  await taker.createMarketBuyOrder(symbol, 1, { clientOrderId: 7 });
  const stop = { clientOrderId: 7, stopLossPrice: 950, postOnly: false };
  const { timestamp } = await taker.createOrder(symbol, "limit", "sell", 1, 945, stop);
  await assert.rejects(taker.editOrder("7", symbol, "limit", "sell", 1, 940), ccxt.NotSupported);
  assertMembers((await taker.fetchOrders(symbol)).at(-1), { id: "7", status: "open", stopLossPrice: 950, timestamp });
  await taker.cancelOrderWithClientOrderId("7", symbol);
  assertMembers(await taker.fetchOrderWithClientOrderId("7", symbol), { status: "canceled", filled: 0 });
  await taker.createMarketBuyOrder(symbol, 0.5, { clientOrderId: 7 });
  assertMembers(await taker.fetchOrder("7"), { status: "closed", filled: 0.5 });
  await assert.rejects(taker.fetchOrder("7", getSymbol(3)), ccxt.InvalidOrder);
});

test("the events of one block decide between an order and a trigger order of one id", async (context) => {
  const { client, exchange } = await openFundedAccount(context);
  const market = client.getMarket(2);
  const makeOrder = (clientOrderId) => [
    market.makeOrder("buy", "900", "1", { clientOrderId }),
    { type: "cancel_order", clientOrderId },
  ];
  const makeTrigger = (clientOrderId) => [
    market.makeTriggerOrder("stop_loss", "buy", "1100", { clientOrderId, quantity: "2", isReduceOnly: false }),
    { type: "cancel_trigger_order", clientOrderId },
  ];
  await client.executeActions(...makeOrder(1n), ...makeTrigger(1n), ...makeTrigger(2n), ...makeOrder(2n));
  assert.deepEqual([(await exchange.fetchOrder("1")).amount, (await exchange.fetchOrder("2")).amount], [2, 1]);
});

test("an edit reports its fills, and the history its new amount", async (context) => {
  const [[maker, taker], symbol] = [await openPair(context), getSymbol(3)];
  await maker.createLimitSellOrder(symbol, 5, 1002, { clientOrderId: 1 });
  await maker.editOrderWithClientOrderId(1, symbol, "limit", "sell", 2, 1002);
  assertMembers((await maker.fetchOrders(symbol))[0], { amount: 2, remaining: 2 });
  const reduced = await maker.createLimitSellOrder(symbol, 5, 1010);
  await maker.editOrder(reduced.id, symbol, "limit", "sell", 3, 1010);
  await maker.cancelOrder(reduced.id, symbol);
  assertMembers((await maker.fetchOrders(symbol))[1], { status: "canceled", amount: 3, remaining: 3 });
  await maker.createLimitSellOrder(symbol, 1, 1000);
  const { id } = await taker.createLimitBuyOrder(symbol, 3, 1000);
  const edited = await taker.editOrder(id, symbol, "limit", "buy", 3, 1002);
  assertMembers(edited, { status: "closed", filled: 3, cost: 3004 });
  assert.equal(edited.average.toFixed(3), "1001.333");
  assertMembers(edited.trades[0], { amount: 2, price: 1002 });
  while ((await maker.fetchOrder("1")).status === "open") await maker.sleep(50);
  assertMembers((await maker.fetchClosedOrders(symbol))[0], { amount: 2, filled: 2, remaining: 0 });
});

test("another instance dates open orders, and cancels only in the given market", async (context) => {
  const [exchange, symbol, otherSymbol] = [await openFundedExchange(context), getSymbol(4), getSymbol(5)];
  const { timestamp } = await exchange.createLimitBuyOrder(symbol, 1, 990, { clientOrderId: 7 });
  const stop = await exchange.createTriggerOrder(symbol, "market", "buy", 1, undefined, 1100);
  const other = openExchange(context, { privateKey: exchange.privateKey });
  for (const instance of [exchange, other]) {
    instance.options.settings = { ...instance.options.settings, failoverTimeoutMs: 15_000 };
    for (const id of ["7", stop.id]) await assert.rejects(instance.cancelOrder(id, otherSymbol), ccxt.InvalidOrder);
  }
  assert.equal((await other.fetchOrder("7")).timestamp, timestamp);
  const listOpenIds = async (since) => listIds(await other.fetchOpenOrders(symbol, since, null, { trigger: false }));
  assert.deepEqual([await listOpenIds(timestamp), await listOpenIds(timestamp + 1)], [["7"], []]);
  assert.deepEqual(listIds(await other.fetchOpenOrders(symbol, timestamp)), [stop.id, "7"]);
  assert.deepEqual(listIds(await exchange.fetchOpenOrders(symbol, timestamp)), ["7", stop.id]);

  await exchange.editOrder("7", symbol, "limit", "buy", 1, 991);
  assertMembers(await other.cancelOrder("7", symbol), { status: "canceled", price: 991 });
  await other.createLimitBuyOrder(otherSymbol, 1, 990, { clientOrderId: 7 });
  await assert.rejects(exchange.cancelOrder("7", symbol), ccxt.InvalidOrder);
  context.mock.method(globalThis, "fetch", () => Promise.reject(new Error("a cancel needs no successful query")));
  assertMembers(await other.cancelOrder("7", otherSymbol), { status: "canceled" });
  assertMembers(await exchange.cancelOrder(stop.id, symbol), { status: "canceled" });
});

test("every method refuses an unknown parameter, and takes null as absent", async (context) => {
  const [exchange, symbol] = [await openFundedExchange(context), getSymbol(5)];
  const { id } = await exchange.createLimitBuyOrder(symbol, 1, 990);
  const queries = {
    ...Object.fromEntries(
      ["Trades", "MyTrades", "OpenOrders", "Orders", "ClosedOrders", "FundingHistory"].map((name) => [
        `fetch${name}`,
        [symbol, null, null],
      ]),
    ),
    ...{ fetchMarkets: [], fetchBalance: [], fetchPositions: [null], fetchTickers: [null], fetchTicker: [symbol] },
    ...{ fetchFundingRate: [symbol], fetchOrderBook: [symbol, null], fetchOHLCV: [symbol, null, null, null] },
    ...{ fetchOrder: [id, null], fetchLedger: [null, null, null] },
  };
  const requests = {
    ...{ createOrder: [symbol, "limit", "buy", 1, 990], editOrder: [id, symbol, "limit", "buy", 1, 991] },
    ...{ cancelOrder: [id, symbol], cancelAllOrders: [symbol], cancelAllOrdersAfter: [1], setLeverage: [2, symbol] },
    withdraw: ["USD", 1, "0xab"],
  };
  for (const [method, values] of Object.entries({ ...queries, ...requests }))
    await assert.rejects(exchange[method](...values, { subaccount: 7 }), ccxt.NotSupported, method);
  for (const [method, values] of Object.entries(queries))
    assert.ok(await exchange[method](...values, { subaccount: null }), method);
  for (const [runCall, errorClass] of [
    [() => exchange.withdraw("USD", 1, "0xab", 12345), ccxt.NotSupported],
    [() => exchange.fetchLedger("BTC"), ccxt.BadRequest],
    [() => exchange.fetchOrderBook(symbol, 25), ccxt.BadRequest],
    [() => exchange.fetchMyTrades(symbol, "yesterday"), ccxt.BadRequest],
    [() => exchange.fetchOrders(symbol, undefined, 0), ccxt.BadRequest],
    [() => exchange.createLimitBuyOrder(symbol, 1, 990, { slippage: 0.1 }), ccxt.InvalidOrder],
    [() => exchange.createLimitBuyOrder(symbol, 1, 990, { postOnly: "false" }), ccxt.BadRequest],
    [() => exchange.createLimitBuyOrder(symbol, 1, 990, { triggerPrice: 900, stopPrice: 901 }), ccxt.InvalidOrder],
  ]) {
    await assert.rejects(runCall, errorClass, String(runCall));
  }
  assert.deepEqual(listIds(await exchange.fetchOpenOrders(null, null, null, null)), [id]);
  for (const config of [
    { httpProxy: "http://127.0.0.1:1" },
    { socks_proxy: "socks://127.0.0.1:1" },
    { number: String },
  ])
    await assert.rejects(openExchange(context, config).fetchMarkets(), ccxt.NotSupported);
});

test("positions have their margins, and include the isolated ones", async (context) => {
  const [maker, { client, exchange }] = [await openFundedExchange(context), await openFundedAccount(context)];
  const symbol = getSymbol(6);
  await maker.createLimitSellOrder(symbol, 3, 1000);
  await client.openIsolatedPosition(6, "buy", "2", { margin: "500" });
  await exchange.setLeverage(4, symbol);
  await assert.rejects(exchange.closePosition(symbol), ccxt.NotSupported);
  await exchange.createMarketBuyOrder(symbol, 1);
  const [cross, isolated] = await exchange.fetchPositions();
  assertMembers(cross, { marginMode: "cross", leverage: 4, initialMargin: 250, maintenanceMargin: 50, percentage: 0 });
  assertMembers(isolated, { symbol, marginMode: "isolated", contracts: 2, maintenanceMargin: 100 });
  assert.ok(isolated.collateral > 490 && isolated.collateral < 500, `collateral is ${isolated.collateral}`);
  assert.deepEqual(await exchange.fetchPositions([getSymbol(7)]), []);
  assert.equal(exchange.market(symbol).limits.cost.min, 0);
});

test("a call uses the credentials that were assigned when it started", async (context) => {
  const [[first, second], symbol] = [await openPair(context), getSymbol(7)];
  const exchange = openExchange(context);
  await exchange.loadMarkets();
  const orders = [first, second].map(({ privateKey }) => {
    exchange.privateKey = privateKey;
    return exchange.createLimitBuyOrder(symbol, 1, 990);
  });
  const ids = listIds(await Promise.all(orders));
  assert.deepEqual(
    [listIds(await first.fetchOpenOrders()), listIds(await second.fetchOpenOrders())],
    [[ids[0]], [ids[1]]],
  );
});

test("timeout ends a call, and a failed load of the markets affects no later one", async (context) => {
  const [exchange, symbol] = [await openFundedExchange(context), getSymbol(7)];
  const { id } = await exchange.createLimitBuyOrder(symbol, 1, 990);
  const newExchange = openExchange(context, { timeout: 500 });
  const { mock } = context.mock.method(
    globalThis,
    "fetch",
    (_, { signal }) => new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason))),
  );
  exchange.timeout = 500;
  await assert.rejects(exchange.loadMarkets(true), ccxt.ExchangeNotAvailable);
  await assert.rejects(newExchange.loadMarkets(), ccxt.ExchangeNotAvailable);
  mock.restore();
  [exchange.timeout, newExchange.timeout] = [30_000, 30_000];
  assertMembers(await exchange.cancelOrder(id, symbol), { status: "canceled" });
  assertMembers(await newExchange.fetchTicker(symbol), { symbol });
});

test("a listed market takes no earlier symbol, and works in every instance", async (context) => {
  const trader = await openFundedExchange(context);
  const [reporter, sharer] = [0, 1].map(() => openExchange(context, { privateKey: trader.privateKey }));
  await reporter.loadMarkets();
  await applyChange({ add_markets: [{ symbol: "M0", max_open_interest: 100_000_000 }] });
  while (!(await trader.loadMarkets(true), trader.ids.includes("M0"))) await trader.sleep(50);
  assert.equal(trader.market(getSymbol(0)).id, "M0-PERP");
  const { symbol } = trader.market("M0");
  assert.equal(symbol, `M0-${trader.ids.length - 1}/USD:USD`);
  await trader.createLimitBuyOrder(symbol, 1, 900);
  while ((await reporter.fetchOrders()).length === 0) await reporter.sleep(50);
  assertMembers((await reporter.fetchOrders())[0], { symbol });
  sharer.setMarketsFromExchange(trader);
  await trader.close();
  for (const exchange of [trader, sharer]) await exchange.cancelAllOrders(symbol);
  assert.deepEqual(await sharer.fetchOpenOrders(), []);
});
