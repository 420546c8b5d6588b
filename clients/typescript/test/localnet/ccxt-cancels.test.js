/** A cancel of the ccxt class depends on no setting, and on a query only for an order whose market is unknown. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import ccxt from "ccxt";
import { Client, RequestFailedError } from "../../dist/index.js";
import { assertMembers, openExchange, openFundedAccount, openFundedExchange, options } from "./ccxt-support.js";
import { endpoints, openClient, startProxy } from "./support.js";

const [SYMBOL, OTHER_SYMBOL] = ["M0/USD:USD", "M1/USD:USD"];

/** Returns an instance with the resting order "7", whose submissions are lost until `restoreSubmissions`. */
async function openInterruptedExchange(context) {
  let isLosingSubmissions = false;
  const acceptFrame = (frame) => !(isLosingSubmissions && frame.type.startsWith("submit"));
  const url = await startProxy(context, (frame) => frame, acceptFrame);
  const { privateKey } = await openFundedExchange(context);
  const settings = { ...options.settings, queryTimeoutMs: 30_000 };
  const exchange = openExchange(context, { privateKey, options: { ...options, settings, endpoints: [url] } });
  await exchange.createLimitBuyOrder(SYMBOL, 1, 900, { clientOrderId: 7 });
  await exchange.createTriggerOrder(SYMBOL, "market", "buy", 1, undefined, 1500, { clientOrderId: 8 });
  [exchange.timeout, isLosingSubmissions] = [50, true];
  return { exchange, restoreSubmissions: () => (isLosingSubmissions = false) };
}

async function assertOpenIdsAfterOrder(exchange, expectedIds) {
  exchange.timeout = 30_000;
  await exchange.createLimitBuyOrder(SYMBOL, 1, 890, { clientOrderId: 9 });
  assert.deepEqual((await exchange.fetchOpenOrders()).map(({ id }) => id).sort(), expectedIds);
}

test("an undecided cancel outlasts a change of the settings and of the credentials", async (context) => {
  const { exchange, restoreSubmissions } = await openInterruptedExchange(context);
  await assert.rejects(exchange.cancelOrder("7"), ccxt.RequestTimeout);
  const { privateKey } = exchange;
  Object.assign(exchange, { timeout: 20_000, privateKey: undefined });
  await exchange.fetchTicker(SYMBOL);
  exchange.privateKey = `0x${privateKey}`;
  exchange.options.endpoints = endpoints;
  restoreSubmissions();
  await assertOpenIdsAfterOrder(exchange, ["8", "9"]);
});

test("undecided cancels remove an edited order and a trigger order", async (context) => {
  const { exchange, restoreSubmissions } = await openInterruptedExchange(context);
  await assert.rejects(exchange.editOrder("7", SYMBOL, "limit", "buy", 1, 901), ccxt.RequestTimeout);
  for (const id of ["7", "8"]) await assert.rejects(exchange.cancelOrder(id, SYMBOL), ccxt.RequestTimeout);
  restoreSubmissions();
  await assertOpenIdsAfterOrder(exchange, ["9"]);
});

test("while queries fail, a cancel needs no symbol, or the one in which the instance has seen its order", async (context) => {
  const exchange = await openFundedExchange(context);
  const other = openExchange(context, { privateKey: exchange.privateKey });
  await exchange.createLimitBuyOrder(OTHER_SYMBOL, 1, 900, { clientOrderId: 7 });
  await exchange.cancelOrder("7");
  await other.createLimitBuyOrder(SYMBOL, 1, 900, { clientOrderId: 10 });
  await exchange.fetchOpenOrders();
  await exchange.createLimitBuyOrder(SYMBOL, 1, 900, { clientOrderId: 9 });
  for (const clientOrderId of [7, 8]) await other.createLimitBuyOrder(SYMBOL, 1, 900, { clientOrderId });
  exchange.options.settings = { ...options.settings, queryTimeoutMs: 100 };
  context.mock.method(globalThis, "fetch", () => Promise.reject(new Error("queries are unavailable")));
  for (const id of ["7", "8"]) await assert.rejects(exchange.cancelOrder(id, SYMBOL), /omit the symbol/);
  await assert.rejects(exchange.cancelOrder("9", OTHER_SYMBOL), ccxt.ExchangeNotAvailable);
  for (const id of ["7", "8"]) assertMembers(await exchange.cancelOrder(id), { status: "canceled" });
  for (const id of ["9", "10"]) assertMembers(await exchange.cancelOrder(id, SYMBOL), { status: "canceled" });
});

