import type {
  BlockEvents,
  Book,
  CandleInterval,
  Candles,
  Client,
  Fill,
  Market,
  MarketState,
  Tickers,
} from "./client.js";
import { Feed, pollValues } from "./feed.js";

const STATE_INTERVAL_MS = 1000;
const TICKER_INTERVAL_MS = 2000;
const TRADE_COUNT = 40;
const CANDLE_COUNT = 500;
/** A node that is still indexing its history is asked again after this time. */
const INCOMPLETE_RETRY_MS = 10_000;

/** The feeds of one market, until `signal` is aborted. */
export class MarketData {
  readonly state: Feed<MarketState>;
  readonly book: Feed<Book>;
  readonly tickers: Feed<Tickers>;
  readonly trades: Feed<BlockEvents<Fill>[]>;
  readonly candles: Feed<Candles>;

  constructor(
    client: Client,
    readonly market: Market,
    readonly interval: CandleInterval,
    signal: AbortSignal,
  ) {
    this.state = new Feed(() => pollValues(() => client.fetchMarket(market), STATE_INTERVAL_MS), signal);
    this.book = new Feed(() => client.streamBook(market, { signal }), signal);
    this.tickers = new Feed(() => pollValues(() => client.fetchTickers(market), TICKER_INTERVAL_MS), signal);
    this.trades = new Feed(
      () => pollValues(() => client.fetchRecentTrades(market, TRADE_COUNT), STATE_INTERVAL_MS),
      signal,
    );
    this.candles = new Feed(() => followCandles(client, market, interval, signal), signal);
  }
}

/** The stream has only the last two candles, so the history is fetched again after any gap in it. */
async function* followCandles(
  client: Client,
  market: Market,
  interval: CandleInterval,
  signal: AbortSignal,
): AsyncGenerator<Candles, void> {
  let history: Candles | undefined;
  let [fetchTimeMs, updateTimeMs] = [0, 0];
  for await (const update of client.streamCandles(market, interval, { signal })) {
    const isRetryDue = history?.isComplete === false && Date.now() - fetchTimeMs > INCOMPLETE_RETRY_MS;
    if (!history || isRetryDue || Date.now() - updateTimeMs > INCOMPLETE_RETRY_MS) {
      history = await client.fetchCandles(market, interval, { limit: CANDLE_COUNT });
      fetchTimeMs = Date.now();
    }
    updateTimeMs = Date.now();
    const candles = new Map(history.candles.map((candle) => [candle.openTimeMs, candle]));
    for (const candle of update.candles) {
      if (candle.tradeCount >= (candles.get(candle.openTimeMs)?.tradeCount ?? 0n))
        candles.set(candle.openTimeMs, candle);
    }
    yield (history = { ...history, candles: [...candles.values()].slice(-CANDLE_COUNT) });
  }
}
