/** What the client needs from libraries. The import "#platform" of package.json selects an implementation. */

export type Socket = WebSocket & { terminate?: () => void };

export interface Signer {
  publicKey: Uint8Array;
  signDigest: (digest: Uint8Array) => Uint8Array;
}

export type EquationVerifier = (signature: Uint8Array, digest: Uint8Array) => boolean;

export interface Platform {
  computeSha256: (...parts: Uint8Array[]) => Uint8Array;
  createSigner: (seed: Uint8Array) => Promise<Signer>;
  /** The result checks at least Ed25519's cofactorless equation. */
  createVerifier: (publicKey: Uint8Array) => Promise<EquationVerifier>;
  openSocket: (url: string, subprotocol: string) => Socket;
}
