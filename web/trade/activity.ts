/** The log of this tab's requests and of what else happens to the account. */

import { type Child, createElement, setContent } from "../common/dom.js";
import { formatDecimal, formatTime } from "../common/format.js";
import { type Client, describeError, type Event, OutcomeUnknownError, type Result } from "./client.js";
import { formatAmount, formatName, formatPrice, formatQuantity, formatTrigger } from "./figures.js";
import type { Cells } from "./portfolio-tables.js";

const MAX_ENTRY_COUNT = 100;

const STATUS_CLASSES = {
  pending: "pending",
  committed: "healthy",
  "partly filled": "degraded",
  "not filled": "unhealthy",
  rejected: "unhealthy",
  failed: "unhealthy",
  "outcome unknown": "degraded",
};

export type Receipt = Pick<Result, "height" | "events">;

export interface Entry {
  timeMs: number;
  status: keyof typeof STATUS_CLASSES;
  text: string;
  /** Of the block that has executed the request. */
  height?: bigint;
}

const entries: Entry[] = [];
let lastChangedEntry: Entry | null = null;

function addEntry(status: Entry["status"], text: string): Entry {
  lastChangedEntry = { timeMs: Date.now(), status, text };
  entries.unshift(lastChangedEntry);
  entries.splice(MAX_ENTRY_COUNT);
  return lastChangedEntry;
}

export function mayHaveTakenEffect({ status }: Entry): boolean {
  return !["not filled", "rejected", "failed"].includes(status);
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

function classifyEvents(events: Event[]): Entry["status"] {
  const hasEvent = (type: Event["type"]) => events.some((event) => event.type === type);
  if (hasEvent("action_rejected")) return "rejected";
  if (!hasEvent("remainder_cancelled")) return "committed";
  return hasEvent("fill") ? "partly filled" : "not filled";
}

/** Logs a request as pending. Each report replaces its outcome. A receipt of null means that it had no effect. */
export function logRequest(client: Client, description: string) {
  const entry = addEntry("pending", description);
  const setOutcome = (status: Entry["status"], details: string) => {
    lastChangedEntry = Object.assign(entry, { status, text: `${description}: ${details}` });
  };
  return {
    entry,
    reportReceipt: (receipt: Receipt | null) => {
      if (!receipt) {
        setOutcome("failed", "the account's verified events show that it had no effect");
        return;
      }
      const { height, events } = receipt;
      entry.height = height;
      setOutcome(
        classifyEvents(events),
        [...summarizeEvents(client, events), `verified in block ${formatDecimal(height)}`].join(", "),
      );
    },
    reportError: (error: unknown) => {
      if (error instanceof OutcomeUnknownError)
        setOutcome("outcome unknown", `do not repeat it while the page checks the chain; ${describeError(error)}`);
      else setOutcome("failed", describeError(error));
    },
  };
}

/** Returns the events of the order that `firing` has placed, up to the next firing in the block. */
function listFiringEvents(firing: Extract<Event, { type: "trigger_order_fired" }>, events: Event[]): Event[] {
  const laterEvents = events.slice(events.indexOf(firing) + 1);
  const endIndex = laterEvents.findIndex((event) => event.type === "trigger_order_fired");
  return laterEvents.slice(0, endIndex < 0 ? undefined : endIndex).filter((event) => {
    const order = event.type === "fill" ? event.taker : event.type === "trigger_order_placed" ? event.order : event;
    return "clientOrderId" in order && order.clientOrderId === firing.order.clientOrderId;
  });
}

function classifyEvent(event: Event, events: Event[]): Entry["status"] {
  if (event.type !== "trigger_order_fired") return "committed";
  return event.rejection ? "rejected" : classifyEvents(listFiringEvents(event, events));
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
      const firingEvents = listFiringEvents(event, events);
      const rearmed = firingEvents
        .filter((other) => other.type === "trigger_order_placed")
        .find((other) => other.actionIndex === null);
      return [
        name,
        ...(event.rejection
          ? [`and was rejected: ${formatName(event.rejection)}`]
          : summarizeEvents(client, firingEvents)),
        ...(rearmed ? [`armed again at ${formatPrice(market, rearmed.order.triggerPrice)}`] : []),
      ].join(", ");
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
    if (text) addEntry(classifyEvent(event, events), text);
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

export function createSummary(entry: Entry | null): Child[] {
  return entry ? [createStatus(entry), entry.text] : [];
}

export function showLastActivity(): void {
  setContent("last-activity", ...createSummary(lastChangedEntry));
}
