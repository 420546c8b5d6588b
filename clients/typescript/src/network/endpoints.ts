import { getMaxFaultyCount } from "../chain/validator-set.js";
import type { BlockStamp, ProofVerifier } from "../chain/verifier.js";
import {
  describeError,
  describeValue,
  HistoryUnavailableError,
  InvalidInputError,
  UnavailableError,
} from "../errors.js";
import type { Settings } from "../settings.js";
import { addAbortListener, createChildController } from "./abort.js";
import { chunkListeners, RefusalError } from "./http.js";

/** The minimum interval between two attempts at one endpoint, and the wait before further endpoints are asked. */
export const RETRY_DELAY_MS = 250;
const MAX_DESCRIBED_FAILURES = 4;
/** An answer that gets fewer bytes in RETRY_DELAY_MS does not fill the link, so copies would not slow it down. */
const MIN_RECEIVED_BYTES = 4000;
/** Arriving answers delay further attempts only in this fraction of `queryTimeoutMs`, because false ones can be endless. */
const RECEIVING_FRACTION = 0.2;

function normalizeEndpoint(endpoint: string): string {
  const url = URL.canParse(endpoint) ? new URL(endpoint) : null;
  if (!url || !["http:", "https:"].includes(url.protocol) || url.href !== url.origin + url.pathname) {
    throw new InvalidInputError(
      `an endpoint must be an http or https URL without a query, got ${describeValue(endpoint)}`,
    );
  }
  return url.href.replace(/\/$/, "");
}

export function normalizeEndpoints(urls: readonly string[]): string[] {
  if (!(urls instanceof Array) || urls.length === 0) {
    throw new InvalidInputError("endpoints must be an array of at least one URL");
  }
  return [...new Set(urls.map(normalizeEndpoint))];
}

/** The nodes that a client uses, and what its queries, streams and requests share to choose among them. */
export class Endpoints {
  /** From the most preferred. */
  urls: string[];
  private readonly failures = new Map<string, { cause: string; timeMs: number }>();

  /** `signal` is aborted when the client closes. */
  constructor(
    urls: readonly string[],
    readonly verifier: ProofVerifier,
    readonly settings: Settings,
    readonly signal: AbortSignal,
  ) {
    this.urls = normalizeEndpoints(urls);
  }

  /** This many endpoints include a correct one. */
  get confirmationCount(): number {
    return getMaxFaultyCount(this.verifier.genesis.validators.length) + 1;
  }

  isCurrent(block: BlockStamp, nowMs: number): boolean {
    return nowMs - Number(block.timeMs) <= this.settings.maxProofAgeMs;
  }

  /** Throws UnavailableError unless `block` is current at `nowMs` and has at least `minHeight`. */
  checkFreshness(block: BlockStamp, nowMs: number, minHeight = 0n): void {
    if (block.height < minHeight) {
      throw new UnavailableError(`the proof has height ${block.height}, below the verified height ${minHeight}`);
    }
    if (!this.isCurrent(block, nowMs)) {
      const cause = "the node is behind, the chain has halted or the local clock is ahead";
      throw new UnavailableError(`the proof is ${nowMs - Number(block.timeMs)} ms old, above maxProofAgeMs: ${cause}`);
    }
  }

  /** Throws UnavailableError for a block from the future, which shows a clock by which an old one would seem current. */
  checkLocalClock(block: BlockStamp): void {
    const leadMs = Number(block.timeMs) - Date.now();
    if (leadMs > Math.max(this.settings.maxProofAgeMs, this.verifier.genesis.maxClockSkewMs))
      throw new UnavailableError(`the local clock is ${leadMs} ms behind the proof's block, above maxProofAgeMs`);
  }

  recordFailure(url: string, error: unknown): void {
    this.failures.set(url, { cause: describeError(error), timeMs: performance.now() });
    // The ccxt class can replace `urls` during an attempt.
    if (this.urls.includes(url)) this.urls = [...this.urls.filter((other) => other !== url), url];
  }

  /** Names the latest failures. */
  describeFailures(): string {
    const causes = this.urls
      .slice(-MAX_DESCRIBED_FAILURES)
      .map((url) => `${url}: ${this.failures.get(url)?.cause ?? "no failure"}`);
    return causes.join("; ");
  }

