/** The connection of the ccxt class, and its methods that only read. */

import * as ccxt from "ccxt";
import { Key } from "../chain/key.js";
import { Client } from "../client.js";
import { hexToBytes } from "../encoding/bytes.js";
import type { Market } from "../market.js";
import { fetchGenesis } from "../queries/genesis.js";
import type { CandleInterval } from "../queries/unverified.js";
import type { Settings } from "../settings.js";
import type { Account } from "../state/results.js";
import { Converter } from "./converter.js";
import { translateError } from "./errors.js";
import { parseOrderId, rejectParameters } from "./order-actions.js";

const DEFAULT_ROW_LIMIT = 100;
const DEFAULT_CANDLE_LIMIT = 500;

interface Options {
  endpoints: string[];
  chainId?: string;
  collateralCode: string;
  settings?: Partial<Settings>;
}

export interface Context {
  client: Client;
  converter: Converter;
}

interface RangeParameters {
  /** The latest time, inclusive. */
  until?: number;
}

function parseUntil({ until = Infinity, ...unknownParameters }: RangeParameters = {}): number {
  rejectParameters(unknownParameters);
  return until;
}

/** Returns the first `limit` rows from `since`, or else the latest ones, ascending. `rows` starts with the latest. */
async function selectRows<T extends { timestamp?: number }>(
  rows: AsyncIterable<T>,
  since: ccxt.Int,
  limit = DEFAULT_ROW_LIMIT,
  params?: RangeParameters,
): Promise<T[]> {
  const [selected, until] = [[] as T[], parseUntil(params)];
  for await (const row of rows) {
    if (since !== undefined && (row.timestamp ?? 0) < since) break;
    if ((row.timestamp ?? 0) > until) continue;
    if (selected.push(row) >= limit && since === undefined) break;
  }
  return selected.reverse().slice(0, limit);
}

async function* mapRows<T, U>(rows: AsyncIterable<T>, convertRow: (row: T) => U[]): AsyncGenerator<U, void> {
  for await (const row of rows) yield* convertRow(row);
}

export class ExchangeQueries extends ccxt.Exchange {
  private context: Promise<Context> | undefined;

  override async close(): Promise<void> {
    const { context } = this;
    this.context = undefined;
    await context?.then(
      ({ client }) => client.close(),
      () => undefined,
    );
    await super.close();
  }

  override async fetchMarkets(): Promise<ccxt.Market[]> {
    try {
      const { client, converter } = await this.getContext();
      return (await client.fetchMarkets()).map((state) => converter.convertMarket(state));
    } catch (error) {
      throw translateError(error);
    }
  }

  override fetchTickers(symbols?: ccxt.Strings): Promise<ccxt.Tickers> {
    return this.runCall(async ({ client, converter }) => {
      const { tickers } = await client.fetchTickers(symbols?.length === 1 ? this.findMarket(client, symbols[0]) : null);
      const knownTickers = tickers.filter(({ market }) => market < client.markets.length);
      return this.filterByArrayTickers(
        knownTickers.map((ticker) => converter.convertTicker(ticker)),
        "symbol",
        this.marketSymbols(symbols),
      );
    });
  }

  override fetchFundingRate(symbol: string): Promise<ccxt.FundingRate> {
    return this.runCall(async ({ client, converter }) => {
      const [ticker] = (await client.fetchTickers(this.getMarket(client, symbol))).tickers;
      if (!ticker) throw new ccxt.BadResponse(`furrow: the node sent no ticker of ${symbol}`);
      return converter.convertFundingRate(ticker);
    });
  }

  override fetchOrderBook(symbol: string, limit?: ccxt.Int): Promise<ccxt.OrderBook> {
    return this.runCall(async ({ client, converter }) => {
      const market = this.getMarket(client, symbol);
      return converter.convertBook(market, await client.fetchBook(market), limit);
    });
  }

