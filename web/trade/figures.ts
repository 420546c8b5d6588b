/** Formats the chain's integers. */

import { type Child, createElement } from "../common/dom.js";
import { formatDecimal, PPM_DECIMALS_OF_PERCENT } from "../common/format.js";
import type { Client, ExitOrder, Market, PlaceTriggerOrder, Side, TriggerKind } from "./client.js";

const MIN_AMOUNT_DECIMALS = 2;

export function formatPrice(market: Market, ticks: number | bigint | null | undefined): string {
  return ticks ? formatDecimal(ticks, market.price.decimals) : "–";
}

export function formatQuantity(market: Market, lots: bigint | null | undefined): string {
  return lots === null || lots === undefined ? "–" : formatDecimal(lots, market.quantity.decimals);
}

/** Exact, without trailing zeros beyond two decimals. */
export function formatAmount({ collateral }: Client, units: bigint): string {
  return formatDecimal(units, collateral.decimals).replace(/(\.\d\d\d*?)0+$/, "$1");
}

/** Rounded towards 0, to two decimals. */
export function formatRoundedAmount({ collateral }: Client, units: bigint): string {
  const decimals = Math.min(collateral.decimals, MIN_AMOUNT_DECIMALS);
  return formatDecimal(units / 10n ** BigInt(collateral.decimals - decimals), decimals);
}

export function formatRate(ppm: number): string {
  return `${formatDecimal(ppm, PPM_DECIMALS_OF_PERCENT)}%`;
}

export function formatTrigger(
  market: Market,
  { kind, triggerPrice }: { kind: TriggerKind; triggerPrice: number },
): string {
  return `${kind.replace("_", "-")} at ${formatPrice(market, triggerPrice)}`;
}

/** Names all terms of an exit. */
export function formatExit(market: Market, exit: ExitOrder): string {
  const slippage = formatDecimal(exit.maxSlippagePpm, PPM_DECIMALS_OF_PERCENT).replace(/\.?0+$/, "");
  const limit =
    exit.limitPrice === null ? `market, max. slippage ${slippage}%` : `limit ${formatPrice(market, exit.limitPrice)}`;
  return `${formatTrigger(market, exit)} (${limit})`;
}

/** Names all terms of a trigger order, except its side. */
export function formatTriggerOrder(market: Market, order: Omit<PlaceTriggerOrder, "type">): string {
  const lots = order.quantity === 0n ? "the entry's fills in" : formatQuantity(market, order.quantity);
  const quantity = order.quantity === null ? "the whole position in" : lots;
  return `${quantity} ${market.symbol}, ${formatExit(market, order)}, ${order.isReduceOnly ? "" : "not "}reduce only`;
}

/** Turns a name of the API into words. */
export function formatName(name: string): string {
  return name.replaceAll("_", " ");
}

export function createSigned(sign: number | bigint, text: string): HTMLElement {
  return createElement("span", sign > 0 ? "positive" : sign < 0 ? "negative" : "", sign > 0 ? `+${text}` : text);
}

export function createSide(side: Side, text: string = side): HTMLElement {
  return createElement("span", `side ${side}`, text);
}

/** Returns the children of a `dl`. */
export function createFigures(figures: Record<string, Child>): HTMLElement[] {
  return Object.entries(figures).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)),
  );
}
