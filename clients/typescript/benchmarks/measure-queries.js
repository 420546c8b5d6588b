// The TypeScript part of bench/gateway/measure_queries.py. Prints the duration of each call in milliseconds, as JSON.
import { readFileSync } from "node:fs";
import { Client, hexToBytes, parseGenesis } from "../dist/index.js";

const ROW_COUNT = 100;
const MIN_SAMPLE_COUNT = 4;

const localnet = JSON.parse(readFileSync(`${process.argv[2]}/localnet.json`, "utf8"));
const { name, durationMs, calls } = JSON.parse(process.argv[3]);
const client = new Client({
  endpoints: [localnet.validators[0].api_url],
  genesis: parseGenesis(readFileSync(localnet.genesis_file, "utf8")),
});

async function readRows(methodName, { owner, endMs }) {
  const rows = client[methodName]({ owner, endMs });
  for (let rowCount = 0; rowCount < ROW_COUNT; rowCount++) await rows.next();
  await rows.return();
}

async function readFirstWithdrawal() {
  for await (const update of await client.openWithdrawalStream()) if (update.events.length > 0) return;
}

const runQuery = {
  account: ({ owner }) => client.fetchAccount(owner),
  orders: ({ owner }) => client.fetchOpenOrders(owner),
  candles: ({ market, endMs }) => client.fetchCandles(market, "1m", { endMs }),
  tickers: () => client.fetchTickers(),
  ledger: (call) => readRows("iterateLedger", call),
  funding: (call) => readRows("iterateFundingPayments", call),
  "order-history": (call) => readRows("iterateOrderHistory", call),
  "trigger-history": (call) => readRows("iterateTriggerHistory", call),
  withdrawals: readFirstWithdrawal,
}[name];

await client.fetchMarket(0); // Opens the connection, and loads the libraries.
const timesMs = [];
const deadlineMs = performance.now() + durationMs;
for (const { key, market, end_ms: endMs } of calls) {
  const startMs = performance.now();
  await runQuery({ owner: hexToBytes(key), market, endMs });
  timesMs.push(performance.now() - startMs);
  if (timesMs.length >= MIN_SAMPLE_COUNT && performance.now() > deadlineMs) break;
}
client.close();
console.log(JSON.stringify(timesMs));
