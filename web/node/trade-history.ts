import type { Fill, FillBlock, StreamFrame, TradePage } from "./api.js";
import { fetchJson, HttpError } from "./http.js";

const MAX_TRADE_COUNT = 50;
const HISTORY_UNAVAILABLE_STATUS = 410;
// A node can still be downloading the history that it lacks.
const MISSING_HISTORY_RETRY_MS = 5000;

export interface Trade extends Fill {
  height: number;
  time_ms?: number;
  status: "pending" | "committed";
}

interface Search {
  startTime: number;
  endHeight: number;
  tradeCount: number;
  height?: number;
  cursor?: number | null;
}

export function listTrades(block: FillBlock, status: Trade["status"]): Trade[] {
  return block.events.map((fill) => ({ ...fill, height: block.height, time_ms: block.time_ms, status })).reverse();
}

// One market's latest committed trades, and the heights for which none is missing.
export class TradeHistory {
  trades: Trade[] = []; // The latest first.
  completeHeight = -1; // `trades` has no gap up to this height.
  missingHeight = 0; // The node lacks this block, so `trades` has only later ones.
  searchTime = -Infinity; // When the latest finished search started.
  #missingTime = 0;
  #path: string;
  #search: Search | null = null; // A failed search continues at its cursor.
  #isSearching = false;
  #isClosed = false;

  constructor(market: number) {
    this.#path = `v1/markets/${market}/trades?limit=${MAX_TRADE_COUNT}&allow_stalled=true`;
  }

  close(): void {
    this.#isClosed = true;
  }

  get isTruncated(): boolean {
    return this.missingHeight > 0 && this.trades.length < MAX_TRADE_COUNT;
  }

  get isRetryDue(): boolean {
    return this.isTruncated && Date.now() - this.#missingTime >= MISSING_HISTORY_RETRY_MS;
  }

  addFrame(frame: StreamFrame): void {
    this.#addTrades(listTrades(frame, "committed"));
    if (frame.from_height <= this.completeHeight + 1) this.completeHeight = Math.max(this.completeHeight, frame.height);
  }

  // Reads pages backwards from the latest block until the list is complete.
  async loadTrades(): Promise<void> {
    if (this.#isSearching) return;
    this.#isSearching = true;
    const search = (this.#search ??= {
      startTime: Date.now(),
      endHeight: this.isRetryDue ? -1 : this.completeHeight,
      tradeCount: 0,
    });
    try {
      while (this.#search === search && !this.#isClosed) await this.#loadPage(search);
    } catch (error) {
      if (error instanceof HttpError && error.status === HISTORY_UNAVAILABLE_STATUS && search.cursor) {
        this.#finishSearch(search, search.cursor);
      }
    }
    this.#isSearching = false;
  }

  async #loadPage(search: Search): Promise<void> {
    const page = await fetchJson<TradePage>(search.cursor ? `${this.#path}&cursor=${search.cursor}` : this.#path);
    const trades = page.blocks.flatMap((block) => listTrades(block, "committed"));
    this.#addTrades(trades);
    search.height ??= page.height;
    search.cursor = page.next_cursor;
    search.tradeCount += trades.length;
    if (search.cursor === null || search.tradeCount >= MAX_TRADE_COUNT) this.#finishSearch(search, 0);
    else if (search.cursor <= search.endHeight) this.#finishSearch(search, null);
  }

  // `missingHeight` is null if the search ended at the blocks that an earlier one has covered.
  #finishSearch(search: Search, missingHeight: number | null): void {
    this.completeHeight = Math.max(this.completeHeight, search.height ?? -1);
    this.searchTime = search.startTime;
    this.#search = null;
    if (missingHeight === null) return;
    this.missingHeight = missingHeight;
    this.#missingTime = Date.now();
    this.trades = this.trades.filter((trade) => trade.height > missingHeight);
  }

  #addTrades(trades: Trade[]): void {
    const tradesById = new Map([...this.trades, ...trades].map((trade) => [BigInt(trade.trade_id), trade]));
    const entries = [...tradesById].sort(([left], [right]) => Number(right - left));
    this.trades = entries.slice(0, MAX_TRADE_COUNT).map(([, trade]) => trade);
  }
}
