/** The libraries of the npm package. */

import { sha256 } from "@noble/hashes/sha2.js";
import sodium from "libsodium-wrappers";
import NodeWebSocket from "ws";
import type { Platform, Socket } from "./types.js";

export const platform: Platform = {
  computeSha256(...parts) {
    const hash = sha256.create();
    for (const part of parts) hash.update(part);
    return hash.digest();
  },

  async createSigner(seed) {
    await sodium.ready;
    const { publicKey, privateKey } = sodium.crypto_sign_seed_keypair(seed);
    return { publicKey, signDigest: (digest) => sodium.crypto_sign_detached(digest, privateKey) };
  },

  async createVerifier(publicKey) {
    await sodium.ready;
    return (signature, digest) => sodium.crypto_sign_verify_detached(signature, digest, publicKey);
  },

  /** Node.js 20 has no global WebSocket. In a browser bundle, `ws` is a stub without methods. */
  openSocket(url, subprotocol) {
    if (!Object.hasOwn(NodeWebSocket.prototype, "terminate")) return new WebSocket(url, subprotocol);
    return new NodeWebSocket(url, subprotocol, { perMessageDeflate: false }) as unknown as Socket;
  },
};
