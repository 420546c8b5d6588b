import assert from "node:assert/strict";
import { test } from "node:test";
import { RequestFailedError } from "../../dist/index.js";
import { openFundedClient, readEvents, validators } from "./support.js";

test("the status of a closed order needs no poll of a quorum during a halt", async (context) => {
  const client = await openFundedClient(context);
  const order = client.getMarket(0).makeOrder("buy", "990", "0.1");
  await client.executeActions(order, { type: "cancel_all" });
  const { mock } = context.mock.method(globalThis, "fetch");
  assert.equal((await client.fetchOrderStatus(order.clientOrderId)).status, "cancelled");
  const polls = mock.calls.map((call) => String(call.arguments[0])).filter((url) => url.includes("latest=true"));
  assert.deepEqual(new Set(polls.map((url) => url.includes("allow_stalled=true"))), new Set([true]));
  await context.test("nor does the status itself need a quorum", { todo: "a known issue" }, () => {
    const urls = mock.calls.map((call) => String(call.arguments[0])).filter((url) => url.includes("/orders/"));
    assert.deepEqual(new Set(urls.map((url) => url.includes("allow_stalled=true"))), new Set([true]));
  });
});

for (const signal of ["SIGSTOP", "SIGKILL"]) {
  test(`outcomes, the stream and the state agree after ${signal} of the endpoint in use`, async (context) => {
    const client = await openFundedClient(context);
    const placeOrder = () => client.executeActions(client.getMarket(0).makeOrder("buy", "990", "0.1"));
    const requests = [await placeOrder()];
    const stream = await client.openAccountStream();
    await stream.next();
    for (let index = 0; index < 40; index++) {
      requests.push(placeOrder().catch((error) => assert.ok(error instanceof RequestFailedError, error)));
      if (index === 20) process.kill(validators[0].pid, signal);
      await new Promise((resolve) => setTimeout(resolve, 2));
    }
    if (signal === "SIGSTOP") context.after(() => process.kill(validators[0].pid, "SIGCONT"));
    const results = await Promise.all([...requests, placeOrder()]);
    const orderIds = results.filter(Boolean).map(({ events }) => events[0].orderId);
    assert.deepEqual(
      orderIds,
      orderIds.toSorted((first, second) => Number(first - second)),
    );
    assert.deepEqual(new Set((await client.fetchOpenOrders()).orders.map(({ orderId }) => orderId)), new Set(orderIds));
    const expectedEvents = results
      .filter(Boolean)
      .slice(1)
      .flatMap(({ events }) => events.slice(0, -1));
    assert.deepEqual((await readEvents(stream, expectedEvents.length)).events, expectedEvents);
  });
}