  /**
   * Returns the first result of `attempt`, which must throw for a false or stale answer.
   *
   * A failed attempt is replaced at once. Each RETRY_DELAY_MS without a result doubles the concurrent attempts, so a
   * third of silent endpoints costs a logarithmic time. Copies would slow down an answer that is arriving, so such
   * answers get half of `failoverTimeoutMs` for each concurrent attempt first. The signal of each attempt but the
   * successful one is aborted.
   *
   * Once every endpoint has failed, and a correct one lacks the history, it throws HistoryUnavailableError.
   */
  async runHedged<T>(attempt: (url: string, signal: AbortSignal) => Promise<T>, signal?: AbortSignal): Promise<T> {
    const { queryTimeoutMs, failoverTimeoutMs } = this.settings;
    const scope = createChildController(this.signal, signal);
    const running = new Map<string, { controller: AbortController; deadlineMs: number }>();
    const attemptCounts = new Map<string, number>();
    const recentlyFailed = new Set<string>();
    const [failedUrls, urlsWithoutHistory] = [new Set<string>(), new Set<string>()];
    const deadlineMs = performance.now() + queryTimeoutMs;
    let concurrency = 1;
    let receivedBytes = 0;
    let elapsedMs = 0;
    let receivingMs = 0;
    let resolveResult: (result: T) => void;

    const runAttempt = async (url: string) => {
      const controller = new AbortController();
      chunkListeners.set(controller.signal, (byteCount) => (receivedBytes += byteCount));
      const attemptCount = attemptCounts.get(url) ?? 0;
      attemptCounts.set(url, attemptCount + 1);
      // A large answer on a slow link needs a longer timeout.
      running.set(url, { controller, deadlineMs: performance.now() + failoverTimeoutMs * 4 ** attemptCount });
      try {
        const result = await attempt(url, controller.signal);
        controller.signal.throwIfAborted();
        running.delete(url);
        // A recent failure can be that of another query, which is still being retried.
        if (performance.now() - (this.failures.get(url)?.timeMs ?? 0) > failoverTimeoutMs) this.failures.delete(url);
        if (this.urls.indexOf(url) > 0) this.urls = [url, ...this.urls.filter((other) => other !== url)];
        resolveResult(result);
        scope.abort(null);
      } catch (error) {
        controller.abort(error);
        if (scope.signal.aborted) return;
        running.delete(url);
        if (running.size === 0) receivedBytes = 0;
        recentlyFailed.add(url);
        this.recordFailure(url, error);
        failedUrls.add(url);
        if (error instanceof RefusalError && error.code === "history_unavailable") urlsWithoutHistory.add(url);
        const isGapConfirmed = urlsWithoutHistory.size >= Math.min(this.confirmationCount, this.urls.length);
        if (isGapConfirmed && this.urls.every((other) => failedUrls.has(other)))
          scope.abort(new HistoryUnavailableError(`no endpoint has served this history; ${this.describeFailures()}`));
        else startAttempts();
      }
    };
    const startAttempts = () => {
      const candidates = this.urls.filter((url) => !running.has(url) && !recentlyFailed.has(url));
      for (const url of candidates.slice(0, concurrency - running.size)) void runAttempt(url);
    };
    const timer = setInterval(() => {
      receivingMs += RETRY_DELAY_MS;
      elapsedMs += RETRY_DELAY_MS;
      const isReceiving = receivedBytes >= MIN_RECEIVED_BYTES && elapsedMs <= RECEIVING_FRACTION * queryTimeoutMs;
      if (!isReceiving || receivingMs >= (concurrency * failoverTimeoutMs) / 2) {
        concurrency = Math.min(2 * concurrency, this.urls.length);
        receivingMs = 0;
      }
      receivedBytes = 0;
      recentlyFailed.clear();
      for (const entry of running.values()) {
        if (performance.now() > entry.deadlineMs) entry.controller.abort(new UnavailableError("timeout of the answer"));
      }
      if (performance.now() < deadlineMs) startAttempts();
      else scope.abort(new UnavailableError(`no valid answer in ${queryTimeoutMs} ms; ${this.describeFailures()}`));
    }, RETRY_DELAY_MS);

    return new Promise<T>((resolve, reject) => {
      resolveResult = resolve;
      addAbortListener(scope.signal, () => {
        clearInterval(timer);
        for (const { controller } of running.values()) controller.abort();
        reject(scope.signal.reason as Error);
      });
      if (!scope.signal.aborted) startAttempts();
    });
  }
}