test("a void cancel of an ended order still cancels the trigger order with its id", async (context) => {
  const exchange = await openFundedExchange(context);
  const other = openExchange(context, { privateKey: exchange.privateKey });
  await exchange.createLimitBuyOrder(SYMBOL, 1, 900, { clientOrderId: 7 });
  await other.cancelOrder("7");
  await other.createTriggerOrder(SYMBOL, "market", "buy", 1, undefined, 1500, { clientOrderId: 7 });
  const { executeActions } = Client.prototype;
  const error = new RequestFailedError("it lacked allowance, and its cancels name no open order or trade key");
  context.mock.method(Client.prototype, "executeActions", function (action) {
    return action.type === "cancel_order" ? Promise.reject(error) : executeActions.call(this, action);
  });
  assertMembers(await exchange.cancelOrder("7"), { status: "canceled" });
  assert.deepEqual(await other.fetchOpenOrders(), []);
});

test("a slow lookup does not permit a cancel in another market", async (context) => {
  const other = await openFundedExchange(context);
  await other.createLimitBuyOrder(SYMBOL, 1, 900, { clientOrderId: 7 });
  await other.createTriggerOrder(SYMBOL, "market", "buy", 1, undefined, 1500, { clientOrderId: 8 });
  const exchange = openExchange(context, { privateKey: other.privateKey });
  await exchange.loadMarkets();
  exchange.options.settings = { ...options.settings, failoverTimeoutMs: 3000 };
  const fetchAtOnce = fetch;
  context.mock.method(globalThis, "fetch", async (url, init) => {
    if (/\/orders\/\d|include_orders=true/.test(url)) await setTimeout(1100);
    return fetchAtOnce(url, init);
  });
  await Promise.all(["7", "8"].map((id) => assert.rejects(exchange.cancelOrder(id, OTHER_SYMBOL), ccxt.InvalidOrder)));
  assert.equal((await other.fetchOpenOrders()).length, 2);
});

test("a false status does not permit a cancel in another market", async (context) => {
  const other = await openFundedExchange(context);
  await other.createLimitBuyOrder(SYMBOL, 1, 900, { clientOrderId: 7 });
  const fetchOriginal = fetch;
  const mock = context.mock.method(globalThis, "fetch");
  await other.createLimitBuyOrder(OTHER_SYMBOL, 1, 900, { clientOrderId: 8 });
  let falseProofCount = 0;
  for (const replaceStatus of [
    () => Response.json({ code: "not_found", message: "" }, { status: 404 }),
    async (response, url) =>
      url.includes("/proofs/") ? response : Response.json({ ...(await response.json()), market: 1 }),
    (response, url) => (falseProofCount++ === 0 ? fetchOriginal(url.replace("/orders/7", "/orders/8")) : response),
  ]) {
    mock.mock.mockImplementation(async (url, init) => {
      const response = await fetchOriginal(url, init);
      return url.includes("/orders/7") ? replaceStatus(response, url) : response;
    });
    const exchange = openExchange(context, { privateKey: other.privateKey });
    await assert.rejects(exchange.cancelOrder("7", OTHER_SYMBOL), ccxt.InvalidOrder);
  }
  const exchange = openExchange(context, { privateKey: other.privateKey });
  assertMembers(await exchange.cancelOrder("7", SYMBOL), { status: "canceled" });
});

