/** Fetches an order's status so that one false endpoint cannot change it. */

import { bytesToHex } from "../encoding/bytes.js";
import { UnavailableError } from "../errors.js";
import { createChildController, waitForDelay } from "../network/abort.js";
import { type Endpoints, RETRY_DELAY_MS } from "../network/endpoints.js";
import { fetchOpenOrderFrom } from "../queries/state.js";
import { fetchOrderStatusFrom, type OrderStatus } from "../queries/unverified.js";
import type { Order } from "../state/results.js";
import { makeInfo } from "./converter.js";

/** `isConfirmed`: it has a proof, or f + 1 endpoints have given it. */
export type ConfirmedStatus = OrderStatus & Partial<Pick<Order, "isReduceOnly">> & { isConfirmed: boolean };
type Claim = ConfirmedStatus | null;

/** Correct endpoints differ while a program reuses the id. */
const MAX_POLL_COUNT = 4;

/** Returns an open order with the fields of its proof, or else the endpoint's claim. */
async function fetchClaim(endpoints: Endpoints, url: string, key: Uint8Array, id: bigint, signal: AbortSignal) {
  const status = await fetchOrderStatusFrom(endpoints, url, `/v1/accounts/${bytesToHex(key)}/orders/${id}`, signal);
  if (status?.status !== "open") return status && { ...status, isConfirmed: false };
  const order = await fetchOpenOrderFrom(endpoints, url, key, id, signal);
  if (!order) throw new UnavailableError(`order ${id} is no longer open`);
  const unknownTotals = { filledNotional: order.filledQuantity === 0n ? 0n : null, averageFillPrice: null };
  return {
    ...status,
    ...order,
    ...(status.filledQuantity === order.filledQuantity ? {} : unknownTotals),
    isConfirmed: true,
  };
}

/** Returns the claims of f + 1 agreeing endpoints, or a proven one, or else those of all endpoints that answer. */
async function pollEndpoints(endpoints: Endpoints, key: Uint8Array, id: bigint): Promise<Claim[]> {
  const [firstUrl, firstClaim] = await endpoints.runHedged(
    async (url, signal) => [url, await fetchClaim(endpoints, url, key, id, signal)] as const,
  );
  const { confirmationCount, settings, urls } = endpoints;
  const [controller, claims] = [createChildController(endpoints.signal), [] as Claim[]];
  const formatClaim = (claim: Claim) => JSON.stringify(makeInfo({ ...claim, height: 0n }));
  let confirmedClaims: Claim[] | undefined;
  const addClaim = (claim: Claim) => {
    claims.push(claim);
    const equalClaims = claims.filter((other) => formatClaim(other) === formatClaim(claim));
    if (!claim?.isConfirmed && equalClaims.length < confirmationCount) return;
    confirmedClaims ??= equalClaims.map((other) => other && { ...other, isConfirmed: true });
    controller.abort();
  };
  const askEndpoint = (url: string) =>
    fetchClaim(endpoints, url, key, id, controller.signal).then(addClaim, () => undefined);
  addClaim(firstClaim);
  const [otherUrls, answers] = [urls.filter((url) => url !== firstUrl), [] as Promise<void>[]];
  for (const [urlCount, timeoutMs] of [
    [confirmationCount - 1, RETRY_DELAY_MS],
    [Infinity, Math.min(settings.queryTimeoutMs, settings.failoverTimeoutMs)],
  ] as const) {
    if (controller.signal.aborted) break;
    answers.push(...otherUrls.splice(0, urlCount).map(askEndpoint));
    await Promise.race([Promise.all(answers), waitForDelay(timeoutMs, controller.signal)]);
  }
  controller.abort();
  endpoints.signal.throwIfAborted();
  return confirmedClaims ?? claims;
}

/**
 * Returns the latest order with `id` that is no waiting trigger order. A closed one is unconfirmed if no other endpoint
 * confirms or contradicts it. Null needs f + 1 endpoints, or all if there are fewer.
 */
export async function fetchConfirmedStatus(endpoints: Endpoints, key: Uint8Array, id: bigint): Promise<Claim> {
  for (let pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
    const claims = await pollEndpoints(endpoints, key, id);
    // An endpoint that has pruned the order's placement lacks its totals.
    const claim = claims.find((other) => other && other.filledQuantity !== null) ?? claims[0] ?? null;
    const isCompatible = (other: Claim) =>
      other?.status === claim?.status &&
      other?.orderId === claim?.orderId &&
      (other?.filledQuantity === null || other?.filledQuantity === claim?.filledQuantity);
    if (!claims.every(isCompatible)) continue;
    if (claim || claims.length >= Math.min(endpoints.confirmationCount, endpoints.urls.length)) return claim;
    break;
  }
  throw new UnavailableError(`fewer than ${endpoints.confirmationCount} endpoints agree on the status of order ${id}`);
}
