/** The methods of the ccxt class that only read. */

import * as ccxt from "ccxt";
import type { Market } from "../market.js";
import { fetchTradeHistory, makeFillHistory } from "../queries/history.js";
import { type CandleInterval, checkInterval } from "../queries/unverified.js";
import { PROVEN_BOOK_DEPTH } from "../state/proven-state.js";
import type { Account } from "../state/results.js";
import { deriveSubaccountKey, FIRST_ISOLATED_SUBACCOUNT } from "../subaccounts.js";
import {
  checkBoolean,
  isAbsent,
  type OrderIdParameters,
  parseLimit,
  parseParameters,
  parseRange,
  type Range,
  type RangeParameters,
  rejectParameters,
  selectOrderId,
} from "./arguments.js";
import { CandleReader } from "./candles.js";
import { ConnectedExchange, type Context } from "./connection.js";
import { FillReader } from "./fills.js";
import { fetchLatestOrder, fetchOpenOrdersWithHistory, type OpenOrders } from "./order-lookup.js";
import { getTimestamp, selectStatementRows } from "./paging.js";
import { addEarlierFills, convertFiredOrder, convertTrigger, loadEarlierFirings } from "./trigger-firings.js";

const DEFAULT_ROW_LIMIT = 100;
const DEFAULT_CANDLE_LIMIT = 500;

export interface TriggerParameters {
  trigger?: boolean;
}

/** `convertRow` runs once the client knows the row's market. It returns no element for a row that the list omits. */
async function* convertRows<T extends { market: number | null }, U>(
  context: Context,
  rows: AsyncIterable<T>,
  convertRow: (row: T) => U[] | Promise<U[]>,
): AsyncGenerator<U, void> {
  for await (const row of rows) {
    if (row.market !== null) await context.resolveMarket(row.market);
    yield* await convertRow(row);
  }
}

function parseRowRange(since: ccxt.Int, limit: ccxt.Int, params: RangeParameters | undefined): Range {
  return parseRange(since, parseLimit(limit, DEFAULT_ROW_LIMIT), params);
}

/** An order without a timestamp can be in any range, so it is always listed. */
function filterOpenOrders(orders: ccxt.Order[], { since, until, limit }: Range): ccxt.Order[] {
  const undatedOrders = orders.filter(({ timestamp }) => timestamp === undefined);
  const selected = orders
    .filter(({ timestamp }) => timestamp !== undefined && timestamp >= (since ?? 0) && timestamp <= until)
    .sort((first, second) => getTimestamp(first) - getTimestamp(second));
  const firstTimestamp = since ?? getTimestamp(selected[selected.length - limit]);
  const lastTimestamp = since === undefined ? until : (selected[limit - 1]?.timestamp ?? until);
  const isInPage = (order: ccxt.Order) => getTimestamp(order) >= firstTimestamp && getTimestamp(order) <= lastTimestamp;
  return [...undatedOrders, ...selected.filter(isInPage)];
}

export class ExchangeQueries extends ConnectedExchange {
  override fetchTickers(symbols?: ccxt.Strings, params?: object): Promise<ccxt.Tickers> {
    return this.runCall(async (context) => {
      rejectParameters(params);
      const markets = await this.resolveMarkets(context, symbols);
      const { tickers, isComplete } = await context.client.fetchTickers(markets.length === 1 ? markets[0] : null);
      const selectedTickers = tickers.filter(({ market }) => isSelected(markets, market));
      for (const { market } of selectedTickers) await context.resolveMarket(market);
      const rows = selectedTickers.map((ticker) => context.converter.convertTicker(ticker, isComplete));
      return this.indexBy(rows, "symbol") as ccxt.Tickers;
    });
  }

  override fetchFundingRate(symbol: string, params?: object): Promise<ccxt.FundingRate> {
    return this.runCall(async (context) => {
      rejectParameters(params);
      const [ticker] = (await context.client.fetchTickers(await this.resolveMarket(context, symbol))).tickers;
      if (!ticker) throw new ccxt.BadResponse(`furrow: the node sent no ticker of ${symbol}`);
      return context.converter.convertFundingRate(ticker);
    });
  }

  override fetchOrderBook(symbol: string, limit?: ccxt.Int, params?: object): Promise<ccxt.OrderBook> {
    return this.runCall(async (context) => {
      rejectParameters(params);
      const depth = parseLimit(limit, PROVEN_BOOK_DEPTH);
      if (depth > PROVEN_BOOK_DEPTH)
        throw new ccxt.BadRequest(`furrow: limit must be at most the ${PROVEN_BOOK_DEPTH} proven levels, got ${depth}`);
      const market = await this.resolveMarket(context, symbol);
      return context.converter.convertBook(market, await context.client.fetchBook(market), depth);
    });
  }

