import { concatBytes } from "../encoding/bytes.js";
import { computeDigest } from "../chain/digests.js";
import type { Key } from "../chain/key.js";
import { encodeValue } from "../encoding/encoder.js";
import type { RequestBody } from "../encoding/records.js";

const ID_DIGEST_BYTES = 16;
const ID_BYTES = 24;

export interface EncodedRequest {
  id: Uint8Array;
  /** The encoded SignedRequest. */
  bytes: Uint8Array;
}

export function signRequest(key: Key, chainId: Uint8Array, fields: Omit<RequestBody, "signer">): EncodedRequest {
  const body = encodeValue("RequestBody", { ...fields, signer: key.publicKey });
  const digest = computeDigest("request", chainId, body);
  const id = digest.slice(0, ID_BYTES);
  new DataView(id.buffer).setBigUint64(ID_DIGEST_BYTES, fields.expiryMs);
  return { id, bytes: concatBytes(body, key.signDigest(digest)) };
}
