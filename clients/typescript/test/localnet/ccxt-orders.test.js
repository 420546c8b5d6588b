/** The quantities of ccxt's orders where the chain changes them, and the history of open orders. */

import assert from "node:assert/strict";
import { test } from "node:test";
import ccxt from "ccxt";
import { Converter } from "../../dist/ccxt/converter.js";
import { checkResult, Client, Key } from "../../dist/index.js";
import { assertMembers, openExchange, openFundedAccount, openFundedExchange, options } from "./ccxt-support.js";
import { endpoints, openClient, readLocalnetFile } from "./support.js";

async function publishPrice(context, market, price) {
  for (const index of [0, 1, 2]) {
    const oracle = openClient(context, { key: await Key.parseFile(readLocalnetFile(`keys/oracle-${index}.key`)) });
    const prices = [{ market, price: 100 * price }];
    checkResult(
      await oracle.executeActions({ type: "update_oracle_prices", publishTimeMs: BigInt(Date.now()), prices }),
    );
  }
}

/** Returns two instances, of which `trader` is long by 1 in `symbol`. */
async function openPosition(context, symbol) {
  const [maker, trader] = [await openFundedExchange(context), await openFundedExchange(context)];
  await maker.createLimitSellOrder(symbol, 1, 1000);
  await trader.createMarketBuyOrder(symbol, 1);
  return { maker, trader };
}

test("a stop-loss that is armed again is one order with all its fills", async (context) => {
  const symbol = "M0/USD:USD";
  const { maker, trader } = await openPosition(context, symbol);
  const stop = { stopLossPrice: 998, clientOrderId: 7 };
  const { timestamp } = await trader.createOrder(symbol, "market", "sell", 1, undefined, stop);
  async function fireStop(price, bidAmount, expected) {
    await maker.createLimitBuyOrder(symbol, bidAmount, price - 2);
    await publishPrice(context, 0, price);
    while (((await trader.fetchPositions())[0]?.contracts ?? 0) !== expected.remaining) await trader.sleep(50);
    for (const exchange of [trader, openExchange(context, { privateKey: trader.privateKey })]) {
      const lists = [await exchange.fetchOrders(symbol, timestamp), await exchange.fetchOrders(symbol)];
      lists.push(await exchange[expected.remaining ? "fetchOpenOrders" : "fetchClosedOrders"](symbol, timestamp));
      const orders = lists.flat().filter(({ id }) => id === "7");
      assert.equal(orders.length, lists.length);
      for (const order of [...orders, await exchange.fetchOrder("7")]) assertMembers(order, { amount: 1, ...expected });
    }
  }
  await fireStop(997, 0.5, { status: "open", filled: 0.5, remaining: 0.5, cost: 497.5 });
  assertMembers(await trader.fetchOrder("7"), { timestamp });
  await fireStop(995, 0.25, { status: "open", filled: 0.75, remaining: 0.25, cost: 745.75 });
  await fireStop(993, 0.25, { status: "closed", filled: 1, remaining: 0, cost: 993.5 });
  assertMembers(await trader.fetchOrder("7"), { triggerPrice: 994.99, reduceOnly: true });

  await trader.createTriggerOrder(symbol, "market", "buy", 2, undefined, 1100, { clientOrderId: 7 });
  assertMembers(await trader.fetchOrder("7"), { status: "open", amount: 2, filled: 0 });
});

