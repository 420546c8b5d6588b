import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { test } from "node:test";
import { CandleReader } from "../../dist/ccxt/candles.js";
import { OrderCache } from "../../dist/ccxt/order-cache.js";
import { loadOrderTimes } from "../../dist/ccxt/order-lookup.js";
import { selectStatementRows } from "../../dist/ccxt/paging.js";
import { StampCache } from "../../dist/ccxt/stamps.js";
import { HistoryUnavailableError } from "../../dist/errors.js";

const MINUTE_MS = 60_000;
const START_MS = 1_700_000_040_000;

/** Returns ascending rows, of which several share a timestamp, with gaps of up to a day. */
function makeRows(rowCount) {
  let timestamp = START_MS;
  return Array.from({ length: rowCount }, (_, id) => {
    timestamp += id % 997 === 0 ? 86_400_000 : id % 1000 > 850 ? 0 : (id * id) % 3;
    return { id, timestamp };
  });
}

/** A node that has pruned all before `retainedMs` refuses a range that reaches there, unless it has the first row. */
function makeStatement(rows, retainedMs = 0) {
  const statement = { readCount: 0 };
  statement.iterateRows = async function* ({ startMs, endMs = Infinity }) {
    for (const row of rows.toReversed()) {
      if (row.timestamp >= endMs) continue;
      if (row.timestamp < Math.max(startMs, retainedMs)) break;
      statement.readCount++;
      yield row;
      if (row.id === 0) return;
    }
    if (startMs < retainedMs) throw new HistoryUnavailableError("pruned");
  };
  return statement;
}

/** Returns endpoints of one node, which answers with `makePage(searchParams)`. */
function mockEndpoints(context, makePage) {
  context.mock.method(globalThis, "fetch", async (url) => Response.json(makePage(new URL(url).searchParams)));
  return {
    verifier: { head: { height: 0n } },
    runHedged: (attempt) => attempt("http://node.test", new AbortController().signal),
  };
}

test("paging by timestamp returns each row once, in both directions", async () => {
  const rows = makeRows(3000);
  const { iterateRows } = makeStatement(rows);
  for (const limit of [7, 100, 1000]) {
    const [forward, backward] = [[], []];
    for (let since = 0, page; (page = await selectStatementRows({ since, until: Infinity, limit }, iterateRows))[0];) {
      forward.push(...page);
      assert.ok(page.length >= limit || forward.length === rows.length);
      since = page.at(-1).timestamp + 1;
    }
    for (let until = Infinity, page; (page = await selectStatementRows({ until, limit }, iterateRows))[0];) {
      backward.unshift(...page);
      until = page[0].timestamp - 1;
    }
    assert.deepEqual([forward, backward], [rows, rows]);
  }
});

test("the first page of a long history reads few of the later rows", async () => {
  const statement = makeStatement(makeRows(100_000));
  const [first] = await selectStatementRows({ since: 0, until: Infinity, limit: 1 }, statement.iterateRows);
  assert.equal(first.id, 0);
  assert.ok(statement.readCount < 3000, `readCount is ${statement.readCount}`);
});

test("a pruned history gives its retained rows, and refuses a page that would omit any", async () => {
  const rows = makeRows(1200);
  const selectRows = (retainedMs, range) =>
    selectStatementRows({ until: Infinity, limit: 5000, ...range }, makeStatement(rows, retainedMs).iterateRows);
  const { timestamp } = rows[997];
  const markedRows = rows.slice(997).map((row) => ({ ...row, info: { isPageComplete: false } }));
  assert.deepEqual(await selectRows(timestamp, {}), markedRows);
  assert.deepEqual(await selectRows(timestamp, { since: timestamp }), rows.slice(997));
  await assert.rejects(selectRows(timestamp, { since: 0 }), HistoryUnavailableError);
  await assert.rejects(selectRows(timestamp, { until: timestamp - 1 }), HistoryUnavailableError);
  assert.deepEqual(await selectRows(START_MS, { since: 0 }), rows);
});

