import { fetchJson } from "./http.js";

const MAX_TRADE_COUNT = 50;
const HISTORY_UNAVAILABLE_STATUS = 410;
// A node can still be downloading the history that it lacks.
const MISSING_HISTORY_RETRY_MS = 5000;

export function listTrades(block, status) {
  return block.events.map((fill) => ({ ...fill, height: block.height, time_ms: block.time_ms, status })).reverse();
}

// One market's latest committed trades, and the heights for which none is missing.
export class TradeHistory {
  trades = []; // The latest first.
  completeHeight = -1; // `trades` has no gap up to this height.
  missingHeight = 0; // The node lacks this block, so `trades` has only later ones.
  searchTime = -Infinity; // When the latest finished search started.
  #missingTime = 0;
  #path;
  #search = null; // A failed search continues at its cursor.
  #isSearching = false;
  #isClosed = false;

  constructor(market) {
    this.#path = `v1/markets/${market}/trades?limit=${MAX_TRADE_COUNT}&allow_stalled=true`;
  }

  close() {
    this.#isClosed = true;
  }

  get isTruncated() {
    return this.missingHeight > 0 && this.trades.length < MAX_TRADE_COUNT;
  }

  get isRetryDue() {
    return this.isTruncated && Date.now() - this.#missingTime >= MISSING_HISTORY_RETRY_MS;
  }

  addFrame(frame) {
    this.#addTrades(listTrades(frame, "committed"));
    if (frame.from_height <= this.completeHeight + 1) this.completeHeight = Math.max(this.completeHeight, frame.height);
  }

  // Reads pages backwards from the latest block until the list is complete. Returns whether that succeeded.
  async loadTrades() {
    if (this.#isSearching) return false;
    this.#isSearching = true;
    this.#search ??= { startTime: Date.now(), endHeight: this.isRetryDue ? -1 : this.completeHeight, tradeCount: 0 };
    try {
      while (this.#search && !this.#isClosed) await this.#loadPage(this.#search);
    } catch (error) {
      if (error.status === HISTORY_UNAVAILABLE_STATUS && this.#search.cursor) this.#finishSearch(this.#search.cursor);
    }
    this.#isSearching = false;
    return !this.#search;
  }

  async #loadPage(search) {
    const page = await fetchJson(search.cursor ? `${this.#path}&cursor=${search.cursor}` : this.#path);
    const trades = page.blocks.flatMap((block) => listTrades(block, "committed"));
    this.#addTrades(trades);
    search.height ??= page.height;
    search.cursor = page.next_cursor;
    search.tradeCount += trades.length;
    if (search.cursor === null || search.tradeCount >= MAX_TRADE_COUNT) this.#finishSearch(0);
    else if (search.cursor <= search.endHeight) this.#finishSearch(null);
  }

  // `missingHeight` is null if the search ended at the blocks that an earlier one has covered.
  #finishSearch(missingHeight) {
    this.completeHeight = Math.max(this.completeHeight, this.#search.height);
    this.searchTime = this.#search.startTime;
    this.#search = null;
    if (missingHeight === null) return;
    this.missingHeight = missingHeight;
    this.#missingTime = Date.now();
    this.trades = this.trades.filter((trade) => trade.height > missingHeight);
  }

  #addTrades(trades) {
    const tradesById = new Map([...this.trades, ...trades].map((trade) => [BigInt(trade.trade_id), trade]));
    const latestIds = [...tradesById.keys()].sort((left, right) => Number(right - left)).slice(0, MAX_TRADE_COUNT);
    this.trades = latestIds.map((id) => tradesById.get(id));
  }
}
