import { waitWhileVisible } from "../common/dom.js";
import { describeError } from "./client.js";

const RETRY_INTERVAL_MS = 1000;
/** Every feed is updated at least every 2 s. */
const MAX_AGE_MS = 6000;

/** The latest value of a source, which is opened again after a failure until `signal` is aborted. */
export class Feed<T> {
  value: T | null = null;
  error = "";
  /** The Unix time at which `value` arrived. */
  arrivalTimeMs = 0;
  private updateTimeMs = performance.now();

  constructor(openSource: () => AsyncIterable<T>, signal?: AbortSignal) {
    void this.readSource(openSource, signal);
  }

  /** A new feed is not stale before it has had the time to load. */
  get isStale(): boolean {
    return performance.now() - this.updateTimeMs > MAX_AGE_MS;
  }

  private async readSource(openSource: () => AsyncIterable<T>, signal: AbortSignal | undefined): Promise<void> {
    while (!signal?.aborted) {
      try {
        for await (const value of openSource()) {
          if (signal?.aborted) return;
          this.value = value;
          this.error = "";
          this.arrivalTimeMs = Date.now();
          this.updateTimeMs = performance.now();
        }
      } catch (error) {
        this.error = describeError(error);
      }
      await waitWhileVisible(RETRY_INTERVAL_MS);
    }
  }
}

export async function* pollValues<T>(fetchValue: () => Promise<T>, intervalMs: number): AsyncGenerator<T, never> {
  for (;;) {
    yield await fetchValue();
    await waitWhileVisible(intervalMs);
  }
}
