import type { EpochHistory } from "../chain/epochs.js";
import { ProofError, UnavailableError } from "../errors.js";
import { createChildController, waitForDelay } from "../network/abort.js";
import { fetchJson, formatUrl } from "../network/http.js";
import type { Settings } from "../settings.js";

const PAGE_SHAPE = { epoch: "u32", proofs: [{ certificate: "QuorumCertificate" }], encodedBlocks: "bytes[]" } as const;

/** Downloads epoch proofs. Each endpoint has its own download, so a silent one delays only its own answers. */
export class EpochDownloader {
  private readonly downloads = new Map<string, Promise<void>>();

  constructor(
    private readonly history: EpochHistory,
    private readonly settings: Settings,
    private readonly signal: AbortSignal,
  ) {}

  /** Adds every epoch that the endpoint has reached. A long download continues after this call's timeout. */
  async downloadEpochs(url: string): Promise<void> {
    const controller = createChildController(this.signal);
    const timeout = waitForDelay(this.settings.failoverTimeoutMs, controller.signal).then(() => {
      throw new UnavailableError("the certificate is from no known epoch, and the epoch proofs are late");
    });
    await Promise.race([this.joinDownload(url), timeout]).finally(() => controller.abort());
  }

  private async joinDownload(url: string): Promise<void> {
    // A download in progress can have got its answer before the epoch that the caller needs.
    await this.downloads.get(url);
    const download = this.downloads.get(url) ?? this.addPages(url).finally(() => this.downloads.delete(url));
    this.downloads.set(url, download);
    await download;
  }

  private async addPages(url: string): Promise<void> {
    for (;;) {
      const firstNumber = this.history.latest.number;
      const page = await this.fetchPage(url, firstNumber);
      if (page.epoch <= firstNumber) return;
      if (page.proofs.length === 0)
        throw new ProofError(`it reports epoch ${page.epoch} without the proof that ends epoch ${firstNumber}`);
      for (const [index, { certificate }] of page.proofs.entries()) {
        await this.history.addProof(firstNumber + index, page.encodedBlocks[index] ?? new Uint8Array(), certificate);
      }
      if (page.epoch <= this.history.latest.number) return;
    }
  }

  private async fetchPage(url: string, firstNumber: number) {
    const controller = createChildController(this.signal);
    const timer = setTimeout(
      () => controller.abort(new UnavailableError("timeout of the epoch proofs")),
      this.settings.queryTimeoutMs,
    );
    try {
      return await fetchJson(PAGE_SHAPE, formatUrl(url, "/v1/epochs", { from: firstNumber }), controller.signal);
    } finally {
      clearTimeout(timer);
      controller.abort();
    }
  }
}
