/** Shows the selected market's ticker, book, trades and chart. */

import { createRow, getElement, setContent, setNotice } from "../common/dom.js";
import { describeRestrictions, formatDuration, formatTime } from "../common/format.js";
import type { Portfolio } from "./account-data.js";
import { type PriceLevel, showChart } from "./chart.js";
import { handleClicks } from "./clicks.js";
import type { BookLevel, CandleInterval, Client, Market, Side } from "./client.js";
import {
  createFigures,
  createSigned,
  formatPrice,
  formatQuantity,
  formatRate,
  formatRoundedAmount,
} from "./figures.js";
import { createButton } from "./forms.js";
import type { MarketData } from "./market-data.js";
import { getEntryPrice } from "./portfolio-tables.js";

export const CHART_INTERVALS: CandleInterval[] = ["1m", "5m", "15m", "1h", "4h", "1d"];
const MAX_TRADE_ROWS = 50;
const MAX_CHART_ORDERS = 20;

/** The book and the trades share one area. */
export function handlePanelTabs(): void {
  for (const name of ["book", "trade"]) {
    handleClicks(`${name}-section`, "panel", ({ panel = name }) => {
      getElement(`${name}-section`).hidden = true;
      getElement(`${panel}-section`).hidden = false;
      getElement(`${panel}-section`).querySelector<HTMLElement>("[aria-pressed=true]")?.focus();
    });
  }
}

function showTicker(client: Client, { market, state: { value: state }, tickers }: MarketData): void {
  const ticker = tickers.value?.tickers[0];
  const change = ticker?.lastPrice && ticker.open24h ? (100 * ticker.lastPrice) / ticker.open24h - 100 : null;
  const period = tickers.value?.isComplete === false ? "Partial 24 h" : "24 h";
  const countdown = ticker ? ` in ${formatDuration(Math.max(0, Number(ticker.nextFundingTimeMs) - Date.now()))}` : "";
  const figures = {
    Mark: formatPrice(market, state?.markPrice),
    Oracle: formatPrice(market, state?.oraclePrice),
    "Open interest": formatQuantity(market, state?.openInterest),
    Funding: state ? formatRate(state.predictedFundingRatePpm) + countdown : "–",
    "Last (unverified)": formatPrice(market, ticker?.lastPrice),
    [`${period} change`]: change === null ? "–" : createSigned(change, `${change.toFixed(2).replace("-", "−")}%`),
    [`${period} volume`]: ticker ? formatRoundedAmount(client, ticker.notional24h) : "–",
  };
  setContent("ticker", ...createFigures(figures));
  setNotice("pause-notice", state ? describeRestrictions(state.status, state.delistingTimeMs) : "");
}

function createLevels(market: Market, side: Side, levels: BookLevel[], ownPrices: Set<number>): HTMLElement[] {
  const sideTotal = levels.reduce((sum, { quantity }) => sum + quantity, 0n);
  let total = 0n;
  return levels.map(({ price, quantity }) => {
    total += quantity;
    const row = createRow(
      ownPrices.has(price) ? `${side} own` : side,
      formatPrice(market, price),
      formatQuantity(market, quantity),
      formatQuantity(market, total),
    );
    row.dataset.price = market.price.formatUnits(price);
    row.style.setProperty("--share", `${(100n * total) / sideTotal}%`);
    return row;
  });
}

function showBook({ market, book: { value: book } }: MarketData, portfolio: Portfolio | null): void {
  const ownPrices = new Set(
    portfolio?.orders.filter((order) => order.market === market.index).map(({ price }) => price),
  );
  setContent("asks", ...createLevels(market, "sell", book?.asks ?? [], ownPrices).reverse());
  setContent("bids", ...createLevels(market, "buy", book?.bids ?? [], ownPrices));
  const [bid, ask] = [book?.bids[0], book?.asks[0]];
  const emptySides = ask ? "No bids" : bid ? "No asks" : "No orders";
  setContent(
    "spread",
    !book ? "Loading…" : bid && ask ? `Spread ${formatPrice(market, ask.price - bid.price)}` : emptySides,
  );
}

function showTrades({ market, trades }: MarketData): void {
  const fills = (trades.value ?? []).flatMap(({ timeMs, events }) =>
    events.map((fill) => ({ ...fill, timeMs })).reverse(),
  );
  const rows = fills
    .slice(0, MAX_TRADE_ROWS)
    .map(({ takerSide, price, quantity, timeMs }) =>
      createRow(takerSide, formatPrice(market, price), formatQuantity(market, quantity), formatTime(timeMs)),
    );
  setContent("trades", ...rows);
}

function listPriceLevels(market: Market, portfolio: Portfolio | null): PriceLevel[] {
  const orders = portfolio?.orders.filter((order) => order.market === market.index).slice(0, MAX_CHART_ORDERS) ?? [];
  const levels = orders.map<PriceLevel>(({ price, side, restingQuantity }) => ({
    price,
    className: side,
    label: `${side} ${formatQuantity(market, restingQuantity)}`,
  }));
  const position = portfolio?.account?.positions.find((candidate) => candidate.market === market.index);
  for (const order of portfolio?.account?.triggerOrders ?? []) {
    if (order.market === market.index)
      levels.push({ price: order.triggerPrice, className: "risk", label: order.kind.replace("_", "-") });
  }
  if (position)
    levels.push({
      price: getEntryPrice(position),
      className: "entry",
      label: `position ${formatQuantity(market, position.size)}`,
    });
  if (position?.liquidationPrice)
    levels.push({ price: position.liquidationPrice, className: "risk", label: "liquidation" });
  return levels;
}

export function showMarket(client: Client, data: MarketData, portfolio: Portfolio | null): void {
  const { market, interval, candles, state } = data;
  showTicker(client, data);
  showBook(data, portfolio);
  showTrades(data);
  setContent("intervals", ...CHART_INTERVALS.map((name) => createButton(name, { interval: name }, name === interval)));
  setContent(
    "chart-note",
    candles.value?.isComplete === false ? "Unverified. The node lacks earlier candles." : "Unverified",
  );
  const markLevels = state.value ? [{ price: state.value.markPrice, className: "mark", label: "" }] : [];
  const levels = [...markLevels, ...listPriceLevels(market, portfolio)];
  showChart(market, interval, candles.value?.candles, state.value?.markPrice ?? market.config.initialPrice, levels);
}
