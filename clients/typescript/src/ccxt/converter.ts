/** Converts the client's results to ccxt's unified structures. */

import * as ccxt from "ccxt";
import type { Client } from "../client.js";
import { bytesToHex } from "../encoding/bytes.js";
import type { Candle, Fill, TriggerOrderInfo } from "../encoding/records.js";
import { getMagnitude } from "../integers.js";
import type { Market } from "../market.js";
import type { FundingPayment, LedgerEntry, OrderRecord, Ticker } from "../queries/unverified.js";
import type { Scale } from "../scale.js";
import type { Account, Book, MarketState, Position } from "../state/results.js";

export const TIMES_IN_FORCE = {
  GTC: "good_till_cancel",
  IOC: "immediate_or_cancel",
  FOK: "fill_or_kill",
  PO: "post_only",
} as const;
const LEDGER_TYPES: Record<string, string> = {
  deposit: "transaction",
  withdrawal: "transaction",
  realized_profit: "trade",
  trading_fee: "fee",
  liquidation_fee: "fee",
  entry_fee: "fee",
};
const PARTS_PER_MILLION = 1_000_000;
const MICROS_PER_COIN = 1_000_000;

/** What the sources of an order have in common. */
export type OrderFields = Pick<
  OrderRecord,
  "clientOrderId" | "market" | "side" | "price" | "filledQuantity" | "restingQuantity"
> &
  Partial<OrderRecord> & { cancelledQuantity?: bigint | null; isPostOnly?: boolean };

/** Of a trigger order's earlier firings. */
export interface EarlierFills {
  quantity: bigint;
  notional: bigint | null;
}

function convertUnits(scale: Scale, units: bigint | number): number;
function convertUnits(scale: Scale, units: bigint | number | null | undefined): number | undefined;
function convertUnits(scale: Scale, units: bigint | number | null | undefined): number | undefined {
  return units === null || units === undefined ? undefined : Number(scale.formatUnits(units));
}

/** Programs log and store `info`, and `JSON.stringify` throws for a bigint. */
export function makeInfo(value: object): ccxt.Dict {
  const convertMember = (_: string, member: unknown) =>
    typeof member === "bigint" ? String(member) : member instanceof Uint8Array ? bytesToHex(member) : member;
  return JSON.parse(JSON.stringify(value, convertMember)) as ccxt.Dict;
}

export class Converter {
  /** By market index. */
  private readonly bases: string[] = [];

  /** `code` names the collateral. */
  constructor(
    private readonly exchange: ccxt.Exchange,
    private readonly client: Client,
    readonly code: string,
  ) {}

  checkCurrency(code: string): void {
    if (code !== this.code) throw new ccxt.BadRequest(`furrow: the only currency is ${this.code}, got ${code}`);
  }

  convertMarket({ market: index, status, delistingTimeMs }: MarketState): ccxt.Market {
    const { config, price, quantity, symbol: id } = this.client.getMarket(index);
    const currencies = { base: this.getBase(index), quote: this.code, settle: this.code };
    return this.exchange.safeMarketStructure({
      ...{
        id,
        symbol: this.getSymbol(index),
        ...currencies,
        baseId: currencies.base,
        quoteId: this.code,
        settleId: this.code,
      },
      ...{ type: "swap", spot: false, margin: false, swap: true, future: false, option: false, contract: true },
      ...{ linear: true, inverse: false, contractSize: 1, active: status === "active" && delistingTimeMs === 0n },
      taker: config.takerFeePpm / PARTS_PER_MILLION,
      maker: config.makerFeePpm / PARTS_PER_MILLION,
      precision: { price: convertUnits(price, 1), amount: convertUnits(quantity, 1) },
      limits: {
        amount: { min: convertUnits(quantity, 1) },
        price: { min: convertUnits(price, 1) },
        cost: { min: Number(this.getMinNotionalMicros()) / MICROS_PER_COIN },
        leverage: { min: 1, max: PARTS_PER_MILLION / config.initialMarginPpm },
      },
      info: makeInfo({ ...config, status }),
    });
  }

