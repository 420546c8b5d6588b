/** A ccxt exchange class on the client. See docs/typescript-client.md. */

import * as ccxt from "ccxt";
import { parseDestination } from "../destination.js";
import { bytesToHex } from "../encoding/bytes.js";
import type { Action, Fill, RejectReason, Side } from "../encoding/records.js";
import type { Market } from "../market.js";
import { ActionRejectedError } from "../market-orders.js";
import { HistoryUnavailableError, UnavailableError } from "../errors.js";
import { CANDLE_INTERVALS, type OrderStatus } from "../queries/unverified.js";
import { RequestFailedError, type Result } from "../requests/outcomes.js";
import { VOID_REASON } from "../requests/void-cancels.js";
import {
  checkBoolean,
  checkNumber,
  isAbsent,
  type OrderIdParameters,
  parseMilliseconds,
  parseParameters,
  rejectParameters,
  selectOrderId,
} from "./arguments.js";
import type { Context } from "./connection.js";
import { makeInfo, type OrderFields } from "./converter.js";
import { makeOrderAction, type OrderParameters } from "./order-actions.js";
import { fetchOpenOrderMarket, fetchOpenOrders, fetchPlacedOrderStatus } from "./order-lookup.js";
import { ExchangeQueries, type TriggerParameters } from "./queries.js";
import { convertTrigger } from "./trigger-firings.js";

/** ccxt's TICK_SIZE, which it does not export. */
const TICK_SIZE_PRECISION_MODE = 4;
const DEFAULT_TIMEOUT_MS = 30_000;
/** With the default `failoverTimeoutMs`, the lookup of a cancel's market takes at most 1 s. */
const CANCEL_LOOKUP_TIMEOUT_DIVISOR = 3;
const CAPABILITIES =
  `swap cancelAllOrders cancelAllOrdersAfter cancelOrder closePosition createLimitOrder createMarketOrder createOrder
  createOrderWithTakeProfitAndStopLoss createPostOnlyOrder createReduceOnlyOrder createStopLossOrder createTakeProfitOrder
  createTriggerOrder editOrder fetchBalance fetchClosedOrders fetchFundingHistory fetchFundingRate fetchLedger fetchMarkets
  fetchMyTrades fetchOHLCV fetchOpenOrders fetchOrder fetchOrderBook fetchOrders fetchPositions fetchTicker fetchTickers
  fetchTrades setLeverage withdraw`.split(/\s+/);

/**
 * Returns the order that a request of one action has placed, replaced or cancelled. `fields` are what its events lack,
 * and `previous` is the order's status before a replacement.
 */
function convertResult(
  context: Context,
  result: Result,
  fields: Partial<OrderFields> = {},
  previous?: OrderStatus,
): ccxt.Order {
  const [{ converter, orders: cache }, { events, timeMs }] = [context, result];
  cache.recordResult(result);
  const fills = events.filter((event) => event.type === "fill");
  const sumFills = (getValue: (fill: Fill) => bigint) => fills.reduce((sum, fill) => sum + getValue(fill), 0n);
  const cancelledQuantity = events.find((event) => event.type === "remainder_cancelled")?.cancelledQuantity;
  for (const event of events) {
    if (!("actionIndex" in event) || event.actionIndex !== 0) continue;
    if (event.type === "trigger_order_placed" || event.type === "trigger_order_cancelled") {
      const status = event.type === "trigger_order_placed" ? "open" : "canceled";
      return convertTrigger(context, event.order, status);
    }
    if (event.type !== "order_cancelled" && event.type !== "order_placed" && event.type !== "order_replaced") continue;
    const order = { ...fields, ...event, createdTimeMs: cache.orderTimesMs.get(event.orderId) };
    if (event.type === "order_cancelled")
      return converter.convertOrder({ ...order, filledQuantity: null, restingQuantity: 0n, status: "cancelled" });
    const { filledQuantity, restingQuantity } = event;
    const earlierQuantity = filledQuantity - sumFills((fill) => fill.quantity);
    // The order can have filled further since the query of `previous`.
    const knownNotional = previous?.filledQuantity === earlierQuantity ? previous.filledNotional : null;
    const earlierNotional = earlierQuantity === 0n ? 0n : knownNotional;
    const filledNotional =
      earlierNotional === null ? null : earlierNotional + sumFills((fill) => fill.quantity * BigInt(fill.price));
    const fee = { currency: converter.code, cost: converter.convertAmount(sumFills((fill) => fill.taker.fee)) };
    return converter.convertOrder(
      { ...order, filledQuantity, restingQuantity, cancelledQuantity, filledNotional },
      {
        trades: fills.map((fill) => converter.convertTrade(fill, timeMs, event.account.id)),
        ...(earlierQuantity === 0n ? { fee, fees: [fee] } : {}),
      },
    );
  }
  throw new ccxt.OrderNotFound("furrow: the account has no open order with this id");
}

