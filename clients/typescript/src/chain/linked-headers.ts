/** The headers that a hash chain links to a header that current validator keys have certified. */

import { areBytesEqual, bytesToHex } from "../encoding/bytes.js";
import { decodeValue } from "../encoding/decoder.js";
import { encodeValue } from "../encoding/encoder.js";
import type { ExecutionHeader } from "../encoding/records.js";
import { ProofError } from "../errors.js";
import { computeDigest } from "./digests.js";

const MIN_PAGE_LENGTH = 64;
const MAX_PAGE_LENGTH = 4096;
const MAX_CACHED_HEADERS = 8 * MAX_PAGE_LENGTH;
const DIGEST_BYTES = 32;

/** Asks for the last header up to `height`, whose hash is `headerHash`, and its predecessors. */
export interface PageRequest {
  height: bigint;
  headerHash: Uint8Array;
  headerCount: number;
}

export function hashHeader(header: ExecutionHeader): Uint8Array {
  return computeDigest("header", encodeValue("ExecutionHeader", header));
}

/** The chain is followed downwards in pages. Each page leaves a checkpoint, at which any endpoint resumes. */
export class LinkedHeaders {
  /** By ascending height. */
  private readonly checkpoints: { height: bigint; headerHash: Uint8Array }[] = [];
  /** Of the pages that were short or reached their height, oldest first. */
  private readonly hashes = new Set<string>();

  containsHeader(header: ExecutionHeader): boolean {
    return this.hashes.has(bytesToHex(hashHeader(header)));
  }

  /** `header` is known to be committed. */
  addCheckpoint(header: ExecutionHeader): void {
    this.insertCheckpoint(header.height, hashHeader(header));
  }

  /** Drops the next checkpoint if one page spans its neighbors, so that short pages do not multiply them. */
  private insertCheckpoint(height: bigint, headerHash: Uint8Array): void {
    const index = this.checkpoints.findLastIndex((entry) => entry.height < height) + 1;
    if (this.checkpoints[index]?.height !== height) this.checkpoints.splice(index, 0, { height, headerHash });
    const upperHeight = this.checkpoints[index + 2]?.height;
    if (upperHeight !== undefined && upperHeight - height < MAX_PAGE_LENGTH) this.checkpoints.splice(index + 1, 1);
  }

  /** Returns the next page on the way to `height`, or null without a checkpoint at or above that. */
  findNextPage(height: bigint): PageRequest | null {
    const checkpoint = this.checkpoints.find((entry) => entry.height >= height);
    if (!checkpoint) return null;
    // Twice the distance also covers the next heights of a reader that moves downwards.
    const headerCount = Math.min(Math.max(2 * Number(checkpoint.height - height), MIN_PAGE_LENGTH), MAX_PAGE_LENGTH);
    return { ...checkpoint, headerCount };
  }

  /** Returns whether the descending headers reach `height`, which decides it. Throws ProofError for false ones. */
  addPage(request: PageRequest, encodedHeaders: Uint8Array[], height: bigint): boolean {
    const hashes = encodedHeaders.map((header, index) => {
      const hash = computeDigest("header", header);
      // A header ends with its previousHeaderHash.
      if (areBytesEqual(hash, encodedHeaders[index - 1]?.subarray(-DIGEST_BYTES) ?? request.headerHash)) return hash;
      throw new ProofError(`the headers do not link to height ${request.height}`);
    });
    const lowestHeader = decodeValue("ExecutionHeader", encodedHeaders.at(-1) ?? new Uint8Array());
    const isReached = lowestHeader.height <= height;
    if (hashes.length > request.headerCount) {
      throw new ProofError(
        `expected ${request.headerCount} headers from height ${request.height}, got ${hashes.length}`,
      );
    }
    if (lowestHeader.height > 0n)
      this.insertCheckpoint(lowestHeader.height - 1n, lowestHeader.previousHeaderHash.slice());
    if (!isReached && hashes.length === MAX_PAGE_LENGTH) return false;
    for (const key of this.hashes) {
      if (this.hashes.size + hashes.length <= MAX_CACHED_HEADERS) break;
      this.hashes.delete(key);
    }
    for (const hash of hashes) this.hashes.add(bytesToHex(hash));
    return isReached;
  }
}
