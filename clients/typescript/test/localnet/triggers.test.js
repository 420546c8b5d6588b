import assert from "node:assert/strict";
import { test } from "node:test";
import { attachExits, checkResult, InvalidInputError, Key } from "../../dist/index.js";
import { collectRows, openClient, openFundedClient, readEvents, readLocalnetFile } from "./support.js";

test("a stop-loss closes its position, and the take-profit ends with it", async (context) => {
  const [maker, trader] = [await openFundedClient(context), await openFundedClient(context)];
  const market = maker.getMarket(7);
  await maker.executeActions(market.makeOrder("sell", "1000", "5"), market.makeOrder("buy", "994", "5"));
  const exits = [market.makeExit("stop_loss", "996"), market.makeExit("take_profit", "1100", { limitPrice: "1099" })];
  await trader.executeMarketOrder(market, "buy", "2", { exits });
  const standalone = market.makeTriggerOrder("stop_loss", "sell", "900");
  checkResult(await trader.executeActions(standalone));
  const { triggerOrders } = await trader.fetchAccount();
  const quantities = Object.fromEntries(triggerOrders.map((order) => [order.triggerPrice, order.quantity]));
  assert.deepEqual(quantities, { 90_000: null, 99_600: 20_000n, 110_000: 20_000n });
  const waiting = await trader.fetchOrderStatus(standalone.clientOrderId);
  assert.deepEqual([waiting.status, waiting.price], ["waiting", 90_000]);
  checkResult(await trader.executeActions({ type: "cancel_trigger_order", clientOrderId: standalone.clientOrderId }));
  assert.equal((await trader.fetchOrderStatus(standalone.clientOrderId)).status, "cancelled");

  const stream = await trader.openAccountStream();
  for (const index of [0, 1, 2]) {
    const oracle = openClient(context, { key: await Key.parseFile(readLocalnetFile(`keys/oracle-${index}.key`)) });
    const prices = [{ market: market.index, price: 99_500 }];
    checkResult(
      await oracle.executeActions({ type: "update_oracle_prices", publishTimeMs: BigInt(Date.now()), prices }),
    );
  }
  assert.equal((await readEvents(stream, 1)).events[0].type, "trigger_order_fired");
  const account = await trader.fetchAccount();
  assert.deepEqual([account.positions, account.triggerOrders], [[], []]);
  const history = await collectRows(trader.iterateTriggerHistory());
  const statuses = Object.fromEntries(history.map(({ order, status }) => [order.triggerPrice, status]));
  assert.deepEqual(statuses, { 90_000: "cancelled", 99_600: "fired", 110_000: "cancelled" });
  assert.equal((await trader.iterateOrderHistory().next()).value.trigger.kind, "stop_loss");

  const entry = market.makeOrder("buy", "990", "1");
  assert.throws(() => attachExits(entry, exits[0], exits[0]), InvalidInputError);
  const misspelledExit = market.makeExit("stop_loss", "980", { limit: "979" });
  await assert.rejects(trader.executeActions(attachExits(entry, misspelledExit)), InvalidInputError);
});

test("the withdrawal stream starts with the first withdrawal and resumes at its cursor", async (context) => {
  const client = await openFundedClient(context);
  const destination = new TextEncoder().encode("account 17");
  const withdrawAmount = (amount) => client.executeActions({ type: "withdraw_to", amount, destination });
  const { withdrawalId } = await withdrawAmount(5n).then(async () => (await client.iterateLedger().next()).value);
  const first = await readEvents(await client.openWithdrawalStream(), Number(withdrawalId));
  await withdrawAmount(6n);
  const second = await readEvents(await client.openWithdrawalStream({ cursor: first.cursor }), 1);
  assert.equal(first.events[0].withdrawalId, 1n);
  assert.deepEqual(
    [first.events.at(-1), ...second.events].map((event) => [event.withdrawalId, event.amount, event.destination]),
    [
      [withdrawalId, 5n, destination],
      [withdrawalId + 1n, 6n, destination],
    ],
  );
});