function isRejection(error: unknown, reason: RejectReason): boolean {
  return error instanceof ActionRejectedError && error.reason === reason;
}

/**
 * `cancel_trigger_order` cancels either kind of order, so no second request has to follow a RequestTimeout. A plain
 * order gets `cancel_order`, which a later `cancel_all` can pass while it lacks allowance.
 */
async function cancelByClientOrderId(context: Context, clientOrderId: bigint, isPlain: boolean): Promise<ccxt.Order> {
  try {
    const type = isPlain ? "cancel_order" : "cancel_trigger_order";
    return convertResult(context, await context.executeAction({ type, clientOrderId }));
  } catch (error) {
    // The plain order has ended, and another program has reused its id. Without allowance, that cancel is void.
    const isVoid = error instanceof RequestFailedError && error.message.includes(VOID_REASON);
    if (isPlain && (isVoid || isRejection(error, "is_trigger_order")))
      return cancelByClientOrderId(context, clientOrderId, false);
    throw error;
  }
}

/** True only with a proof. With `isKnownInMarket`, the unverified status avoids the download of all open orders. */
async function isOpenInOtherMarket(
  context: Context,
  clientOrderId: bigint,
  market: Market,
  isKnownInMarket: boolean,
): Promise<boolean> {
  if (!isKnownInMarket) {
    const marketIndex = await fetchOpenOrderMarket(context, clientOrderId);
    return marketIndex !== null && marketIndex !== market.index;
  }
  const isInOtherMarket = (order: { clientOrderId: bigint; market: number }) =>
    order.clientOrderId === clientOrderId && order.market !== market.index;
  const status = await fetchPlacedOrderStatus(context, clientOrderId).catch((error: unknown) => {
    // An open order has a status, so only the absence of one needs the history.
    if (error instanceof HistoryUnavailableError) return null;
    throw error;
  });
  if (status?.status === "open" && status.market === market.index) return false;
  if ((await context.fetchOwnAccount()).triggerOrders.some(isInOtherMarket)) return true;
  return status?.status === "open" && (await context.client.fetchOpenOrders()).orders.some(isInOtherMarket);
}

/**
 * No cancel action names a market, and another program can reuse any id but a random one. The cancel of an order that
 * this instance has last seen in `market` proceeds if the lookup fails or exceeds its timeout. Any other needs the lookup.
 */
async function checkCancelMarket(context: Context, clientOrderId: bigint, market: Market): Promise<void> {
  if (context.orders.marketsByRandomId.get(clientOrderId) === market.index) return;
  const isKnownInMarket = context.orders.provenMarkets.get(clientOrderId) === market.index;
  const lookups = [isOpenInOtherMarket(context, clientOrderId, market, isKnownInMarket)];
  const { failoverTimeoutMs } = context.client.endpoints.settings;
  const timeoutMs = Math.min(failoverTimeoutMs, context.timeoutMs) / CANCEL_LOOKUP_TIMEOUT_DIVISOR;
  let timer: ReturnType<typeof setTimeout> | undefined;
  if (isKnownInMarket) lookups.push(new Promise((resolve) => (timer = setTimeout(resolve, timeoutMs, false))));
  const isMismatch = await Promise.race(lookups).catch((error: unknown) => {
    if (isKnownInMarket) return false;
    if (!(error instanceof UnavailableError)) throw error;
    throw new ccxt.ExchangeNotAvailable(
      `furrow: no cancel was sent, because the market of order ${clientOrderId} is unknown; ` +
        `omit the symbol to cancel it in any market: ${error.message}`,
    );
  });
  clearTimeout(timer);
  if (isMismatch) throw new ccxt.InvalidOrder(`furrow: the open order ${clientOrderId} is not in ${market.symbol}`);
}

/** Returns the status of a resting order, or throws the cause for which `editOrder` cannot change it. */
async function fetchEditableOrder(context: Context, clientOrderId: bigint): Promise<OrderStatus> {
  const order = await fetchPlacedOrderStatus(context, clientOrderId).catch((error: unknown) => {
    if (error instanceof HistoryUnavailableError) return null;
    throw error;
  });
  if (order?.status === "open") return order;
  await context.fetchOwnAccount(true); // Another client may have just placed an order with this id.
  const { orders, triggerOrders } = await fetchOpenOrders(context);
  const hasId = (other: { clientOrderId: bigint }) => other.clientOrderId === clientOrderId;
  if (triggerOrders.some(hasId))
    throw new ccxt.NotSupported(
      `furrow: order ${clientOrderId} is a waiting trigger order; cancel it and create another`,
    );
  if (orders.some(hasId)) throw new ccxt.OperationFailed(`furrow: order ${clientOrderId} has just changed; retry`);
  throw new ccxt.OrderNotFound(`furrow: the account has no open order ${clientOrderId}`);
}