test("concurrent cancels of unseen orders share one download of all orders, only after not_found", async (context) => {
  const other = await openFundedExchange(context);
  for (const clientOrderId of [1, 2, 3]) await other.createLimitBuyOrder(SYMBOL, 1, 900, { clientOrderId });
  await other.createTriggerOrder(SYMBOL, "market", "buy", 1, undefined, 1500, { clientOrderId: 4 });
  const exchange = openExchange(context, { privateKey: other.privateKey });
  await exchange.loadMarkets();
  const { fetchAccount, fetchOpenOrders } = Client.prototype;
  const downloadMock = context.mock.method(Client.prototype, "fetchOpenOrders");
  const orders = await Promise.all(["1", "2", "3", "4"].map((id) => exchange.cancelOrder(id, SYMBOL)));
  for (const order of orders) assertMembers(order, { status: "canceled" });
  assert.equal(downloadMock.mock.callCount(), 0);

  // The download stays in progress until each cancel has fetched the account, which is its preceding query.
  const absentIds = ["5", "6", "7"];
  let accountCount = 0;
  context.mock.method(Client.prototype, "fetchAccount", function () {
    return fetchAccount.call(this).finally(() => accountCount++);
  });
  downloadMock.mock.mockImplementation(async function () {
    while (accountCount < absentIds.length) await setTimeout(10);
    return fetchOpenOrders.call(this);
  });
  await Promise.all(absentIds.map((id) => assert.rejects(exchange.cancelOrder(id, SYMBOL), ccxt.OrderNotFound)));
  assert.equal(downloadMock.mock.callCount(), 1);
  await assert.rejects(exchange.cancelOrder("8", SYMBOL), ccxt.OrderNotFound);
  assert.equal(downloadMock.mock.callCount(), 2);
});

test("a false endpoint hides no new order from the symbol check", async (context) => {
  const other = await openFundedExchange(context);
  const exchange = openExchange(context, { privateKey: other.privateKey });
  await exchange.loadMarkets();
  const { fetchAccount, fetchOpenOrders } = Client.prototype;
  const fetchOriginal = fetch;
  context.mock.method(globalThis, "fetch", async (url, init) =>
    url.includes("/orders/7")
      ? Response.json({ code: "not_found", message: "" }, { status: 404 })
      : fetchOriginal(url, init),
  );
  // The download for the cancel of order 6 predates order 7, and ends after the second cancel has fetched the account.
  let [hasOldOrders, hasNewAccount] = [false, false];
  context.mock.method(Client.prototype, "fetchOpenOrders", async function () {
    const openOrders = await fetchOpenOrders.call(this);
    hasOldOrders = true;
    while (!hasNewAccount) await setTimeout(10);
    return openOrders;
  });
  const firstCancel = exchange.cancelOrder("6", SYMBOL).catch(() => (hasOldOrders = true));
  while (!hasOldOrders) await setTimeout(10);
  await other.createLimitBuyOrder(SYMBOL, 1, 900, { clientOrderId: 7 });
  context.mock.method(Client.prototype, "fetchAccount", function () {
    return fetchAccount.call(this).finally(() => (hasNewAccount = true));
  });
  const outcome = await exchange.cancelOrder("7", OTHER_SYMBOL).catch((error) => error);
  hasNewAccount = true;
  await firstCancel;
  await context.test("the cancel is refused", { todo: "a known issue: a shared download can predate the call" }, () =>
    assert.ok(outcome instanceof ccxt.InvalidOrder),
  );
});

test("a rejected duplicate id does not permit a cancel in its market", async (context) => {
  const exchange = await openFundedExchange(context);
  exchange.options.settings = { ...options.settings, failoverTimeoutMs: 30_000 };
  await exchange.createTriggerOrder(SYMBOL, "market", "buy", 1, undefined, 1500, { clientOrderId: 7 });
  await assert.rejects(exchange.createLimitBuyOrder(OTHER_SYMBOL, 1, 900, { clientOrderId: 7 }));
  await assert.rejects(exchange.cancelOrder("7", OTHER_SYMBOL), ccxt.InvalidOrder);
  assertMembers(await exchange.cancelOrder("7", SYMBOL), { status: "canceled" });
});