  override fetchOHLCV(
    symbol: string,
    timeframe = "1m",
    since?: ccxt.Int,
    limit = DEFAULT_CANDLE_LIMIT,
    params?: RangeParameters,
  ): Promise<ccxt.OHLCV[]> {
    return this.runCall(async ({ client, converter }) => {
      const market = this.getMarket(client, symbol);
      const durationMs = limit * 1000 * this.parseTimeframe(timeframe);
      const endMs = Math.min((since ?? Infinity) + durationMs, parseUntil(params) + 1);
      const { candles } = await client.fetchCandles(market, timeframe as CandleInterval, {
        startMs: since,
        endMs: endMs === Infinity ? undefined : endMs,
        limit,
      });
      return candles.map((candle) => converter.convertCandle(market, candle));
    });
  }

  override fetchTrades(
    symbol: string,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.Trade[]> {
    return this.runCall(({ client, converter }) => {
      const blocks = client.iterateTrades(this.getMarket(client, symbol));
      return selectRows(
        mapRows(blocks, ({ events, timeMs }) => events.map((fill) => converter.convertTrade(fill, timeMs)).reverse()),
        since,
        limit,
        params,
      );
    });
  }

  override fetchBalance(): Promise<ccxt.Balances> {
    return this.runCall(async ({ client, converter }) => converter.convertBalance(await this.fetchOwnAccount(client)));
  }

  override fetchPositions(symbols?: ccxt.Strings): Promise<ccxt.Position[]> {
    return this.runCall(async ({ client, converter }) => {
      const [account, indexes] = [
        await this.fetchOwnAccount(client),
        symbols?.map((symbol) => this.getMarket(client, symbol).index),
      ];
      return account.positions
        .filter(({ market }) => !indexes?.length || indexes.includes(market))
        .map((position) => converter.convertPosition(position, account));
    });
  }

  override fetchOpenOrders(
    symbol?: ccxt.Str,
    _since?: ccxt.Int,
    limit?: ccxt.Int,
    { trigger, ...params }: { trigger?: boolean } = {},
  ): Promise<ccxt.Order[]> {
    return this.runCall(async ({ client, converter }) => {
      rejectParameters(params);
      // In this order, a trigger order that fires between the two proofs is not lost.
      const { triggerOrders } = await this.fetchOwnAccount(client);
      const { orders } = await client.fetchOpenOrders();
      const rows = [
        ...triggerOrders.map((order) => converter.convertTriggerOrder(order, "open")),
        ...orders
          .sort((first, second) => Number(first.orderId - second.orderId))
          .map((order) => converter.convertOrder(order)),
      ];
      const uniqueRows = [...new Map(rows.map((order) => [order.id, order])).values()];
      return uniqueRows
        .filter((order) => symbol === undefined || order.symbol === this.symbol(symbol))
        .filter((order) => trigger === undefined || trigger === (order.triggerPrice !== undefined))
        .slice(0, limit);
    });
  }

  override fetchOrder(id: string): Promise<ccxt.Order> {
    return this.runCall(async ({ client, converter }) => {
      const clientOrderId = parseOrderId(id);
      const trigger = (await this.fetchOwnAccount(client)).triggerOrders.find(
        (order) => order.clientOrderId === clientOrderId,
      );
      if (trigger) return converter.convertTriggerOrder(trigger, "open");
      const order = await client.fetchOrderStatus(clientOrderId);
      if (order) return converter.convertOrder(order);
      for await (const { order, status } of client.iterateTriggerHistory()) {
        if (order.clientOrderId === clientOrderId)
          return converter.convertTriggerOrder(order, status === "cancelled" ? "canceled" : "rejected");
      }
      throw new ccxt.OrderNotFound(`furrow: the account has no order ${id}`);
    });
  }

  override fetchOrders(
    symbol?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.Order[]> {
    return this.fetchOrdersWithStatus(undefined, symbol, since, limit, params);
  }

  override fetchClosedOrders(
    symbol?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.Order[]> {
    return this.fetchOrdersWithStatus("filled", symbol, since, limit, params);
  }

  override fetchMyTrades(
    symbol?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.Trade[]> {
    return this.runCall(async ({ client, converter }) => {
      const [{ id }, market] = [await this.fetchOwnAccount(client), this.findMarket(client, symbol)];
      async function* iterateTrades(): AsyncGenerator<ccxt.Trade, void> {
        for await (const { events, timeMs } of client.iterateFills()) {
          if (timeMs < (since ?? 0)) return;
          const fills = events.filter((fill) => !market || fill.market === market.index);
          yield* fills.map((fill) => converter.convertTrade(fill, timeMs, id)).reverse();
        }
      }
      return selectRows(iterateTrades(), since, limit, params);
    });
  }

  override fetchLedger(
    _code?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.LedgerEntry[]> {
    return this.runCall(({ client, converter }) =>
      selectRows(
        mapRows(client.iterateLedger({ startMs: since }), (entry) => [converter.convertLedgerEntry(entry)]),
        since,
        limit,
        params,
      ),
    );
  }

  override fetchFundingHistory(
    symbol?: ccxt.Str,
    since?: ccxt.Int,
    limit?: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.FundingHistory[]> {
    return this.runCall(({ client, converter }) => {
      const payments = client.iterateFundingPayments({ market: this.findMarket(client, symbol), startMs: since });
      return selectRows(
        mapRows(payments, (payment) => [converter.convertFundingPayment(payment)]),
        since,
        limit,
        params,
      );
    });
  }

  /** Loads the markets first, and translates errors. */
  protected async runCall<T>(runWithContext: (context: Context) => Promise<T>): Promise<T> {
    try {
      await this.loadMarkets();
      return await runWithContext(await this.getContext());
    } catch (error) {
      throw translateError(error);
    }
  }

  protected getMarket(client: Client, symbol: string): Market {
    return client.getMarket(this.market(symbol).id ?? "");
  }

  protected findMarket(client: Client, symbol: ccxt.Str): Market | undefined {
    return symbol === undefined ? undefined : this.getMarket(client, symbol);
  }

  private fetchOrdersWithStatus(
    status: string | undefined,
    symbol: ccxt.Str,
    since: ccxt.Int,
    limit: ccxt.Int,
    params?: RangeParameters,
  ): Promise<ccxt.Order[]> {
    return this.runCall(({ client, converter }) => {
      const records = client.iterateOrderHistory({ market: this.findMarket(client, symbol), startMs: since });
      // A replaced order continues in a later row.
      const orders = mapRows(records, (order) =>
        order.status !== "replaced" && order.status === (status ?? order.status) ? [converter.convertOrder(order)] : [],
      );
      return selectRows(orders, since, limit, params);
    });
  }

  private async fetchOwnAccount(client: Client): Promise<Account> {
    const account = client.owner && (await client.fetchAccount());
    if (account) return account;
    throw new ccxt.AuthenticationError(
      "furrow: privateKey or walletAddress must belong to an account; a trade key needs both",
    );
  }

  private getContext(): Promise<Context> {
    return (this.context ??= this.openContext().catch((error: unknown) => {
      this.context = undefined;
      throw error;
    }));
  }

  private async openContext(): Promise<Context> {
    const { endpoints, chainId, collateralCode, settings } = this.options as Options;
    if (!chainId) throw new ccxt.ArgumentsRequired("furrow: options.chainId is required, to verify the nodes' answers");
    const parseHex = (text: string) => hexToBytes(text.replace(/^0x/i, ""));
    const key = this.privateKey ? await Key.importSeed(parseHex(this.privateKey)) : undefined;
    const owner = this.walletAddress ? parseHex(this.walletAddress) : undefined;
    const client = new Client({ ...settings, endpoints, genesis: await fetchGenesis(endpoints, chainId), key, owner });
    return { client, converter: new Converter(this, client, collateralCode) };
  }
}
