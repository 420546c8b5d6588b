/** Finds orders, which the chain keeps in four places: the book, the waiting trigger orders, and the history of each. */

import * as ccxt from "ccxt";
import { bytesToHex } from "../encoding/bytes.js";
import type { TriggerOrderInfo } from "../encoding/records.js";
import { HistoryUnavailableError, UnavailableError } from "../errors.js";
import { fetchJson, formatUrl, type Parameters } from "../network/http.js";
import { findLatestOrder } from "../queries/order-status.js";
import { fetchOpenOrder, refreshAccount } from "../queries/state.js";
import { fetchOrderStatus, type OrderStatus } from "../queries/unverified.js";
import type { Account, Order } from "../state/results.js";
import { fetchConfirmedStatus } from "./confirmed-status.js";
import type { Context } from "./connection.js";
import type { EarlierFills } from "./converter.js";
import type { OrderCache } from "./order-cache.js";
import {
  addEarlierFills,
  convertTrigger,
  iterateTriggerRecords,
  listEarlierFirings,
  loadEarlierFirings,
} from "./trigger-firings.js";

const CREATIONS_SHAPE = {
  orders: [{ orderId: "u64", createdTimeMs: "u64", trigger: "TriggerOrderInfo?" }],
  nextCursor: "string?",
} as const;
/** A page has this many rows for each order that is sought. */
const CREATIONS_PER_ORDER = 64;
const MAX_CREATIONS_PER_PAGE = 1000;
/** Most orders are recent, so the search goes back by growing strides before it bisects. */
const FIRST_STRIDE_MS = 10_000;
const STRIDE_FACTOR = 8;
/** An endpoint with a longer history can have been unreachable. */
const PRUNED_RETRY_DELAY_MS = 60_000;
/** The longest time for which a proof of the open orders waits for their history. */
const MAX_HISTORY_WAIT_MS = 1000;

export interface OpenOrders {
  account: Account;
  /** By order id, as are `triggerOrders` by trigger id. */
  orders: Order[];
  triggerOrders: TriggerOrderInfo[];
}

export async function fetchOpenOrders(context: Context): Promise<OpenOrders> {
  // In this order, a trigger order that fires between the two proofs is not lost.
  const account = await context.fetchOwnAccount();
  const { orders } = await context.client.fetchOpenOrders();
  orders.sort((first, second) => Number(first.orderId - second.orderId));
  for (const order of [...account.triggerOrders, ...orders]) {
    context.orders.knownOrders.set(order.clientOrderId, { isTrigger: "triggerId" in order });
    context.orders.provenMarkets.set(order.clientOrderId, order.market);
  }
  const restingIds = new Set(orders.map(({ clientOrderId }) => clientOrderId));
  const triggerOrders = account.triggerOrders
    .filter(({ clientOrderId }) => !restingIds.has(clientOrderId))
    .sort((first, second) => Number(first.triggerId - second.triggerId));
  return { account, orders, triggerOrders };
}

/** Returns the proven market index of a resting or waiting order, or null if it is not open. */
export async function fetchOpenOrderMarket(context: Context, clientOrderId: bigint): Promise<number | null> {
  const { client, orders: cache } = context;
  const hasId = (order: { clientOrderId: bigint }) => order.clientOrderId === clientOrderId;
  const restingOrder = client.owner && (await fetchOpenOrder(client.endpoints, client.owner, clientOrderId));
  if (restingOrder) return restingOrder.market;
  const triggerOrder = (await context.fetchOwnAccount()).triggerOrders.find(hasId);
  if (triggerOrder) return triggerOrder.market;
  // Only the list of all resting orders proves the absence of one.
  cache.ordersDownload ??= client.fetchOpenOrders().finally(() => (cache.ordersDownload = undefined));
  return (await cache.ordersDownload).orders.find(hasId)?.market ?? null;
}

/** Returns null if no endpoint serves the page. */
async function fetchCreations({ client: { endpoints } }: Context, account: Account, parameters: Parameters) {
  const path = `/v1/accounts/${bytesToHex(account.owner)}/order-history`;
  const allParameters = { ...parameters, min_height: endpoints.verifier.head.height };
  try {
    return await endpoints.runHedged((url, signal) =>
      fetchJson(CREATIONS_SHAPE, formatUrl(url, path, allParameters), signal),
    );
  } catch (error) {
    if (error instanceof HistoryUnavailableError) return null;
    throw error;
  }
}

