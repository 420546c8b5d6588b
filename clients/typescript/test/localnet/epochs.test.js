import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { bytesToHex, Key } from "../../dist/index.js";
import { applyChange, endpoints, openClient, openFundedClient, readEvents } from "./support.js";

const directory = process.env.FURROW_LOCALNET;

test("requests, streams and histories continue over changes of epoch", async (context) => {
  const [maker, taker] = [await openFundedClient(context), await openFundedClient(context)];
  const trades = await taker.openTradeStream(0);
  await maker.executeActions(maker.getMarket(0).makeOrder("sell", "1000", "2"));
  const first = await taker.executeMarketOrder(0, "buy", "1");
  await applyChange({ update_validators: [{ index: 0, name: "first" }] });
  await applyChange({ update_validators: [{ index: 1, name: "second" }] });
  const second = await taker.executeActions(taker.getMarket(0).makeOrder("buy", "1000", "1"));
  assert.deepEqual([taker.epoch.number, taker.epoch.config.validators[1].name], [2, "second"]);
  assert.equal((await readEvents(trades, 2)).events.length, 2);

  const newClient = openClient(context, { trustedEpochId: bytesToHex(taker.epoch.id) });
  const heights = [];
  for await (const { height } of newClient.iterateTrades(0)) heights.push(height);
  assert.deepEqual(heights, [second.height, first.result.height]);
  const otherChainClient = openClient(context, { trustedEpochId: "ab".repeat(32), queryTimeoutMs: 1500 });
  await assert.rejects(otherChainClient.fetchMarket(0), /trustedEpochId/);
});

test("a changed epoch proof is rejected", async (context) => {
  const server = createServer(async (request, response) => {
    const body = Buffer.from(await (await fetch(endpoints[0] + request.url)).arrayBuffer());
    const [name, falseName] = ["first", "false"].map((text) => Buffer.from(text).toString("hex"));
    response.end(request.url.startsWith("/v1/epochs") ? body.toString().replaceAll(name, falseName) : body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const client = openClient(context, {
    endpoints: [`http://127.0.0.1:${server.address().port}`],
    queryTimeoutMs: 2000,
  });
  await assert.rejects(client.fetchMarket(0), /commits no closing block/);
  assert.equal(client.epoch.number, 0);
});

test("a validator's new key replaces its old one", async (context) => {
  const [key, keyFile] = [await Key.generateRandom(), join(directory, "successor.key")];
  writeFileSync(keyFile, key.formatFile(), { mode: 0o600 });
  await applyChange({ update_validators: [{ index: 3, public_key: bytesToHex(key.publicKey) }] }, keyFile);
  const client = await openFundedClient(context, { endpoints: endpoints.slice(0, 3) });
  await client.fetchAccount();
  assert.deepEqual(client.epoch.config.validators[3].publicKey, key.publicKey);
});

test("a listed market appears, and changed parameters reach the valuation", async (context) => {
  const client = await openFundedClient(context, { endpoints: endpoints.slice(0, 3) });
  const maker = await openFundedClient(context, { endpoints: endpoints.slice(0, 3) });
  await maker.executeActions(maker.getMarket(1).makeOrder("sell", "1000", "1"));
  await client.executeMarketOrder(1, "buy", "1");
  const delistingTimeMs = Date.now() + 3_600_000;
  await applyChange({
    add_markets: [{ symbol: "NEW-PERP", max_open_interest: 100_000_000 }],
    update_markets: [
      { symbol: "M1-PERP", initial_margin_ppm: 200_000 },
      { symbol: "M2-PERP", is_halted: true },
      { symbol: "M3-PERP", delisting_time_ms: delistingTimeMs },
    ],
  });
  assert.throws(() => client.getMarket("NEW-PERP"), /fetchMarkets/);
  await client.executeActions({ type: "cancel_all" });
  const states = await client.fetchMarkets();
  assert.equal(client.getMarket("NEW-PERP").index, states.length - 1);
  assert.deepEqual([states[2].status, states[3].delistingTimeMs], ["halted", BigInt(delistingTimeMs)]);
  const { markets } = await (await fetch(`${endpoints[0]}/v1/markets?min_height=${states[0].height}`)).json();
  assert.deepEqual(
    states.map((state) => [state.status, state.markPrice]),
    markets.map((market) => [market.status, market.mark_price]),
  );
  assert.equal((await client.fetchAccount()).initialMargin, 200_000_000n);
});
