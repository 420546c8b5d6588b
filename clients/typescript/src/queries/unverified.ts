/** Candles, tickers, order statuses and the statements of an account. None has a proof: each is one endpoint's claim. */

import type { BlockEvents } from "../chain/verifier.js";
import type { Fill, TriggerOrderInfo } from "../encoding/records.js";
import type { Parsed, Shape } from "../encoding/json.js";
import { describeValue, InvalidInputError, ProtocolError, rejectUnknownOptions } from "../errors.js";
import type { Endpoints } from "../network/endpoints.js";
import { fetchJson, formatUrl, type Parameters, RefusalError } from "../network/http.js";

export const CANDLE_INTERVALS = ["1m", "3m", "5m", "15m", "30m", "1h", "2h", "4h", "6h", "8h", "12h", "1d"] as const;
export type CandleInterval = (typeof CANDLE_INTERVALS)[number];
const MAX_LIMIT = 1000;

const CANDLES_SHAPE = { height: "u64", isComplete: "bool", candles: "Candle[]" } as const;
const TRADES_SHAPE = { blocks: [{ height: "u64", timeMs: "u64", events: "Fill[]" }] } as const;
const TICKER_SHAPE = {
  market: "u16",
  symbol: "string",
  status: "MarketStatus",
  lastPrice: "u32?",
  bestBid: "BookLevel?",
  bestAsk: "BookLevel?",
  markPrice: "u32",
  oraclePrice: "u32",
  open24h: "u32?",
  high24h: "u32?",
  low24h: "u32?",
  volume24h: "u64",
  notional24h: "u64",
  tradeCount24h: "u64",
  openInterest: "u64",
  fundingRatePpm: "i32",
  predictedFundingRatePpm: "i32",
  nextFundingTimeMs: "u64",
} as const;
const TICKERS_SHAPE = {
  height: "u64",
  tradeHeight: "u64",
  startMs: "u64",
  isComplete: "bool",
  tickers: [TICKER_SHAPE],
} as const;
const ORDER_SHAPE = {
  orderId: "u64",
  clientOrderId: "u64",
  market: "u16",
  side: "Side",
  price: "u32",
  status: "string",
  filledQuantity: "u64?",
  restingQuantity: "u64",
  cancelledQuantity: "u64?",
  filledNotional: "i64?",
  averageFillPrice: "u32?",
  cancelReason: "CancelReason?",
  nextOrderId: "u64?",
  closedTimeMs: "u64?",
} as const;
const ORDER_STATUS_SHAPE = {
  ...ORDER_SHAPE,
  height: "u64",
  account: "u32",
  closedHeight: "u64?",
} as const;

/** By the last segment of the path: the member that lists a page's rows, and the shape of a row. */
const STATEMENTS = {
  ledger: {
    member: "entries",
    row: {
      height: "u64",
      timeMs: "u64",
      sequence: "u64",
      kind: "string",
      amount: "i64",
      market: "u16?",
      tradeId: "u64?",
      counterparty: "u32?",
      depositId: "u64?",
      withdrawalId: "u64?",
      destination: "bytes?",
    },
  },
  funding: {
    member: "payments",
    row: { height: "u64", timeMs: "u64", market: "u16", position: "i64", ratePpm: "i32", amount: "i64" },
  },
  "order-history": {
    member: "orders",
    row: {
      ...ORDER_SHAPE,
      originalQuantity: "u64?",
      timeInForce: "TimeInForce?",
      isReduceOnly: "bool?",
      createdHeight: "u64",
      createdTimeMs: "u64",
      previousOrderId: "u64?",
      trigger: "TriggerOrderInfo?",
    },
  },
  "trigger-history": {
    member: "triggerOrders",
    row: {
      height: "u64",
      timeMs: "u64",
      sequence: "u64",
      order: "TriggerOrderInfo",
      status: "string",
      markPrice: "u32?",
      orderId: "u64?",
      filledQuantity: "u64",
      rejectReason: "RejectReason?",
      cancelReason: "CancelReason?",
    },
  },
} as const;

export type StatementName = keyof typeof STATEMENTS;
export type StatementRow<N extends StatementName> = Parsed<(typeof STATEMENTS)[N]["row"]>;
export type LedgerEntry = StatementRow<"ledger">;
export type FundingPayment = StatementRow<"funding">;
export type OrderRecord = StatementRow<"order-history">;
export type TriggerRecord = StatementRow<"trigger-history">;
export type OrderStatus = Parsed<typeof ORDER_STATUS_SHAPE>;
export type Candles = Parsed<typeof CANDLES_SHAPE>;
export type Ticker = Parsed<typeof TICKER_SHAPE>;
export type Tickers = Parsed<typeof TICKERS_SHAPE>;

/** Block times. `startMs` is inclusive and `endMs` exclusive. */
export interface TimeRange {
  startMs?: number | bigint;
  endMs?: number | bigint;
}

export function checkInteger(name: string, value: number | bigint, min: bigint, max: bigint): void {
  if (!(typeof value === "bigint" || Number.isSafeInteger(value)) || value < min || value > max) {
    throw new InvalidInputError(`${name} must be an integer from ${min} to ${max}, got ${describeValue(value)}`);
  }
}

