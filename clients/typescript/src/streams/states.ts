import type { BlockStamp } from "../chain/verifier.js";
import type { Endpoints } from "../network/endpoints.js";
import type { Query } from "../queries/state.js";
import { ProvenState } from "../state/proven-state.js";
import { followEndpoints } from "./reconnection.js";

const STATE_INTERVAL_MS = 250;

/** Yields what `evaluate` reads from current states, in ascending order of height. A slow reader skips states. */
export function streamStates<T extends BlockStamp>(
  endpoints: Endpoints,
  query: Query,
  evaluate: (state: ProvenState) => T,
  signal: AbortSignal | undefined,
): AsyncGenerator<T, void> {
  let minHeight = endpoints.verifier.head.height;
  return followEndpoints(endpoints, signal, async function* (connection) {
    connection.subscribeStream({ type: "state", query, intervalMs: STATE_INTERVAL_MS });
    for (;;) {
      const frame = await connection.readStreamFrame();
      if (frame.type !== "state" || connection.hasUnreadFrames) continue;
      const value = evaluate(await ProvenState.verifyFrame(endpoints.verifier, frame, connection.url));
      if (value.height < minHeight || !endpoints.isCurrent(value, Date.now())) continue;
      minHeight = value.height + 1n;
      connection.markCurrent();
      yield value;
    }
  });
}
