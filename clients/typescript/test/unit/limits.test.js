import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { decodeValue, encodeValue, hexToBytes } from "../../dist/index.js";
import { Endpoints, RETRY_DELAY_MS } from "../../dist/network/endpoints.js";
import { chunkListeners, fetchBytes, fetchJson, RefusalError } from "../../dist/network/http.js";
import { openEventStream } from "../../dist/streams/events.js";
import { followEndpoints, StreamConnection } from "../../dist/streams/reconnection.js";
import { createAccountSource } from "../../dist/streams/sources.js";
import { genesis, vectors } from "../vectors.js";

async function startServer(context, handleRequest) {
  const server = createServer(handleRequest);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

function makeEndpoints(context, urls, settings) {
  const verifier = { genesis: { validators: new Array(4) }, head: { height: 1n } };
  return new Endpoints(urls, verifier, settings, context.signal);
}

test("the lists of one value have a common limit", () => {
  const encodeLists = (length) => encodeValue("u8[][]", new Array(3).fill(new Array(length).fill(0)));
  assert.equal(decodeValue("u8[][]", encodeLists(1 << 19)).length, 3);
  assert.throws(() => decodeValue("u8[][]", encodeLists(1 << 20)), /list elements/);
});

test("a response with too many JSON values is not parsed", async (context) => {
  const url = await startServer(context, (_, response) => response.end(`{"a":[${"[],".repeat(1 << 22)}[]]}`));
  await assert.rejects(fetchJson({}, url, context.signal), /JSON values/);
});

test("no further endpoint is asked while an answer arrives", async (context) => {
  const responses = [];
  const url = await startServer(context, (_, response) => responses.push(response));
  const endpoints = makeEndpoints(context, [`${url}/0`, `${url}/1`], { queryTimeoutMs: 1e6, failoverTimeoutMs: 1e6 });
  context.mock.timers.enable({ apis: ["setInterval"] });
  const chunk = Buffer.alloc(8192);
  let receivedBytes = 0;
  const attempt = context.mock.fn((endpoint, signal) => {
    const recordChunk = chunkListeners.get(signal);
    chunkListeners.set(signal, (byteCount) => {
      receivedBytes += byteCount;
      recordChunk(byteCount);
    });
    return fetchBytes(endpoint, signal);
  });
  const answer = endpoints.runHedged(attempt);
  for (let index = 0; index < 4; index++) {
    while (responses.length === 0) await setImmediate();
    responses[0].write(chunk);
    while (receivedBytes < (index + 1) * chunk.length) await setImmediate();
    context.mock.timers.tick(RETRY_DELAY_MS);
  }
  responses[0].end();
  assert.deepEqual([(await answer).length, attempt.mock.callCount()], [4 * chunk.length, 1]);
});

for (const [bytesPerTick, maxTickCount] of [
  [1, 6],
  [1 << 20, 30],
]) {
  test(`33 endless answers of ${bytesPerTick} bytes a tick delay a query by at most ${maxTickCount} ticks`, async (context) => {
    const urls = Array.from({ length: 34 }, (_, index) => `http://localhost/${index}`);
    const endpoints = makeEndpoints(context, urls, { queryTimeoutMs: 30_000, failoverTimeoutMs: 3000 });
    context.mock.method(performance, "now", () => 0);
    context.mock.timers.enable({ apis: ["setInterval"] });
    const signals = [];
    const answer = endpoints.runHedged((url, signal) => {
      signals.push(signal);
      return url === urls.at(-1) ? Promise.resolve(url) : new Promise(() => {});
    });
    for (let tickCount = 0; signals.length < urls.length; tickCount++) {
      assert.ok(tickCount < maxTickCount);
      for (const signal of signals) chunkListeners.get(signal)(bytesPerTick);
      context.mock.timers.tick(RETRY_DELAY_MS);
    }
    assert.equal(await answer, urls.at(-1));
  });
}

test("a stream returns to an archive that has failed after an update", async (context) => {
  const url = await startServer(context, (_, response) => response.end());
  const urls = [0, 1, 2, 3].map((index) => `${url}/${index}`);
  const endpoints = makeEndpoints(context, urls, { queryTimeoutMs: 1e6, failoverTimeoutMs: 1000 });
  context.mock.method(endpoints, "runHedged", async () => null);
  let updateCount = 0;
  const stream = followEndpoints(endpoints, undefined, async function* (connection) {
    if (connection.url !== urls[0]) throw new RefusalError("history_unavailable", "");
    yield ++updateCount;
    throw new Error("too many frames are unread");
  });
  for await (const update of stream) if (update === 3) break;
  assert.equal(updateCount, 3);
});

test("a connection that is current has the plain timeout again", async (context) => {
  const connection = new StreamConnection(await startServer(context, () => undefined), context.signal, 4000, 8);
  const { mock } = context.mock.method(connection, "readFrame", async () => ({ type: "state" }));
  await connection.readStreamFrame();
  connection.markCurrent();
  await connection.readStreamFrame();
  connection.close();
  assert.deepEqual(
    mock.calls.map((call) => call.arguments[0] > 4000),
    [true, false],
  );
});

test("an account stream assembles a proof of the state from its parts", async (context) => {
  const { cases, state_hash } = vectors.state_proofs;
  const [totals, account] = ["totals", "account"].map((type) => cases.find(({ query }) => query.json.type === type));
  const frames = [totals, account].map(({ encoded_proof }, partIndex) => ({
    type: "state",
    proof: { ...decodeValue("StateProof", hexToBytes(encoded_proof)), partIndex, partCount: 2 },
  }));
  context.mock.method(StreamConnection.prototype, "readStreamFrame", async () => frames.shift());
  const endpoints = makeEndpoints(context, [await startServer(context, () => undefined)], { maxProofAgeMs: Infinity });
  Object.assign(endpoints.verifier, {
    verifyFinality: async () => ({ height: 9n, timeMs: 0n, stateHash: hexToBytes(state_hash) }),
    epochs: { findEpoch: () => ({ config: genesis }) },
  });
  context.mock.method(endpoints, "runHedged", async () => null);
  const cursor = { height: 1n, lastSequence: BigInt(account.answer.account.last_sequence) };
  const stream = await openEventStream(endpoints, createAccountSource(hexToBytes(account.query.json.key)), { cursor });
  assert.deepEqual((await stream.next()).value.cursor, { ...cursor, height: 10n });
  await stream.return();
});
