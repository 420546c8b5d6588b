/** Verifies validators' signatures by exactly the chain's rule, which is libsodium's (docs/cryptography.md). */

import { platform } from "#platform";
import { decodeLittleEndian } from "../encoding/bytes.js";

export type SignatureVerifier = (signature: Uint8Array, digest: Uint8Array) => boolean | Promise<boolean>;
export type VerifierFactory = (publicKey: Uint8Array) => Promise<SignatureVerifier>;

const POINT_BYTES = 32;
const FIELD_PRIME = 2n ** 255n - 19n;
const GROUP_ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;
const ORDER_8_Y = 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826n;
/** The y coordinates of the eight points whose order is at most 8. */
const SMALL_ORDER_YS = [0n, 1n, FIELD_PRIME - 1n, ORDER_8_Y, FIELD_PRIME - ORDER_8_Y];

/** `createVerifier` checks the cofactorless equation. OpenSSL and TweetNaCl accept encodings that libsodium rejects. */
export async function createSignatureVerifier(
  publicKey: Uint8Array,
  createVerifier: VerifierFactory = createFastestVerifier,
): Promise<SignatureVerifier> {
  if (!isCanonicalWithLargeOrder(publicKey)) return () => false;
  const verifyEquation = await createVerifier(publicKey);
  return (signature, digest) =>
    isCanonicalWithLargeOrder(signature.subarray(0, POINT_BYTES)) &&
    decodeLittleEndian(signature.subarray(POINT_BYTES)) < GROUP_ORDER &&
    verifyEquation(signature, digest);
}

/** WebCrypto is native code. An old browser lacks its Ed25519, and a page on plain HTTP all of it. */
function createFastestVerifier(publicKey: Uint8Array): Promise<SignatureVerifier> {
  return createWebCryptoVerifier(publicKey).catch(() => platform.createVerifier(publicKey));
}

export async function createWebCryptoVerifier(publicKey: Uint8Array): Promise<SignatureVerifier> {
  const key = await crypto.subtle.importKey("raw", publicKey as BufferSource, "Ed25519", false, ["verify"]);
  return (signature, digest) => crypto.subtle.verify("Ed25519", key, signature as BufferSource, digest as BufferSource);
}

function isCanonicalWithLargeOrder(point: Uint8Array): boolean {
  const y = BigInt.asUintN(255, decodeLittleEndian(point));
  return y < FIELD_PRIME && !SMALL_ORDER_YS.includes(y);
}
