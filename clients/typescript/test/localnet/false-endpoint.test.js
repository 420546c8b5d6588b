import assert from "node:assert/strict";
import { test } from "node:test";
import { Endpoints } from "../../dist/network/endpoints.js";
import { endpoints, openClient, openFundedClient, readEvents, startProxy } from "./support.js";

/** Returns client options whose first endpoint applies `changeFrame` to the frames of `type`. */
async function addFalseEndpoint(context, type, changeFrame) {
  const change = context.mock.fn(changeFrame);
  const url = await startProxy(context, (frame) => (frame.type === type ? change(frame) : frame));
  return { url, options: { endpoints: [url, ...endpoints.slice(1)] }, mock: change.mock };
}

const FALSE_RESULTS = {
  withholds: () => null,
  forges: (frame) => ({ ...frame, pages: frame.pages.map((page) => ({ ...page, page: page.page.with(-1, 77) })) }),
  "reports as expired": ({ requestIds }) => ({ type: "expired", requestIds }),
  "reports as refused": ({ requestIds }) => ({
    type: "refused",
    requestIds,
    code: "malformed",
    retryAfterMs: 0,
    message: "",
  }),
};

for (const [name, changeFrame] of Object.entries(FALSE_RESULTS)) {
  test(`an order whose result an endpoint ${name} executes once`, async (context) => {
    const { options } = await addFalseEndpoint(context, "committed", changeFrame);
    const client = await openFundedClient(context, options);
    const { events } = await client.executeActions(client.getMarket(3).makeOrder("buy", "990", "1"));
    assert.equal(events.at(-1).previousNumber, 0n);
    assert.deepEqual(
      (await client.fetchOpenOrders()).orders.map((order) => order.orderId),
      [events[0].orderId],
    );
  });
}

test("an order that an endpoint reports as skipped is resent without a timeout, and executes once", async (context) => {
  const url = await startProxy(context, (frame) => {
    if (frame.type === "committed") return null;
    return frame.type === "accepted" ? { ...frame, type: "skipped" } : frame;
  });
  const client = await openFundedClient(context, { endpoints: [url, ...endpoints.slice(1)] });
  const { mock } = context.mock.method(Endpoints.prototype, "recordFailure");
  await client.executeActions(client.getMarket(3).makeOrder("buy", "990", "1"));
  assert.ok(mock.calls.some(({ arguments: [failedUrl, error] }) => failedUrl === url && /skipped/.test(error.message)));
  assert.equal((await client.fetchOpenOrders()).orders.length, 1);
});

test("a withheld result is unknown if no other endpoint exists", async (context) => {
  const { url } = await addFalseEndpoint(context, "committed", FALSE_RESULTS["reports as expired"]);
  const client = await openFundedClient(context, { endpoints: [url], orderLifetimeMs: 2000, outcomeTimeoutMs: 500 });
  await assert.rejects(client.executeActions(client.getMarket(3).makeOrder("buy", "990", "1")), {
    name: "OutcomeUnknownError",
  });
});

test("a forged state is rejected", async (context) => {
  const { url, options, mock } = await addFalseEndpoint(context, "state", (frame) => {
    frame.proof.multiproof.pages.at(-1).data[0] ^= 1;
    return frame;
  });
  await assert.rejects(openClient(context, { endpoints: [url], queryTimeoutMs: 1500 }).fetchMarket(3), /stateHash/);
  assert.equal((await openClient(context, options).fetchMarket(3)).markPrice, 100_000);
  assert.ok(mock.callCount() > 0);
});

test("a replayed state is rejected for its height and for its age", async (context) => {
  let firstFrame;
  const { url } = await addFalseEndpoint(context, "state", (frame) => (firstFrame ??= frame));
  const options = { endpoints: [url], queryTimeoutMs: 1500 };
  await openClient(context, { endpoints: [url] }).fetchMarket(3);
  const client = await openFundedClient(context, options);
  await client.executeActions({ type: "cancel_all" });
  await assert.rejects(client.fetchMarket(3), /below the verified height/);
  await assert.rejects(openClient(context, { ...options, maxProofAgeMs: 1000 }).fetchMarket(3), /above maxProofAgeMs/);
});

test("streams leave an endpoint that omits a block, and resume at a cursor", async (context) => {
  const [maker, taker] = [await openFundedClient(context), await openFundedClient(context)];
  const market = maker.getMarket(4);
  const { height } = await maker.executeActions(market.makeOrder("sell", "1000", "3"));
  const { lastSequence } = await taker.fetchAccount();
  const results = [];
  while (results.length < 3) results.push(await taker.executeActions(market.makeOrder("buy", "1000", "1")));
  const accountEvents = results.flatMap(({ events }) => events.slice(0, -1));
  const cases = [
    [(client, cursor) => client.openAccountStream({ owner: taker.owner, cursor }), accountEvents],
    [
      (client, cursor) => client.openTradeStream(market, { cursor }),
      accountEvents.filter(({ type }) => type === "fill"),
    ],
  ];
  for (const [openStream, expected] of cases) {
    const readStream = async (options, count, cursor = { height, lastSequence }) =>
      readEvents(await openStream(openClient(context, options), cursor), count);
    for (const omitted of results.slice(1)) {
      const omitBlock = (frame) => (frame.height === omitted.height ? { ...frame, events: [], proof: null } : frame);
      const { url, options } = await addFalseEndpoint(context, "stream", omitBlock);
      assert.deepEqual((await readStream(options, expected.length)).events, expected);
      if (omitted === results[1])
        await assert.rejects(readStream({ endpoints: [url] }, expected.length), /no endpoint continues/);
    }
    const first = await readStream({}, 1);
    const rest = await readStream({}, expected.length - first.events.length, first.cursor);
    assert.deepEqual([...first.events, ...rest.events], expected);
  }
});
