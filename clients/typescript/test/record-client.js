/** The counterpart of tests/process/client_recorder.py for this client. */

import { readFileSync } from "node:fs";
import { setTimeout as waitForDelay } from "node:timers/promises";
import * as furrow from "../dist/index.js";

const QUERY_INTERVAL_MS = 200;
const MAX_UNDECIDED_COUNT = 2000;
const FIRST_CURSOR = { height: 1n, lastSequence: 0n };

const [endpoints, genesisFile, keyFile, symbol, planFile] = process.argv.slice(2);
const client = new furrow.Client({
  endpoints: endpoints.split(","),
  genesis: furrow.parseGenesis(readFileSync(genesisFile, "utf8")),
  key: await furrow.Key.parseFile(readFileSync(keyFile, "utf8")),
});
let resultHeight = 0n;

function writeRecord(kind, fields) {
  const convertMember = (_, value) => (typeof value === "bigint" ? Number(value) : value);
  console.log(JSON.stringify({ kind, time_ms: Date.now(), ...fields }, convertMember));
}

function encodeEvents(events) {
  return events.map((event) => furrow.bytesToHex(furrow.encodeValue("Event", event)));
}

async function recordOutcome(index, actions) {
  writeRecord("submitted", { index });
  try {
    const { height, events } = await client.executeActions(...actions);
    if (height > resultHeight) resultHeight = height;
    writeRecord("committed", { index, height, events: encodeEvents(events) });
  } catch (error) {
    if (!(error instanceof furrow.RequestFailedError || error instanceof furrow.OutcomeUnknownError)) throw error;
    writeRecord(error instanceof furrow.RequestFailedError ? "failed" : "unknown", { index, message: error.message });
  }
}

async function sendRequests() {
  const outcomes = new Set();
  for (const [index, line] of readFileSync(planFile, "utf8").trim().split("\n").entries()) {
    const [delayMs, ...texts] = line.split(" ");
    if (delayMs !== "0") await waitForDelay(Number(delayMs));
    if (outcomes.size >= MAX_UNDECIDED_COUNT) await Promise.race(outcomes);
    if (process.stdin.readableEnded) break;
    const actions = texts.map((text) => furrow.decodeValue("Action", furrow.hexToBytes(text)));
    const outcome = recordOutcome(index, actions).then(() => outcomes.delete(outcome));
    outcomes.add(outcome);
  }
  await Promise.all(outcomes);
}

async function recordStream(name, stream) {
  for await (const { height, events } of await stream)
    writeRecord("stream", { name, height, events: encodeEvents(events) });
}

async function recordState() {
  const minHeight = resultHeight;
  const account = await client.fetchAccount();
  writeRecord("account", {
    min_height: minHeight,
    height: account.height,
    last_sequence: account.lastSequence,
    collateral: account.collateral,
    position: account.positions.reduce((sum, { size }) => sum + size, 0n),
    trigger_ids: account.triggerOrders.map((order) => Number(order.clientOrderId)).sort((left, right) => left - right),
  });
  const { height, orders } = await client.fetchOpenOrders();
  const rows = orders.map((order) => [Number(order.clientOrderId), order.restingQuantity]);
  writeRecord("orders", { min_height: account.height, height, rows: rows.sort(([left], [right]) => left - right) });
  const book = await client.fetchBook(symbol);
  const sides = [book.bids, book.asks].map((levels) => levels.map(({ price, quantity }) => [price, quantity]));
  writeRecord("book", { min_height: minHeight, height: book.height, rows: sides });
}

async function pollState() {
  for (;;) {
    await recordState().catch((error) => {
      if (!(error instanceof furrow.UnavailableError)) throw error;
      writeRecord("unavailable", { message: error.message });
    });
    await waitForDelay(QUERY_INTERVAL_MS);
  }
}

process.stdin.resume();
await client.fetchMarkets();
await Promise.race([
  recordStream("account", client.openAccountStream({ cursor: FIRST_CURSOR })),
  recordStream("trades", client.openTradeStream(symbol, { cursor: FIRST_CURSOR })),
  pollState(),
  sendRequests(),
]);
client.close();
