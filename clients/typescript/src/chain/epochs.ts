/** The validators and the configuration of each epoch, as far as epoch proofs lead from the genesis (docs/epochs.md). */

import { areBytesEqual, ByteReader, bytesToHex } from "../encoding/bytes.js";
import { readValue } from "../encoding/decoder.js";
import { encodeValue } from "../encoding/encoder.js";
import type { ChangeOperation, ExecutionHeader, QuorumCertificate } from "../encoding/records.js";
import { ProofError } from "../errors.js";
import { applyOperations } from "./changes.js";
import { computeDigest } from "./digests.js";
import type { Genesis } from "./genesis.js";
import { LinkedHeaders } from "./linked-headers.js";
import { getMaxFaultyCount, ValidatorSet } from "./validator-set.js";

const CLOSING_BLOCK_PREFIX = Uint8Array.of(0, 0);
const MAX_CACHED_CERTIFICATES = 256;

/** Its validators commit the heights above `rootHeight`. */
export interface Epoch {
  number: number;
  id: Uint8Array;
  /** Hashes the ids of all epochs up to this one, so it determines the keys, which `id` does not. */
  historyId: Uint8Array;
  rootHeight: bigint;
  /** The genesis with the changes that ended the earlier epochs. */
  config: Genesis;
}

export class EpochHistory {
  latest: Epoch;
  readonly linkedHeaders = new LinkedHeaders();
  /** The trusted epoch's `historyId` or `id`, until the history has it. No certificate is accepted until then. */
  missingId: Uint8Array | undefined;
  private epochs: Epoch[];
  private trustedEpoch: Epoch;
  /** By history id, with checks in progress. The candidates share it. */
  private certifiedEpochs = new Map<string, Promise<Epoch>>();
  /** It is created with the epoch's first certificate. */
  private readonly validatorSets = new WeakMap<Epoch, ValidatorSet>();
  /** By vote digest, oldest first. It includes checks in progress, so concurrent proofs of one block share them. */
  private readonly certificates = new Map<string, { signatures: Uint8Array; check: Promise<void> }>();

  constructor(
    private readonly genesis: Genesis,
    trustedEpochId = genesis.chainId,
  ) {
    this.latest = { number: 0, id: genesis.chainId, historyId: genesis.chainId, rootHeight: 0n, config: genesis };
    this.epochs = [this.latest];
    this.trustedEpoch = this.latest;
    this.missingId = areBytesEqual(trustedEpochId, genesis.chainId) ? undefined : trustedEpochId;
  }

  /** Whether this candidate ends with the trusted epoch. */
  get hasReachedTrustedEpoch(): boolean {
    const { missingId, latest } = this;
    return missingId !== undefined && [latest.historyId, latest.id].some((id) => areBytesEqual(id, missingId));
  }

  /** Returns a factory of histories that take separate proofs, but verify equal epochs only once. */
  makeCandidateFactory(): () => EpochHistory {
    const certifiedEpochs = new Map<string, Promise<Epoch>>();
    return () => {
      const candidate = new EpochHistory(this.genesis, this.missingId);
      candidate.certifiedEpochs = certifiedEpochs;
      return candidate;
    };
  }

  /** `candidate` ends with the trusted epoch. */
  adoptCandidate(candidate: EpochHistory): void {
    [this.epochs, this.latest, this.missingId] = [candidate.epochs, candidate.latest, undefined];
    this.trustedEpoch = candidate.latest;
  }

  /** Returns the epoch of a block, unless that is from an epoch without a proof yet. */
  findEpoch(height: bigint): Epoch {
    return this.epochs.findLast(({ number, rootHeight }) => rootHeight < height || number === 0) ?? this.latest;
  }

  /** Throws ProofError unless the epoch of `height`, which `certificate` commits, is known and has signed it. */
  async verifyCertificate(certificate: QuorumCertificate, height: bigint): Promise<void> {
    if (this.missingId) {
      const id = bytesToHex(this.missingId);
      throw new ProofError(
        `no epoch proofs lead to trustedEpochId ${id}; an epoch_id needs equal proofs from f + 1 endpoints, a history_id only from one`,
      );
    }
    await this.verifySignatures(this.findEpoch(height), certificate);
  }

