/** A candlestick chart in SVG, with volumes and the account's price levels. */

import { getElement, setContent } from "../common/dom.js";
import { formatDateTime } from "../common/format.js";
import type { Candle, CandleInterval, Market } from "./client.js";
import { formatPrice, formatQuantity } from "./figures.js";

const UNIT_DURATIONS_MS: Record<string, number> = { m: 60_000, h: 3_600_000, d: 86_400_000 };
const DEFAULT_SLOT_PX = 10;
const [MIN_SLOT_PX, MAX_SLOT_PX] = [2, 40];
const AXIS_WIDTH_PX = 76;
const AXIS_HEIGHT_PX = 20;
const LABEL_HEIGHT_PX = 16;
const PRICE_LABEL_GAP_PX = 50;
const TIME_LABEL_GAP_PX = 90;
const TIME_LABEL_STEPS = [1, 2, 5, 10, 15, 30, 60];
const VOLUME_SHARE = 0.15;
/** The price axis spans at least this share of the price. */
const MIN_RELATIVE_RANGE = 0.002;
const HOUR_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "short" });
const DAY_FORMAT = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });

/** A horizontal line, such as an order or the mark price. */
export interface PriceLevel {
  price: number;
  className: string;
  label: string;
}

let slotPx = DEFAULT_SLOT_PX;
/** How many intervals the right edge is before the present. */
let slotOffset = 0;
let pointer: { x: number; y: number } | null = null;

function createShape(
  tag: string,
  attributes: Record<string, string | number>,
  ...children: (Node | string)[]
): Element {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes))
    shape.setAttribute(name, typeof value === "number" ? value.toFixed(1) : value);
  shape.append(...children);
  return shape;
}

export function resetChart(): void {
  [slotPx, slotOffset] = [DEFAULT_SLOT_PX, 0];
}

export function handleChartInput(renderPage: () => void): void {
  const chart = getElement("chart");
  chart.onpointermove = (event) => {
    const { left, top } = chart.getBoundingClientRect();
    if (event.buttons === 1 && pointer)
      slotOffset = Math.max(0, slotOffset + (event.clientX - left - pointer.x) / slotPx);
    pointer = { x: event.clientX - left, y: event.clientY - top };
    renderPage();
  };
  chart.onpointerleave = () => (pointer = null);
  chart.ondblclick = resetChart;
  chart.onwheel = (event) => {
    event.preventDefault();
    slotPx = Math.min(MAX_SLOT_PX, Math.max(MIN_SLOT_PX, slotPx * 1.002 ** -event.deltaY));
    renderPage();
  };
}

/** Converts times and prices to the coordinates of a plot that fits `candles` and `markPrice`. */
class Plot {
  readonly width = getElement("chart").clientWidth - AXIS_WIDTH_PX;
  readonly height = getElement("chart").clientHeight - AXIS_HEIGHT_PX;
  readonly candles: Candle[];
  readonly minPrice: number;
  readonly maxPrice: number;
  private readonly lastSlot: number;

  constructor(
    candles: Candle[],
    markPrice: number,
    readonly intervalMs: number,
  ) {
    this.lastSlot = Math.floor(Date.now() / intervalMs) + 2 - slotOffset;
    this.candles = candles.filter(
      (candle) => this.getX(candle.openTimeMs) > 0 && this.getX(candle.openTimeMs) < this.width,
    );
    const prices = this.candles.flatMap(({ low, high }) => [low, high]);
    if (slotOffset === 0 || prices.length === 0) prices.push(markPrice);
    const [low, high] = [Math.min(...prices), Math.max(...prices)];
    const range = Math.max(high - low, high * MIN_RELATIVE_RANGE, 10);
    this.minPrice = (low + high) / 2 - 0.75 * range;
    this.maxPrice = (low + high) / 2 + 0.6 * range;
  }

  getX(timeMs: number | bigint): number {
    return this.width - (this.lastSlot - Number(timeMs) / this.intervalMs) * slotPx;
  }

  getSlot(x: number): number {
    return Math.round(this.lastSlot - (this.width - x) / slotPx);
  }

  getY(price: number): number {
    return (this.height * (this.maxPrice - price)) / (this.maxPrice - this.minPrice);
  }

  getPrice(y: number): number {
    return Math.round(this.maxPrice - (y / this.height) * (this.maxPrice - this.minPrice));
  }
}

