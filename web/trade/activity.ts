/** The log of this tab's requests and of what else happens to the account. */

import { createElement, setContent } from "../common/dom.js";
import { formatDecimal, formatTime } from "../common/format.js";
import { type Client, describeError, type Event, OutcomeUnknownError, type Result } from "./client.js";
import { formatAmount, formatName, formatPrice, formatQuantity, formatTrigger } from "./figures.js";
import type { Cells } from "./portfolio-tables.js";

const MAX_ENTRY_COUNT = 100;

interface Entry {
  timeMs: number;
  status: "pending" | "committed" | "rejected" | "failed" | "outcome unknown";
  text: string;
}

const STATUS_CLASSES = {
  pending: "pending",
  committed: "healthy",
  rejected: "unhealthy",
  failed: "unhealthy",
  "outcome unknown": "degraded",
};
const entries: Entry[] = [];

function addEntry(status: Entry["status"], text: string): Entry {
  const entry = { timeMs: Date.now(), status, text };
  entries.unshift(entry);
  entries.splice(MAX_ENTRY_COUNT);
  return entry;
}

/** Returns what a request's events did, for a trader. */
function summarizeEvents(client: Client, events: Event[]): string[] {
  const parts = [];
  const fills = events.filter((event) => event.type === "fill");
  if (fills[0]) {
    const market = client.getMarket(fills[0].market);
    const lots = fills.reduce((sum, fill) => sum + fill.quantity, 0n);
    const notional = fills.reduce((sum, fill) => sum + fill.quantity * BigInt(fill.price), 0n);
    parts.push(`filled ${formatQuantity(market, lots)} at ${formatPrice(market, (notional + lots / 2n) / lots)}`);
  }
  for (const event of events) {
    if (event.type === "action_rejected") parts.push(formatName(event.reason));
    if (event.type === "order_placed" && event.restingQuantity > 0n) {
      parts.push(`${formatQuantity(client.getMarket(event.market), event.restingQuantity)} open`);
    }
    if (event.type === "remainder_cancelled") {
      const quantity = formatQuantity(client.getMarket(event.market), event.cancelledQuantity);
      parts.push(
        `${quantity} not filled (${event.reason === "expired" ? "no further liquidity within the limit" : formatName(event.reason)})`,
      );
    }
  }
  return parts;
}

/** Logs `request` as pending, and then with its outcome. */
export async function trackRequest(
  client: Client,
  description: string,
  request: Promise<Result | null>,
): Promise<void> {
  const entry = addEntry("pending", description);
  try {
    const result = await request;
    entry.status = result?.events.some(({ type }) => type === "action_rejected")
      ? "rejected"
      : result
        ? "committed"
        : "failed";
    const details = result
      ? [...summarizeEvents(client, result.events), `verified in block ${formatDecimal(result.height)}`]
      : ["there is no position"];
    entry.text += `: ${details.join(", ")}`;
  } catch (error) {
    const isUnknown = error instanceof OutcomeUnknownError;
    entry.status = isUnknown ? "outcome unknown" : "failed";
    entry.text += `: ${isUnknown ? "it may have executed, so check the account before you repeat it; " : ""}${describeError(error)}`;
  }
}

function listFiringEvents(clientOrderId: bigint, events: Event[]): Event[] {
  return events.filter((event) => {
    const order = event.type === "fill" ? event.taker : event;
    return "clientOrderId" in order && order.clientOrderId === clientOrderId;
  });
}

function describeEvent(client: Client, accountId: number | undefined, event: Event, events: Event[]): string | null {
  switch (event.type) {
    case "fill": {
      if (event.maker.account.id !== accountId && event.kind === "trade") return null;
      const market = client.getMarket(event.market);
      const cause = event.kind === "trade" ? "Order filled" : `Fill (${event.kind})`;
      return `${cause}: ${formatQuantity(market, event.quantity)} ${market.symbol} at ${formatPrice(market, event.price)}`;
    }
    case "order_cancelled":
      return ["requested", "replaced", "cancel_all"].includes(event.reason)
        ? null
        : `Order ${event.orderId} was cancelled: ${formatName(event.reason)}`;
    case "trigger_order_fired": {
      const market = client.getMarket(event.order.market);
      const name = `The ${formatTrigger(market, event.order)} in ${market.symbol} fired`;
      if (event.rejection) return `${name}, and was rejected: ${formatName(event.rejection)}`;
      return [name, ...summarizeEvents(client, listFiringEvents(event.order.clientOrderId, events))].join(", ");
    }
    case "account_liquidated":
      return `The account was liquidated at an equity of ${formatAmount(client, event.equity)}`;
    case "deposited":
      return `Deposit of ${formatAmount(client, event.amount)}`;
    default:
      return null;
  }
}

/** Logs the committed events that no request of the account has caused. */
export function logEvents(client: Client, accountId: number | undefined, events: Event[]): void {
  for (const event of events) {
    const text = describeEvent(client, accountId, event, events);
    if (text) addEntry("committed", text);
  }
}

function createStatus({ status }: Entry): HTMLElement {
  return createElement("span", STATUS_CLASSES[status], status);
}

export function listActivityRows(): Cells[] {
  return entries.map((entry) => ({
    Time: formatTime(entry.timeMs),
    Status: createStatus(entry),
    "": createElement("span", "details", entry.text),
  }));
}

export function showLastActivity(): void {
  setContent("last-activity", ...(entries[0] ? [createStatus(entries[0]), entries[0].text] : []));
}
