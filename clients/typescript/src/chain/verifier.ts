/** Verifies that headers and result pages belong to committed blocks (docs/encoding.md). */

import { areBytesEqual } from "../encoding/bytes.js";
import { decodeValues } from "../encoding/decoder.js";
import type {
  Event,
  EventProof,
  ExecutionHeader,
  FinalityProof,
  PageProof,
  QuorumCertificate,
  Receipt,
  ResultPages,
} from "../encoding/records.js";
import { ProofError } from "../errors.js";
import { computeDigest } from "./digests.js";
import { EpochHistory } from "./epochs.js";
import type { Genesis } from "./genesis.js";
import { hashHeader } from "./linked-headers.js";

const DIGEST_BYTES = 32;

/** The committed block at which a statement holds. */
export interface BlockStamp {
  height: bigint;
  timeMs: bigint;
}

export interface BlockEvents<E = Event> extends BlockStamp {
  events: E[];
}

/** Each method throws ProofError for a false proof. `url` is the endpoint that sent it, which must prove its epoch. */
export class ProofVerifier {
  /** The highest block that any proof has shown. */
  head: BlockStamp = { height: 0n, timeMs: 0n };
  readonly epochs: EpochHistory;
  /** Adds the epochs of the endpoint `url` to `epochs`. */
  downloadEpochs: ((url: string) => Promise<void>) | undefined;
  /** Adds the endpoint's headers down to `height` to `epochs.linkedHeaders`. */
  downloadHeaders: ((url: string, height: bigint) => Promise<void>) | undefined;

  constructor(
    readonly genesis: Genesis,
    trustedEpochId?: Uint8Array,
  ) {
    this.epochs = new EpochHistory(genesis, trustedEpochId);
  }

  async verifyFinality(proof: FinalityProof, url?: string): Promise<ExecutionHeader> {
    let header = proof.certificate.data.committedHeader;
    if (!header) throw new ProofError("the certificate has no committedHeader");
    await this.verifyCertificate(proof.certificate, header.height, url);
    if (url !== undefined && this.epochs.isUnlinked(proof.certificate, header))
      await this.downloadHeaders?.(url, header.height);
    if (this.epochs.isUnlinked(proof.certificate, header)) {
      const { number } = this.epochs.latest;
      throw new ProofError(
        `a retired key has signed height ${header.height}, and no headers link that to epoch ${number}`,
      );
    }
    for (const ancestor of proof.headers.toReversed()) {
      if (!areBytesEqual(hashHeader(ancestor), header.previousHeaderHash)) {
        throw new ProofError(`the header of height ${ancestor.height} does not precede height ${header.height}`);
      }
      header = ancestor;
    }
    if (header.height > this.head.height) this.head = { height: header.height, timeMs: header.timeMs };
    return header;
  }

  async verifyReceipts(proof: EventProof, url?: string): Promise<BlockStamp & { receipts: Receipt[] }> {
    const header = await this.verifyFinality(proof.finality, url);
    for (const page of proof.pages) verifyPage(header, page);
    // The order and the repetition of pages are not proven.
    const pages = [...new Map(proof.pages.map(({ pageIndex, page }) => [pageIndex, page]))];
    const receipts = pages
      .sort(([first], [second]) => first - second)
      .flatMap(([, page]) => decodeValues("Receipt", page));
    return { height: header.height, timeMs: header.timeMs, receipts };
  }

  async verifyEvents(proof: EventProof, url?: string): Promise<BlockEvents> {
    const { receipts, ...block } = await this.verifyReceipts(proof, url);
    return { ...block, events: receipts.flatMap((receipt) => decodeValues("Event", receipt.encodedEvents)) };
  }

  /** Returns all receipts of the block with the proven `header`. */
  verifyResults(header: ExecutionHeader, { bytes, pageEndOffsets }: ResultPages): Receipt[] {
    const pages = pageEndOffsets.map((end, index) => bytes.subarray(pageEndOffsets[index - 1] ?? 0, end));
    if (pages.length !== header.resultPageCount || !areBytesEqual(computeResultsRoot(pages), header.resultsRoot)) {
      throw new ProofError(`the pages do not match the resultsRoot of height ${header.height}`);
    }
    return pages.flatMap((page) => decodeValues("Receipt", page));
  }

  private async verifyCertificate(
    certificate: QuorumCertificate,
    height: bigint,
    url: string | undefined,
  ): Promise<void> {
    const { latest } = this.epochs;
    try {
      await this.epochs.verifyCertificate(certificate, height);
    } catch (error) {
      // Only a later epoch can make the certificate valid.
      if (url === undefined || !this.downloadEpochs) throw error;
      await this.downloadEpochs(url);
      if (this.epochs.latest === latest) throw error;
      await this.epochs.verifyCertificate(certificate, height);
    }
  }
}

function computeResultsRoot(pages: Uint8Array[]): Uint8Array {
  let level = pages.map((page) => computeDigest("leaf", page));
  while (level.length > 1) {
    level = level.flatMap((left, index, nodes) => {
      const right = nodes[index + 1];
      return index % 2 === 1 ? [] : [right ? computeDigest("node", left, right) : left];
    });
  }
  return level[0] ?? new Uint8Array(DIGEST_BYTES);
}

function verifyPage(header: ExecutionHeader, { pageIndex, page, path }: PageProof): void {
  let node = computeDigest("leaf", page);
  let siblingCount = 0;
  for (let index = pageIndex, count = header.resultPageCount; count > 1; index >>>= 1, count = Math.ceil(count / 2)) {
    if (index % 2 === 0 && index + 1 >= count) continue;
    const sibling = path[siblingCount++];
    if (!sibling) throw new ProofError(`the path of page ${pageIndex} is too short`);
    node = index % 2 === 0 ? computeDigest("node", node, sibling) : computeDigest("node", sibling, node);
  }
  if (pageIndex >= header.resultPageCount || siblingCount < path.length || !areBytesEqual(node, header.resultsRoot)) {
    throw new ProofError(`page ${pageIndex} does not match the resultsRoot of height ${header.height}`);
  }
}