export class furrow extends ExchangeQueries {
  override describe(): unknown {
    return this.deepExtend(super.describe(), {
      id: "furrow",
      name: "Furrow",
      dex: true,
      timeout: DEFAULT_TIMEOUT_MS,
      has: { fetchCurrencies: false, ...Object.fromEntries(CAPABILITIES.map((name) => [name, true])) },
      timeframes: Object.fromEntries(CANDLE_INTERVALS.map((interval) => [interval, interval])),
      precisionMode: TICK_SIZE_PRECISION_MODE,
      requiredCredentials: { apiKey: false, secret: false, privateKey: true },
      options: { defaultType: "swap", collateralCode: "USD" },
    });
  }

  override createOrder(
    symbol: string,
    type: string,
    side: string,
    amount: number,
    price?: ccxt.Num,
    params?: OrderParameters,
  ): Promise<ccxt.Order> {
    return this.runCall((context) => this.placeOrder(context, symbol, type, side, amount, price, params));
  }

  /** `amount` is the order's new total. The side and the market cannot change. */
  override editOrder(
    id: string,
    symbol: string,
    type: string,
    side: string,
    amount?: ccxt.Num,
    price?: ccxt.Num,
    params?: OrderIdParameters,
  ): Promise<ccxt.Order> {
    return this.runCall(async (context) => {
      const clientOrderId = selectOrderId(id, params);
      if (type !== "limit" || isAbsent(amount) || isAbsent(price))
        throw new ccxt.ArgumentsRequired('furrow: editOrder needs the type "limit", an amount and a price');
      const market = await this.resolveMarket(context, symbol);
      const action = market.makeReplacement(
        clientOrderId,
        this.priceToPrecision(symbol, checkNumber("price", price)) ?? "",
        this.amountToPrecision(symbol, checkNumber("amount", amount)) ?? "",
      );
      // The action names neither, and another market's decimals would scale its price and amount.
      const order = await fetchEditableOrder(context, clientOrderId);
      if (order.market !== market.index || order.side !== side)
        throw new ccxt.InvalidOrder(`furrow: order ${clientOrderId} is not a ${side} order in ${symbol}`);
      return convertResult(context, await context.executeAction(action), {}, order);
    });
  }

  /** `trigger` is valid but never needed. */
  override cancelOrder(
    id: string,
    symbol?: ccxt.Str,
    params?: OrderIdParameters & TriggerParameters,
  ): Promise<ccxt.Order> {
    return this.runCall(async (context) => {
      const { trigger, ...idParameters } = parseParameters(params);
      checkBoolean("trigger", trigger);
      const [clientOrderId, market] = [selectOrderId(id, idParameters), await this.findMarket(context, symbol)];
      if (market) await checkCancelMarket(context, clientOrderId, market);
      const isPlainOrder = !trigger && context.orders.knownOrders.get(clientOrderId)?.isTrigger === false;
      return cancelByClientOrderId(context, clientOrderId, isPlainOrder);
    });
  }

  /** It leaves the trigger orders that protect a position. With `trigger`, it cancels all trigger orders instead. The result lists no orders. */
  override cancelAllOrders(symbol?: ccxt.Str, params?: TriggerParameters): Promise<ccxt.Order[]> {
    return this.runCall(async (context) => {
      const { trigger, ...unknownParameters } = parseParameters(params);
      rejectParameters(unknownParameters);
      checkBoolean("trigger", trigger);
      const market = await this.findMarket(context, symbol);
      const actions: Action[] = trigger
        ? (await context.fetchOwnAccount(true)).triggerOrders
            .filter((order) => !market || order.market === market.index)
            .map(({ clientOrderId }) => ({ type: "cancel_trigger_order", clientOrderId }))
        : [market?.makeCancelAll() ?? { type: "cancel_all" }];
      // A trigger order can end between the query and its cancel.
      const ignoreEndedOrder = (error: unknown) => {
        if (!isRejection(error, "unknown_order")) throw error;
      };
      await Promise.all(actions.map((action) => context.executeAction(action).catch(ignoreEndedOrder)));
      return [];
    });
  }

  override cancelAllOrdersAfter(timeoutMs: ccxt.Int, params?: object): Promise<object> {
    return this.runCall(async (context) => {
      rejectParameters(params);
      const delayMs = Math.ceil(parseMilliseconds("timeout", timeoutMs));
      const deadlineMs = delayMs === 0 ? 0n : BigInt(Date.now() + delayMs);
      return makeInfo((await context.executeAction({ type: "schedule_cancel_all", deadlineMs })).events);
    });
  }