function needsTimeSearch({ orderTimesMs, prunedTimesMs }: OrderCache, orderId: bigint): boolean {
  return !orderTimesMs.has(orderId) && Date.now() >= (prunedTimesMs.get(orderId) ?? 0) + PRUNED_RETRY_DELAY_MS;
}

/**
 * Adds the placement times of the ascending `orderIds` to the cache. Order ids ascend with time, so it bisects the
 * order history, and skips each range without one of them. No order is from after `endMs`.
 */
export async function loadOrderTimes(context: Context, account: Account, orderIds: bigint[], endMs = Infinity) {
  const { orderTimesMs, orderTriggers, prunedTimesMs } = context.orders;

  /** Returns the highest order id in the range, or 0. */
  async function searchRange(start: number, end: number, ids: bigint[], strideMs: number): Promise<bigint> {
    if (ids.length === 0 || start >= end) return 0n;
    const limit = Math.min(CREATIONS_PER_ORDER * ids.length, MAX_CREATIONS_PER_PAGE);
    const range = { start_ms: start, end_ms: end === Infinity ? undefined : end, limit };
    let [highestId, cursor, unreadEnd, missingIds] = [0n, undefined as string | undefined, end, ids];
    // A range can only be split between two timestamps, so the first one is read whole.
    for (let firstTimeMs: bigint | undefined; unreadEnd === end;) {
      const page = await fetchCreations(context, account, { ...range, cursor });
      const [first, last] = [page?.orders[0], page?.orders.at(-1)];
      for (const { orderId, createdTimeMs, trigger } of page?.orders ?? []) {
        orderTimesMs.set(orderId, createdTimeMs);
        if (trigger) orderTriggers.set(orderId, trigger);
      }
      [highestId, firstTimeMs] = [highestId || (first?.orderId ?? 0n), firstTimeMs ?? first?.createdTimeMs];
      if (last) missingIds = missingIds.filter((id) => id < last.orderId);
      if (!page?.nextCursor || page.nextCursor === cursor || missingIds.length === 0) return highestId;
      if (last && last.createdTimeMs !== firstTimeMs) unreadEnd = Math.min(Number(last.createdTimeMs) + 1, end - 1);
      cursor = page.nextCursor;
    }
    const middle = Math.max(start + Math.floor((unreadEnd - start) / 2), unreadEnd - strideMs);
    const highestEarlierId = await searchRange(start, middle, missingIds, STRIDE_FACTOR * strideMs);
    const laterIds = missingIds.filter((id) => id > highestEarlierId);
    await searchRange(middle, unreadEnd, laterIds, strideMs);
    return highestId;
  }

  const unknownIds = orderIds.filter((id) => needsTimeSearch(context.orders, id));
  await searchRange(0, endMs + 1, unknownIds, FIRST_STRIDE_MS);
  for (const id of unknownIds) if (!orderTimesMs.has(id)) prunedTimesMs.set(id, Date.now());
}

/** A failure of the history must not hide the orders. */
function ignoreUnavailableHistory(error: unknown): void {
  if (!(error instanceof UnavailableError)) throw error;
}

/** Caches the placement times and earlier firings of open orders. Returns false if that lasts beyond `deadlineMs`. */
async function waitForHistory(context: Context, openOrders: OpenOrders, deadlineMs: number): Promise<boolean> {
  const [cache, { account, triggerOrders }] = [context.orders, openOrders];
  const orderIds = openOrders.orders.map(({ orderId }) => orderId);
  const listTriggers = () => [...triggerOrders, ...orderIds.flatMap((id) => cache.orderTriggers.get(id) ?? [])];
  const isComplete = () =>
    !orderIds.some((id) => needsTimeSearch(cache, id)) &&
    listTriggers().every((order) => listEarlierFirings(cache, order));
  const searchHistory = async () => {
    await loadOrderTimes(context, account, orderIds);
    await loadEarlierFirings(context, account, listTriggers());
  };
  let timer: ReturnType<typeof setTimeout> | undefined;
  const timeout = new Promise<false>((resolve) => (timer = setTimeout(resolve, deadlineMs - Date.now(), false)));
  try {
    for (let isOwnSearch = false; !isOwnSearch && !isComplete();) {
      isOwnSearch = !cache.historySearch;
      cache.historySearch ??= searchHistory().finally(() => (cache.historySearch = undefined));
      if (!(await Promise.race([cache.historySearch.then(() => true), timeout]))) return false;
    }
    return true;
  } finally {
    clearTimeout(timer);
  }
}