  override fetchOHLCV(
    symbol: string,
    timeframe?: string,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.OHLCV[]> {
    return this.runCall(async (context) => {
      const range = parseRange(since, parseLimit(limit, DEFAULT_CANDLE_LIMIT), params);
      const interval = (timeframe ?? "1m") as CandleInterval;
      checkInterval(interval);
      const [market, intervalMs] = [await this.resolveMarket(context, symbol), 1000 * this.parseTimeframe(interval)];
      const reader = new CandleReader(context.client.endpoints, market.index, interval, intervalMs);
      return (await reader.selectCandles(range)).map((candle) => context.converter.convertCandle(market, candle));
    });
  }

  override fetchTrades(
    symbol: string,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.Trade[]> {
    return this.runHistoryCall(async (context) => {
      const [range, { endpoints }] = [parseRowRange(since, limit, params), context.client];
      const history = await fetchTradeHistory(endpoints, (await this.resolveMarket(context, symbol)).index);
      return new FillReader(endpoints, history, null, ({ events, timeMs }) =>
        events.map((fill) => context.converter.convertTrade(fill, timeMs)),
      ).selectTrades(range);
    });
  }

  override fetchMyTrades(
    symbol?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.Trade[]> {
    return this.runHistoryCall(async (context) => {
      const [range, market] = [parseRowRange(since, limit, params), await this.findMarket(context, symbol)];
      const account = await context.fetchOwnAccount();
      return new FillReader(
        context.client.endpoints,
        makeFillHistory(account),
        context.orders.fillStamps,
        ({ events, timeMs }) =>
          events
            .filter((fill) => !market || fill.market === market.index)
            .map((fill) => context.converter.convertTrade(fill, timeMs, account.id)),
      ).selectTrades(range);
    });
  }

  override fetchBalance(params?: object): Promise<ccxt.Balances> {
    return this.runCall(async (context) => {
      rejectParameters(params);
      return context.converter.convertBalance(await context.fetchOwnAccount());
    });
  }

  /** The cross positions precede the isolated ones. */
  override fetchPositions(symbols?: ccxt.Strings, params?: object): Promise<ccxt.Position[]> {
    return this.runCall(async (context) => {
      rejectParameters(params);
      const markets = await this.resolveMarkets(context, symbols);
      return this.listPositions(context, await context.fetchOwnAccount(), markets);
    });
  }

  override fetchOpenOrders(
    symbol?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters & TriggerParameters,
  ): Promise<ccxt.Order[]> {
    return this.runCall(async (context) => {
      const { converter, orders: cache } = context;
      const { trigger, ...rangeParameters } = parseParameters(params);
      checkBoolean("trigger", trigger);
      const range = parseRange(since, parseLimit(limit, Infinity), rangeParameters);
      const market = await this.findMarket(context, symbol);
      const isInMarket = (order: { market: number }) => !market || order.market === market.index;
      const selectOrders = (openOrders: OpenOrders) => ({
        account: openOrders.account,
        orders: trigger === true ? [] : openOrders.orders.filter(isInMarket),
        triggerOrders: trigger === false ? [] : openOrders.triggerOrders.filter(isInMarket),
      });
      const needsTimes = !!range.since || range.until !== Infinity || range.limit !== Infinity;
      const { orders, triggerOrders } = await fetchOpenOrdersWithHistory(context, selectOrders, needsTimes);
      const rows = [
        ...triggerOrders.map((order) => convertTrigger(context, order, "open")),
        ...orders.map((order) =>
          converter.convertOrder(
            addEarlierFills(
              cache,
              { ...order, createdTimeMs: cache.orderTimesMs.get(order.orderId) },
              cache.orderTriggers.get(order.orderId),
            ),
          ),
        ),
      ];
      return filterOpenOrders(rows, range);
    });
  }

  /** Trigger orders and others share their ids, so `trigger` is valid but never needed. */
  override fetchOrder(
    id: string,
    symbol?: ccxt.Str,
    params?: OrderIdParameters & TriggerParameters,
  ): Promise<ccxt.Order> {
    return this.runHistoryCall(async (context) => {
      const { trigger, ...idParameters } = parseParameters(params);
      checkBoolean("trigger", trigger);
      const [clientOrderId, market] = [selectOrderId(id, idParameters), await this.findMarket(context, symbol)];
      const [order, marketIndex] = await fetchLatestOrder(context, clientOrderId);
      if (market && market.index !== marketIndex)
        throw new ccxt.InvalidOrder(`furrow: the latest order ${clientOrderId} is in ${order.symbol}, not ${symbol}`);
      return order;
    });
  }

  /** Waiting trigger orders are in no history, and can lack a timestamp. They follow the latest page. */
  override fetchOrders(
    symbol?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.Order[]> {
    return this.runHistoryCall(async (context) => {
      const [range, market] = [parseRowRange(since, limit, params), await this.findMarket(context, symbol)];
      const account = await context.fetchOwnAccount();
      const orders = await this.selectOrders(context, market, range, undefined);
      if (range.since !== undefined || range.until !== Infinity) return orders;
      // A row has the trigger order that has placed it, or the waiting one that continues it. It is newer than `account`.
      const lastTriggerIds = new Map<string | undefined, bigint>();
      for (const { id, info } of orders) {
        const { triggerId } = (info as { trigger?: ccxt.Dict }).trigger ?? (info as ccxt.Dict);
        if (typeof triggerId !== "string") continue;
        let lastId = BigInt(triggerId);
        for (let next; (next = context.orders.nextTriggers.get(lastId));) lastId = next.triggerId;
        lastTriggerIds.set(id, lastId);
      }
      const waitingOrders = account.triggerOrders.filter(
        (order) =>
          (!market || order.market === market.index) &&
          order.triggerId > (lastTriggerIds.get(String(order.clientOrderId)) ?? -1n),
      );
      await loadEarlierFirings(context, account, waitingOrders);
      return [...orders, ...waitingOrders.map((order) => convertTrigger(context, order, "open"))];
    });
  }

  override fetchClosedOrders(
    symbol?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.Order[]> {
    return this.runHistoryCall(async (context) => {
      const [range, market] = [parseRowRange(since, limit, params), await this.findMarket(context, symbol)];
      await context.fetchOwnAccount();
      return this.selectOrders(context, market, range, "filled");
    });
  }

  override fetchLedger(
    code?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.LedgerEntry[]> {
    return this.runHistoryCall(async (context) => {
      const [range, { client, converter }] = [parseRowRange(since, limit, params), context];
      if (!isAbsent(code)) converter.checkCurrency(code);
      await context.fetchOwnAccount();
      return selectStatementRows(range, (times) =>
        convertRows(context, client.iterateLedger(times), (entry) => [converter.convertLedgerEntry(entry)]),
      );
    });
  }

  override fetchFundingHistory(
    symbol?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.FundingHistory[]> {
    return this.runHistoryCall(async (context) => {
      const [range, market] = [parseRowRange(since, limit, params), await this.findMarket(context, symbol)];
      await context.fetchOwnAccount();
      return selectStatementRows(range, (times) =>
        convertRows(context, context.client.iterateFundingPayments({ market, ...times }), (payment) => [
          context.converter.convertFundingPayment(payment),
        ]),
      );
    });
  }

  /** Empty `markets` select all. */
  protected async listPositions(context: Context, account: Account, markets: Market[]): Promise<ccxt.Position[]> {
    const isolatedAccounts = await Promise.all(
      account.subaccounts
        .filter((index) => index >= FIRST_ISOLATED_SUBACCOUNT && isSelected(markets, index - FIRST_ISOLATED_SUBACCOUNT))
        .map((index) => context.client.fetchAccount(deriveSubaccountKey(account.owner, index))),
    );
    const convertPositions = (holder: Account | null) =>
      holder?.positions
        .filter(({ market }) => isSelected(markets, market))
        .map((position) => context.converter.convertPosition(position, holder, holder !== account)) ?? [];
    return [account, ...isolatedAccounts].flatMap(convertPositions);
  }

  private async resolveMarkets(context: Context, symbols: ccxt.Strings): Promise<Market[]> {
    if (!isAbsent(symbols) && !Array.isArray(symbols)) throw new ccxt.BadRequest("furrow: symbols must be an array");
    const markets = [];
    for (const symbol of symbols ?? []) markets.push(await this.resolveMarket(context, symbol));
    return markets;
  }

  private selectOrders(
    context: Context,
    market: Market | undefined,
    range: Range,
    status: string | undefined,
  ): Promise<ccxt.Order[]> {
    return selectStatementRows(range, (times) =>
      // A replaced order continues in a later row.
      convertRows(context, context.client.iterateOrderHistory({ market, ...times }), async (order) => {
        if (order.status === "replaced" || order.status !== (status ?? order.status)) return [];
        if (!order.trigger) return [context.converter.convertOrder(order)];
        // A filled firing can continue as a waiting trigger order.
        const rows = await convertFiredOrder(context, order, order.trigger);
        return rows.filter((row) => status === undefined || row.status !== "open");
      }),
    );
  }
}

function isSelected(markets: Market[], index: number): boolean {
  return markets.length === 0 || markets.some((market) => market.index === index);
}
