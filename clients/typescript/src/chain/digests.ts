/** Domain-separated SHA-256. */

import { platform } from "#platform";

const DOMAINS = { leaf: 0, node: 1, genesis: 16, request: 17, block: 19, header: 20, vote: 23, epochHistory: 29 };

export function computeDigest(domain: keyof typeof DOMAINS, ...parts: Uint8Array[]): Uint8Array {
  return platform.computeSha256(Uint8Array.of(DOMAINS[domain]), ...parts);
}