/**
 * Returns the open orders that `selectOrders` keeps, while their proof is current. A long search of their history
 * continues for later calls. With `needsTimes`, this call waits for it, and then fetches a new proof.
 */
export async function fetchOpenOrdersWithHistory(
  context: Context,
  selectOrders: (openOrders: OpenOrders) => OpenOrders,
  needsTimes: boolean,
): Promise<OpenOrders> {
  const callDeadlineMs = Date.now() + context.timeoutMs;
  for (;;) {
    const openOrders = selectOrders(await fetchOpenOrders(context));
    const proofExpiryMs = Number(openOrders.account.timeMs) + context.client.endpoints.settings.maxProofAgeMs;
    const deadlineMs = Math.min(Date.now() + MAX_HISTORY_WAIT_MS, proofExpiryMs, callDeadlineMs);
    const completion = waitForHistory(context, openOrders, deadlineMs);
    if (!needsTimes) await completion.catch(ignoreUnavailableHistory);
    if (!needsTimes || (await completion)) return openOrders;
    if (Date.now() >= callDeadlineMs || !(await waitForHistory(context, openOrders, callDeadlineMs)))
      throw new ccxt.RequestTimeout(`furrow: the open orders' timestamps took over ${context.timeoutMs} ms; retry`);
  }
}

/** Unlike `Client.fetchOrderStatus`, it omits waiting trigger orders, and so fetches no proof of the account. */
export function fetchPlacedOrderStatus({ client }: Context, clientOrderId: bigint): Promise<OrderStatus | null> {
  if (!client.owner) throw new ccxt.AuthenticationError("furrow: this call needs privateKey or walletAddress");
  return fetchOrderStatus(client.endpoints, `/v1/accounts/${bytesToHex(client.owner)}/orders/${clientOrderId}`);
}

/** Returns the latest order with `clientOrderId`, and the index of its market. */
export async function fetchLatestOrder(context: Context, clientOrderId: bigint): Promise<[ccxt.Order, number]> {
  const { client, converter, orders: cache } = context;
  const firstAccount = await context.fetchOwnAccount();
  const {
    account,
    trigger: waitingTrigger,
    status,
  } = await findLatestOrder(
    clientOrderId,
    firstAccount,
    () => fetchConfirmedStatus(client.endpoints, firstAccount.owner, clientOrderId),
    () => refreshAccount(client.endpoints, firstAccount),
  );
  const loadTrigger = async (
    order: TriggerOrderInfo,
    name: string,
    fills?: EarlierFills | null,
  ): Promise<[ccxt.Order, number]> => {
    await context.resolveMarket(order.market);
    await loadEarlierFirings(context, account, [order]).catch(ignoreUnavailableHistory);
    return [convertTrigger(context, order, name, fills), order.market];
  };
  if (waitingTrigger) return loadTrigger(waitingTrigger, "open");
  if (!status) throw new ccxt.OrderNotFound(`furrow: the account has no order ${clientOrderId}`);

  // The totals of a closed order include its earlier firings.
  const { orderId, market, closedTimeMs, filledQuantity: quantity, filledNotional: notional } = status;
  if (orderId === 0n) {
    const [name, fills] = [
      status.cancelReason ? "canceled" : "rejected",
      quantity === null ? null : { quantity, notional },
    ];
    const range = { startMs: closedTimeMs ?? 0n, endMs: (closedTimeMs ?? 0n) + 1n };
    for await (const { order, height } of iterateTriggerRecords(context, account, clientOrderId, range))
      if (height === status.closedHeight) return loadTrigger(order, name, fills);
    throw new UnavailableError(`the trigger history lacks order ${clientOrderId} at height ${status.closedHeight}`);
  }
  await context.resolveMarket(market);
  await loadOrderTimes(context, account, [orderId], Number(closedTimeMs ?? Infinity)).catch(ignoreUnavailableHistory);
  const trigger = cache.orderTriggers.get(orderId);
  const isReduceOnly = status.isReduceOnly ?? trigger?.isReduceOnly;
  const fields = { ...status, trigger, isReduceOnly, createdTimeMs: cache.orderTimesMs.get(orderId) };
  if (!trigger || status.status !== "open") return [converter.convertOrder(fields), market];
  await loadEarlierFirings(context, account, [trigger]);
  return [converter.convertOrder(addEarlierFills(cache, fields, trigger)), market];
}