  /** Unless `isComplete`, the node lacks a part of the last 24 hours, whose figures are then undefined. */
  convertTicker(ticker: Ticker, isComplete: boolean): ccxt.Ticker {
    const { price, quantity } = this.client.getMarket(ticker.market);
    const prices = {
      bid: ticker.bestBid?.price,
      ask: ticker.bestAsk?.price,
      last: ticker.lastPrice,
      close: ticker.lastPrice,
      ...(isComplete ? { open: ticker.open24h, high: ticker.high24h, low: ticker.low24h } : {}),
      markPrice: ticker.markPrice,
      indexPrice: ticker.oraclePrice,
    };
    return this.exchange.safeTicker({
      ...Object.fromEntries(Object.entries(prices).map(([name, ticks]) => [name, convertUnits(price, ticks)])),
      symbol: this.getSymbol(ticker.market),
      bidVolume: convertUnits(quantity, ticker.bestBid?.quantity),
      askVolume: convertUnits(quantity, ticker.bestAsk?.quantity),
      baseVolume: isComplete ? convertUnits(quantity, ticker.volume24h) : undefined,
      quoteVolume: isComplete ? this.convertAmount(ticker.notional24h) : undefined,
      info: makeInfo(ticker),
    });
  }

  convertFundingRate(ticker: Ticker): ccxt.FundingRate {
    const { price } = this.client.getMarket(ticker.market);
    const { timestamp: fundingTimestamp, datetime: fundingDatetime } = this.convertTime(ticker.nextFundingTimeMs);
    return {
      symbol: this.getSymbol(ticker.market),
      markPrice: convertUnits(price, ticker.markPrice),
      indexPrice: convertUnits(price, ticker.oraclePrice),
      fundingRate: ticker.predictedFundingRatePpm / PARTS_PER_MILLION,
      previousFundingRate: ticker.fundingRatePpm / PARTS_PER_MILLION,
      fundingTimestamp,
      fundingDatetime,
      info: makeInfo(ticker),
    };
  }

  convertBook(market: Market, book: Book, depth: number): ccxt.OrderBook {
    const convertLevels = (levels: Book["bids"]) =>
      levels
        .slice(0, depth)
        .map((level) => [convertUnits(market.price, level.price), convertUnits(market.quantity, level.quantity)]);
    const levels = { bids: convertLevels(book.bids), asks: convertLevels(book.asks) };
    return Object.assign(this.exchange.parseOrderBook(levels, this.getSymbol(market.index), Number(book.timeMs)), {
      nonce: Number(book.height),
    });
  }

  convertCandle({ price, quantity }: Market, { openTimeMs, open, high, low, close, volume }: Candle): ccxt.OHLCV {
    return [
      Number(openTimeMs),
      convertUnits(price, open),
      convertUnits(price, high),
      convertUnits(price, low),
      convertUnits(price, close),
      convertUnits(quantity, volume),
    ];
  }

  /** With `accountId`, the side, order and fee are that account's. */
  convertTrade(fill: Fill, timeMs: bigint, accountId?: number): ccxt.Trade {
    const market = this.client.getMarket(fill.market);
    const isMaker = fill.maker.account.id === accountId;
    const party = isMaker ? fill.maker : fill.taker;
    const ownFields = {
      order: party.orderId === 0n ? undefined : String(party.clientOrderId), // A liquidation has no order.
      takerOrMaker: isMaker ? "maker" : "taker",
      fee: { currency: this.code, cost: this.convertAmount(party.fee) },
    };
    return this.exchange.safeTrade({
      ...this.convertTime(timeMs),
      ...(accountId === undefined ? {} : ownFields),
      id: String(fill.tradeId),
      symbol: this.getSymbol(fill.market),
      side: (fill.takerSide === "buy") === isMaker ? "sell" : "buy",
      price: convertUnits(market.price, fill.price),
      amount: convertUnits(market.quantity, fill.quantity),
      cost: this.convertAmount(fill.quantity * BigInt(fill.price)),
      info: makeInfo(fill),
    });
  }

