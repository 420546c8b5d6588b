/** Fetches current proofs of the state. */

import { bytesToHex } from "../encoding/bytes.js";
import { decodeValue } from "../encoding/decoder.js";
import type {
  AccountQuery,
  BookQuery,
  ClientOrderQuery,
  MarketQuery,
  StateFrame,
  TotalsQuery,
} from "../encoding/records.js";
import { ProofError, ProtocolError } from "../errors.js";
import { createChildController } from "../network/abort.js";
import type { Endpoints } from "../network/endpoints.js";
import { chunkListeners, fetchBytes, formatUrl, type Parameters } from "../network/http.js";
import { ProvenState } from "../state/proven-state.js";
import type { Account, Order } from "../state/results.js";
import { allowNotFound } from "./unverified.js";

const MAX_PART_COUNT = 8192;
/** With a round trip for each part, a large account's proof would be too old when it is complete. */
const MAX_CONCURRENT_PARTS = 16;
/** Concurrent parts share the link, and a node drops a proof after 10 s without a request for it. */
const MAX_CONCURRENT_PARTS_DURATION_MS = 5000;

export type Query = AccountQuery | BookQuery | ClientOrderQuery | MarketQuery | TotalsQuery;

interface StateOptions {
  isLatest?: boolean;
  allowStalled?: boolean;
  signal?: AbortSignal;
}

/**
 * Returns what `evaluate` reads from a current state at or above the highest verified height. If `evaluate` throws,
 * another endpoint is asked. With `isLatest`, and while no height is verified, the node first polls a quorum for the
 * latest commit. With `allowStalled`, it omits that poll during a halt.
 */
export function fetchState<T>(
  endpoints: Endpoints,
  query: Query,
  evaluate: (state: ProvenState) => T,
  { isLatest = false, allowStalled = !isLatest, signal: querySignal }: StateOptions = {},
): Promise<T> {
  const parameters = makeStateParameters(endpoints, isLatest, allowStalled);
  return endpoints.runHedged(
    async (url, signal) => evaluate(await fetchStateFrom(endpoints, url, query, parameters, signal)),
    querySignal,
  );
}

function makeStateParameters(endpoints: Endpoints, isLatest: boolean, allowStalled: boolean) {
  const minHeight = endpoints.verifier.head.height;
  return { min_height: minHeight, latest: isLatest || minHeight === 0n, allow_stalled: allowStalled };
}

/** Returns a proven resting order. Null is one endpoint's unverified `not_found`. */
export function fetchOpenOrder(endpoints: Endpoints, key: Uint8Array, clientOrderId: bigint): Promise<Order | null> {
  return endpoints.runHedged((url, signal) => fetchOpenOrderFrom(endpoints, url, key, clientOrderId, signal));
}

export async function fetchOpenOrderFrom(
  endpoints: Endpoints,
  url: string,
  key: Uint8Array,
  clientOrderId: bigint,
  signal: AbortSignal,
): Promise<Order | null> {
  const [query, parameters] = [
    { type: "client_order", key, clientOrderId } as const,
    makeStateParameters(endpoints, false, true),
  ];
  const state = await allowNotFound(fetchStateFrom(endpoints, url, query, parameters, signal));
  return state?.readOpenOrder(key, clientOrderId) ?? null;
}

/** With `isLatest`, a correct endpoint's account reflects all that has committed anywhere before the call. */
export function fetchAccountProof(endpoints: Endpoints, key: Uint8Array, isLatest: boolean): Promise<Account | null> {
  const query = { type: "account", key, includeOrders: false } as const;
  return fetchState(endpoints, query, (state) => state.findAccount(key), { isLatest });
}

/** Returns the latest state of `account`, or during a halt the last one. Use it only for answers, never for actions. */
export async function refreshAccount(endpoints: Endpoints, account: Account): Promise<Account> {
  const query = { type: "account", key: account.owner, includeOrders: false } as const;
  const options = { isLatest: true, allowStalled: true };
  return (await fetchState(endpoints, query, (state) => state.findAccount(query.key), options)) ?? account;
}

/** Fetches and verifies all parts of one endpoint's proof. */
export async function fetchStateFrom(
  endpoints: Endpoints,
  url: string,
  query: Query,
  parameters: { min_height: bigint; latest: boolean; allow_stalled?: boolean },
  signal: AbortSignal,
): Promise<ProvenState> {
  const startMs = Date.now();
  const frame = await fetchFrame(url, query, parameters, signal);
  const firstPartDurationMs = Date.now() - startMs;
  let state = await ProvenState.verifyFrame(endpoints.verifier, frame, url);
  let content = query.type === "book" ? state.readBook(query.market) : state.block;
  endpoints.checkFreshness(content, startMs, parameters.min_height);
  const { partCount } = frame.proof;
  if (partCount > MAX_PART_COUNT) throw new ProofError(`partCount ${partCount} exceeds ${MAX_PART_COUNT}`);
  if (partCount > 1) await addFurtherParts(state, url, query, partCount, firstPartDurationMs, signal);
  // Many orders take long to download. They are still current if the account has had no event since.
  if (query.type === "account" && query.includeOrders && !endpoints.isCurrent(content, Date.now())) {
    const laterParameters = { min_height: content.height, latest: false };
    const laterState = await fetchStateFrom(
      endpoints,
      url,
      { ...query, includeOrders: false },
      laterParameters,
      signal,
    );
    state = state.advanceOrders(query.key, laterState);
    content = state.block;
  }
  endpoints.checkFreshness(content, Date.now());
  endpoints.checkLocalClock(content);
  return state;
}

async function addFurtherParts(
  state: ProvenState,
  url: string,
  query: Query,
  partCount: number,
  firstPartDurationMs: number,
  signal: AbortSignal,
) {
  const concurrency = Math.max(
    1,
    Math.min(MAX_CONCURRENT_PARTS, Math.floor(MAX_CONCURRENT_PARTS_DURATION_MS / firstPartDurationMs)),
  );
  const controller = createChildController(signal);
  const chunkListener = chunkListeners.get(signal);
  if (chunkListener) chunkListeners.set(controller.signal, chunkListener);
  let nextIndex = 1;
  const downloadParts = async () => {
    while (nextIndex < partCount) {
      const parameters = { known_height: state.block.height, part_index: nextIndex++ };
      state.pages.addPages((await fetchFrame(url, query, parameters, controller.signal)).proof.multiproof);
    }
  };
  try {
    await Promise.all(Array.from({ length: concurrency }, downloadParts));
  } finally {
    controller.abort();
  }
}

async function fetchFrame(url: string, query: Query, parameters: Parameters, signal: AbortSignal): Promise<StateFrame> {
  const includeOrders = query.type === "account" ? query.includeOrders : undefined;
  const allParameters = { ...parameters, include_orders: includeOrders, format: "binary" };
  const frame = decodeValue("ServerFrame", await fetchBytes(formatUrl(url, formatPath(query), allParameters), signal));
  if (frame.type !== "state") throw new ProtocolError(`expected a state frame, got ${frame.type}`);
  return frame;
}

function formatPath(query: Query): string {
  switch (query.type) {
    case "account":
      return `/v1/proofs/accounts/${bytesToHex(query.key)}`;
    case "book":
      return `/v1/proofs/markets/${query.market}/book`;
    case "client_order":
      return `/v1/proofs/accounts/${bytesToHex(query.key)}/orders/${query.clientOrderId}`;
    case "markets":
      return query.market === null ? "/v1/proofs/markets" : `/v1/proofs/markets/${query.market}`;
    case "totals":
      return "/v1/proofs/totals";
  }
}
