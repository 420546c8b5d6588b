import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeValue, Key } from "../../dist/index.js";
import { Endpoints } from "../../dist/network/endpoints.js";
import { signRequest } from "../../dist/requests/signing.js";
import { endpoints, genesis, openClient, openFundedClient, startProxy } from "./support.js";

const CANCEL_ALL = { type: "cancel_all" };

function startProxies(context, count, acceptFrame, changeFrame = (frame) => frame) {
  return Promise.all(Array.from({ length: count }, () => startProxy(context, changeFrame, acceptFrame)));
}

test("a cancel commits behind 33 endpoints that drop it", async (context) => {
  const urls = await startProxies(context, 33, ({ type }) => type !== "submit");
  const client = await openFundedClient(context, { endpoints: [...urls, endpoints[1]] });
  context.mock.getter(Endpoints.prototype, "confirmationCount", () => 34);
  assert.equal((await client.executeActions(CANCEL_ALL)).events[0].type, "cancel_all_accepted");
});

test("a cancel is sent although no proof is current", async (context) => {
  const client = await openFundedClient(context);
  context.mock.method(Endpoints.prototype, "isCurrent", () => false);
  assert.equal((await client.executeActions(CANCEL_ALL)).events[0].type, "cancel_all_accepted");
});

test("a cancel_all reports no rejection of a schedule that the client appended", async (context) => {
  const client = await openFundedClient(context);
  client.executeActions({ type: "schedule_cancel_all", deadlineMs: 1n }).catch(() => undefined);
  const { events } = await client.executeActions(CANCEL_ALL);
  assert.deepEqual(
    events.map(({ type }) => type),
    ["cancel_all_accepted", "session_advanced"],
  );
});

test("a refused request keeps the connections, and waits for retryAfterMs", async (context) => {
  const key = await Key.generateRandom();
  await openFundedClient(context, { key });
  const submitTimesMs = [];
  let connectionCount = 0;
  const urls = await startProxies(context, 2, (frame, sendReply) => {
    if (frame.type === "configure") connectionCount++;
    if (frame.type !== "submit" || submitTimesMs.push(Date.now()) > 3) return true;
    const requestIds = frame.requests.map(
      (bytes) => signRequest(key, genesis.chainId, decodeValue("SignedRequest", bytes).body).id,
    );
    sendReply({ type: "refused", requestIds, code: "rate_limited", retryAfterMs: 200, message: "" });
    return false;
  });
  await openClient(context, { key, endpoints: urls, failoverTimeoutMs: 30_000 }).executeActions(CANCEL_ALL);
  assert.equal(connectionCount, urls.length);
  assert.ok(submitTimesMs[3] - submitTimesMs[0] >= 350, String(submitTimesMs));
});

test("an endpoint that withholds the epoch proofs for a false certificate delays no request", async (context) => {
  const key = await Key.generateRandom();
  await openFundedClient(context, { key });
  let finality;
  const recordFinality = (frame) => ((finality ??= frame.finality), frame);
  const sendFalseCertificate = (frame, sendReply) => {
    if (frame.type !== "submit") return true;
    finality.certificate.signatures[0].signature[0] ^= 1;
    sendReply({ type: "finality", finality });
    return false;
  };
  const [url] = await startProxies(context, 1, sendFalseCertificate, recordFinality);
  const { fetch } = globalThis;
  context.mock.method(globalThis, "fetch", (resource, { signal, ...options }) =>
    String(resource).startsWith(`${url}/v1/epochs`)
      ? new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)))
      : fetch(resource, { signal, ...options }),
  );
  const client = openClient(context, { key, endpoints: [url, ...endpoints.slice(1)], failoverTimeoutMs: 60_000 });
  await client.executeActions(client.getMarket(0).makeOrder("buy", "990", "1"));
});
