/** The columns and cells of the account's tables. */

import { type Child, createElement } from "../common/dom.js";
import { formatDateTime } from "../common/format.js";
import type { Account, Client, Event, Fill, Order, Position, Side, TriggerOrderInfo } from "./client.js";
import {
  createSide,
  createSigned,
  formatAmount,
  formatName,
  formatPrice,
  formatQuantity,
  formatRate,
  formatRoundedAmount,
  formatTrigger,
  formatTriggerOrder,
} from "./figures.js";
import { createButton } from "./forms.js";

const NO_STOP_TEXT = "Add";

/** The cells by the names of their columns. */
export type Cells = Record<string, Child>;

export function getEntryPrice({ entryNotional, size }: Position): number {
  return Math.round(Number(entryNotional) / Number(size));
}

function createMarketLink(client: Client, index: number): HTMLElement {
  const { symbol } = client.getMarket(index);
  return Object.assign(createElement("a", "", symbol), {
    href: `#${new URLSearchParams({ market: symbol }).toString()}`,
  });
}

function createPendingLabel(): HTMLElement {
  return createElement("span", "pending", "pending");
}

export function describePosition(client: Client, position: Position, triggerOrders: TriggerOrderInfo[]): Cells {
  const market = client.getMarket(position.market);
  const [isLong, profit] = [position.size > 0n, position.unrealizedProfit];
  const markPrice = (position.entryNotional + profit) / position.size;
  const lots = isLong ? position.size : -position.size;
  const exitSide = isLong ? "sell" : "buy";
  const stops = triggerOrders.filter(
    (order) =>
      order.market === market.index && order.kind === "stop_loss" && order.side === exitSide && order.quantity !== 0n,
  );
  const stopName = stops.length > 1 ? `${stops.length} orders` : formatPrice(market, stops[0]?.triggerPrice);
  const protectedLots = stops.reduce((sum, { quantity }) => sum + (quantity ?? lots), 0n);
  const stopScope = protectedLots < lots ? ` for ${formatQuantity(market, protectedLots)}` : "";
  const stopText = stops.length > 0 ? stopName + stopScope : NO_STOP_TEXT;
  return {
    Market: createMarketLink(client, market.index),
    Size: createSide(isLong ? "buy" : "sell", `${isLong ? "long" : "short"} ${formatQuantity(market, lots)}`),
    Value: formatRoundedAmount(client, lots * markPrice),
    Entry: formatPrice(market, getEntryPrice(position)),
    Mark: formatPrice(market, markPrice),
    Liquidation: formatPrice(market, position.liquidationPrice),
    "Unrealized profit": createSigned(profit, formatRoundedAmount(client, profit)),
    Funding: createSigned(-position.unsettledFunding, formatRoundedAmount(client, -position.unsettledFunding)),
    "Stop-loss": createButton(stopText, { exitSide, market: String(market.index) }),
    "": createButton("Close", {
      action: "close",
      market: String(market.index),
      side: exitSide,
      quantity: market.quantity.formatUnits(lots),
      description: `${exitSide} ${formatQuantity(market, lots)} ${market.symbol}`,
    }),
  };
}

/** The trade key cannot sign for a subaccount, so the row has no buttons. */
export function describeIsolatedPosition(client: Client, position: Position, subaccount: Account): Cells {
  const cells = describePosition(client, position, subaccount.triggerOrders);
  const stops = cells["Stop-loss"] instanceof Node ? cells["Stop-loss"].textContent : null;
  return { ...cells, "Stop-loss": !stops || stops === NO_STOP_TEXT ? "–" : stops, "": "isolated" };
}

type OrderTerms = Pick<Order, "market" | "side" | "price" | "restingQuantity" | "filledQuantity">;

function describeOrderTerms(client: Client, order: OrderTerms, kind: string): Cells {
  const market = client.getMarket(order.market);
  return {
    Market: createMarketLink(client, market.index),
    Side: createSide(order.side),
    Type: kind,
    Price: formatPrice(market, order.price),
    Open: formatQuantity(market, order.restingQuantity),
    Filled: formatQuantity(market, order.filledQuantity),
  };
}

