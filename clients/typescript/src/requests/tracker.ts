import type { BlockStamp } from "../chain/verifier.js";
import { decodeValues } from "../encoding/decoder.js";
import type { CommittedFrame, ErrorCode, RefusedFrame } from "../encoding/records.js";
import { type Endpoints, RETRY_DELAY_MS } from "../network/endpoints.js";
import type { ConnectionPool } from "./connections.js";
import type { Session } from "./session.js";
import type { Version } from "./submission.js";

const PERMANENT_REFUSALS: ErrorCode[] = ["malformed", "too_large", "invalid_signature", "unknown_account"];
/** A node can lack a new account or trade key for this long. */
const ACCOUNT_PROPAGATION_MS = 1000;
/** For this long after an expiry, f + 1 endpoints are asked for their reports. Then 2f + 1 are. */
const NARROW_POLL_MS = 1000;

/** Decides the outcomes of a session's requests from proofs, and from the claims of f + 1 endpoints. */
export class OutcomeTracker {
  private nextPollTimeMs = 0;

  constructor(
    private readonly endpoints: Endpoints,
    private readonly session: Session,
  ) {}

  /** Returns a version that `frame` proves, if there is any. Throws ProofError for a false proof. */
  async applyCommit(url: string, { finality, pages }: CommittedFrame): Promise<Version | undefined> {
    const proof = { finality, pages };
    const { receipts, ...block } = await this.endpoints.verifier.verifyReceipts(proof, url);
    let executed;
    for (const { requestId, encodedEvents } of receipts) {
      const version = requestId && this.session.findVersion(requestId);
      if (!version) continue;
      this.session.applyResult(version, { ...block, requestId, events: decodeValues("Event", encodedEvents), proof });
      executed ??= version;
    }
    return executed;
  }

  /** Returns the refused versions. */
  applyRefusal(url: string, frame: RefusedFrame): Version[] {
    const { confirmationCount, urls } = this.endpoints;
    const versions = this.session.findVersions(frame.requestIds);
    for (const { submission } of versions) {
      submission.lastRefusal = frame;
      if (frame.code === "unknown_account" && Date.now() < submission.startTimeMs + ACCOUNT_PROPAGATION_MS) continue;
      const refusalCount = submission.refusingUrls.add(url).size;
      if (PERMANENT_REFUSALS.includes(frame.code)) submission.permanentlyRefusingUrls.add(url);
      const isPermanent = submission.permanentlyRefusingUrls.size >= confirmationCount;
      if (isPermanent) submission.cancelDeadlineMs = Math.max(...submission.versions.map(({ expiryMs }) => expiryMs));
      const { cancels, hasOrder, isCancelOnly } = submission.payload;
      // A nearly full disk lasts, and admits the cancels alone.
      const withholdsCancels = frame.code === "disk_full" && cancels.length > 0 && !isCancelOnly;
      if (isPermanent || ((hasOrder || withholdsCancels) && refusalCount >= Math.min(confirmationCount, urls.length))) {
        submission.abandonReason ??= `${refusalCount} endpoints refused it`;
      }
    }
    return versions;
  }

  /** Times requests out, and asks for reports on those that have expired by the local clock. */
  checkExpiries(head: BlockStamp, pool: ConnectionPool): void {
    const nowMs = Date.now();
    const expired = [];
    let maxOverdueMs = 0;
    for (const submission of this.session.submissions) {
      const versions = submission.listFullVersions();
      const overdueMs = nowMs - (versions.at(-1)?.expiryMs ?? 0);
      if (submission.isSettled) {
        if (!submission.hasPendingCancels(Number(head.timeMs))) this.session.removeSubmission(submission);
      } else if (overdueMs > this.endpoints.settings.outcomeTimeoutMs) {
        submission.reportUnknown(`no evidence within outcomeTimeoutMs; ${this.endpoints.describeFailures()}`);
      } else if (overdueMs > 0) {
        expired.push(...versions);
        maxOverdueMs = Math.max(maxOverdueMs, overdueMs);
      }
    }
    if (expired.length === 0 || nowMs < this.nextPollTimeMs) return;
    this.nextPollTimeMs = nowMs + RETRY_DELAY_MS;
    const { confirmationCount, settings } = this.endpoints;
    const count = maxOverdueMs < NARROW_POLL_MS ? confirmationCount : 2 * confirmationCount - 1;
    for (const connection of pool.openConnections(pool.listConnectedFirst(), count)) {
      const unreported = expired.filter(({ expiryReporters }) => !expiryReporters.has(connection.url));
      connection.watchVersions(unreported, settings.failoverTimeoutMs);
    }
  }

  applyExpiry(url: string, version: Version): void {
    const { confirmationCount, verifier } = this.endpoints;
    const { submission } = version;
    version.expiryReporters.add(url);
    // A request of only cancels gets further versions until its deadline.
    if (submission.cancels === submission.payload.actions && submission.hasPendingCancels(Number(verifier.head.timeMs)))
      return;
    if (submission.listFullVersions().every(({ expiryReporters }) => expiryReporters.size >= confirmationCount)) {
      submission.reportFailure("it expired");
    }
  }
}
