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
import { checkBoolean, checkNumber, parseOrderId, parseParameters, rejectParameters } from "./arguments.js";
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

function parseTimeInForce(name: unknown): PlaceOrder["timeInForce"] {
  const timeInForce = Object.entries(TIMES_IN_FORCE).find(([key]) => key === String(name).toUpperCase())?.[1];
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
    if (exit === undefined) return [];
    const {
      triggerPrice,
      price,
      type = price === undefined ? "market" : "limit",
      ...unknownParameters
    } = parseParameters(exit);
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
  checkBoolean("reduceOnly", reduceOnly);
  checkBoolean("postOnly", entryParameters.postOnly);
  const [side, limitPrice] = [
    request.side as Side,
    type === "limit" && price !== undefined ? formatPrice(price) : undefined,
  ];
  const [clientOrderId, maxSlippage] = [id === undefined ? undefined : parseOrderId(id), slippage?.toString()];
  const fetchMarkPrice = async () => (await client.fetchMarket(market)).markPrice;

  const checkSlippage = (exits: ExitOrder[]) => {
    if (slippage !== undefined && limitPrice && exits.every((exit) => exit.limitPrice !== null))
      throw new ccxt.InvalidOrder("furrow: slippage needs a market order, or a stopLoss or takeProfit without a price");
  };

  // `stopPrice` is the former name of `triggerPrice`, and programs pass both.
  const plainTriggers = new Set([triggerPrice, stopPrice]);
  const [trigger, ...otherTriggers] = [...plainTriggers, stopLossPrice, takeProfitPrice].filter(
    (value) => value !== undefined,
  );
  if (trigger !== undefined) {
    if (otherTriggers.length > 0)
      throw new ccxt.InvalidOrder("furrow: pass one of triggerPrice, stopLossPrice and takeProfitPrice");
    const { postOnly, timeInForce = "GTC", ...unknownParameters } = entryParameters;
    // It waits until it is cancelled. Once it fires, a market order is immediate-or-cancel.
    const timesInForce: string[] = [TIMES_IN_FORCE.GTC, limitPrice ? TIMES_IN_FORCE.GTC : TIMES_IN_FORCE.IOC];
    rejectParameters({
      ...unknownParameters,
      ...(postOnly ? { postOnly } : {}),
      ...(timesInForce.includes(parseTimeInForce(timeInForce)) ? {} : { timeInForce }),
    });
    checkSlippage([]);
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
  const timeInForce = postOnly && parseTimeInForce(name) === TIMES_IN_FORCE.GTC ? "post_only" : parseTimeInForce(name);
  if (timeInForce === "post_only" ? !limitPrice : postOnly)
    throw new ccxt.InvalidOrder("furrow: postOnly needs a limit order that can rest");
  if (timeInForce === "post_only" && postOnly === false)
    throw new ccxt.InvalidOrder('furrow: the timeInForce "PO" contradicts postOnly: false');
  const options = { clientOrderId, isReduceOnly: reduceOnly };
  const entry = limitPrice
    ? market.makeOrder(side, limitPrice, quantity, { ...options, timeInForce })
    : market.makeMarketOrder(side, await fetchMarkPrice(), quantity, {
        ...options,
        maxSlippage,
        timeInForce: timeInForce === "fill_or_kill" ? timeInForce : "immediate_or_cancel",
      });
  const exits = makeExits(request, { stopLoss, takeProfit, slippage });
  checkSlippage(exits);
  return exits.length > 0 ? attachExits(entry, ...exits) : entry;
}