function describeTriggerTerms(client: Client, order: TriggerOrderInfo): Cells {
  const market = client.getMarket(order.market);
  return {
    Market: createMarketLink(client, market.index),
    Side: createSide(order.side),
    Type: formatTrigger(market, order),
    Price: order.limitPrice === null ? "market" : formatPrice(market, order.limitPrice),
    Open:
      order.quantity === null
        ? "position"
        : order.quantity === 0n
          ? "awaits entry"
          : formatQuantity(market, order.quantity),
  };
}

/** A row's key stays the same when its order commits. */
export function listTriggerRows(client: Client, orders: TriggerOrderInfo[], pendingEvents: Event[]): [string, Cells][] {
  const pendingRows = pendingEvents.flatMap((event): [string, Cells][] => {
    if (event.type !== "trigger_order_placed") return [];
    if (orders.some(({ clientOrderId }) => clientOrderId === event.order.clientOrderId)) return [];
    const cells = { ...describeTriggerTerms(client, event.order), Filled: "", Status: createPendingLabel(), "": "" };
    return [[`trigger ${event.order.clientOrderId}`, cells]];
  });
  const rows = orders.map((order): [string, Cells] => [
    `trigger ${order.clientOrderId}`,
    {
      ...describeTriggerTerms(client, order),
      Filled: "",
      Status: "committed",
      "": createButton("Cancel", {
        action: "cancel-trigger",
        clientOrderId: String(order.clientOrderId),
        description: `${order.side} ${formatTriggerOrder(client.getMarket(order.market), order)}`,
      }),
    },
  ]);
  return [...pendingRows, ...rows];
}

export async function* iterateTriggerRows(client: Client): AsyncGenerator<Cells, void> {
  for await (const {
    timeMs,
    order,
    status,
    filledQuantity,
    rejectReason,
    cancelReason,
  } of client.iterateTriggerHistory()) {
    const { Open: size = "", ...terms } = describeTriggerTerms(client, order);
    const reason = rejectReason ?? cancelReason;
    yield {
      Time: formatDateTime(timeMs),
      ...terms,
      Size: order.quantity === 0n ? "–" : size,
      Filled: formatQuantity(client.getMarket(order.market), filledQuantity),
      Status: status + (reason ? ` (${formatName(reason)})` : ""),
    };
  }
}

export function listOrderRows(client: Client, orders: Order[], pendingEvents: Event[]): [string, Cells][] {
  const pendingRows = pendingEvents.flatMap((event): [string, Cells][] => {
    if (event.type !== "order_placed" || event.restingQuantity === 0n) return [];
    if (orders.some(({ clientOrderId }) => clientOrderId === event.clientOrderId)) return [];
    const cells = { ...describeOrderTerms(client, event, "limit"), Status: createPendingLabel(), "": "" };
    return [[`order ${event.clientOrderId}`, cells]];
  });
  const cancelledIds = new Set(
    pendingEvents.flatMap((event) => (event.type === "order_cancelled" ? event.clientOrderId : [])),
  );
  const rows = orders.map((order): [string, Cells] => {
    const { clientOrderId, side, restingQuantity, price } = order;
    const market = client.getMarket(order.market);
    const kind = ["limit", order.isPostOnly && "post only", order.isReduceOnly && "reduce only"].filter(Boolean);
    const description = `${side} ${formatQuantity(market, restingQuantity)} ${market.symbol} at ${formatPrice(market, price)}`;
    const cells = {
      ...describeOrderTerms(client, order, kind.join(", ")),
      Status: cancelledIds.has(clientOrderId) ? createElement("span", "pending", "cancel pending") : "committed",
      "": createButton("Cancel", { action: "cancel", clientOrderId: String(clientOrderId), description }),
    };
    return [`order ${clientOrderId}`, cells];
  });
  return [...pendingRows, ...rows];
}

