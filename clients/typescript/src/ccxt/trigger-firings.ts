/** Joins the firings of a reduce-only trigger order, which the chain arms again with a new trigger id for its remainder. */

import type * as ccxt from "ccxt";
import { bytesToHex } from "../encoding/bytes.js";
import type { TriggerOrderInfo } from "../encoding/records.js";
import { HistoryUnavailableError } from "../errors.js";
import {
  fetchOrderStatus,
  iterateStatement,
  type OrderRecord,
  type TimeRange,
  type TriggerRecord,
} from "../queries/unverified.js";
import type { Account } from "../state/results.js";
import type { Context } from "./connection.js";
import type { EarlierFills, OrderFields } from "./converter.js";
import type { OrderCache } from "./order-cache.js";

/** As `kUnpaidDistanceDivisor` in src/exchange/trigger_firing.cpp. */
const UNPAID_RETRY_DISTANCE_DIVISOR = 200;
/** One scan of a history up to this length serves all trigger orders. A longer one needs a query for each. */
const MAX_SHARED_SCAN_RECORD_COUNT = 1000;
const RECORDS_PER_PAGE = 250;
const MAX_CONCURRENT_SCANS = 16;

/**
 * No event links the two. The chain keeps the terms, and usually sets the trigger price one tick beyond the mark price.
 * After a split, a blocked firing or an unpaid retry, only the placement in the firing's block identifies `next`.
 */
async function isRearmedAs({ client }: Context, record: TriggerRecord, next: TriggerOrderInfo): Promise<boolean> {
  const { order, markPrice } = record;
  const terms = ["market", "side", "kind", "limitPrice", "maxSlippagePpm", "isReduceOnly"] as const;
  if (record.status === "cancelled" || markPrice === null) return false;
  if (!order.isReduceOnly || terms.some((name) => order[name] !== next[name])) return false;
  const firesOnRise = (order.kind === "stop_loss") === (order.side === "buy");
  const distance = (next.triggerPrice - markPrice) * (firesOnRise ? 1 : -1);
  const hasRemainder = record.status === "rejected" || record.cancelReason !== null;
  if (hasRemainder && distance === 1) return true;
  const isUnpaidRetry = distance === 1 + Math.floor(markPrice / UNPAID_RETRY_DISTANCE_DIVISOR);
  const isPlacedAt = async (height: bigint) =>
    (await client.fetchBlock(height))?.events.some(
      (event) =>
        event.type === "trigger_order_placed" && event.actionIndex === null && event.order.triggerId === next.triggerId,
    ) ?? false;
  if ((next.triggerPrice === order.triggerPrice || isUnpaidRetry) && (await isPlacedAt(record.height))) return true;
  // An order that has rested is armed again in the block in which the loss budget cancels it.
  const status = order.limitPrice && record.orderId ? await client.fetchOrderStatusById(record.orderId) : null;
  return status?.cancelReason === "trade_key_loss_limit" && !!status.closedHeight && isPlacedAt(status.closedHeight);
}

/** Returns the cached firings before `trigger`, from the latest, or null if they are unknown. */
export function listEarlierFirings(cache: OrderCache, trigger: TriggerOrderInfo): TriggerRecord[] | null {
  const firings: TriggerRecord[] = [];
  if (!trigger.isReduceOnly) return firings;
  let firing = cache.previousFirings.get(trigger.triggerId);
  for (; firing; firing = cache.previousFirings.get(firing.order.triggerId)) firings.push(firing);
  return firing === null ? firings : null;
}

/** Caches the notional of an ended firing. Returns `record` with the fills that its order had while it rested. */
async function loadFills({ client, orders: cache }: Context, record: TriggerRecord): Promise<TriggerRecord> {
  const { orderId, filledQuantity } = record;
  if (orderId === null || (filledQuantity === 0n && record.order.limitPrice === null)) return record;
  const status = await client.fetchOrderStatusById(orderId);
  cache.firingNotionals.set(orderId, status?.filledNotional ?? null);
  return { ...record, filledQuantity: status?.filledQuantity ?? filledQuantity };
}

/** Yields the ended trigger orders with `clientOrderId`, or else all, from the latest. */
export function iterateTriggerRecords(
  { client }: Context,
  account: Account,
  clientOrderId?: bigint,
  range: TimeRange = {},
) {
  const parameters = { client_order_id: clientOrderId, limit: RECORDS_PER_PAGE };
  return iterateStatement(
    client.endpoints,
    `/v1/accounts/${bytesToHex(account.owner)}`,
    "trigger-history",
    null,
    range,
    parameters,
  );
}

