import { createElement, formatDecimal, formatTime, setContent, setNotice } from "./dom.js";

const INITIAL_LEVEL_COUNT = 100;
const DEPTH_GROWTH_FACTOR = 4;
// The largest of this many best levels fills its bar, so a distant large order does not flatten the visible ones.
const SCALE_LEVEL_COUNT = 8;
const MAX_PENDING_TRADE_COUNT = 7;
const SIDE_IDS = { buy: "bids", sell: "asks" };
const PAUSE_CAUSES = {
  stale: "its oracle price is stale",
  mark_lagging: "its mark price is moving to the oracle price",
  disputed: "one oracle reports a price gap that the others have not answered",
};
const PPM_DECIMALS_OF_PERCENT = 4;

let levelLimit = INITIAL_LEVEL_COUNT;

document.getElementById("more-levels").onclick = () => (levelLimit *= DEPTH_GROWTH_FACTOR);

export function resetBookDepth() {
  levelLimit = INITIAL_LEVEL_COUNT;
  for (const pane of document.querySelectorAll("#book .pane")) pane.scrollTop = 0;
}

// Returns why the market with this `state` is paused, or "".
export function describePause(state) {
  return PAUSE_CAUSES[state?.status] ?? "";
}

// `state` is the response of /v1/markets/{market}, or null while none is current.
export function showMarketState(state) {
  const cause = describePause(state);
  setNotice("pause-notice", cause && `Paused: ${cause}. Orders can rest and be cancelled, but one that would trade gets market_stale.`);
  if (!state) return setContent("market-state");
  const formatPrice = (price) => (price ? formatDecimal(price, state.price_decimals) : "none");
  const funding = formatDecimal(state.predicted_funding_rate_ppm, PPM_DECIMALS_OF_PERCENT);
  setContent("market-state", `Mark ${formatPrice(state.mark_price)} · oracle ${formatPrice(state.oracle_price)} · accruing funding ${funding}%`);
}

function createRow(className, ...cells) {
  return createElement("tr", className, ...cells.map((cell) => createElement("td", "", cell)));
}

// Returns the levels of one side that have a committed size or a pending change, the best first.
function listLevels(side, book, pendingChanges) {
  const prices = [...new Set([...book[side].keys(), ...pendingChanges[side].keys()])];
  prices.sort((left, right) => (side === "buy" ? right - left : left - right));
  return prices.map((price) => ({ side, price, quantity: book[side].get(price) ?? 0n, change: pendingChanges[side].get(price) }));
}

function createLevel(level, maxQuantity, market) {
  const change = level.change && `${level.change > 0n ? "+" : ""}${formatDecimal(level.change, market.quantity_decimals)}`;
  const row = createRow(
    level.side,
    formatDecimal(level.price, market.price_decimals),
    level.quantity ? formatDecimal(level.quantity, market.quantity_decimals) : "",
    change ? createElement("span", "pending", change) : "",
  );
  row.style.setProperty("--share", `${(100 * Number(level.quantity)) / maxQuantity}%`);
  return row;
}

function describeSpread(book, market) {
  if (book.buy.size === 0 || book.sell.size === 0) return "no committed spread";
  const bestBid = [...book.buy.keys()].reduce((best, price) => Math.max(best, price));
  const bestAsk = [...book.sell.keys()].reduce((best, price) => Math.min(best, price));
  return `committed spread ${formatDecimal(bestAsk - bestBid, market.price_decimals)}`;
}

function createTrade(trade, market) {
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
function showSide(side, book, pendingChanges, market) {
  const levels = listLevels(side, book, pendingChanges);
  const hiddenCount = levels.splice(levelLimit).length;
  const maxQuantity = levels.slice(0, SCALE_LEVEL_COUNT).reduce((maximum, level) => Math.max(maximum, Number(level.quantity)), 1);
  if (side === "sell") levels.reverse();
  setContent(SIDE_IDS[side], ...levels.map((level) => createLevel(level, maxQuantity, market)));
  return hiddenCount;
}

// `market` is the feed's MarketConfig. Both are absent until the genesis is loaded.
export function showMarket(feed, market) {
  const noLevels = { buy: new Map(), sell: new Map() };
  const book = feed?.book ?? noLevels;
  const pendingChanges = feed?.sumPendingChanges() ?? noLevels;
  const hiddenCount = showSide("buy", book, pendingChanges, market) + showSide("sell", book, pendingChanges, market);
  setNotice("more-levels", hiddenCount ? `Show more (${formatDecimal(hiddenCount)} further levels)` : "");
  setContent("level-count", feed?.book ? `${formatDecimal(book.buy.size + book.sell.size)} levels` : "");
  setContent("spread", feed?.book ? describeSpread(book, market) : "");
  setContent("trades", ...(feed?.listTrades(MAX_PENDING_TRADE_COUNT) ?? []).map((trade) => createTrade(trade, market)));
}
