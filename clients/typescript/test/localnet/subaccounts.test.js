import assert from "node:assert/strict";
import { test } from "node:test";
import {
  checkResult,
  ClientClosedError,
  deriveSubaccountKey,
  FIRST_ISOLATED_SUBACCOUNT,
  InvalidInputError,
  Key,
  UnfilledOrderError,
} from "../../dist/index.js";
import { endpoints, openClient, openFundedClient, startProxy } from "./support.js";

test("a transfer creates its recipient only when told to", async (context) => {
  const [sender, recipient] = [await openFundedClient(context), (await Key.generateRandom()).publicKey];
  const transfer = async (type) => checkResult(await sender.executeActions({ type, recipient, amount: 10n ** 8n }));
  await assert.rejects(transfer("transfer"), { reason: "unknown_recipient" });
  assert.equal(await sender.fetchAccount(recipient), null);
  await transfer("transfer_and_create_account");
  const { collateral } = await sender.fetchAccount(recipient);
  await transfer("transfer");
  assert.equal((await sender.fetchAccount(recipient)).collateral, collateral + 10n ** 8n);
});

test("the parent funds, controls and lists a subaccount", async (context) => {
  const parent = await openFundedClient(context);
  const subaccount = parent.openSubaccount(258);
  checkResult(await parent.executeActions({ type: "transfer", recipient: subaccount.owner, amount: 10n ** 9n }));
  assert.deepEqual((await parent.fetchAccount()).subaccounts, [258]);
  checkResult(await subaccount.executeActions(subaccount.getMarket(0).makeOrder("buy", "900", "1")));
  const account = await subaccount.fetchAccount();
  assert.deepEqual([account.openOrderCount, account.subaccounts], [1, []]);
  checkResult(await subaccount.executeActions({ type: "cancel_all" }));
  assert.throws(() => parent.openSubaccount(5096), InvalidInputError);
  assert.throws(() => subaccount.openSubaccount(1), InvalidInputError);
  await assert.rejects(subaccount.closeIsolatedPosition(0), InvalidInputError);
  parent.close();
  await assert.rejects(subaccount.fetchAccount(), ClientClosedError);
});

test("an isolated position takes its margin, and returns what is left of it", async (context) => {
  const [maker, trader] = [await openFundedClient(context), await openFundedClient(context)];
  const market = maker.getMarket(5);
  const { collateral } = await trader.fetchAccount();
  await assert.rejects(trader.openIsolatedPosition(market, "buy", "1", { margin: "200" }), UnfilledOrderError);
  assert.equal((await trader.fetchAccount()).collateral, collateral - 1_000_000n);

  await maker.executeActions(market.makeOrder("sell", "1001", "1"), market.makeOrder("buy", "999", "1"));
  const exits = [market.makeExit("stop_loss", "950")];
  await trader.openIsolatedPosition(market, "buy", "1", { margin: "200", exits });
  const account = await trader.fetchAccount(
    deriveSubaccountKey(trader.owner, FIRST_ISOLATED_SUBACCOUNT + market.index),
  );
  assert.deepEqual([account.positions[0].size, account.triggerOrders.length], [10_000n, 1]);
  await assert.rejects(trader.closePosition(market), /closeIsolatedPosition/);
  await assert.rejects(trader.openIsolatedPosition(market, "buy", "1", { margin: "1", exits: exits[0] }), /exits/);
  assert.equal((await trader.closeIsolatedPosition(market)).filledQuantity, 10_000n);
  assert.equal((await trader.fetchAccount()).collateral, collateral - 1_000_000n - 2_800_000n);
  assert.equal(await trader.closeIsolatedPosition(market), null);
});

test("a subaccount's client accepts no state below its parent's verified height", async (context) => {
  let oldFrame;
  const proxyUrl = await startProxy(context, (frame) =>
    frame.type === "state" && frame.query.type === "markets" ? (oldFrame ??= frame) : frame,
  );
  const options = { endpoints: [proxyUrl, ...endpoints.slice(1)], maxProofAgeMs: Infinity };
  const parent = await openFundedClient(context, options);
  await openClient(context, { ...options, endpoints: [proxyUrl] }).fetchMarket(0);
  const { height } = await parent.executeActions({ type: "cancel_all" });
  assert.ok((await parent.openSubaccount(1).fetchMarket(0)).height >= height);
});

test("a query and an expired order name a slow local clock", async (context) => {
  const client = await openFundedClient(context, { queryTimeoutMs: 5000 });
  const readTimeMs = Date.now;
  context.mock.method(Date, "now", () => readTimeMs() - 600_000);
  const order = client.getMarket(0).makeOrder("buy", "990", "1");
  for (const answer of [() => client.fetchMarket(0), () => client.executeActions(order)])
    await assert.rejects(answer, /the local clock is \d+ ms behind/);
});