  /** It closes the cross position. */
  override closePosition(symbol: string, side?: ccxt.Str, params?: OrderParameters): Promise<ccxt.Order> {
    return this.runCall(async (context) => {
      // ccxt's exchanges take the side of the position, or that of its closing or opening order.
      if (!isAbsent(side) && !["long", "short", "buy", "sell"].includes(side))
        throw new ccxt.BadRequest(`furrow: side must be long, short, buy or sell, got ${side}`);
      const { reduceOnly = true, ...orderParameters } = parseParameters(params);
      if (!reduceOnly) throw new ccxt.InvalidOrder("furrow: closePosition contradicts reduceOnly: false");
      const market = await this.resolveMarket(context, symbol);
      const [position] = await this.listPositions(context, await context.fetchOwnAccount(true), [market]);
      if (!position?.contracts) throw new ccxt.InvalidOrder(`furrow: the account has no position in ${symbol}`);
      if (position.marginMode === "isolated")
        throw new ccxt.NotSupported(
          `furrow: the only position in ${symbol} is isolated; use Client.closeIsolatedPosition`,
        );
      if (side === (position.side === "long" ? "short" : "long"))
        throw new ccxt.InvalidOrder(`furrow: the account has no ${side} cross position in ${symbol}`);
      const closingSide: Side = position.side === "long" ? "sell" : "buy";
      return this.placeOrder(context, symbol, "market", closingSide, position.contracts, undefined, {
        ...orderParameters,
        reduceOnly,
      });
    });
  }

  /** Sets the account's limit, which cannot exceed the market's own. A trade key can only lower it. */
  override setLeverage(leverage: ccxt.Int, symbol?: ccxt.Str, params?: object): Promise<object> {
    return this.runCall(async (context) => {
      rejectParameters(params);
      if (isAbsent(symbol)) throw new ccxt.ArgumentsRequired("furrow: setLeverage needs a symbol");
      const market = await this.resolveMarket(context, symbol);
      const maximum = this.market(symbol).limits.leverage?.max ?? 1;
      if (!leverage || !Number.isInteger(leverage) || leverage < 1 || leverage > maximum)
        throw new ccxt.BadRequest(`furrow: leverage must be an integer from 1 to ${maximum}, got ${leverage}`);
      const action = { type: "set_leverage_limit", market: market.index, maxLeverage: leverage } as const;
      return makeInfo((await context.executeAction(action)).events);
    });
  }

  /** `address` is text, or 0x and hexadecimal digits. The chain's bridge pays it later. */
  override withdraw(
    code: string,
    amount: number,
    address: string,
    paramsOrTag?: unknown,
    paramsAfterTag?: object,
  ): Promise<ccxt.Transaction> {
    return this.runCall(async (context) => {
      const { client, converter } = context;
      // Earlier releases of ccxt have a tag before `params`.
      const isParameters = isAbsent(paramsOrTag) || Object.getPrototypeOf(paramsOrTag) === Object.prototype;
      rejectParameters(isParameters ? (paramsOrTag ?? undefined) : { tag: paramsOrTag });
      rejectParameters(paramsAfterTag);
      converter.checkCurrency(code);
      const action = {
        type: "withdraw_to",
        amount: client.collateral.parseDecimal(this.numberToString(checkNumber("amount", amount))),
        destination: parseDestination(address),
      } as const;
      const { requestId, timeMs, events } = await context.executeAction(action);
      const identity = { id: bytesToHex(requestId), type: "withdrawal", status: "pending", currency: code };
      return {
        ...identity,
        ...converter.convertTime(timeMs),
        amount,
        address,
        addressTo: address,
        info: makeInfo(events),
      } as ccxt.Transaction;
    });
  }

  private async placeOrder(
    context: Context,
    symbol: string,
    type: string,
    side: string,
    amount: number,
    price: ccxt.Num,
    params: OrderParameters | undefined,
  ): Promise<ccxt.Order> {
    const market = await this.resolveMarket(context, symbol);
    const formatPrice = (value: number | string) => this.priceToPrecision(symbol, checkNumber("price", value)) ?? "";
    const quantity = this.amountToPrecision(symbol, checkNumber("amount", amount)) ?? "";
    const parameters = parseParameters(params);
    const action = await makeOrderAction(
      context.client,
      { market, type, side, price, formatPrice, quantity },
      parameters,
    );
    const isTrigger = action.type === "place_trigger_order";
    context.orders.knownOrders.set(action.clientOrderId, { isTrigger });
    if (isAbsent(parameters.clientOrderId)) context.orders.marketsByRandomId.set(action.clientOrderId, market.index);
    const timeInForce = "timeInForce" in action ? action.timeInForce : undefined;
    const isReduceOnly = "isReduceOnly" in action && action.isReduceOnly;
    return { ...convertResult(context, await context.executeAction(action), { timeInForce, isReduceOnly }), type };
  }
}