  /** `total` is the equity. */
  convertBalance(account: Account): ccxt.Balances {
    const [free, total] = [account.withdrawableAmount, account.equity].map((units) =>
      this.client.collateral.formatUnits(units),
    );
    return this.exchange.safeBalance({
      ...this.convertTime(account.timeMs),
      [this.code]: { free, total },
      info: makeInfo(account),
    });
  }

  /** With `isIsolated`, `account` is the position's subaccount. */
  convertPosition(position: Position, account: Account, isIsolated: boolean): ccxt.Position {
    const market = this.client.getMarket(position.market);
    const { price, quantity, config } = market;
    const value = position.entryNotional + position.unrealizedProfit;
    const leverageLimit = account.leverageLimits.find((limit) => limit.market === position.market)?.maxLeverage;
    return this.exchange.safePosition({
      ...this.convertTime(account.timeMs),
      ...{ symbol: this.getSymbol(position.market), contractSize: 1, hedged: false },
      marginMode: isIsolated ? "isolated" : "cross",
      collateral: isIsolated ? this.convertAmount(account.equity) : undefined,
      leverage: Math.min(PARTS_PER_MILLION / config.initialMarginPpm, leverageLimit ?? Infinity),
      side: position.size > 0n ? "long" : "short",
      contracts: convertUnits(quantity, getMagnitude(position.size)),
      notional: this.convertAmount(getMagnitude(value)),
      entryPrice: Number(position.entryNotional) / Number(position.size) / 10 ** price.decimals,
      markPrice: convertUnits(price, value / position.size),
      liquidationPrice: convertUnits(price, position.liquidationPrice),
      unrealizedPnl: this.convertAmount(position.unrealizedProfit),
      initialMarginPercentage: market.computeInitialMarginRate(account.leverageLimits),
      maintenanceMarginPercentage: config.maintenanceMarginPpm / PARTS_PER_MILLION,
      maintenanceMargin: isIsolated ? this.convertAmount(account.maintenanceMargin) : undefined,
      info: makeInfo(position),
    });
  }

  /** An order's `id` is its client order id, which a replacement and the firing of a trigger order keep. */
  convertOrder(order: OrderFields, fields: Partial<ccxt.Order> = {}): ccxt.Order {
    const { price, quantity } = this.client.getMarket(order.market);
    const { filledQuantity: filled, restingQuantity: resting } = order;
    // A reduce-only order can rest with less than was requested. The state has no record of the excess.
    const cancelled = resting > 0n ? 0n : order.cancelledQuantity;
    // A reduction keeps the order's row in the history, and so its `originalQuantity`.
    const isRemainderUnknown = order.status === "cancelled" && (cancelled ?? null) === null;
    const amount =
      filled === null || isRemainderUnknown ? (order.originalQuantity ?? null) : filled + resting + (cancelled ?? 0n);
    const isFilled = order.status === undefined ? filled === amount : order.status === "filled";
    const timeInForce = order.isPostOnly ? "post_only" : order.timeInForce;
    return this.finishOrder(order, {
      ...this.convertTime(order.createdTimeMs),
      type: "limit",
      status: resting > 0n ? "open" : isFilled ? "closed" : "canceled",
      price: convertUnits(price, order.price),
      amount: convertUnits(quantity, amount),
      filled: convertUnits(quantity, filled),
      remaining: convertUnits(quantity, amount === null || filled === null ? null : amount - filled),
      ...this.convertCost(order.market, filled, order.filledNotional),
      timeInForce: Object.entries(TIMES_IN_FORCE).find(([, name]) => name === timeInForce)?.[0],
      postOnly: order.isPostOnly ?? (timeInForce ? timeInForce === "post_only" : undefined),
      reduceOnly: order.isReduceOnly ?? undefined,
      triggerPrice: convertUnits(price, order.trigger?.triggerPrice),
      ...fields,
    });
  }

