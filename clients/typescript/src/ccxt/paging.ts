/**
 * Selects ccxt's pages from histories that the nodes list from the latest row.
 *
 * A program continues at the next timestamp, and all rows of a block share one. So a page never ends within a
 * timestamp, and can exceed its `limit`.
 */

import type { Parsed, Shape } from "../encoding/json.js";
import { HistoryUnavailableError } from "../errors.js";
import type { Endpoints } from "../network/endpoints.js";
import { fetchJson, formatUrl, type Parameters, RefusalError } from "../network/http.js";
import type { Range } from "./arguments.js";

/** It is below the node's page size, so that one request usually shows the next row too. */
const ROWS_PER_READ = 64;

export interface Row {
  timestamp?: number;
  info?: unknown;
}

/** `rows` descend, and are all those from `coveredStart` to the end of the range that was read. */
export interface PartialRead<T> {
  rows: T[];
  coveredStart: number;
}

export function getTimestamp(row: Row | undefined): number {
  return row?.timestamp ?? 0;
}

/** Returns null if `answer` is one node's refusal `history_unavailable`. */
export async function allowMissingHistory<T>(answer: Promise<T>): Promise<T | null> {
  try {
    return await answer;
  } catch (error) {
    if (error instanceof RefusalError && error.code === "history_unavailable") return null;
    throw error;
  }
}

/** Returns one node's unverified page, or null if that node lacks its history. */
export function fetchRetainedPage<S extends Shape>(
  endpoints: Endpoints,
  shape: S,
  path: string,
  parameters: Parameters,
): Promise<Parsed<S> | null> {
  const allParameters = { ...parameters, min_height: endpoints.verifier.head.height };
  return endpoints.runHedged((url, signal) =>
    allowMissingHistory(fetchJson(shape, formatUrl(url, path, allParameters), signal)),
  );
}

/**
 * Yields the rows from `start` to the exclusive `end` in ascending chunks. It bisects what `readRange` has left, so
 * the first chunk costs a logarithmic number of reads, and no row is read twice.
 */
export async function* iterateAscending<T>(
  start: number,
  end: number,
  readRange: (start: number, end: number) => Promise<PartialRead<T>>,
): AsyncGenerator<T[], void> {
  if (start >= end) return;
  const { rows, coveredStart } = await readRange(start, end);
  const unreadEnd = Math.min(coveredStart, end - 1);
  if (unreadEnd > start) {
    const middle = start + Math.ceil((unreadEnd - start) / 2);
    yield* iterateAscending(start, middle, readRange);
    yield* iterateAscending(middle, unreadEnd, readRange);
  }
  yield rows.reverse();
}

/** Returns the first `limit` rows of ascending `chunks`, none of which may end within a timestamp. */
export async function takeEarliestRows<T extends Row>(chunks: AsyncIterable<T[]>, limit: number): Promise<T[]> {
  let rows: T[] = [];
  for await (const chunk of chunks) {
    rows = rows.concat(chunk);
    if (rows.length >= limit) return rows.filter((row) => getTimestamp(row) <= getTimestamp(rows[limit - 1]));
  }
  return rows;
}

/** Appends the first `limit` of the descending `rows` to `selected`. Returns true if a further row follows. */
async function appendRows<T extends Row>(rows: AsyncIterable<T>, limit: number, selected: T[]): Promise<boolean> {
  for await (const row of rows) {
    if (selected.length >= limit && row.timestamp !== selected.at(-1)?.timestamp) return true;
    selected.push(row);
  }
  return false;
}

/**
 * Returns the first `limit` of the descending `rows`, ascending. If the nodes' history ends the page early, each row has
 * `info.isPageComplete: false`. An empty page could not say so, so that is an error.
 */
export async function takeLatestRows<T extends Row>(rows: AsyncIterable<T>, limit: number): Promise<T[]> {
  const selected: T[] = [];
  try {
    await appendRows(rows, limit, selected);
  } catch (error) {
    if (!(error instanceof HistoryUnavailableError) || selected.length === 0) throw error;
    return selected.reverse().map((row) => ({ ...row, info: { ...(row.info as object), isPageComplete: false } }));
  }
  return selected.reverse();
}

/** Returns the first rows from `since`, or else the latest ones, ascending. `iterateRows` starts with the latest. */
export async function selectStatementRows<T extends Row>(
  { since, until, limit }: Range,
  iterateRows: (range: { startMs?: number; endMs?: number }) => AsyncIterable<T>,
): Promise<T[]> {
  const iterateRange = (startMs: number, end: number) =>
    iterateRows({ startMs, endMs: end === Infinity ? undefined : end });
  if (since === undefined) return takeLatestRows(iterateRange(0, until + 1), limit);
  const readEarliestRows = (rowsPerRead: number) => {
    const readRange = async (start: number, end: number) => {
      const rows: T[] = [];
      const hasEarlierRows = await appendRows(iterateRange(start, end), rowsPerRead, rows);
      return { rows, coveredStart: hasEarlierRows ? getTimestamp(rows.at(-1)) : start };
    };
    return takeEarliestRows(iterateAscending(since, until + 1, readRange), limit);
  };
  try {
    return await readEarliestRows(ROWS_PER_READ);
  } catch (error) {
    // Only a read that reaches the account's first event shows that the pruned blocks have none of its rows.
    if (error instanceof HistoryUnavailableError) return readEarliestRows(Infinity);
    throw error;
  }
}