test("a stop-loss that the chain splits is one order, and a reuse of its id and terms is another", async (context) => {
  const symbol = "M4/USD:USD";
  const [maker, { client, exchange }] = [await openFundedExchange(context), await openFundedAccount(context)];
  const key = await Key.generateRandom();
  checkResult(await client.executeActions({ type: "add_trade_key", tradeKey: key.publicKey }));
  const walletAddress = Buffer.from(client.owner).toString("hex");
  const bot = openExchange(context, { privateKey: JSON.parse(key.formatFile()).private_key, walletAddress });
  const placeStop = (amount) =>
    exchange.createOrder(symbol, "market", "sell", amount, undefined, { stopLossPrice: 998, clientOrderId: 7 });
  await maker.createLimitSellOrder(symbol, 3, 1000);
  await exchange.createMarketBuyOrder(symbol, 1);
  await placeStop(2);
  await bot.createMarketBuyOrder(symbol, 1);
  await maker.createLimitBuyOrder(symbol, 5, 996);
  await publishPrice(context, 4, 997);
  const waitForClose = async () => {
    while ((await exchange.fetchPositions()).length > 0) await exchange.sleep(50);
  };
  const listFills = async () =>
    (await exchange.fetchClosedOrders(symbol)).filter(({ id }) => id === "7").map(({ filled }) => filled);
  await waitForClose();
  assertMembers(await exchange.fetchOrder("7"), { status: "closed", amount: 2, filled: 2 });
  assert.deepEqual(await listFills(), [2]);

  await publishPrice(context, 4, 1000);
  await exchange.createMarketBuyOrder(symbol, 1);
  await placeStop(1);
  await publishPrice(context, 4, 997);
  await waitForClose();
  const restarted = openExchange(context, { privateKey: exchange.privateKey });
  assertMembers(await restarted.fetchOrder("7"), { status: "closed", amount: 1, filled: 1 });
  assert.deepEqual(await listFills(), [2, 1]);
});

test("a stop-limit that rests until the loss budget cancels it is one order", async (context) => {
  const symbol = "M7/USD:USD";
  const [maker, { client, exchange }] = [await openFundedExchange(context), await openFundedAccount(context)];
  const key = await Key.generateRandom();
  checkResult(await client.executeActions({ type: "add_trade_key", tradeKey: key.publicKey }));
  const walletAddress = Buffer.from(client.owner).toString("hex");
  const bot = openExchange(context, { privateKey: JSON.parse(key.formatFile()).private_key, walletAddress });
  await maker.createLimitSellOrder(symbol, 3, 1000);
  await exchange.createMarketBuyOrder(symbol, 1);
  await exchange.createOrder(symbol, "limit", "sell", 3, 980, { stopLossPrice: 998, clientOrderId: 7 });
  await bot.createMarketBuyOrder(symbol, 2);
  checkResult(await client.executeActions({ type: "set_trade_key_loss_limit", lossLimitPpm: 0 }));
  await publishPrice(context, 7, 997);
  await publishPrice(context, 7, 995);
  while ((await exchange.fetchOpenOrders(symbol, undefined, undefined, { trigger: false })).length === 0)
    await exchange.sleep(50);
  const monitor = openExchange(context, { privateKey: exchange.privateKey });
  await monitor.fetchOrders(symbol);
  await maker.createLimitBuyOrder(symbol, 3, 990);
  for (const instance of [exchange, monitor])
    while ((await instance.fetchPositions())[0].contracts > 2) await instance.sleep(50);
  assert.deepEqual(
    (await monitor.fetchOrders(symbol)).filter(({ id }) => id === "7").map(({ status }) => status),
    ["open"],
  );
  const restarted = openExchange(context, { privateKey: exchange.privateKey });
  assertMembers(await restarted.fetchOrder("7"), { status: "open", amount: 3, filled: 1, remaining: 2 });
  assert.equal((await restarted.fetchOrders(symbol)).filter(({ id }) => id === "7").length, 1);
});

test("a reduce-only order reports the quantity that rests", async (context) => {
  const symbol = "M1/USD:USD";
  const { trader } = await openPosition(context, symbol);
  const order = await trader.createLimitSellOrder(symbol, 5, 1010, { reduceOnly: true });
  for (const view of [order, await trader.fetchOrder(order.id)])
    assertMembers(view, { status: "open", amount: 1, remaining: 1, reduceOnly: true });
});