function drawAxes(plot: Plot, market: Market): Element[] {
  const shapes = [];
  const minStep = Math.max(1, ((plot.maxPrice - plot.minPrice) * PRICE_LABEL_GAP_PX) / plot.height);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const priceStep = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  for (
    let price = Math.max(1, Math.ceil(plot.minPrice / priceStep)) * priceStep;
    price < plot.maxPrice;
    price += priceStep
  ) {
    const y = plot.getY(price);
    shapes.push(createShape("line", { class: "grid", x1: 0, x2: plot.width, y1: y, y2: y }));
    if (y > LABEL_HEIGHT_PX / 2) shapes.push(createShape("text", { x: plot.width + 6, y }, formatPrice(market, price)));
  }
  const slotStep = TIME_LABEL_STEPS.find((step) => step * slotPx >= TIME_LABEL_GAP_PX) ?? 60;
  const format = slotStep * plot.intervalMs >= 12 * 3_600_000 ? DAY_FORMAT : HOUR_FORMAT;
  for (
    let slot = Math.ceil(plot.getSlot(20) / slotStep) * slotStep;
    slot < plot.getSlot(plot.width);
    slot += slotStep
  ) {
    const x = plot.getX(slot * plot.intervalMs);
    shapes.push(createShape("line", { class: "grid", x1: x, x2: x, y1: 0, y2: plot.height }));
    shapes.push(
      createShape("text", { x, y: plot.height + 12, "text-anchor": "middle" }, format.format(slot * plot.intervalMs)),
    );
  }
  return shapes;
}

function drawCandles(plot: Plot): Element[] {
  const maxVolume = Math.max(...plot.candles.map(({ volume }) => Number(volume)));
  const width = Math.max(1, 0.7 * slotPx - 1);
  return plot.candles.map(({ openTimeMs, open, high, low, close, volume }) => {
    const [x, y] = [plot.getX(openTimeMs), plot.getY(Math.max(open, close))];
    const volumePx = (VOLUME_SHARE * plot.height * Number(volume)) / maxVolume;
    return createShape(
      "g",
      { class: close >= open ? "buy" : "sell" },
      createShape("rect", { class: "volume", x: x - width / 2, y: plot.height - volumePx, width, height: volumePx }),
      createShape("line", { class: "candle", x1: x, x2: x, y1: plot.getY(high), y2: plot.getY(low) }),
      createShape("rect", {
        class: "candle",
        x: x - width / 2,
        y,
        width,
        height: Math.max(1, plot.getY(Math.min(open, close)) - y),
      }),
    );
  });
}

function drawLevel(plot: Plot, market: Market, { price, className, label }: PriceLevel): Element[] {
  const y = plot.getY(price);
  if (y < LABEL_HEIGHT_PX / 2 || y > plot.height) return [];
  const children = [
    createShape("line", { x1: 0, x2: plot.width, y1: y, y2: y }),
    createShape("text", { x: 4, y: y - 8 }, label),
    createShape("rect", {
      x: plot.width + 1,
      y: y - LABEL_HEIGHT_PX / 2,
      width: AXIS_WIDTH_PX,
      height: LABEL_HEIGHT_PX,
    }),
    createShape("text", { x: plot.width + 6, y: y + 1 }, formatPrice(market, price)),
  ];
  return [createShape("g", { class: `level ${className}` }, ...children)];
}

function describeCandle(market: Market, { openTimeMs, open, high, low, close, volume }: Candle): string {
  const prices = Object.entries({ O: open, H: high, L: low, C: close }).map(
    ([name, price]) => `${name} ${formatPrice(market, price)}`,
  );
  return [formatDateTime(openTimeMs), ...prices, `volume ${formatQuantity(market, volume)}`].join(" · ");
}

/** `candles` is undefined while they are loading. */
export function showChart(
  market: Market,
  interval: CandleInterval,
  candles: Candle[] | undefined,
  markPrice: number,
  levels: PriceLevel[],
): void {
  const plot = new Plot(candles ?? [], markPrice, parseInt(interval) * (UNIT_DURATIONS_MS[interval.slice(-1)] ?? 0));
  const pointedTimeMs = pointer && plot.getSlot(pointer.x) * plot.intervalMs;
  const candle = plot.candles.find(({ openTimeMs }) => Number(openTimeMs) === pointedTimeMs) ?? plot.candles.at(-1);
  const pointerLevels = pointer ? [{ price: plot.getPrice(pointer.y), className: "pointer", label: "" }] : [];
  const lines = [...levels, ...pointerLevels].flatMap((level) => drawLevel(plot, market, level));
  setContent(
    "chart",
    createShape(
      "svg",
      { role: "img", "aria-label": `Prices of ${market.symbol}` },
      ...drawAxes(plot, market),
      ...drawCandles(plot),
      ...lines,
    ),
  );
  setContent(
    "chart-legend",
    candle ? describeCandle(market, candle) : candles ? "No trades in this period." : "Loading…",
  );
}
