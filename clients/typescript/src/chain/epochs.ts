/** The validators and the configuration of each epoch, as far as epoch proofs lead from the genesis (docs/epochs.md). */

import { areBytesEqual, bytesToHex } from "../encoding/bytes.js";
import { decodePrefix } from "../encoding/decoder.js";
import { encodeValue } from "../encoding/encoder.js";
import type { ChangeOperation, QuorumCertificate } from "../encoding/records.js";
import { ProofError } from "../errors.js";
import { applyOperations } from "./changes.js";
import { computeDigest } from "./digests.js";
import type { Genesis } from "./genesis.js";
import { ValidatorSet } from "./validator-set.js";

const CLOSING_BLOCK_PREFIX = Uint8Array.of(0, 0);
const MAX_CACHED_CERTIFICATES = 256;

/** Its validators commit the heights above `rootHeight`. */
export interface Epoch {
  number: number;
  id: Uint8Array;
  rootHeight: bigint;
  /** The genesis with the changes that ended the earlier epochs. */
  config: Genesis;
}

export class EpochHistory {
  latest: Epoch;
  private readonly epochs: Epoch[];
  /** It is created with the epoch's first certificate. */
  private readonly validatorSets = new WeakMap<Epoch, ValidatorSet>();
  /** By vote digest, oldest first. It includes checks in progress, so concurrent proofs of one block share them. */
  private readonly certificates = new Map<string, { signatures: Uint8Array; check: Promise<void> }>();

  /** With `trustedEpochId`, no certificate is accepted until the proofs lead to that epoch. */
  constructor(
    genesis: Genesis,
    private readonly trustedEpochId = genesis.chainId,
  ) {
    this.latest = { number: 0, id: genesis.chainId, rootHeight: 0n, config: genesis };
    this.epochs = [this.latest];
  }

  /** Returns the epoch of a block, unless that is from an epoch without a proof yet. */
  findEpoch(height: bigint): Epoch {
    return this.epochs.findLast(({ number, rootHeight }) => rootHeight < height || number === 0) ?? this.latest;
  }

  /** Throws ProofError unless the epoch of `height`, which `certificate` commits, is known and has signed it. */
  async verifyCertificate(certificate: QuorumCertificate, height: bigint): Promise<void> {
    if (!this.epochs.some(({ id }) => areBytesEqual(id, this.trustedEpochId))) {
      throw new ProofError(`no epoch proofs lead to trustedEpochId ${bytesToHex(this.trustedEpochId)}`);
    }
    await this.verifySignatures(this.findEpoch(height), certificate);
  }

  /** Ends epoch `number` if that is the latest, or throws ProofError. */
  async addProof(number: number, encodedBlock: Uint8Array, certificate: QuorumCertificate): Promise<void> {
    const epoch = this.latest;
    if (number !== epoch.number) return;
    await this.verifySignatures(epoch, certificate);
    const [header, id] = [certificate.data.committedHeader, computeDigest("block", encodedBlock)];
    const isClosing = areBytesEqual(encodedBlock.subarray(0, CLOSING_BLOCK_PREFIX.length), CLOSING_BLOCK_PREFIX);
    if (!header || !areBytesEqual(header.blockId, id) || header.height <= epoch.rootHeight || !isClosing) {
      throw new ProofError(`the proof that ends epoch ${number} commits no closing block of that epoch`);
    }
    const config = applyOperations(epoch.config, decodeOperations(number, encodedBlock));
    // Another download can have added it during the verification.
    if (this.latest === epoch)
      this.epochs.push((this.latest = { number: number + 1, id, rootHeight: header.height, config }));
  }

  private verifySignatures(epoch: Epoch, certificate: QuorumCertificate): Promise<void> {
    const digest = computeDigest("vote", epoch.id, encodeValue("VoteData", certificate.data));
    const cacheKey = bytesToHex(digest);
    // The signatures are compared too, so that each proof that the caller keeps is valid by itself.
    const signatures = encodeValue("ValidatorSignature[]", certificate.signatures);
    const cached = this.certificates.get(cacheKey);
    if (cached && areBytesEqual(cached.signatures, signatures)) return cached.check;
    const validators =
      this.validatorSets.get(epoch) ?? new ValidatorSet(epoch.config.validators.map(({ publicKey }) => publicKey));
    this.validatorSets.set(epoch, validators);
    const check = validators.verifyQuorum(digest, certificate.signatures);
    check.catch(() => this.certificates.delete(cacheKey));
    const [oldestKey = ""] = this.certificates.set(cacheKey, { signatures, check }).keys();
    if (this.certificates.size > MAX_CACHED_CERTIFICATES) this.certificates.delete(oldestKey);
    return check;
  }
}

function decodeOperations(number: number, encodedBlock: Uint8Array): ChangeOperation[] {
  try {
    return decodePrefix("EpochEnd", encodedBlock.subarray(CLOSING_BLOCK_PREFIX.length)).signedChange.change.operations;
  } catch (error) {
    throw new ProofError(`the change that ends epoch ${number} needs a newer client`, { cause: error });
  }
}