/**
 * Reads the trigger history from the latest record until `isComplete`, and caches the links between firings. Without
 * `clientOrderId` it can end early, and then sets `hasLongTriggerHistory`.
 */
async function scanTriggerHistory(
  context: Context,
  account: Account,
  isComplete: () => boolean,
  clientOrderId?: bigint,
): Promise<void> {
  const cache = context.orders;
  const waitingTriggers = account.triggerOrders.filter(
    (order) => order.clientOrderId === (clientOrderId ?? order.clientOrderId),
  );
  const laterTriggers = new Map(waitingTriggers.map((order) => [order.clientOrderId, order]));
  let [recordCount, isPruned] = [0, false];
  try {
    for await (const record of iterateTriggerRecords(context, account, clientOrderId)) {
      const { order, orderId } = record;
      if (record.status === "fired") cache.firedTriggerIds.set(order.triggerId, true);
      const later = laterTriggers.get(order.clientOrderId);
      if (later && later.triggerId > order.triggerId) {
        const isRearmed =
          cache.previousFirings.get(later.triggerId) !== null && (await isRearmedAs(context, record, later));
        if (!isRearmed) cache.previousFirings.set(later.triggerId, null);
        else if (!cache.previousFirings.has(later.triggerId) || !cache.firingNotionals.has(orderId ?? 0n))
          cache.previousFirings.set(later.triggerId, await loadFills(context, record));
        if (isRearmed) cache.nextTriggers.set(order.triggerId, later);
      }
      // The successor of a record that is later than `account` can be waiting, and absent from it.
      if (record.height <= account.height && !cache.nextTriggers.has(order.triggerId))
        cache.nextTriggers.set(order.triggerId, null);
      laterTriggers.set(order.clientOrderId, order);
      if (isComplete()) return;
      if (clientOrderId === undefined && ++recordCount >= MAX_SHARED_SCAN_RECORD_COUNT) {
        cache.hasLongTriggerHistory = true;
        return;
      }
    }
  } catch (error) {
    if (!(error instanceof HistoryUnavailableError)) throw error;
    isPruned = true;
  }
  for (const { triggerId, isReduceOnly } of laterTriggers.values()) {
    if (cache.previousFirings.has(triggerId)) continue;
    cache.previousFirings.set(triggerId, null);
    if (isPruned && isReduceOnly) cache.prunedTriggerIds.set(triggerId, true);
  }
}

/** Scans the history of `triggers` until each `isComplete`. */
async function loadFirings(
  context: Context,
  account: Account,
  triggers: TriggerOrderInfo[],
  isComplete: (trigger: TriggerOrderInfo) => boolean,
): Promise<void> {
  const cache = context.orders;
  let unknownTriggers = triggers;
  const areAllComplete = () =>
    (unknownTriggers = unknownTriggers.filter((trigger) => !isComplete(trigger))).length === 0;
  if (!cache.hasLongTriggerHistory && !areAllComplete()) await scanTriggerHistory(context, account, areAllComplete);
  if (!cache.hasLongTriggerHistory || areAllComplete()) return;
  const scanRemainingTriggers = async () => {
    for (let trigger; (trigger = unknownTriggers.pop());)
      await scanTriggerHistory(context, account, isComplete.bind(null, trigger), trigger.clientOrderId);
  };
  await Promise.all(Array.from({ length: MAX_CONCURRENT_SCANS }, scanRemainingTriggers));
}

/** Caches the firings before each of `triggers`, which must have ended or be waiting in `account`. */
export function loadEarlierFirings(context: Context, account: Account, triggers: TriggerOrderInfo[]): Promise<void> {
  return loadFirings(context, account, triggers, (trigger) => listEarlierFirings(context.orders, trigger) !== null);
}

/** True if the pruned history can hold a firing before the cached ones. */
function canHavePrunedFiring(cache: OrderCache, trigger: TriggerOrderInfo): boolean {
  return cache.prunedTriggerIds.has((listEarlierFirings(cache, trigger)?.at(-1)?.order ?? trigger).triggerId);
}

function sumEarlierFills(cache: OrderCache, trigger: TriggerOrderInfo): EarlierFills | null {
  const firings = listEarlierFirings(cache, trigger);
  if (!firings || canHavePrunedFiring(cache, trigger)) return null;
  const fills: EarlierFills = { quantity: 0n, notional: 0n };
  for (const { orderId, filledQuantity } of firings.filter((firing) => firing.filledQuantity > 0n)) {
    const notional = cache.firingNotionals.get(orderId ?? 0n) ?? null;
    fills.quantity += filledQuantity;
    fills.notional = fills.notional === null || notional === null ? null : fills.notional + notional;
  }
  return fills;
}

