/** The dialog that finds an account, an order or a block. */

import { type Child, createElement, getElement } from "../common/dom.js";
import { formatDateTime, formatDecimal } from "../common/format.js";
import { describeAccount, parsePublicKey } from "./account-view.js";
import {
  bytesToHex,
  type Client,
  deriveSubaccountKey,
  type Event,
  FIRST_ISOLATED_SUBACCOUNT,
  InvalidInputError,
  type TriggerOrderInfo,
} from "./client.js";
import { createFigures, formatName, formatPrice, formatQuantity, formatTriggerOrder } from "./figures.js";
import { Form } from "./forms.js";

const MAX_LISTED_COUNT = 200;

function parseInteger(name: string, text: string): bigint {
  if (!/^\d[\d,]{0,26}$/.test(text)) throw new InvalidInputError(`${name} must be an integer`);
  return BigInt(text.replaceAll(",", ""));
}

function createSection(title: string, figures: Record<string, Child>): HTMLElement[] {
  return [createElement("h3", "", title), createElement("dl", "figures", ...createFigures(figures))];
}

function createList<T>(title: string, rows: T[], describeRow: (row: T) => string): HTMLElement[] {
  const count =
    (rows.length > MAX_LISTED_COUNT ? `the first ${MAX_LISTED_COUNT} of ` : "") + formatDecimal(rows.length);
  const items = rows.slice(0, MAX_LISTED_COUNT).map((row) => createElement("li", "", describeRow(row)));
  return [createElement("h3", "", `${title}: ${count}`), createElement("ol", "", ...items)];
}

function describeTriggerOrder(client: Client, order: TriggerOrderInfo): string {
  return `Client order id ${order.clientOrderId}: ${order.side} ${formatTriggerOrder(client.getMarket(order.market), order)}`;
}

function describeSubaccount(client: Client, owner: Uint8Array, index: number): string {
  const symbol = client.markets[index - FIRST_ISOLATED_SUBACCOUNT]?.symbol;
  return `${symbol ? `Isolated ${symbol}` : `Subaccount ${index}`}: ${bytesToHex(deriveSubaccountKey(owner, index))}`;
}

async function findAccount(client: Client, text: string): Promise<Child[]> {
  const owner = /^\d{1,10}$/.test(text) ? await client.fetchAccountKey(Number(text)) : parsePublicKey(text);
  if (!owner) return ["The node knows no account with this id."];
  const [account, { orders }] = await Promise.all([client.fetchAccount(owner), client.fetchOpenOrders(owner)]);
  if (!account) return ["This key has no account (verified)."];
  return [
    ...createSection(`Account ${account.id}, verified at height ${formatDecimal(account.height)}`, {
      Owner: bytesToHex(owner),
      ...describeAccount(client, account),
    }),
    ...createList("Positions", account.positions, ({ market: index, size, liquidationPrice }) => {
      const market = client.getMarket(index);
      return `${formatQuantity(market, size)} ${market.symbol}, liquidation at ${formatPrice(market, liquidationPrice)}`;
    }),
    ...createList("Subaccounts, with their own positions", account.subaccounts, (index) =>
      describeSubaccount(client, owner, index),
    ),
    ...createList("Trigger orders", account.triggerOrders, (order) => describeTriggerOrder(client, order)),
    ...createList("Open orders", orders, ({ market: index, orderId, side, restingQuantity, price }) => {
      const market = client.getMarket(index);
      return `Order ${orderId}: ${side} ${formatQuantity(market, restingQuantity)} ${market.symbol} at ${formatPrice(market, price)}`;
    }),
  ];
}

/** A trigger order gets an order id only when it fires, and no node indexes its other ids. */
async function findTriggerOrder(client: Client, id: bigint): Promise<Child[]> {
  const account = client.owner && (await client.fetchAccount());
  const orders = account?.triggerOrders.filter(({ clientOrderId, triggerId }) =>
    [clientOrderId, triggerId].includes(id),
  );
  if (orders?.length)
    return createList("Your trigger orders, verified", orders, (order) => describeTriggerOrder(client, order));
  return ["The node knows no order with this order id. A trigger order has none until it fires: look up its account."];
}

async function findOrder(client: Client, text: string): Promise<Child[]> {
  const id = parseInteger("an order id", text);
  const order = await client.fetchOrderStatusById(id);
  if (!order) return findTriggerOrder(client, id);
  const market = client.getMarket(order.market);
  return createSection(`Order ${order.orderId}, unverified`, {
    Status: order.status + (order.cancelReason ? ` (${formatName(order.cancelReason)})` : ""),
    Account: String(order.account),
    "Client order id": String(order.clientOrderId),
    Market: market.symbol,
    Side: order.side,
    Price: formatPrice(market, order.price),
    Open: formatQuantity(market, order.restingQuantity),
    Filled: formatQuantity(market, order.filledQuantity),
    "Average price": formatPrice(market, order.averageFillPrice),
    "Closed in block": order.closedHeight === null ? "–" : formatDecimal(order.closedHeight),
    "Replaced by order": String(order.nextOrderId ?? "–"),
  });
}

function formatValue(value: unknown): string {
  if (value instanceof Uint8Array) return bytesToHex(value);
  if (typeof value !== "object" || value === null) return String(value);
  return `{ ${Object.entries(value)
    .map(([name, member]) => `${name}: ${formatValue(member)}`)
    .join(", ")} }`;
}

async function findBlock(client: Client, text: string): Promise<Child[]> {
  const block = await client.fetchBlock(parseInteger("a height", text));
  if (!block) return ["The node has no block at this height: a view change skipped it, or it is in the future."];
  const { blockId, stateHash } = block.header;
  return [
    ...createSection(`Block ${formatDecimal(block.height)}, verified`, {
      Time: formatDateTime(block.timeMs),
      Id: bytesToHex(blockId),
      "State hash": bytesToHex(stateHash),
    }),
    ...createList(
      "Events, in ticks, lots and units",
      block.events,
      ({ type, ...fields }: Event) => `${type} ${formatValue(fields)}`,
    ),
  ];
}

export function handleLookups(client: Client): void {
  const form = new Form("lookup");
  const finders = { account: findAccount, order: findOrder, block: findBlock };
  getElement("open-lookup").onclick = () => form.openDialog();
  form.handleSubmit(async (signal) => {
    getElement("lookup-result").replaceChildren("Searching…");
    signal.addEventListener("abort", () => getElement("lookup-result").replaceChildren());
    let result: Child[] = [];
    try {
      result = await finders[form.readText("kind") as keyof typeof finders](client, form.readText("query"));
    } finally {
      if (!signal.aborted) getElement("lookup-result").replaceChildren(...result);
    }
  });
}
