/** Builds an action from the arguments of ccxt's `createOrder`. */

import * as ccxt from "ccxt";
import type { Client } from "../client.js";
import type {
  ExitOrder,
  PlaceBracketOrder,
  PlaceOrder,
  PlaceTriggerOrder,
  Side,
  TriggerKind,
} from "../encoding/records.js";
import { describeValue } from "../errors.js";
import { attachExits, type Market } from "../market.js";
import { TIMES_IN_FORCE } from "./converter.js";

type Price = number | string;

interface ExitParameters {
  triggerPrice: Price;
  price?: Price;
  type?: string;
}

export interface OrderParameters {
  clientOrderId?: string | number | bigint;
  timeInForce?: string;
  postOnly?: boolean;
  reduceOnly?: boolean;
  /** A fraction of the mark price. */
  slippage?: number | string;
  triggerPrice?: Price;
  stopPrice?: Price;
  stopLossPrice?: Price;
  takeProfitPrice?: Price;
  stopLoss?: ExitParameters;
  takeProfit?: ExitParameters;
}

export interface OrderRequest {
  market: Market;
  type: string;
  side: string;
  /** It is rounded to the market's precision, as is the result of `formatPrice`. */
  quantity: string;
  price: Price | undefined;
  formatPrice: (price: Price) => string;
}

export function parseOrderId(id: string | number | bigint): bigint {
  const isInexact = typeof id === "number" && !Number.isSafeInteger(id);
  if (isInexact || !/^\d{1,20}$/.test(String(id)) || BigInt(id) >= 2n ** 64n) {
    throw new ccxt.InvalidOrder(`furrow: an order id is a decimal integer below 2^64, got ${describeValue(id)}`);
  }
  return BigInt(id);
}

/** Returns `value`, which ccxt's rounding accepts only as a finite number or its text. */
export function checkNumber<T>(name: string, value: T): NonNullable<T> {
  if ((typeof value === "number" || typeof value === "string") && Number.isFinite(Number(value))) return value;
  throw new ccxt.BadRequest(`furrow: ${name} must be a number, got ${describeValue(value)}`);
}

/** An ignored parameter could leave an order without its protection or a list unfiltered, so any unknown one is an error. */
export function rejectParameters(parameters: object): void {
  const names = Object.entries(parameters).flatMap(([name, value]) => (value === undefined ? [] : name));
  if (names.length > 0)
    throw new ccxt.NotSupported(`furrow: this call does not support the parameters ${names.join(", ")}`);
}

function parseTimeInForce(name: string): PlaceOrder["timeInForce"] {
  const timeInForce = Object.entries(TIMES_IN_FORCE).find(([key]) => key === name.toUpperCase())?.[1];
  if (!timeInForce)
    throw new ccxt.InvalidOrder(`furrow: timeInForce must be GTC, IOC, FOK or PO, got ${describeValue(name)}`);
  return timeInForce;
}

function checkOrderType(type: string, price: Price | undefined): void {
  if (type !== "market" && (type !== "limit" || price === undefined)) {
    throw new ccxt.InvalidOrder(`furrow: type must be "market", or "limit" with a price, got ${describeValue(type)}`);
  }
}

function makeExits(
  { market, formatPrice }: OrderRequest,
  { stopLoss, takeProfit, slippage }: OrderParameters,
): ExitOrder[] {
  const exits = [
    ["stop_loss", stopLoss],
    ["take_profit", takeProfit],
  ] as const;
  return exits.flatMap(([kind, exit]) => {
    if (!exit) return [];
    const { triggerPrice, price, type = price === undefined ? "market" : "limit", ...unknownParameters } = exit;
    rejectParameters(unknownParameters);
    checkOrderType(type, price);
    return market.makeExit(kind, formatPrice(checkNumber(`the triggerPrice of a ${kind}`, triggerPrice)), {
      limitPrice: type === "limit" && price !== undefined ? formatPrice(price) : undefined,
      maxSlippage: slippage?.toString(),
    });
  });
}

export async function makeOrderAction(
  client: Client,
  request: OrderRequest,
  parameters: OrderParameters,
): Promise<PlaceOrder | PlaceBracketOrder | PlaceTriggerOrder> {
  const { market, type, quantity, price, formatPrice } = request;
  const {
    clientOrderId: id,
    reduceOnly,
    slippage,
    triggerPrice,
    stopPrice,
    stopLossPrice,
    takeProfitPrice,
    ...entryParameters
  } = parameters;
  checkOrderType(type, price);
  const [side, limitPrice] = [
    request.side as Side,
    type === "limit" && price !== undefined ? formatPrice(price) : undefined,
  ];
  const [clientOrderId, maxSlippage] = [id === undefined ? undefined : parseOrderId(id), slippage?.toString()];
  const fetchMarkPrice = async () => (await client.fetchMarket(market)).markPrice;

  const [trigger, ...otherTriggers] = [triggerPrice ?? stopPrice, stopLossPrice, takeProfitPrice].filter(
    (value) => value !== undefined,
  );
  if (trigger !== undefined) {
    if (otherTriggers.length > 0)
      throw new ccxt.InvalidOrder("furrow: pass one of triggerPrice, stopLossPrice and takeProfitPrice");
    rejectParameters({
      ...entryParameters,
      timeInForce: entryParameters.timeInForce === "GTC" ? undefined : entryParameters.timeInForce,
    });
    const isExit = (stopLossPrice ?? takeProfitPrice) !== undefined;
    // A plain trigger price fires from whichever side the mark price is on.
    const isAbove = async () => market.price.parseDecimal(formatPrice(trigger)) > (await fetchMarkPrice());
    const isStop = isExit ? stopLossPrice !== undefined : (await isAbove()) === (side === "buy");
    const kind: TriggerKind = isStop ? "stop_loss" : "take_profit";
    return market.makeTriggerOrder(kind, side, formatPrice(trigger), {
      quantity,
      limitPrice,
      maxSlippage,
      clientOrderId,
      isReduceOnly: reduceOnly ?? isExit,
    });
  }

  const {
    postOnly,
    timeInForce: name = postOnly ? "PO" : limitPrice ? "GTC" : "IOC",
    stopLoss,
    takeProfit,
    ...unknownParameters
  } = entryParameters;
  rejectParameters(unknownParameters);
  const timeInForce = postOnly && name === "GTC" ? "post_only" : parseTimeInForce(name);
  if (timeInForce === "post_only" ? !limitPrice : postOnly)
    throw new ccxt.InvalidOrder("furrow: postOnly needs a limit order that can rest");
  const options = { clientOrderId, isReduceOnly: reduceOnly };
  const entry = limitPrice
    ? market.makeOrder(side, limitPrice, quantity, { ...options, timeInForce })
    : market.makeMarketOrder(side, await fetchMarkPrice(), quantity, {
        ...options,
        maxSlippage,
        timeInForce: timeInForce === "fill_or_kill" ? timeInForce : "immediate_or_cancel",
      });
  const exits = makeExits(request, { stopLoss, takeProfit, slippage });
  return exits.length > 0 ? attachExits(entry, ...exits) : entry;
}
