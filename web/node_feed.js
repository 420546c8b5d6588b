import { fetchJson, waitWhileVisible } from "./http.js";

const POLL_INTERVAL_MS = 400;
const MAX_RESPONSE_AGE_MS = 2000;

// Polls /v1/pipeline, and knows how old the latest response is.
export class NodeFeed {
  pipeline = null;
  #requestTime = -Infinity;
  #hasFailed = false;

  constructor() {
    this.#pollPipeline();
  }

  get ageMs() {
    return Date.now() - this.#requestTime;
  }

  get isLive() {
    return !this.#hasFailed && this.ageMs < MAX_RESPONSE_AGE_MS;
  }

  get isConnecting() {
    return !this.#hasFailed && !this.pipeline;
  }

  // As of the latest response; null before the node's first commit.
  get commitAgeMs() {
    return this.pipeline?.status.last_commit_age_ms ?? null;
  }

  async #pollPipeline() {
    for (;;) {
      const requestTime = Date.now();
      try {
        this.pipeline = await fetchJson("v1/pipeline");
        this.#requestTime = requestTime;
        this.#hasFailed = false;
      } catch {
        this.#hasFailed = true;
      }
      await waitWhileVisible(POLL_INTERVAL_MS);
    }
  }
}
