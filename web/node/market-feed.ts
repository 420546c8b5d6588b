import { waitWhileVisible } from "../common/dom.js";
import type { Book, BookChange, Frame, PendingFrame, Side, StreamFrame } from "./api.js";
import { fetchJson } from "./http.js";
import { listTrades, type Trade, TradeHistory } from "./trade-history.js";

const MAX_PENDING_FRAME_COUNT = 256;
const MAX_BOOK_DEPTH = 10_000;
const RETRY_INTERVAL_MS = 1000;
// A stream gets a frame at least about every 2 s of block time, and a connection gets this long to deliver its first.
const MAX_LAG_MS = 3500;

// The quantity at each price.
export type Levels = Record<Side, Map<number, bigint>>;

function addChanges(levels: Levels, changes: BookChange[]): void {
  for (const change of changes) {
    const quantity = (levels[change.side].get(change.price) ?? 0n) + BigInt(change.quantity_change);
    if (quantity === 0n) levels[change.side].delete(change.price);
    else levels[change.side].set(change.price, quantity);
  }
}

function indexLevels(levels: Book["bids"]): Map<number, bigint> {
  return new Map(levels.map((level) => [level.price, BigInt(level.quantity)]));
}

function indexBook(book: Book): Levels {
  return { buy: indexLevels(book.bids), sell: indexLevels(book.asks) };
}

// Follows one market's book and trades over a WebSocket, or by polling while that fails. It keeps pending content apart
// from committed content.
export class MarketFeed {
  readonly history: TradeHistory;
  book: Levels | null = null;
  isPolling = false;
  #bookTimeMs = 0; // The block time of the last streamed change, or 0 after a snapshot.
  #snapshotTime = -Infinity;
  #connectTime = 0;
  #tradeStreamStartHeight: number | null = null;
  #pendingFrames: PendingFrame[] = [];
  #socket: WebSocket | null = null;
  #isClosed = false;

  constructor(readonly market: number) {
    this.history = new TradeHistory(market);
    void this.#maintainFeed();
  }

  close(): void {
    this.#isClosed = true;
    this.history.close();
    this.#dropSocket();
  }

  // `chainTimeMs` is the time of the node's latest committed block.
  isCurrent(chainTimeMs: number): boolean {
    return (this.#bookTimeMs ? chainTimeMs - this.#bookTimeMs : Date.now() - this.#snapshotTime) < MAX_LAG_MS;
  }

  // Whether no trade is missing between the oldest listed one and the present.
  hasAllTrades(): boolean {
    if (this.#tradeStreamStartHeight === null)
      return this.isPolling && Date.now() - this.history.searchTime < MAX_LAG_MS;
    return this.history.completeHeight + 1 >= this.#tradeStreamStartHeight;
  }

  // A proxy can stall a WebSocket without closing it.
  reconnectIfBehind(chainTimeMs: number): void {
    const isStreaming = !this.isPolling && this.isCurrent(chainTimeMs);
    if (!isStreaming && Date.now() - this.#connectTime >= MAX_LAG_MS) this.#dropSocket();
  }

  // The net change of each level over the uncommitted blocks.
  sumPendingChanges(): Levels {
    const changes: Levels = { buy: new Map(), sell: new Map() };
    for (const frame of this.#pendingFrames) addChanges(changes, frame.book_changes);
    return changes;
  }

  // The latest first.
  listTrades(maxPendingCount: number): Trade[] {
    const pendingTrades = [...this.#pendingFrames].reverse().flatMap((frame) => listTrades(frame, "pending"));
    return pendingTrades.slice(0, maxPendingCount).concat(this.history.trades);
  }

  async #maintainFeed(): Promise<void> {
    while (!this.#isClosed) {
      if (!this.#socket) this.#connectSocket();
      if (this.isPolling) await Promise.allSettled([this.#pollBook(), this.history.loadTrades()]);
      else if (this.book && (!this.hasAllTrades() || this.history.isRetryDue)) void this.history.loadTrades();
      await waitWhileVisible(RETRY_INTERVAL_MS);
    }
  }

  async #pollBook(): Promise<void> {
    const book = await fetchJson<Book>(`v1/markets/${this.market}/book?depth=${MAX_BOOK_DEPTH}&allow_stalled=true`);
    if (this.isPolling) this.#setSnapshot(book);
  }

  #setSnapshot(book: Book): void {
    this.book = indexBook(book);
    this.#bookTimeMs = 0;
    this.#snapshotTime = Date.now();
  }

  #connectSocket(): void {
    const socket = new WebSocket(new URL("v1/ws", location.href.replace(/^http/, "ws")));
    this.#socket = socket;
    this.#connectTime = Date.now();
    socket.onopen = () => {
      for (const type of ["book", "trades"]) {
        socket.send(
          JSON.stringify({ type: "subscribe", stream: { type, market: this.market }, send_pending_results: true }),
        );
      }
    };
    socket.onmessage = (message: MessageEvent<string>) => this.#applyFrame(JSON.parse(message.data) as Frame);
    socket.onclose = () => this.#dropSocket();
  }

  #dropSocket(): void {
    if (!this.#socket) return;
    this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
    this.#socket.close();
    this.#socket = null;
    this.#pendingFrames = [];
    this.#tradeStreamStartHeight = null;
    this.isPolling = true;
  }

  #applyFrame(frame: Frame): void {
    if (frame.type === "subscribed" && frame.book) {
      this.isPolling = false;
      this.#setSnapshot(frame.book);
    } else if (frame.type === "subscribed") {
      this.#tradeStreamStartHeight = frame.from_height;
      void this.history.loadTrades();
    } else if (frame.type === "pending_stream") {
      this.#pendingFrames = [...this.#pendingFrames, frame].slice(-MAX_PENDING_FRAME_COUNT);
    } else if (frame.type === "retracted") {
      this.#pendingFrames = this.#pendingFrames.filter((pending) => pending.block_id !== frame.block_id);
    } else if (frame.type === "stream") {
      this.#applyCommittedFrame(frame);
    } else {
      this.#dropSocket();
    }
  }

  #applyCommittedFrame(frame: StreamFrame): void {
    this.#pendingFrames = this.#pendingFrames.filter(
      (pending) => pending.stream.type !== frame.stream.type || pending.height > frame.height,
    );
    if (frame.stream.type === "trades") {
      this.history.addFrame(frame);
    } else if (this.book) {
      addChanges(this.book, frame.book_changes);
      this.#bookTimeMs = frame.time_ms;
    }
  }
}
