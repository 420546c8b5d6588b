/** Selects ccxt's pages of candles. An interval without trades has none, so a page can span many of the node's. */

import type { Candle } from "../encoding/records.js";
import { HistoryUnavailableError, ProtocolError } from "../errors.js";
import type { Endpoints } from "../network/endpoints.js";
import { fetchJson, formatUrl, RefusalError } from "../network/http.js";
import type { CandleInterval } from "../queries/unverified.js";
import type { Range } from "./arguments.js";
import { iterateAscending, type PartialRead } from "./paging.js";

const PAGE_SHAPE = { isComplete: "bool", candles: "Candle[]", nextCursor: "u64?" } as const;
const MAX_INTERVALS_PER_PAGE = 1000;

export class CandleReader {
  constructor(
    private readonly endpoints: Endpoints,
    private readonly market: number,
    private readonly interval: CandleInterval,
    private readonly intervalMs: number,
  ) {}

  /** Returns the first candles from `since`, the last ones up to `until`, or else those of the last `limit` intervals. */
  async selectCandles({ since, until, limit }: Range): Promise<Candle[]> {
    if (since !== undefined) return this.selectEarliest(since, until + 1, limit);
    const startMs = until === Infinity ? Math.max(0, Date.now() - limit * this.intervalMs) : 0;
    let candles: Candle[] = [];
    for (let endMs = until + 1; endMs > startMs && candles.length < limit;) {
      const page = await this.readRange(startMs, endMs, true).catch((error: unknown) => {
        if (error instanceof HistoryUnavailableError && candles.length > 0) return { rows: [], coveredStart: startMs };
        throw error;
      });
      [candles, endMs] = [candles.concat(page.rows), page.coveredStart];
    }
    return candles.slice(0, limit).reverse();
  }

  private async selectEarliest(startMs: number, endMs: number, limit: number): Promise<Candle[]> {
    const readRange = (start: number, end: number) => this.readRange(start, end, false);
    // In a market that trades in each interval, the first range is the whole page.
    const firstEndMs = Math.min(startMs + limit * this.intervalMs, endMs);
    const boundaries = firstEndMs > Date.now() ? [endMs] : [firstEndMs, endMs];
    let candles: Candle[] = [];
    for (const [index, end] of boundaries.entries()) {
      for await (const chunk of iterateAscending(boundaries[index - 1] ?? startMs, end, readRange)) {
        candles = candles.concat(chunk);
        if (candles.length >= limit) return candles.slice(0, limit);
      }
    }
    return candles;
  }

  /** With `isSuffixSufficient`, it accepts a node that has some candles after a gap in its history. */
  private readRange(startMs: number, endMs: number, isSuffixSufficient: boolean): Promise<PartialRead<Candle>> {
    const parameters = {
      ...{ interval: this.interval, limit: MAX_INTERVALS_PER_PAGE, min_height: this.endpoints.verifier.head.height },
      ...{ start_ms: startMs, end_ms: endMs === Infinity ? undefined : endMs },
    };
    return this.endpoints.runHedged(async (url, signal) => {
      const pageUrl = formatUrl(url, `/v1/markets/${this.market}/candles`, parameters);
      const { isComplete, candles, nextCursor } = await fetchJson(PAGE_SHAPE, pageUrl, signal);
      if (nextCursor !== null && nextCursor >= endMs)
        throw new ProtocolError(`next_cursor ${nextCursor} is not below end_ms ${endMs}`);
      if (!isComplete && nextCursor === null && !(isSuffixSufficient && candles.length > 0))
        throw new RefusalError("history_unavailable", `the node lacks candles of the range from ${startMs}`);
      return { rows: candles.reverse(), coveredStart: Number(nextCursor ?? startMs) };
    });
  }
}