  /**
   * Whether the signatures do not suffice, and `linkedHeaders` lacks the certified `header`. They suffice if no signer's
   * key was retired before the trusted epoch, and f + 1 signers still have their keys.
   */
  isUnlinked({ signatures }: QuorumCertificate, header: ExecutionHeader): boolean {
    const epoch = this.findEpoch(header.height);
    if (epoch === this.latest) return false;
    const countSignersIn = (other: Epoch) =>
      signatures.filter(({ signer }) => hasEqualKey(epoch, other, signer)).length;
    const needsLink =
      (epoch.number < this.trustedEpoch.number && countSignersIn(this.trustedEpoch) < signatures.length) ||
      countSignersIn(this.latest) <= getMaxFaultyCount(this.genesis.validators.length);
    return needsLink && !this.linkedHeaders.containsHeader(header);
  }

  /** Returns the height above which every epoch has the latest epoch's keys. */
  findLastRotationHeight(): bigint {
    const hasRotation = (epoch: Epoch) =>
      epoch.config.validators.some((_, index) => !hasEqualKey(epoch, this.epochs[epoch.number - 1] ?? epoch, index));
    return this.epochs.findLast(hasRotation)?.rootHeight ?? 0n;
  }

  /** Ends epoch `number` if that is the latest, or throws ProofError. */
  async addProof(number: number, encodedBlock: Uint8Array, certificate: QuorumCertificate): Promise<void> {
    const epoch = this.latest;
    if (number !== epoch.number) return;
    const id = computeDigest("block", encodedBlock);
    const historyId = computeDigest("epochHistory", epoch.historyId, id);
    const key = bytesToHex(historyId);
    const verifyProof = async (): Promise<Epoch> => {
      await this.verifySignatures(epoch, certificate);
      const header = certificate.data.committedHeader;
      const isClosing = areBytesEqual(encodedBlock.subarray(0, CLOSING_BLOCK_PREFIX.length), CLOSING_BLOCK_PREFIX);
      const block =
        header && areBytesEqual(header.blockId, id) && isClosing && decodeClosingBlock(number, encodedBlock);
      // The epoch's id covers the block, but not the header.
      if (!block || block.height !== header.height || block.height <= epoch.rootHeight) {
        throw new ProofError(`the proof that ends epoch ${number} commits no closing block of that epoch`);
      }
      const config = applyOperations(epoch.config, block.operations);
      return { number: number + 1, id, historyId, rootHeight: block.height, config };
    };
    // Another endpoint can have sent this block with an invalid certificate.
    const check = this.certifiedEpochs.get(key)?.catch(verifyProof) ?? verifyProof();
    this.certifiedEpochs.set(key, check);
    check.catch(() => this.certifiedEpochs.delete(key));
    const nextEpoch = await check;
    // Another download can have added it during the verification.
    if (this.latest === epoch) this.epochs.push((this.latest = nextEpoch));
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

function hasEqualKey(first: Epoch, second: Epoch, index: number): boolean {
  const [firstKey, secondKey] = [first, second].map(({ config }) => config.validators[index]?.publicKey);
  return firstKey !== undefined && secondKey !== undefined && areBytesEqual(firstKey, secondKey);
}

function decodeClosingBlock(
  number: number,
  encodedBlock: Uint8Array,
): { operations: ChangeOperation[]; height: bigint } {
  try {
    const reader = new ByteReader(encodedBlock.subarray(CLOSING_BLOCK_PREFIX.length));
    const { operations } = readValue("EpochEnd", reader).signedChange.change;
    readValue("u32", reader); // The rules version.
    return { operations, height: readValue("u64", reader) };
  } catch (error) {
    throw new ProofError(`the change that ends epoch ${number} needs a newer client`, { cause: error });
  }
}
