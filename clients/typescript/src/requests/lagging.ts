/** A node that is catching up proves no recent block, but accepts requests and gets their receipts from its peers. */

import { areBytesEqual } from "../encoding/bytes.js";
import { createChildController, waitForDelay } from "../network/abort.js";
import { type Endpoints, RETRY_DELAY_MS } from "../network/endpoints.js";
import { fetchJson, formatUrl } from "../network/http.js";

const STATUS_SHAPE = { chainId: "bytes", timeMs: "u64", acceptingOrders: "bool", syncing: "bool" } as const;

/** Returns the endpoints that claim to be catching up with a live chain. Against any other status, f + 1 must. */
export async function fetchLaggingUrls(endpoints: Endpoints): Promise<string[]> {
  const { confirmationCount, settings, signal, urls, verifier } = endpoints;
  const { chainId, maxClockSkewMs } = verifier.genesis;
  const controller = createChildController(signal);
  const laggingUrls: string[] = [];
  let answerCount = 0;
  const fetchStatus = async (url: string) => {
    const status = await fetchJson(STATUS_SHAPE, formatUrl(url, "/v1/status", {}), controller.signal);
    if (!areBytesEqual(status.chainId, chainId)) return;
    // A fast local clock also makes each block seem old.
    const isClockCorrect = Date.now() <= Number(status.timeMs) + 2 * maxClockSkewMs;
    if (status.acceptingOrders && status.syncing && isClockCorrect) laggingUrls.push(url);
    if (++answerCount === 1) void waitForDelay(RETRY_DELAY_MS, controller.signal).then(() => controller.abort());
  };
  await Promise.race([
    Promise.allSettled(urls.map(fetchStatus)),
    waitForDelay(settings.failoverTimeoutMs, controller.signal),
  ]);
  controller.abort();
  return laggingUrls.length >= Math.min(confirmationCount, answerCount) ? laggingUrls : [];
}
