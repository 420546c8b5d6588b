/** Moves a stream from one endpoint to the next. */

import type { ServerFrame, Stream } from "../encoding/records.js";
import { ProofError, UnavailableError } from "../errors.js";
import { createChildController, waitForDelay } from "../network/abort.js";
import { Connection } from "../network/connection.js";
import { type Endpoints, RETRY_DELAY_MS } from "../network/endpoints.js";
import { fetchBytes, formatUrl, RefusalError } from "../network/http.js";
import { fetchState } from "../queries/state.js";

export const AUDIT_INTERVAL_MS = 1000;
const MAX_TIMEOUT_FACTOR = 8;
/** No block has this many pages, so the response is empty. */
const UNUSED_PAGE_INDEX = 1 << 30;

export function isHistoryRefusal(error: unknown): error is RefusalError {
  return error instanceof RefusalError && error.code === "history_unavailable";
}

/** The connection of one stream. It times out unless the stream regularly proves that it is current. */
export class StreamConnection extends Connection {
  wasCurrent = false;
  private deadlineMs: number;

  constructor(
    url: string,
    signal: AbortSignal,
    private readonly timeoutMs: number,
    initialTimeoutFactor: number,
  ) {
    super(url, signal);
    this.deadlineMs = performance.now() + initialTimeoutFactor * timeoutMs;
  }

  subscribeStream(stream: Stream, fromHeight: bigint | null = null, sendPendingResults = false): void {
    this.sendFrame({
      type: "subscribe",
      stream,
      fromHeight,
      sendPendingResults,
      sendProofs: stream.type !== "state" && stream.type !== "candles",
    });
  }

  markCurrent(): void {
    this.wasCurrent = true;
    this.deadlineMs = performance.now() + this.timeoutMs;
  }

  extendDeadline(durationMs: number): void {
    this.deadlineMs += durationMs;
  }

  /** Returns the lowest height above `prunedHeight` whose results the node claims to have, or else `maxHeight`. */
  async findRetainedHeight(prunedHeight: bigint, maxHeight: bigint): Promise<bigint> {
    const controller = createChildController(this.signal);
    const timer = setTimeout(() => controller.abort(), this.deadlineMs - performance.now());
    let [low, high] = [prunedHeight, maxHeight];
    try {
      while (high - low > 1n) {
        const middle = (low + high) / 2n;
        const url = formatUrl(this.url, `/v1/blocks/${middle}/results`, { cursor: UNUSED_PAGE_INDEX });
        const answer: unknown = await fetchBytes(url, controller.signal).catch((cause: unknown) => cause);
        if (isHistoryRefusal(answer)) low = middle;
        // A height that a view change has skipped is `not_found`.
        else if (answer instanceof Uint8Array || (answer instanceof RefusalError && answer.code === "not_found"))
          high = middle;
        else throw answer;
      }
      return high;
    } finally {
      clearTimeout(timer);
      controller.abort();
    }
  }

  async readStreamFrame(): Promise<ServerFrame> {
    const remainingMs = this.deadlineMs - performance.now();
    if (remainingMs <= 0) throw new UnavailableError(`the stream was not current for ${this.timeoutMs} ms`);
    const frame = await this.readFrame(remainingMs);
    if (frame.type === "unsubscribed" || frame.type === "refused")
      throw new RefusalError(frame.code ?? frame.type, frame.message);
    return frame;
  }
}

function isPermanent(error: unknown): boolean {
  return error instanceof ProofError || isHistoryRefusal(error);
}

/**
 * Yields the updates of `readUpdates` on one connection after another, until `signal` is aborted or the client closes.
 *
 * It retries without a limit, unless every endpoint has failed permanently since the last update. If only f + 1 have, the
 * others get `queryTimeoutMs`, because one of them may be an archive.
 */
export async function* followEndpoints<U>(
  endpoints: Endpoints,
  signal: AbortSignal | undefined,
  readUpdates: (connection: StreamConnection) => AsyncIterable<U>,
): AsyncGenerator<U, void> {
  const scope = createChildController(endpoints.signal, signal);
  const isStopped = () => scope.signal.aborted;
  const failures = new Map<string, unknown>();
  let timeoutFactor = 1;
  let finalTimeMs = Infinity;
  try {
    while (!isStopped()) {
      const url = endpoints.urls.find((candidate) => !failures.has(candidate));
      if (url === undefined) {
        const permanentCount = [...failures.values()].filter(isPermanent).length;
        if (permanentCount < endpoints.confirmationCount) finalTimeMs = Infinity;
        else finalTimeMs = Math.min(finalTimeMs, performance.now() + endpoints.settings.queryTimeoutMs);
        if (permanentCount === failures.size || performance.now() >= finalTimeMs) {
          for (const [failedUrl, error] of failures) endpoints.recordFailure(failedUrl, error); // A probe clears them.
          throw new UnavailableError(`no endpoint continues the stream at its cursor; ${endpoints.describeFailures()}`);
        }
        failures.clear();
        // A large frame can exceed the timeout on every endpoint.
        timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
        await waitForDelay(RETRY_DELAY_MS, scope.signal);
        continue;
      }
      const timeoutMs = AUDIT_INTERVAL_MS + endpoints.settings.failoverTimeoutMs;
      const connection = new StreamConnection(url, scope.signal, timeoutMs, timeoutFactor);
      try {
        for await (const update of readUpdates(connection)) {
          finalTimeMs = Infinity;
          failures.clear();
          const startMs = performance.now();
          yield update;
          connection.extendDeadline(performance.now() - startMs); // The reader's own time is not the endpoint's fault.
        }
      } catch (error) {
        if (isStopped()) return;
        if (connection.wasCurrent) {
          failures.clear();
          timeoutFactor = 1;
        }
        failures.set(url, error);
        endpoints.recordFailure(url, error);
      } finally {
        connection.close();
      }
      // A hedged query ranks a live endpoint first, so that silent ones do not cost one timeout each.
      const probe = fetchState(endpoints, { type: "totals" }, () => null, { signal: scope.signal });
      await probe.catch(() => null);
    }
  } finally {
    scope.abort();
  }
}