test("candle pages span gaps, and a range with missing history is refused", async (context) => {
  const openTimesMs = [0, 1, 5000, 5001, 9000].map((minute) => START_MS + minute * MINUTE_MS);
  let retainedMs = 0;
  const endpoints = mockEndpoints(context, (parameters) => {
    const roundUp = (timeMs) => Math.ceil(timeMs / MINUTE_MS) * MINUTE_MS;
    const endMs = roundUp(Math.min(parameters.get("end_ms") ?? Infinity, openTimesMs.at(-1) + 1));
    const startMs = roundUp(parameters.get("start_ms"));
    const pageStartMs = Math.max(startMs, endMs - parameters.get("limit") * MINUTE_MS);
    const prices = { open: 1, high: 1, low: 1, close: 1, volume: 1, notional: 1, trade_count: 1 };
    const isComplete = pageStartMs >= retainedMs;
    return {
      is_complete: isComplete,
      candles: openTimesMs
        .filter((timeMs) => timeMs >= Math.max(pageStartMs, retainedMs) && timeMs < endMs)
        .map((timeMs) => ({ open_time_ms: timeMs, ...prices })),
      next_cursor: isComplete && pageStartMs > Math.max(startMs, START_MS) ? pageStartMs : null,
    };
  });
  const reader = new CandleReader(endpoints, 0, "1m", MINUTE_MS);
  const listTimes = async (range) =>
    (await reader.selectCandles({ until: Infinity, ...range })).map(({ openTimeMs }) => Number(openTimeMs));
  assert.deepEqual(await listTimes({ since: 0, limit: 2000 }), openTimesMs);
  assert.deepEqual(await listTimes({ since: openTimesMs[1] + 1, limit: 2 }), openTimesMs.slice(2, 4));
  assert.deepEqual(await listTimes({ until: openTimesMs[4] - 1, limit: 3 }), openTimesMs.slice(1, 4));
  retainedMs = openTimesMs[3];
  await assert.rejects(listTimes({ since: 0, limit: 5 }), { code: "history_unavailable" });
  assert.deepEqual(await listTimes({ since: retainedMs, limit: 5 }), openTimesMs.slice(3));
});

test("the placement times of old orders take few requests", async (context) => {
  const rows = makeRows(100_000).map(({ id, timestamp }) => ({
    order_id: 3 * id + 1,
    created_time_ms: timestamp,
    trigger: null,
  }));
  const endpoints = mockEndpoints(context, (parameters) => {
    const [startMs, endMs] = [Number(parameters.get("start_ms")), Number(parameters.get("end_ms") ?? Infinity)];
    const cursor = Number(parameters.get("cursor") ?? Infinity);
    const matches = rows.filter(
      (row) => row.created_time_ms >= startMs && row.created_time_ms < endMs && row.order_id <= cursor,
    );
    const orders = matches.slice(-parameters.get("limit")).reverse();
    return { orders, next_cursor: orders.length < matches.length ? String(orders.at(-1).order_id - 1) : null };
  });
  const orders = new OrderCache();
  const openRows = [0, 900, 40_123, 99_999].map((index) => rows[index]);
  const orderIds = openRows.map((row) => BigInt(row.order_id));
  const loadTimes = () => loadOrderTimes({ client: { endpoints }, orders }, { owner: new Uint8Array(32) }, orderIds);
  await loadTimes();
  assert.deepEqual(
    orderIds.map((id) => Number(orders.orderTimesMs.get(id))),
    openRows.map((row) => row.created_time_ms),
  );
  const requestCount = fetch.mock.callCount();
  assert.ok(requestCount < 200, `requestCount is ${requestCount}`);
  await loadTimes();
  assert.equal(fetch.mock.callCount(), requestCount);
});

test("a download of an account's fills reads each stamp once, in either direction", async (context) => {
  const blocks = makeRows(20_000).map(({ id, timestamp }) => ({ height: 3 * id + 1, time_ms: timestamp }));
  const endpoints = mockEndpoints(context, (parameters) => {
    const end = (Number(parameters.get("cursor")) + 2) / 3;
    assert.ok(Number.isInteger(end), "the cursor has no fill");
    const start = Math.max(0, end - parameters.get("limit"));
    return { blocks: blocks.slice(start, end).reverse(), next_cursor: blocks[start - 1]?.height ?? null };
  });
  const indexes = Array.from({ length: 100 }, (_, index) => 150 * index);
  for (const startIndexes of [indexes, indexes.toReversed()]) {
    const cache = new StampCache();
    fetch.mock.resetCalls();
    for (const [callIndex, startIndex] of startIndexes.entries()) {
      // The account has further fills before every tenth call.
      const knownBlocks = blocks.slice(0, 15_000 + 500 * Math.floor(callIndex / 10));
      const [startMs, heights] = [blocks[startIndex].time_ms, [1, knownBlocks.at(-1).height + 1]];
      assert.deepEqual(
        Array.from(await cache.listStamps(endpoints, "/fills", heights, startMs), ({ height }) => Number(height)),
        knownBlocks.filter((block) => block.time_ms >= startMs).map(({ height }) => height),
      );
    }
    assert.equal(fetch.mock.callCount(), 15 + 9);
  }
});

test("with require, the class and its errors derive from ccxt's build for require", async () => {
  const require = createRequire(import.meta.url);
  const [ccxt, { furrow }] = [require("ccxt"), require("furrow-client/ccxt")];
  assert.ok(new furrow() instanceof ccxt.Exchange);
  await assert.rejects(new furrow({ options: { chainId: "ab", endpoints: [] } }).fetchBalance(), ccxt.BadRequest);
});
