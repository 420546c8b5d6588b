/** Proven lookups of a block by its height, and of an account by its id. */

import type { BlockEvents } from "../chain/verifier.js";
import { decodeValue, decodeValues } from "../encoding/decoder.js";
import type { Event, ExecutionHeader } from "../encoding/records.js";
import { ProofError } from "../errors.js";
import type { Endpoints } from "../network/endpoints.js";
import { fetchBytes, fetchJson, formatUrl } from "../network/http.js";
import { fetchStateFrom } from "./state.js";
import { allowNotFound, checkInteger } from "./unverified.js";

export interface Block extends BlockEvents {
  header: ExecutionHeader;
  /** `events`, grouped by the request that caused them. */
  receipts: { requestId: Uint8Array | null; events: Event[] }[];
}

export async function fetchBlock(endpoints: Endpoints, height: bigint | number): Promise<Block | null> {
  checkInteger("height", height, 1n, 2n ** 63n - 1n);
  return endpoints.runHedged(async (url, signal) => {
    const fetchPart = (name: string) =>
      fetchBytes(formatUrl(url, `/v1/blocks/${height}/${name}`, { format: "binary" }), signal);
    const proof = await allowNotFound(fetchPart("finality"));
    if (!proof) return null;
    const header = await endpoints.verifier.verifyFinality(decodeValue("FinalityProof", proof), url);
    if (header.height !== BigInt(height)) throw new ProofError(`expected height ${height}, got ${header.height}`);
    const receipts = endpoints.verifier
      .verifyResults(header, decodeValue("ResultPages", await fetchPart("results")))
      .map(({ requestId, encodedEvents }) => ({ requestId, events: decodeValues("Event", encodedEvents) }));
    const events = receipts.flatMap((receipt) => receipt.events);
    return { height: header.height, timeMs: header.timeMs, header, events, receipts };
  });
}

export async function fetchAccountKey(endpoints: Endpoints, accountId: number): Promise<Uint8Array | null> {
  checkInteger("accountId", accountId, 0n, 2n ** 32n - 1n);
  return endpoints.runHedged(async (url, signal) => {
    const lookupUrl = formatUrl(url, `/v1/account-ids/${accountId}`, { min_height: endpoints.verifier.head.height });
    const claim = await allowNotFound(fetchJson({ height: "u64", owner: "bytes32" } as const, lookupUrl, signal));
    if (!claim) return null;
    const query = { type: "account", key: claim.owner, includeOrders: false } as const;
    const state = await fetchStateFrom(endpoints, url, query, { min_height: claim.height, latest: false }, signal);
    if (state.findAccountId(claim.owner) !== accountId)
      throw new ProofError(`the key does not own account ${accountId}`);
    return claim.owner;
  });
}