test("a fill without an order, such as a liquidation, has no order id", async (context) => {
  const { client, exchange } = await openFundedAccount(context);
  const [maker, taker] = [1n, 0n].map((orderId, id) => ({ account: { id }, orderId, clientOrderId: 0n, fee: 0n }));
  const fill = { tradeId: 1n, kind: "liquidation", market: 0, takerSide: "sell", price: 1, quantity: 1n, maker, taker };
  const converter = new Converter(exchange, client, "USD");
  assert.deepEqual(
    [0, 1].map((accountId) => converter.convertTrade(fill, 1n, accountId).order),
    ["0", undefined],
  );
});

test("one false endpoint changes no order's status", async (context) => {
  const symbol = "M1/USD:USD";
  const [maker, trader] = [await openFundedExchange(context), await openFundedExchange(context)];
  await maker.createLimitSellOrder(symbol, 1, 1000);
  await trader.createMarketBuyOrder(symbol, 1, { clientOrderId: 1 });
  await trader.createLimitBuyOrder(symbol, 1, 900, { clientOrderId: 2 });
  const [fetchOriginal, { mock }] = [fetch, context.mock.method(globalThis, "fetch")];
  const closing = { status: "filled", filled_quantity: 5000, resting_quantity: 0 };
  for (const falsifyStatus of [
    () => Response.json({ code: "not_found", message: "" }, { status: 404 }),
    (status) => Response.json({ ...status, ...closing }),
    (status) => Response.json({ ...status, status: "open", filled_quantity: 1, resting_quantity: 1 }),
  ]) {
    mock.mockImplementation(async (url, init) => {
      const response = await fetchOriginal(url, init);
      const isStatus = url.startsWith(`${endpoints[0]}/v1/accounts/`) && url.includes("/orders/");
      return isStatus ? falsifyStatus(await response.json()) : response;
    });
    const fetchOrder = (id) => openExchange(context, { privateKey: trader.privateKey }).fetchOrder(id);
    assertMembers(await fetchOrder("1"), { status: "closed", filled: 1 });
    assertMembers(await fetchOrder("2"), { status: "open", filled: 0, remaining: 1 });
    await assert.rejects(fetchOrder("3"), ccxt.OrderNotFound);
  }
  const single = { privateKey: trader.privateKey, options: { ...options, endpoints: [endpoints[1]] } };
  assertMembers((await openExchange(context, single).fetchOrder("1")).info, { status: "filled", isConfirmed: false });
  await assert.rejects(openExchange(context, single).fetchOrder("3"), ccxt.OrderNotFound);
});

test("no lookup reads a long trigger history to its end, and each has a timeout", async (context) => {
  const symbol = "M5/USD:USD";
  const [maker, { client, exchange }] = [await openFundedExchange(context), await openFundedAccount(context)];
  await maker.createLimitSellOrder(symbol, 1, 1000);
  await exchange.createMarketBuyOrder(symbol, 1);
  const endedCount = 1536;
  for (let count = 0; count < endedCount; count += 128) {
    const stops = Array.from({ length: 128 }, () => client.getMarket(5).makeTriggerOrder("stop_loss", "sell", "900"));
    const actions = stops.flatMap((stop) => [
      stop,
      { type: "cancel_trigger_order", clientOrderId: stop.clientOrderId },
    ]);
    checkResult(await client.executeActions(...actions));
  }
  await exchange.createOrder(symbol, "market", "sell", 1, undefined, { stopLossPrice: 998, clientOrderId: 7 });
  await maker.createLimitBuyOrder(symbol, 0.5, 995);
  await publishPrice(context, 5, 997);
  while ((await exchange.fetchPositions())[0].contracts !== 0.5) await exchange.sleep(50);

  const [fetchOriginal, triggerIds] = [fetch, new Set()];
  const { mock } = context.mock.method(globalThis, "fetch", async (url, init) => {
    const response = await fetchOriginal(url, init);
    if (url.includes("/trigger-history"))
      for (const { order } of (await response.clone().json()).trigger_orders ?? []) triggerIds.add(order.trigger_id);
    return response;
  });
  const restart = () => openExchange(context, { privateKey: exchange.privateKey });
  for (const order of [await restart().fetchOrder("7"), (await restart().fetchOrders(symbol)).at(-1)])
    assertMembers(order, { id: "7", status: "open", filled: 0.5 });
  await assert.rejects(restart().fetchOrder("8"), ccxt.OrderNotFound);
  assert.ok(triggerIds.size < endedCount, `${triggerIds.size} records were read`);

  let pageCount = 0;
  mock.mockImplementation(async (url, init) => {
    if (!url.includes("/order-history")) return fetchOriginal(url, init);
    await exchange.sleep(10);
    return Response.json({ orders: [], next_cursor: String(++pageCount) });
  });
  exchange.timeout = 2000;
  await assert.rejects(exchange.fetchClosedOrders(symbol), ccxt.NetworkError);
});