/** `timeMs` is null for a pending fill. */
export function describeFill(client: Client, accountId: number, fill: Fill, timeMs: bigint | null): Cells {
  const market = client.getMarket(fill.market);
  const isMaker = fill.maker.account.id === accountId;
  const party = isMaker ? fill.maker : fill.taker;
  const side: Side = (fill.takerSide === "buy") === isMaker ? "sell" : "buy";
  return {
    Time: timeMs === null ? "–" : formatDateTime(timeMs),
    Market: createMarketLink(client, market.index),
    Side: createSide(side),
    Price: formatPrice(market, fill.price),
    Size: formatQuantity(market, fill.quantity),
    Role: (isMaker ? "maker" : "taker") + (fill.kind === "trade" ? "" : `, ${fill.kind}`),
    Fee: formatAmount(client, party.fee),
    "Realized profit": createSigned(party.realizedProfit, formatAmount(client, party.realizedProfit)),
    Status: timeMs === null ? createPendingLabel() : "committed",
  };
}

export async function* iterateFillRows(client: Client, accountId: number): AsyncGenerator<Cells, void> {
  for await (const { timeMs, events } of client.iterateFills()) {
    yield* events.map((fill) => describeFill(client, accountId, fill, timeMs)).reverse();
  }
}

export async function* iterateOrderRows(client: Client): AsyncGenerator<Cells, void> {
  for await (const order of client.iterateOrderHistory()) {
    const market = client.getMarket(order.market);
    // A reduction keeps the order's row, and so its `originalQuantity`.
    const { filledQuantity, restingQuantity, cancelledQuantity } = order;
    const isSizeKnown = filledQuantity !== null && (restingQuantity > 0n || cancelledQuantity !== null);
    const size = isSizeKnown ? filledQuantity + (restingQuantity || (cancelledQuantity ?? 0n)) : order.originalQuantity;
    yield {
      Time: formatDateTime(order.createdTimeMs),
      Id: String(order.orderId),
      Market: createMarketLink(client, market.index),
      Side: createSide(order.side),
      Price: formatPrice(market, order.price),
      Size: formatQuantity(market, size),
      Filled: formatQuantity(market, order.filledQuantity),
      "Average price": formatPrice(market, order.averageFillPrice),
      Status: order.status + (order.cancelReason ? ` (${formatName(order.cancelReason)})` : ""),
    };
  }
}

export async function* iterateLedgerRows(client: Client): AsyncGenerator<Cells, void> {
  for await (const entry of client.iterateLedger()) {
    yield {
      Time: formatDateTime(entry.timeMs),
      Kind: formatName(entry.kind) + (entry.withdrawalId === null ? "" : ` ${entry.withdrawalId}`),
      Market: entry.market === null ? "" : createMarketLink(client, entry.market),
      Block: String(entry.height),
      Amount: createSigned(entry.amount, formatAmount(client, entry.amount)),
    };
  }
}

export async function* iterateFundingRows(client: Client): AsyncGenerator<Cells, void> {
  for await (const payment of client.iterateFundingPayments()) {
    yield {
      Time: formatDateTime(payment.timeMs),
      Market: createMarketLink(client, payment.market),
      Position: formatQuantity(client.getMarket(payment.market), payment.position),
      Rate: formatRate(payment.ratePpm),
      Received: createSigned(payment.amount, formatAmount(client, payment.amount)),
    };
  }
}

function createCell([name, content]: [string, Child]): HTMLElement {
  const cell = createElement("td", "", typeof content === "string" ? content : content.cloneNode(true));
  cell.dataset.column = name;
  return cell;
}

/** Returns the children of a `table`, from rows by key. A row with a pending cell gets the class `pending-trade`. */
export function createTable(rows: Map<string, Cells>): HTMLElement[] {
  const [firstRow] = rows.values();
  if (!firstRow) return [];
  const heading = createElement("tr", "", ...Object.keys(firstRow).map((name) => createElement("th", "", name)));
  const bodyRows = [...rows].map(([key, cells]) => {
    const row = createElement("tr", "", ...Object.entries(cells).map(createCell));
    row.dataset.key = key;
    if (row.querySelector(".pending")) row.className = "pending-trade";
    return row;
  });
  return [createElement("thead", "", heading), createElement("tbody", "", ...bodyRows)];
}
