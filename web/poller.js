import { fetchJson, REQUEST_TIMEOUT_MS, waitWhileVisible } from "./http.js";

// Requests `path` repeatedly, and knows whether the latest response is current.
export class Poller {
  response = null;
  hasFailed = false;
  #intervalMs;
  #responseTime = -Infinity;

  constructor(path, intervalMs) {
    this.path = path;
    this.#intervalMs = intervalMs;
    this.#pollPath();
  }

  get ageMs() {
    return Date.now() - this.#responseTime;
  }

  // Without a failure, a response gets older than this only while the tab is hidden.
  get isLive() {
    return !this.hasFailed && this.ageMs < this.#intervalMs + REQUEST_TIMEOUT_MS;
  }

  async #pollPath() {
    for (;;) {
      try {
        this.response = await fetchJson(this.path);
        this.#responseTime = Date.now();
        this.hasFailed = false;
      } catch {
        this.hasFailed = true;
      }
      await waitWhileVisible(this.#intervalMs);
    }
  }
}