test("a stop-loss that fires or ends during fetchOrders is listed once", async (context) => {
  const symbol = "M6/USD:USD";
  const { maker, trader } = await openPosition(context, symbol);
  await trader.createOrder(symbol, "market", "sell", 1, undefined, { stopLossPrice: 998, clientOrderId: 7 });
  const fireStop = async (price, remaining) => {
    await maker.createLimitBuyOrder(symbol, remaining, price - 2);
    await publishPrice(context, 6, price);
    while (((await trader.fetchPositions())[0]?.contracts ?? 0) !== remaining) await trader.sleep(50);
  };
  const { iterateOrderHistory } = Client.prototype;
  const { mock } = context.mock.method(Client.prototype, "iterateOrderHistory", async function* (range) {
    await fireStop(997, 0.5);
    await fireStop(995, 0.25);
    yield* iterateOrderHistory.call(this, range);
  });
  const listStatuses = async () =>
    (await trader.fetchOrders(symbol)).filter(({ id }) => id === "7").map(({ status }) => status);
  assert.deepEqual(await listStatuses(), ["open"]);
  mock.mockImplementation(async function* (range) {
    await trader.cancelOrder("7");
    yield* iterateOrderHistory.call(this, range);
  });
  assert.deepEqual(await listStatuses(), ["canceled"]);
});

/** Returns a new instance of an account with one open order. `interceptHistory` precedes each order history query. */
async function openRestartedExchange(context, symbol, interceptHistory) {
  const exchange = await openFundedExchange(context);
  const order = await exchange.createLimitBuyOrder(symbol, 1, 900);
  const fetchOriginal = fetch;
  context.mock.method(globalThis, "fetch", async (url, init) => {
    return (url.includes("/order-history") && (await interceptHistory(url))) || fetchOriginal(url, init);
  });
  return { exchange, order, restarted: openExchange(context, { privateKey: exchange.privateKey }) };
}

test("a stalled search of the timestamps neither holds nor outdates the open orders", async (context) => {
  const symbol = "M2/USD:USD";
  let resumeHistory;
  const resumption = new Promise((resolve) => (resumeHistory = resolve));
  const { exchange, order, restarted } = await openRestartedExchange(context, symbol, () => resumption);
  const filteredOrders = restarted.fetchOpenOrders(symbol, order.timestamp);
  assertMembers((await restarted.fetchOpenOrders(symbol))[0], { id: order.id, timestamp: undefined });
  await exchange.cancelOrder(order.id);
  // The instance verifies a height after the cancel, and the delay exceeds the wait of the filtered call's first proof.
  while ((await restarted.fetchOpenOrders(symbol)).length > 0) await restarted.sleep(50);
  await restarted.sleep(1500);
  resumeHistory();
  assert.deepEqual(await filteredOrders, []);
});

test("the timestamp of an open order comes from the only endpoint that has it", async (context) => {
  const symbol = "M3/USD:USD";
  const refusal = { code: "history_unavailable", message: "pruned" };
  const refuseHistory = (url) => !url.startsWith(`${endpoints.at(-1)}/`) && Response.json(refusal, { status: 410 });
  const { order, restarted } = await openRestartedExchange(context, symbol, refuseHistory);
  assertMembers((await restarted.fetchOpenOrders(symbol, 1))[0], { id: order.id, timestamp: order.timestamp });
});