test("a cancel works after a change of the timeout with a trusted epoch id", async (context) => {
  const { privateKey } = await openFundedExchange(context);
  const page = await (await fetch(`${endpoints[0]}/v1/epochs`)).json();
  const settings = { ...options.settings, trustedEpochId: page.history_id ?? page.epoch_id };
  assert.ok(settings.trustedEpochId);
  const exchange = openExchange(context, { privateKey, options: { ...options, settings } });
  const { id } = await exchange.createLimitBuyOrder(SYMBOL, 1, 900);
  exchange.timeout = 20_000;
  assertMembers(await exchange.cancelOrder(id), { status: "canceled" });
  exchange.options.settings = { ...settings, trustedEpochId: "invalid" };
  await assert.rejects(exchange.fetchBalance(), /trustedEpochId must have 64/);
});

test("an endpoint that is removed from the options gets no further order", async (context) => {
  let submissionCount = 0;
  const countFrame = (frame) => ((submissionCount += frame.type.startsWith("submit")), true);
  const url = await startProxy(context, (frame) => frame, countFrame);
  const { privateKey } = await openFundedExchange(context);
  const exchange = openExchange(context, { privateKey, options: { ...options, endpoints: [url] } });
  await exchange.createLimitBuyOrder(SYMBOL, 1, 900);
  [exchange.options.endpoints, submissionCount] = [endpoints, 0];
  await exchange.createLimitBuyOrder(SYMBOL, 1, 900);
  assert.equal(submissionCount, 0);
});

test("lookups, cancels of trigger orders and closes see a commit that a lagging endpoint lacks", async (context) => {
  const [{ client, exchange: writer }, maker] = [await openFundedAccount(context), await openFundedExchange(context)];
  let [savedFrame, isLagging] = [undefined, false];
  const url = await startProxy(context, (frame, queryUrl) => {
    if (!queryUrl?.includes("/proofs/accounts/")) return frame;
    if (!isLagging) return (savedFrame = frame);
    isLagging = false;
    return queryUrl.includes("latest=true") ? frame : savedFrame;
  });
  const settings = { ...options.settings, maxProofAgeMs: 3_600_000 };
  const exchange = openExchange(context, {
    privateKey: writer.privateKey,
    options: { ...options, settings, endpoints: [url] },
  });
  const reader = openClient(context, { ...settings, owner: client.owner, endpoints: [url] });
  const commitAfterQuery = async (runQuery, commitOrder) => {
    await runQuery();
    await commitOrder();
    isLagging = true;
  };
  const fetchBalance = () => exchange.fetchBalance();
  const placeTrigger = (clientOrderId) => () =>
    writer.createTriggerOrder(SYMBOL, "market", "buy", 1, undefined, 1500, { clientOrderId });

  await commitAfterQuery(() => reader.fetchAccount(), placeTrigger(1));
  assert.equal((await reader.fetchOrderStatus(1n))?.status, "waiting");
  await commitAfterQuery(fetchBalance, placeTrigger(2));
  assert.equal((await exchange.fetchOrder("2")).status, "open");
  await commitAfterQuery(fetchBalance, placeTrigger(3));
  await exchange.cancelAllOrders(undefined, { trigger: true });
  await assertOpenIdsAfterOrder(exchange, ["9"]);

  const symbol = "M5/USD:USD";
  await maker.createLimitSellOrder(symbol, 2, 1001);
  await maker.createLimitBuyOrder(symbol, 2, 999);
  await writer.createMarketBuyOrder(symbol, 1);
  await commitAfterQuery(fetchBalance, () => writer.createMarketBuyOrder(symbol, 1));
  assert.equal((await exchange.closePosition(symbol)).filled, 2);
});