  /** `fills` is null if the order's earlier firings are unknown. */
  convertTriggerOrder(
    order: TriggerOrderInfo,
    status: string,
    timeMs: bigint | undefined,
    fills: EarlierFills | null,
  ): ccxt.Order {
    const { price, quantity } = this.client.getMarket(order.market);
    const triggerPrice = convertUnits(price, order.triggerPrice);
    return this.finishOrder(order, {
      ...{ ...this.convertTime(timeMs), status, triggerPrice },
      amount: convertUnits(quantity, order.quantity === null ? null : order.quantity + (fills?.quantity ?? 0n)),
      filled: convertUnits(quantity, fills?.quantity),
      remaining: convertUnits(quantity, order.quantity),
      ...(fills?.quantity ? this.convertCost(order.market, fills.quantity, fills.notional) : {}),
      [order.kind === "stop_loss" ? "stopLossPrice" : "takeProfitPrice"]: triggerPrice,
      type: order.limitPrice === null ? "market" : "limit",
      price: convertUnits(price, order.limitPrice),
      reduceOnly: order.isReduceOnly,
    });
  }

  convertLedgerEntry(entry: LedgerEntry): ccxt.LedgerEntry {
    return {
      ...this.convertTime(entry.timeMs),
      ...{ id: `${entry.sequence}-${entry.kind}`, currency: this.code, status: "ok", info: makeInfo(entry) },
      direction: entry.amount < 0n ? "out" : "in",
      amount: this.convertAmount(getMagnitude(entry.amount)),
      type: LEDGER_TYPES[entry.kind] ?? entry.kind,
      referenceId: (entry.tradeId ?? entry.withdrawalId ?? entry.depositId)?.toString(),
    };
  }

  convertFundingPayment(payment: FundingPayment): ccxt.FundingHistory {
    return {
      ...this.convertTime(payment.timeMs),
      ...{ id: `${payment.height}-${payment.market}`, symbol: this.getSymbol(payment.market), code: this.code },
      amount: this.convertAmount(payment.amount),
      rate: payment.ratePpm / PARTS_PER_MILLION,
      info: makeInfo(payment),
    };
  }

  convertAmount(units: bigint): number {
    return convertUnits(this.client.collateral, units);
  }

  convertTime(timeMs: bigint | undefined): { timestamp: number | undefined; datetime: string | undefined } {
    const timestamp = timeMs === undefined ? undefined : Number(timeMs);
    return { timestamp, datetime: this.exchange.iso8601(timestamp) };
  }

  private convertCost(market: number, filled: bigint | null, notional: bigint | null | undefined) {
    const { decimals } = this.client.getMarket(market).price;
    return {
      cost: convertUnits(this.client.collateral, notional),
      average: notional && filled ? Number(notional) / Number(filled) / 10 ** decimals : undefined,
    };
  }

  /** `safeOrder` would derive a cost and an average from the limit price, so it only adds the absent members. */
  private finishOrder(
    order: Pick<OrderFields, "clientOrderId" | "market" | "side">,
    fields: Partial<ccxt.Order>,
  ): ccxt.Order {
    const id = String(order.clientOrderId);
    const identity = { id, clientOrderId: id, symbol: this.getSymbol(order.market), side: order.side };
    return { ...this.exchange.safeOrder({}), ...identity, ...fields, info: makeInfo(order) };
  }

  private getSymbol(index: number): string {
    return `${this.getBase(index)}/${this.code}:${this.code}`;
  }

  /** A listing never changes an earlier market's base, so one whose base is taken gets its index as a suffix. */
  private getBase(index: number): string {
    while (this.bases.length <= index) {
      const market = this.client.getMarket(this.bases.length);
      let base = market.symbol.replace(/-PERP$/, "");
      while (this.bases.includes(base)) base += `-${market.index}`;
      this.bases.push(base);
    }
    return this.bases[index] ?? "";
  }

  /** docs/upgrading.md gives the value on a chain whose genesis predates the parameter. */
  private getMinNotionalMicros(): bigint {
    const { resourcePrices, isInitialPriceTradable } = this.client.epoch.config.exchange;
    return (
      resourcePrices.minNotionalMicros ?? (isInitialPriceTradable ? 0n : (resourcePrices.dustNotionalMicros ?? 0n))
    );
  }
}