/** Converts a trigger order that has not fired, with the cached time of its earlier firings, and by default their fills. */
export function convertTrigger(
  context: Context,
  trigger: TriggerOrderInfo,
  status: string,
  fills?: EarlierFills | null,
): ccxt.Order {
  const { converter, orders: cache } = context;
  const { triggerId } = listEarlierFirings(cache, trigger)?.at(-1)?.order ?? trigger;
  return converter.convertTriggerOrder(
    trigger,
    status,
    cache.triggerTimesMs.get(triggerId),
    fills === undefined ? sumEarlierFills(cache, trigger) : fills,
  );
}

/** Returns the order that `trigger` has placed, with the cached fills of its earlier firings. */
export function addEarlierFills(cache: OrderCache, order: OrderFields, trigger?: TriggerOrderInfo): OrderFields {
  if (trigger && canHavePrunedFiring(cache, trigger))
    return { ...order, filledQuantity: null, originalQuantity: null, filledNotional: null };
  const fills = trigger && sumEarlierFills(cache, trigger);
  if (!fills?.quantity) return order;
  const addAmounts = (first: bigint | null | undefined, second: bigint | null) =>
    first === null || first === undefined || second === null ? null : first + second;
  return {
    ...order,
    filledQuantity: addAmounts(order.filledQuantity, fills.quantity),
    originalQuantity: addAmounts(order.originalQuantity, fills.quantity),
    filledNotional: addAmounts(order.filledNotional, fills.notional),
  };
}

/** Like `addEarlierFills`. Only a closed order's status shows that the pruned history has none of its firings. */
async function loadTotals(context: Context, order: OrderRecord, trigger: TriggerOrderInfo): Promise<OrderFields> {
  const { client, orders: cache } = context;
  const fields = addEarlierFills(cache, order, trigger);
  if (!client.owner || order.status === "open" || !canHavePrunedFiring(cache, trigger)) return fields;
  const path = `/v1/accounts/${bytesToHex(client.owner)}/orders/${order.clientOrderId}`;
  const status = await fetchOrderStatus(client.endpoints, path);
  if (status?.orderId !== order.orderId) return fields;
  return { ...fields, filledQuantity: status.filledQuantity, filledNotional: status.filledNotional };
}

/** Converts the row of an order that `trigger` has placed. It returns no element if a later row continues the order. */
export async function convertFiredOrder(
  context: Context,
  order: OrderRecord,
  trigger: TriggerOrderInfo,
): Promise<ccxt.Order[]> {
  const { converter, orders: cache } = context;
  // The loss budget arms a resting order again when it cancels it, which can be after the scan that found no successor.
  if (order.cancelReason === "trade_key_loss_limit" && cache.nextTriggers.get(trigger.triggerId) === null)
    cache.nextTriggers.delete(trigger.triggerId);
  const findLastTrigger = () => {
    let [last, hasLaterRow] = [trigger, false];
    for (let next; (next = cache.nextTriggers.get(last.triggerId)); last = next)
      hasLaterRow ||= cache.firedTriggerIds.has(next.triggerId);
    return { last, hasLaterRow };
  };
  let account: Account | undefined;
  const isWaiting = ({ triggerId }: TriggerOrderInfo) =>
    account?.triggerOrders.some((other) => other.triggerId === triggerId);
  const isComplete = () => {
    if (!listEarlierFirings(cache, trigger)) return false;
    if (!trigger.isReduceOnly || (order.status !== "cancelled" && order.status !== "filled")) return true;
    const { last, hasLaterRow } = findLastTrigger();
    return hasLaterRow || cache.nextTriggers.has(last.triggerId) || isWaiting(last) === true;
  };
  if (!isComplete()) account = await context.fetchOwnAccount();
  // An account from before the order's end lacks the trigger order that continues it.
  if (account && (account.height < order.createdHeight || account.timeMs < (order.closedTimeMs ?? 0n)))
    account = await context.fetchOwnAccount(true);
  if (account) await loadFirings(context, account, [trigger], isComplete);

  const { last, hasLaterRow } = findLastTrigger();
  if (hasLaterRow) return [];
  if (last === trigger || !isWaiting(last)) return [converter.convertOrder(await loadTotals(context, order, trigger))];
  // The row keeps its own time, by which the pages are ordered.
  return [{ ...convertTrigger(context, last, "open"), ...converter.convertTime(order.createdTimeMs) }];
}
