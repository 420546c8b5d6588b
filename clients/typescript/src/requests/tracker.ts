import type { BlockStamp } from "../chain/verifier.js";
import { decodeValues } from "../encoding/decoder.js";
import type { CommittedFrame, ErrorCode, RefusedFrame, SkippedFrame } from "../encoding/records.js";
import { Connection } from "../network/connection.js";
import { type Endpoints, RETRY_DELAY_MS } from "../network/endpoints.js";
import type { Session } from "./session.js";
import type { Submission, Version } from "./submission.js";

/** This many of the largest requests fit a node's limit of 1 MiB for a message. */
const REQUESTS_PER_FRAME = 60;
const PERMANENT_REFUSALS: ErrorCode[] = ["malformed", "too_large", "invalid_signature", "unknown_account"];
/** A node can lack a new account or trade key for this long. */
const ACCOUNT_PROPAGATION_MS = 1000;

export function sendVersions(connection: Connection, type: "submit" | "watch", versions: Version[]): void {
  for (let index = 0; index < versions.length; index += REQUESTS_PER_FRAME) {
    const batch = versions.slice(index, index + REQUESTS_PER_FRAME);
    if (type === "watch") connection.sendFrame({ type, requestIds: batch.map(({ id }) => id) });
    else connection.sendFrame({ type, requests: batch.map(({ bytes }) => bytes), sendPendingResults: false });
  }
}

/** Decides the outcomes of a session's requests from proofs, and from the claims of f + 1 endpoints. */
export class OutcomeTracker {
  private readonly polledUrls = new Set<string>();
  private nextPollTimeMs = 0;

  constructor(
    private readonly endpoints: Endpoints,
    private readonly session: Session,
  ) {}

  /** Returns a submission that `frame` decides, if there is any. Throws ProofError for a false proof. */
  async applyCommit(url: string, { finality, pages }: CommittedFrame): Promise<Submission | undefined> {
    const proof = { finality, pages };
    const { receipts, ...block } = await this.endpoints.verifier.verifyReceipts(proof, url);
    let submission;
    for (const { requestId, encodedEvents } of receipts) {
      const version = requestId && this.session.findVersion(requestId);
      if (!version) continue;
      this.session.applyResult(version, { ...block, requestId, events: decodeValues("Event", encodedEvents), proof });
      submission ??= version.submission;
    }
    return submission;
  }

  /** Returns whether the requests must be sent again. */
  applyRefusal(url: string, frame: RefusedFrame): boolean {
    // Another version or a later request has executed, and its receipt decides.
    if (frame.code === "superseded") return false;
    const { confirmationCount, urls } = this.endpoints;
    const versions = frame.requestIds.flatMap((id) => this.session.findVersion(id) ?? []);
    for (const version of versions) {
      const { submission } = version;
      version.isRefused = true;
      submission.lastRefusal = frame;
      if (frame.code === "unknown_account" && Date.now() < submission.startTimeMs + ACCOUNT_PROPAGATION_MS) continue;
      const refusalCount = submission.refusingUrls.add(url).size;
      if (PERMANENT_REFUSALS.includes(frame.code)) submission.permanentlyRefusingUrls.add(url);
      const isPermanent = submission.permanentlyRefusingUrls.size >= confirmationCount;
      if (isPermanent) submission.cancelDeadlineMs = Math.max(...submission.versions.map(({ expiryMs }) => expiryMs));
      if (isPermanent || (submission.payload.hasOrder && refusalCount >= Math.min(confirmationCount, urls.length))) {
        submission.abandonReason ??= `${refusalCount} endpoints refused it`;
      }
    }
    return versions.length > 0;
  }

  /** False if only versions were skipped that are replaced or decided. */
  needsResend({ requestIds }: SkippedFrame): boolean {
    return requestIds.some((id) => {
      const version = this.session.findVersion(id);
      return version !== undefined && version === version.submission.versions.at(-1);
    });
  }

  /** Times requests out, and asks for reports on those that have expired by the local clock. */
  checkExpiries(head: BlockStamp): void {
    const nowMs = Date.now();
    const expired = [];
    for (const submission of this.session.submissions) {
      const versions = submission.listFullVersions();
      const overdueMs = nowMs - (versions.at(-1)?.expiryMs ?? 0);
      if (submission.isSettled) {
        if (!submission.hasPendingCancels(Number(head.timeMs))) this.session.removeSubmission(submission);
      } else if (overdueMs > this.endpoints.settings.outcomeTimeoutMs) {
        submission.reportUnknown(`no evidence within outcomeTimeoutMs; ${this.endpoints.describeFailures()}`);
      } else if (overdueMs > 0) {
        expired.push(...versions);
      }
    }
    if (expired.length === 0 || nowMs < this.nextPollTimeMs) return;
    this.nextPollTimeMs = nowMs + RETRY_DELAY_MS;
    for (const url of this.endpoints.urls.slice(0, 2 * this.endpoints.confirmationCount - 1)) {
      if (!this.polledUrls.has(url)) void this.pollEndpoint(url, expired);
    }
  }

  private async pollEndpoint(url: string, versions: Version[]): Promise<void> {
    const deadlineMs = performance.now() + this.endpoints.settings.failoverTimeoutMs;
    let connection;
    this.polledUrls.add(url);
    try {
      connection = new Connection(url, this.endpoints.signal);
      sendVersions(connection, "watch", versions);
      while (performance.now() < deadlineMs) {
        const frame = await connection.readFrame(deadlineMs - performance.now());
        if (frame.type === "committed") await this.applyCommit(url, frame);
        if (frame.type === "expired") frame.requestIds.forEach((id) => this.applyExpiry(url, id));
      }
    } catch {
      // Every poll ends with a timeout at the latest. `checkExpiries` repeats it while a request is undecided.
    } finally {
      connection?.close();
      this.polledUrls.delete(url);
    }
  }

  private applyExpiry(url: string, requestId: Uint8Array): void {
    const version = this.session.findVersion(requestId);
    if (!version) return;
    const { confirmationCount, verifier } = this.endpoints;
    const { submission } = version;
    version.expiryReporters.add(url);
    // A request of only cancels gets further versions until its deadline.
    if (submission.payload.isCancelOnly && submission.hasPendingCancels(Number(verifier.head.timeMs))) return;
    if (submission.listFullVersions().every(({ expiryReporters }) => expiryReporters.size >= confirmationCount)) {
      submission.reportFailure("it expired");
    }
  }
}
