/** A ccxt exchange class on the client. See docs/typescript-client.md. */

import * as ccxt from "ccxt";
import { parseDestination } from "../destination.js";
import { bytesToHex } from "../encoding/bytes.js";
import type { Action, Side } from "../encoding/records.js";
import { ActionRejectedError, checkResult } from "../market-orders.js";
import { CANDLE_INTERVALS } from "../queries/unverified.js";
import type { Result } from "../requests/outcomes.js";
import { makeInfo } from "./converter.js";
import { checkNumber, makeOrderAction, type OrderParameters, parseOrderId, rejectParameters } from "./order-actions.js";
import { type Context, ExchangeQueries } from "./queries.js";

/** ccxt's TICK_SIZE, which it does not export. */
const TICK_SIZE_PRECISION_MODE = 4;
const CAPABILITIES =
  `swap cancelAllOrders cancelAllOrdersAfter cancelOrder closePosition createLimitOrder createMarketOrder createOrder
  createOrderWithTakeProfitAndStopLoss createPostOnlyOrder createReduceOnlyOrder createStopLossOrder createTakeProfitOrder
  createTriggerOrder editOrder fetchBalance fetchClosedOrders fetchFundingHistory fetchFundingRate fetchLedger fetchMarkets
  fetchMyTrades fetchOHLCV fetchOpenOrders fetchOrder fetchOrderBook fetchOrders fetchPositions fetchTicker fetchTickers
  fetchTrades setLeverage withdraw`.split(/\s+/);

/** Returns the order that a request of one action has placed, replaced or cancelled. */
function convertResult({ converter }: Context, result: Result, fields: Partial<ccxt.Order> = {}): ccxt.Order {
  const { events, timeMs } = checkResult(result);
  const fills = events.filter((event) => event.type === "fill");
  const cancelledQuantity = events.find((event) => event.type === "remainder_cancelled")?.cancelledQuantity;
  for (const event of events) {
    if (!("actionIndex" in event) || event.actionIndex !== 0) continue;
    if (event.type === "trigger_order_placed") return converter.convertTriggerOrder(event.order, "open", timeMs);
    if (event.type === "trigger_order_cancelled") return converter.convertTriggerOrder(event.order, "canceled");
    if (event.type === "order_cancelled")
      return converter.convertOrder({ ...event, filledQuantity: null, restingQuantity: 0n, status: "cancelled" });
    if (event.type === "order_replaced") return converter.convertOrder({ ...event, cancelledQuantity });
    if (event.type !== "order_placed") continue;
    const filledNotional = fills.reduce((sum, fill) => sum + fill.quantity * BigInt(fill.price), 0n);
    return converter.convertOrder(
      { ...event, cancelledQuantity, filledNotional, createdTimeMs: timeMs },
      {
        trades: fills.map((fill) => converter.convertTrade(fill, timeMs, event.account.id)),
        fee: {
          currency: converter.code,
          cost: converter.convertAmount(fills.reduce((sum, fill) => sum + fill.taker.fee, 0n)),
        },
        ...fields,
      },
    );
  }
  throw new ccxt.OrderNotFound("furrow: the account has no open order with this id");
}

