import { waitWhileVisible } from "../common/dom.js";
import { fetchJson, IDLE_TIMEOUT_MS } from "./http.js";

// Requests `path` repeatedly, and knows whether the latest response is current.
export class Poller<T> {
  response: T | null = null;
  hasFailed = false;
  #intervalMs: number;
  #responseTime = -Infinity;

  constructor(
    public path: string,
    intervalMs: number,
  ) {
    this.#intervalMs = intervalMs;
    void this.#pollPath();
  }

  get ageMs(): number {
    return Date.now() - this.#responseTime;
  }

  // Without a failure, a response gets older than this only while the tab is hidden.
  get isLive(): boolean {
    return !this.hasFailed && this.ageMs < this.#intervalMs + IDLE_TIMEOUT_MS;
  }

  get liveResponse(): T | null {
    return this.isLive ? this.response : null;
  }

  async #pollPath(): Promise<never> {
    for (;;) {
      try {
        this.response = await fetchJson<T>(this.path);
        this.#responseTime = Date.now();
        this.hasFailed = false;
      } catch {
        this.hasFailed = true;
      }
      await waitWhileVisible(this.#intervalMs);
    }
  }
}
