import type { Endpoints } from "../network/endpoints.js";
import { type CandleInterval, type Candles, checkInterval } from "../queries/unverified.js";
import { followEndpoints } from "./reconnection.js";

/** Yields one endpoint's unverified previous and open candle every 250 ms. */
export function streamCandles(
  endpoints: Endpoints,
  market: number,
  interval: CandleInterval,
  signal: AbortSignal | undefined,
): AsyncGenerator<Candles, void> {
  checkInterval(interval);
  return followEndpoints(endpoints, signal, async function* (connection) {
    connection.subscribeStream({ type: "candles", market, interval }, endpoints.verifier.head.height || null);
    for (;;) {
      const frame = await connection.readStreamFrame();
      if (frame.type !== "candles" || !endpoints.isCurrent(frame, connection.arrivalTimeMs)) continue;
      connection.markCurrent();
      yield { height: frame.height, isComplete: frame.isComplete, candles: frame.candles };
    }
  });
}
