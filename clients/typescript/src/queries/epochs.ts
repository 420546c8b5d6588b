import type { EpochHistory } from "../chain/epochs.js";
import type { PageRequest } from "../chain/linked-headers.js";
import { areBytesEqual, bytesToHex } from "../encoding/bytes.js";
import { encodeValue } from "../encoding/encoder.js";
import type { Parsed, Shape } from "../encoding/json.js";
import { ProofError, UnavailableError } from "../errors.js";
import { createChildController, waitForDelay } from "../network/abort.js";
import type { Endpoints } from "../network/endpoints.js";
import { fetchJson, formatUrl, RefusalError } from "../network/http.js";

const SINGLE_HEADER_CONCURRENCY = 16;
const PAGE_SHAPE = { epoch: "u32", proofs: [{ certificate: "QuorumCertificate" }], encodedBlocks: "bytes[]" } as const;

/**
 * Downloads epoch proofs, and the headers that link a certificate of retired keys to the current ones. Each endpoint has
 * its own download, so a silent one delays only its own answers.
 */
export class EpochDownloader {
  private readonly history: EpochHistory;
  private readonly downloads = new Map<string, Promise<void>>();
  private trustedDownload: Promise<void> | undefined;

  constructor(private readonly endpoints: Endpoints) {
    this.history = endpoints.verifier.epochs;
  }

  /** Adds every epoch that the endpoint has reached. A long download continues after this call's timeout. */
  downloadEpochs(url: string): Promise<void> {
    return this.limitWait("the certificate is from no known epoch, and the epoch proofs are late", async () => {
      if (this.history.missingId)
        await (this.trustedDownload ??= this.downloadTrustedEpochs().finally(() => (this.trustedDownload = undefined)));
      if (!this.history.missingId) await this.joinDownload(url);
    });
  }

  /** Follows the headers down to `height`. After a timeout, the next call resumes at the last page. */
  downloadHeaders(url: string, height: bigint): Promise<void> {
    const { linkedHeaders } = this.history;
    return this.limitWait(`the headers that link height ${height} to the current keys are late`, async (signal) => {
      while (!signal.aborted) {
        const request = linkedHeaders.findNextPage(height);
        if (!request) {
          await this.addCheckpoint(url);
          continue;
        }
        if (linkedHeaders.addPage(request, await this.fetchHeaderPage(url, request), height)) return;
      }
    });
  }

  /** A node of release 0.5.0 serves only the header at or below a single height. */
  private async fetchHeaderPage(url: string, { height, headerCount }: PageRequest): Promise<Uint8Array[]> {
    try {
      const pageUrl = formatUrl(url, `/v1/blocks/${height}/headers`, { limit: headerCount });
      return (await this.fetchPage({ encodedHeaders: "bytes[]" } as const, pageUrl)).encodedHeaders;
    } catch (error) {
      if (!(error instanceof RefusalError && error.code === "not_found")) throw error;
    }
    const fetches = Array.from({ length: Math.min(SINGLE_HEADER_CONCURRENCY, Number(height) + 1) }, (_, index) =>
      this.fetchPage({ header: "ExecutionHeader" } as const, `${url}/v1/blocks/${height - BigInt(index)}`),
    );
    const encodedHeaders = new Map<bigint, Uint8Array>();
    for (const result of await Promise.allSettled(fetches)) {
      if (result.status === "rejected") {
        if (encodedHeaders.size === 0) throw result.reason;
        break;
      }
      encodedHeaders.set(result.value.header.height, encodeValue("ExecutionHeader", result.value.header));
    }
    return [...encodedHeaders.values()];
  }

  /** The signal of `download` is aborted when the wait ends. */
  private async limitWait(message: string, download: (signal: AbortSignal) => Promise<void>): Promise<void> {
    const controller = createChildController(this.endpoints.signal);
    const timeout = waitForDelay(this.endpoints.settings.failoverTimeoutMs, controller.signal).then(() => {
      throw new UnavailableError(message);
    });
    await Promise.race([download(controller.signal), timeout]).finally(() => controller.abort());
  }

