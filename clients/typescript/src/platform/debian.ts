/** Libraries that Debian packages, for the node's trading page. See journal/typescript-client.md. */

import CryptoJS from "crypto-js";
import nacl from "tweetnacl";
import type { Platform } from "./types.js";

/** CryptoJS holds bytes in big-endian words. */
function convertToWords(bytes: Uint8Array): CryptoJS.lib.WordArray {
  const words = new Array<number>(Math.ceil(bytes.length / 4)).fill(0);
  bytes.forEach((byte, index) => (words[index >>> 2] = (words[index >>> 2] ?? 0) | (byte << (24 - 8 * (index % 4)))));
  return CryptoJS.lib.WordArray.create(words, bytes.length);
}

export const platform: Platform = {
  computeSha256(...parts) {
    const hash = CryptoJS.algo.SHA256.create();
    for (const part of parts) hash.update(convertToWords(part));
    const { words, sigBytes } = hash.finalize();
    return new Uint8Array(sigBytes).map((_, index) => (words[index >>> 2] ?? 0) >>> (24 - 8 * (index % 4)));
  },

  createSigner(seed) {
    const { publicKey, secretKey } = nacl.sign.keyPair.fromSeed(seed);
    return Promise.resolve({ publicKey, signDigest: (digest) => nacl.sign.detached(digest, secretKey) });
  },

  createVerifier: (publicKey) =>
    Promise.resolve((signature, digest) => nacl.sign.detached.verify(digest, signature, publicKey)),

  openSocket: (url, subprotocol) => new WebSocket(url, subprotocol),
};
