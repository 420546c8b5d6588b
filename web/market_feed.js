import { fetchJson, waitWhileVisible } from "./http.js";

const MAX_TRADE_COUNT = 50;
const MAX_PENDING_FRAME_COUNT = 256;
const MAX_BOOK_DEPTH = 10_000;
const RETRY_INTERVAL_MS = 1000;
// A stream gets a frame at least about every 2 s of block time, and a connection gets this long to deliver its first.
const MAX_LAG_MS = 3500;

function addChanges(levels, changes) {
  for (const change of changes) {
    const quantity = (levels[change.side].get(change.price) ?? 0n) + BigInt(change.quantity_change);
    if (quantity === 0n) levels[change.side].delete(change.price);
    else levels[change.side].set(change.price, quantity);
  }
}

function indexLevels(levels) {
  return new Map(levels.map((level) => [level.price, BigInt(level.quantity)]));
}

function indexBook(book) {
  return { buy: indexLevels(book.bids), sell: indexLevels(book.asks) };
}

function listTrades(block, status) {
  return block.events.map((fill) => ({ ...fill, height: block.height, time_ms: block.time_ms, status })).reverse();
}

// Follows one market's book and trades over a WebSocket, or by polling while that fails. It keeps pending content apart
// from committed content.
export class MarketFeed {
  book = null;
  isPolling = false;
  #bookTimeMs = 0; // The block time of the last streamed change, or 0 after a snapshot.
  #snapshotTime = -Infinity;
  #connectTime = 0;
  #committedTrades = [];
  #needsTradeHistory = true;
  #pendingFrames = [];
  #socket = null;
  #isClosed = false;

  constructor(market) {
    this.market = market;
    this.#maintainFeed();
  }

  close() {
    this.#isClosed = true;
    this.#dropSocket();
  }

  // `chainTimeMs` is the time of the node's latest committed block.
  isCurrent(chainTimeMs) {
    return (this.#bookTimeMs ? chainTimeMs - this.#bookTimeMs : Date.now() - this.#snapshotTime) < MAX_LAG_MS;
  }

  // A proxy can stall a WebSocket without closing it.
  reconnectIfBehind(chainTimeMs) {
    const isStreaming = !this.isPolling && this.isCurrent(chainTimeMs);
    if (!isStreaming && Date.now() - this.#connectTime >= MAX_LAG_MS) this.#dropSocket();
  }

  // The net change of each level over the uncommitted blocks.
  sumPendingChanges() {
    const changes = { buy: new Map(), sell: new Map() };
    for (const frame of this.#pendingFrames) addChanges(changes, frame.book_changes);
    return changes;
  }

  // The latest first.
  listTrades(maxPendingCount) {
    const pendingTrades = [...this.#pendingFrames].reverse().flatMap((frame) => listTrades(frame, "pending"));
    return pendingTrades.slice(0, maxPendingCount).concat(this.#committedTrades);
  }

  async #maintainFeed() {
    while (!this.#isClosed) {
      if (!this.#socket) this.#connectSocket();
      if (this.isPolling) await Promise.allSettled([this.#pollBook(), this.#loadTradeHistory()]);
      else if (this.book && this.#needsTradeHistory) await this.#loadTradeHistory();
      await waitWhileVisible(RETRY_INTERVAL_MS);
    }
  }

  async #pollBook() {
    const book = await fetchJson(`v1/markets/${this.market}/book?depth=${MAX_BOOK_DEPTH}`);
    if (this.isPolling) this.#setSnapshot(book);
  }

  async #loadTradeHistory() {
    const page = await fetchJson(`v1/markets/${this.market}/trades?limit=${MAX_TRADE_COUNT}`).catch(() => null);
    this.#needsTradeHistory = !page;
    if (page) this.#addTrades(page.blocks.flatMap((block) => listTrades(block, "committed")));
  }

  #setSnapshot(book) {
    this.book = indexBook(book);
    this.#bookTimeMs = 0;
    this.#snapshotTime = Date.now();
  }

  #addTrades(trades) {
    const tradesById = new Map([...this.#committedTrades, ...trades].map((trade) => [BigInt(trade.trade_id), trade]));
    const latestIds = [...tradesById.keys()].sort((left, right) => Number(right - left)).slice(0, MAX_TRADE_COUNT);
    this.#committedTrades = latestIds.map((id) => tradesById.get(id));
  }

  #connectSocket() {
    const socket = new WebSocket(new URL("v1/ws", location.href.replace(/^http/, "ws")));
    this.#socket = socket;
    this.#connectTime = Date.now();
    socket.onopen = () => {
      for (const type of ["book", "trades"]) {
        socket.send(JSON.stringify({ type: "subscribe", stream: { type, market: this.market }, send_pending_results: true }));
      }
    };
    socket.onmessage = (message) => this.#applyFrame(JSON.parse(message.data));
    socket.onclose = () => this.#dropSocket();
  }

  #dropSocket() {
    if (!this.#socket) return;
    this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
    this.#socket.close();
    this.#socket = null;
    this.#pendingFrames = [];
    this.isPolling = true;
  }

  #applyFrame(frame) {
    if (frame.type === "subscribed" && frame.book) {
      this.isPolling = false;
      this.#setSnapshot(frame.book);
    } else if (frame.type === "subscribed") {
      this.#loadTradeHistory();
    } else if (frame.type === "pending_stream") {
      this.#pendingFrames = [...this.#pendingFrames, frame].slice(-MAX_PENDING_FRAME_COUNT);
    } else if (frame.type === "retracted") {
      this.#pendingFrames = this.#pendingFrames.filter((pending) => pending.block_id !== frame.block_id);
    } else if (frame.type === "stream") {
      this.#applyCommittedFrame(frame);
    } else if (frame.type === "unsubscribed") {
      this.#dropSocket();
    }
  }

  #applyCommittedFrame(frame) {
    this.#pendingFrames = this.#pendingFrames.filter((pending) => pending.stream.type !== frame.stream.type || pending.height > frame.height);
    if (frame.stream.type === "trades") {
      this.#addTrades(listTrades(frame, "committed"));
    } else {
      addChanges(this.book, frame.book_changes);
      this.#bookTimeMs = frame.time_ms;
    }
  }
}