  /** Adds a header above the last rotation of a key, which only current keys can certify. */
  private async addCheckpoint(url: string): Promise<void> {
    const height = this.history.findLastRotationHeight() + 1n;
    const proofUrl = formatUrl(url, `/v1/blocks/${height}/finality`, { or_next: true, min_height: height });
    const { certificate } = await this.fetchPage({ certificate: "QuorumCertificate" } as const, proofUrl);
    const header = certificate.data.committedHeader;
    if (!header || header.height < height || this.history.isUnlinked(certificate, header))
      throw new ProofError(`it has a certificate of retired keys, but none of height ${height}`);
    await this.history.verifyCertificate(certificate, header.height);
    this.history.linkedHeaders.addCheckpoint(header);
  }

  /**
   * Retired keys can sign another sequence of epochs, also one that ends with the true closing block. So each endpoint's
   * sequence is kept apart. A history id selects one. An epoch id needs f + 1 equal ones.
   */
  private async downloadTrustedEpochs(): Promise<void> {
    const { urls, confirmationCount, settings, signal } = this.endpoints;
    const controller = createChildController(signal);
    const timer = setTimeout(() => controller.abort(), settings.queryTimeoutMs);
    const makeCandidate = this.history.makeCandidateFactory();
    const endpointCounts = new Map<string, number>();
    const downloadCandidate = async (url: string) => {
      const candidate = makeCandidate();
      await this.addPages(url, candidate, controller.signal, settings.failoverTimeoutMs);
      const { missingId } = this.history;
      if (!missingId || !candidate.hasReachedTrustedEpoch) return;
      const { historyId } = candidate.latest;
      const endpointCount = (endpointCounts.get(bytesToHex(historyId)) ?? 0) + 1;
      endpointCounts.set(bytesToHex(historyId), endpointCount);
      if (endpointCount < confirmationCount && !areBytesEqual(historyId, missingId)) return;
      this.history.adoptCandidate(candidate);
      controller.abort();
    };
    await Promise.allSettled(urls.map(downloadCandidate));
    clearTimeout(timer);
    controller.abort();
  }

  private async joinDownload(url: string): Promise<void> {
    // A download in progress can have got its answer before the epoch that the caller needs.
    await this.downloads.get(url);
    const download =
      this.downloads.get(url) ?? this.addPages(url, this.history).finally(() => this.downloads.delete(url));
    this.downloads.set(url, download);
    await download;
  }

  /** A candidate's download ends at the trusted epoch. */
  private async addPages(url: string, history: EpochHistory, signal?: AbortSignal, timeoutMs?: number): Promise<void> {
    for (;;) {
      const firstNumber = history.latest.number;
      const page = await this.fetchPage(
        PAGE_SHAPE,
        formatUrl(url, "/v1/epochs", { from: firstNumber }),
        signal,
        timeoutMs,
      );
      if (page.epoch <= firstNumber) return;
      if (page.proofs.length === 0)
        throw new ProofError(`it reports epoch ${page.epoch} without the proof that ends epoch ${firstNumber}`);
      for (const [index, { certificate }] of page.proofs.entries()) {
        await history.addProof(firstNumber + index, page.encodedBlocks[index] ?? new Uint8Array(), certificate);
        if (history.hasReachedTrustedEpoch) return;
        signal?.throwIfAborted();
      }
      if (page.epoch <= history.latest.number) return;
    }
  }

  private async fetchPage<S extends Shape>(
    shape: S,
    url: string,
    signal?: AbortSignal,
    timeoutMs = this.endpoints.settings.queryTimeoutMs,
  ): Promise<Parsed<S>> {
    const controller = createChildController(this.endpoints.signal, signal);
    const timer = setTimeout(() => controller.abort(new UnavailableError(`timeout of ${url}`)), timeoutMs);
    try {
      return await fetchJson(shape, url, controller.signal);
    } finally {
      clearTimeout(timer);
      controller.abort();
    }
  }
}
