import type { ValidatorSignature } from "../encoding/records.js";
import { ProofError } from "../errors.js";
import { createSignatureVerifier, type SignatureVerifier } from "./signatures.js";

export function getMaxFaultyCount(validatorCount: number): number {
  return Math.floor((validatorCount - 1) / 3);
}

/** The keys that sign the certificates of one epoch. */
export class ValidatorSet {
  private readonly verifiers: Promise<SignatureVerifier[]>;

  constructor(publicKeys: Uint8Array[]) {
    this.verifiers = Promise.all(publicKeys.map((publicKey) => createSignatureVerifier(publicKey)));
  }

  /** Throws ProofError unless exactly a quorum, in ascending order, has signed `digest`. */
  async verifyQuorum(digest: Uint8Array, signatures: ValidatorSignature[]): Promise<void> {
    const verifiers = await this.verifiers;
    const quorum = verifiers.length - getMaxFaultyCount(verifiers.length);
    if (signatures.length !== quorum) throw new ProofError(`expected ${quorum} signatures, got ${signatures.length}`);
    if (signatures.some(({ signer }, index) => signer <= (signatures[index - 1]?.signer ?? -1))) {
      throw new ProofError("the signers of the certificate do not ascend");
    }
    const checks = signatures.map(async ({ signer, signature }) => {
      const isValid = await verifiers[signer]?.(signature, digest);
      if (!isValid) throw new ProofError(`the signature of validator ${signer} is invalid`);
    });
    await Promise.all(checks);
  }
}
