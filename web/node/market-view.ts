import { createElement, createRow, getElement, setContent, setNotice } from "../common/dom.js";
import { describeRestrictions, formatDecimal, formatTime, PPM_DECIMALS_OF_PERCENT } from "../common/format.js";
import type { MarketConfig, MarketState, Side } from "./api.js";
import type { Levels, MarketFeed } from "./market-feed.js";
import type { Trade } from "./trade-history.js";

const INITIAL_LEVEL_COUNT = 100;
const DEPTH_GROWTH_FACTOR = 4;
// The largest of this many best levels fills its bar, so a distant large order does not flatten the visible ones.
const SCALE_LEVEL_COUNT = 8;
const MAX_PENDING_TRADE_COUNT = 7;
const SIDE_IDS = { buy: "bids", sell: "asks" };

interface Level {
  side: Side;
  price: number;
  quantity: bigint;
  change: bigint | undefined;
}

let levelLimit = INITIAL_LEVEL_COUNT;

getElement("more-levels").onclick = () => (levelLimit *= DEPTH_GROWTH_FACTOR);

export function resetBookDepth(): void {
  levelLimit = INITIAL_LEVEL_COUNT;
  for (const pane of document.querySelectorAll("#book .pane")) pane.scrollTop = 0;
}

// `state` is the response of /v1/markets/{market}, or null while none is current.
export function showMarketState(state: MarketState | null): void {
  setNotice("pause-notice", state ? describeRestrictions(state.status, state.delisting_time_ms) : "");
  if (!state) {
    setContent("market-state");
    return;
  }
  const formatPrice = (price: number) => (price ? formatDecimal(price, state.price_decimals) : "none");
  const funding = formatDecimal(state.predicted_funding_rate_ppm, PPM_DECIMALS_OF_PERCENT);
  setContent(
    "market-state",
    `Mark ${formatPrice(state.mark_price)} · oracle ${formatPrice(state.oracle_price)} · accruing funding ${funding}%`,
  );
}

// Returns the levels of one side that have a committed size or a pending change, the best first.
function listLevels(side: Side, book: Levels, pendingChanges: Levels): Level[] {
  const prices = [...new Set([...book[side].keys(), ...pendingChanges[side].keys()])];
  prices.sort((left, right) => (side === "buy" ? right - left : left - right));
  return prices.map((price) => ({
    side,
    price,
    quantity: book[side].get(price) ?? 0n,
    change: pendingChanges[side].get(price),
  }));
}

function createLevel(level: Level, maxQuantity: number, market: MarketConfig): HTMLElement {
  const change =
    level.change && `${level.change > 0n ? "+" : ""}${formatDecimal(level.change, market.quantity_decimals)}`;
  const row = createRow(
    level.side,
    formatDecimal(level.price, market.price_decimals),
    level.quantity ? formatDecimal(level.quantity, market.quantity_decimals) : "",
    change ? createElement("span", "pending", change) : "",
  );
  row.style.setProperty("--share", `${(100 * Number(level.quantity)) / maxQuantity}%`);
  return row;
}

function describeSpread(book: Levels, market: MarketConfig): string {
  if (book.buy.size === 0 || book.sell.size === 0) return "no committed spread";
  const bestBid = [...book.buy.keys()].reduce((best, price) => Math.max(best, price));
  const bestAsk = [...book.sell.keys()].reduce((best, price) => Math.min(best, price));
  return `committed spread ${formatDecimal(bestAsk - bestBid, market.price_decimals)}`;
}

function createTrade(trade: Trade, market: MarketConfig): HTMLElement {
  const row = createRow(
    `${trade.taker_side} ${trade.status}-trade`,
    formatDecimal(trade.price, market.price_decimals),
    formatDecimal(trade.quantity, market.quantity_decimals),
    trade.kind === "trade" ? trade.taker_side : trade.kind,
    trade.time_ms ? formatTime(trade.time_ms) : "",
    createElement("span", trade.status, trade.status),
  );
  row.title = `height ${trade.height}`;
  return row;
}

// Returns the number of levels that are not shown.
function showSide(side: Side, book: Levels, pendingChanges: Levels, market: MarketConfig): number {
  const levels = listLevels(side, book, pendingChanges);
  const hiddenCount = levels.splice(levelLimit).length;
  const maxQuantity = levels
    .slice(0, SCALE_LEVEL_COUNT)
    .reduce((maximum, level) => Math.max(maximum, Number(level.quantity)), 1);
  if (side === "sell") levels.reverse();
  setContent(SIDE_IDS[side], ...levels.map((level) => createLevel(level, maxQuantity, market)));
  return hiddenCount;
}

// `market` is the feed's. Both are absent until the genesis is loaded.
export function showMarket(feed: MarketFeed | null, market: MarketConfig | undefined): void {
  const trades =
    feed && market ? feed.listTrades(MAX_PENDING_TRADE_COUNT).map((trade) => createTrade(trade, market)) : [];
  setContent("trades", ...trades);
  if (!feed?.book || !market) {
    for (const id of ["bids", "asks", "level-count", "spread"]) setContent(id);
    setNotice("more-levels", "");
    return;
  }
  const [book, pendingChanges] = [feed.book, feed.sumPendingChanges()];
  const hiddenCount = showSide("buy", book, pendingChanges, market) + showSide("sell", book, pendingChanges, market);
  setNotice("more-levels", hiddenCount ? `Show more (${formatDecimal(hiddenCount)} further levels)` : "");
  setContent("level-count", `${formatDecimal(book.buy.size + book.sell.size)} levels`);
  setContent("spread", describeSpread(book, market));
}