export function checkInterval(interval: CandleInterval): void {
  if (!CANDLE_INTERVALS.includes(interval)) {
    throw new InvalidInputError(
      `interval must be one of ${CANDLE_INTERVALS.join(", ")}, got ${describeValue(interval)}`,
    );
  }
}

function formatRange({ startMs = 0, endMs, ...unknownOptions }: TimeRange): Parameters {
  rejectUnknownOptions(unknownOptions);
  checkInteger("startMs", startMs, 0n, 2n ** 63n - 1n);
  if (endMs !== undefined) checkInteger("endMs", endMs, BigInt(startMs), 2n ** 63n - 1n);
  return { start_ms: startMs, end_ms: endMs };
}

function fetchClaim<S extends Shape>(endpoints: Endpoints, shape: S, path: string, parameters: Parameters) {
  const allParameters = { ...parameters, min_height: endpoints.verifier.head.height };
  return endpoints.runHedged((url, signal) => fetchJson(shape, formatUrl(url, path, allParameters), signal));
}

/** Returns null if `answer` is the refusal `not_found`. */
export async function allowNotFound<T>(answer: Promise<T>): Promise<T | null> {
  try {
    return await answer;
  } catch (error) {
    if (error instanceof RefusalError && error.code === "not_found") return null;
    throw error;
  }
}

export async function fetchCandles(
  endpoints: Endpoints,
  market: number,
  interval: CandleInterval,
  { limit = 500, ...range }: TimeRange & { limit?: number },
): Promise<Candles> {
  checkInterval(interval);
  checkInteger("limit", limit, 1n, BigInt(MAX_LIMIT));
  const parameters = { interval, limit, ...formatRange(range) };
  return fetchClaim(endpoints, CANDLES_SHAPE, `/v1/markets/${market}/candles`, parameters);
}

export async function fetchRecentTrades(
  endpoints: Endpoints,
  market: number,
  limit: number,
): Promise<BlockEvents<Fill>[]> {
  checkInteger("limit", limit, 1n, BigInt(MAX_LIMIT));
  return (await fetchClaim(endpoints, TRADES_SHAPE, `/v1/markets/${market}/trades`, { limit })).blocks;
}

export function fetchTickers(endpoints: Endpoints, market: number | null): Promise<Tickers> {
  return fetchClaim(endpoints, TICKERS_SHAPE, "/v1/tickers", { market: market ?? undefined });
}

/** A trigger order has no `orderId` until it fires. Its `price` is the trigger price. */
export function describeWaitingOrder(
  account: { height: bigint; id: number },
  { clientOrderId, market, side, triggerPrice, isReduceOnly }: TriggerOrderInfo,
): OrderStatus {
  const fillTotal = isReduceOnly ? null : 0n; // The state does not show an earlier firing.
  return {
    height: account.height,
    status: "waiting",
    account: account.id,
    orderId: 0n,
    clientOrderId,
    market,
    side,
    price: triggerPrice,
    filledQuantity: fillTotal,
    restingQuantity: 0n,
    cancelledQuantity: 0n,
    filledNotional: fillTotal,
    averageFillPrice: null,
    cancelReason: null,
    nextOrderId: null,
    closedHeight: null,
    closedTimeMs: null,
  };
}

export function fetchOrderStatus(endpoints: Endpoints, path: string): Promise<OrderStatus | null> {
  return endpoints.runHedged((url, signal) => fetchOrderStatusFrom(endpoints, url, path, signal));
}

export function fetchOrderStatusFrom(
  endpoints: Endpoints,
  url: string,
  path: string,
  signal: AbortSignal,
): Promise<OrderStatus | null> {
  const parameters = { min_height: endpoints.verifier.head.height };
  return allowNotFound(fetchJson(ORDER_STATUS_SHAPE, formatUrl(url, path, parameters), signal));
}

export async function* iterateStatement<N extends StatementName>(
  endpoints: Endpoints,
  accountPath: string,
  name: N,
  market: number | null,
  range: TimeRange,
  furtherParameters: Parameters = {},
): AsyncGenerator<StatementRow<N>, void> {
  const { member, row } = STATEMENTS[name];
  const shape = { [member]: [row], nextCursor: "string?" } as const;
  const filters = { market: market ?? undefined, ...formatRange(range), ...furtherParameters };
  let cursor: string | undefined;
  for (;;) {
    const parameters = { ...filters, cursor, min_height: endpoints.verifier.head.height };
    const page: Record<string, unknown> | null = await endpoints.runHedged((url, signal) => {
      const answer = fetchJson(shape, formatUrl(url, `${accountPath}/${name}`, parameters), signal);
      // An account that does not exist has no rows. On a later page, `not_found` means that the node is behind.
      return cursor === undefined ? allowNotFound(answer) : answer;
    });
    if (!page) return;
    yield* page[member] as StatementRow<N>[];
    if (page.nextCursor === null) return;
    if (page.nextCursor === cursor) throw new ProtocolError(`next_cursor repeats the cursor ${describeValue(cursor)}`);
    cursor = page.nextCursor as string;
  }
}