export class furrow extends ExchangeQueries {
  override describe(): unknown {
    return this.deepExtend(super.describe(), {
      id: "furrow",
      name: "Furrow",
      dex: true,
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
    params: OrderParameters = {},
  ): Promise<ccxt.Order> {
    return this.runCall(async (context) => {
      const { client } = context;
      const formatPrice = (value: number | string) => this.priceToPrecision(symbol, checkNumber("price", value)) ?? "";
      const request = {
        market: this.getMarket(client, symbol),
        type,
        side,
        price,
        formatPrice,
        quantity: this.amountToPrecision(symbol, checkNumber("amount", amount)) ?? "",
      };
      return convertResult(context, await client.executeActions(await makeOrderAction(client, request, params)), {
        type,
      });
    });
  }

  /** `amount` is the order's new total. The side and the market cannot change. */
  override editOrder(
    id: string,
    symbol: string,
    type: string,
    side: string,
    amount?: ccxt.Num,
    price?: ccxt.Num,
    params: object = {},
  ): Promise<ccxt.Order> {
    return this.runCall(async (context) => {
      rejectParameters(params);
      if (type !== "limit" || amount === undefined || price === undefined)
        throw new ccxt.ArgumentsRequired('furrow: editOrder needs the type "limit", an amount and a price');
      const market = this.getMarket(context.client, symbol);
      const action = market.makeReplacement(
        parseOrderId(id),
        this.priceToPrecision(symbol, checkNumber("price", price)) ?? "",
        this.amountToPrecision(symbol, checkNumber("amount", amount)) ?? "",
      );
      // The action names neither, and another market's decimals would scale its price and amount.
      const order = await context.client.fetchOrderStatus(action.clientOrderId);
      if (order && (order.market !== market.index || order.side !== side))
        throw new ccxt.InvalidOrder(`furrow: order ${id} is not a ${side} order in ${symbol}`);
      return convertResult(context, await context.client.executeActions(action));
    });
  }

  override cancelOrder(id: string): Promise<ccxt.Order> {
    return this.runCall(async (context) => {
      const runCancel = async (type: "cancel_order" | "cancel_trigger_order") =>
        convertResult(context, await context.client.executeActions({ type, clientOrderId: parseOrderId(id) }));
      return runCancel("cancel_order").catch((error: unknown) => {
        if (error instanceof ActionRejectedError && error.reason === "is_trigger_order")
          return runCancel("cancel_trigger_order");
        throw error;
      });
    });
  }

  /** It leaves the trigger orders that protect a position. With `trigger`, it cancels all trigger orders instead. The result lists no orders. */
  override cancelAllOrders(
    symbol?: ccxt.Str,
    { trigger, ...params }: { trigger?: boolean } = {},
  ): Promise<ccxt.Order[]> {
    return this.runCall(async ({ client }) => {
      rejectParameters(params);
      const market = this.findMarket(client, symbol);
      const actions: Action[] = trigger
        ? ((await client.fetchAccount())?.triggerOrders ?? [])
            .filter((order) => !market || order.market === market.index)
            .map(({ clientOrderId }) => ({ type: "cancel_trigger_order", clientOrderId }))
        : [market?.makeCancelAll() ?? { type: "cancel_all" }];
      await Promise.all(actions.map(async (action) => checkResult(await client.executeActions(action))));
      return [];
    });
  }

  override cancelAllOrdersAfter(timeoutMs: ccxt.Int): Promise<object> {
    return this.runCall(async ({ client }) => {
      const delayMs = Math.ceil(checkNumber("timeout", timeoutMs));
      const deadlineMs = delayMs === 0 ? 0n : BigInt(Date.now() + delayMs);
      return makeInfo(checkResult(await client.executeActions({ type: "schedule_cancel_all", deadlineMs })).events);
    });
  }

  override async closePosition(symbol: string, side?: ccxt.Str, params: OrderParameters = {}): Promise<ccxt.Order> {
    const [position] = await this.fetchPositions([symbol]);
    if (!position?.contracts) throw new ccxt.InvalidOrder(`furrow: the account has no position in ${symbol}`);
    const closingSide: Side = position.side === "long" ? "sell" : "buy";
    // ccxt's exchanges take the side of the position, or that of its closing or opening order.
    if (side === (position.side === "long" ? "short" : "long"))
      throw new ccxt.InvalidOrder(`furrow: the account has no ${side} position in ${symbol}`);
    return this.createOrder(symbol, "market", closingSide, position.contracts, undefined, {
      ...params,
      reduceOnly: true,
    });
  }

  /** Sets the account's limit, which cannot exceed the market's own. A trade key can only lower it. */
  override setLeverage(leverage: ccxt.Int, symbol?: ccxt.Str, params: object = {}): Promise<object> {
    return this.runCall(async ({ client }) => {
      rejectParameters(params);
      if (symbol === undefined) throw new ccxt.ArgumentsRequired("furrow: setLeverage needs a symbol");
      const market = this.getMarket(client, symbol);
      const maximum = this.market(symbol).limits.leverage?.max ?? 1;
      if (!leverage || !Number.isInteger(leverage) || leverage < 1 || leverage > maximum)
        throw new ccxt.BadRequest(`furrow: leverage must be an integer from 1 to ${maximum}, got ${leverage}`);
      const action = { type: "set_leverage_limit", market: market.index, maxLeverage: leverage } as const;
      return makeInfo(checkResult(await client.executeActions(action)).events);
    });
  }

  /** `address` is text, or 0x and hexadecimal digits. The chain's bridge pays it later. */
  override withdraw(
    code: string,
    amount: number,
    address: string,
    params: object | string = {},
    paramsAfterTag: object = {},
  ): Promise<ccxt.Transaction> {
    return this.runCall(async ({ client, converter }) => {
      rejectParameters({ ...(typeof params === "string" ? { tag: params } : params), ...paramsAfterTag });
      if (code !== converter.code)
        throw new ccxt.BadRequest(`furrow: the only currency is ${converter.code}, got ${code}`);
      const action = {
        type: "withdraw_to",
        amount: client.collateral.parseDecimal(this.numberToString(checkNumber("amount", amount))),
        destination: parseDestination(address),
      } as const;
      const { requestId, timeMs, events } = checkResult(await client.executeActions(action));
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
}
