import type { ServerFrame } from "../encoding/records.js";
import { UnavailableError } from "../errors.js";
import { type Endpoints, RETRY_DELAY_MS } from "../network/endpoints.js";
import { RefusalError } from "../network/http.js";
import { ConnectionPool, type RequestConnection } from "./connections.js";
import type { Clock, Session } from "./session.js";
import type { Submission, Version } from "./submission.js";
import { OutcomeTracker } from "./tracker.js";

const MIN_RESULT_TIMEOUT_MS = 300;
const RESULT_TIMEOUT_PER_LATENCY = 3;
const LATENCY_SAMPLE_WEIGHT = 0.25;
/** A request goes without a delay to this many endpoints that decline it, or to f + 1 if those are more. */
const MIN_IMMEDIATE_RETRY_COUNT = 4;
/** The delay of its further retries doubles between these limits. */
const MIN_RETRY_DELAY_MS = 20;
const MAX_RETRY_DELAY_MS = 1000;
/** Overdue cancels go to this many further endpoints at once, and then to f + 1. */
const INITIAL_FAN_OUT = 4;
/** A resend visits every undecided request, so the next one waits for this multiple of its duration. */
const RESEND_PAUSE_FACTOR = 3;

export interface SenderHandlers {
  /** The sender has a connection, and has sent the session's requests to it. */
  onTarget(): void;
  /** A node has refused a cancel as `rate_limited`. */
  onStalledCancel(): void;
}

/** Sends a session's requests to one endpoint after another. Any order, loss or duplication is safe. */
export class Sender {
  readonly pool: ConnectionPool;
  private readonly tracker: OutcomeTracker;
  private retry: { timeMs: number; timer: ReturnType<typeof setTimeout> } | undefined;
  private minRetryTimeMs = 0;
  /** When the search for a target began, if one is in progress. */
  private searchTimeMs: number | undefined;
  /** Since the last result, as are the next two. */
  private moveCount = 0;
  private timeoutCount = 0;
  private broadcastCount = 0;
  private broadcastTimeMs = 0;
  private latencyMs = MIN_RESULT_TIMEOUT_MS;
  private lastResultTimeMs = 0;

  constructor(
    private readonly endpoints: Endpoints,
    private readonly session: Session,
    private readonly handlers: SenderHandlers,
  ) {
    this.pool = new ConnectionPool(endpoints, {
      onFrame: (connection, frame) => this.handleFrame(connection, frame),
      onReady: () => this.continueSearch(),
      onClose: (connection) => this.handleClose(connection),
    });
    this.tracker = new OutcomeTracker(endpoints, session);
  }

  private get resultTimeoutMs(): number {
    return Math.max(MIN_RESULT_TIMEOUT_MS, RESULT_TIMEOUT_PER_LATENCY * this.latencyMs);
  }

  readClock(): Clock {
    return { localTimeMs: Date.now(), blockTimeMs: Number(this.endpoints.verifier.head.timeMs) };
  }

  /** Starts or continues the search for a target, unless there is one among `endpoints.urls`. */
  requireTarget(): void {
    if (this.pool.target && !this.endpoints.urls.includes(this.pool.target.url)) this.pool.target = undefined;
    if (!this.pool.target) this.searchTimeMs ??= performance.now();
    this.continueSearch();
  }

  /** Ends the search for a target, and the retries. */
  stopSending(): void {
    this.pool.laggingUrls = [];
    this.searchTimeMs = undefined;
    this.clearRetry();
  }

  /** Requires a target. */
  submitVersions(versions: Version[]): void {
    this.pool.target?.submitVersions(versions);
    const nowMs = Date.now();
    for (const version of versions) {
      version.submission.sendTimeMs = nowMs;
      version.firstSendTimeMs ??= nowMs;
    }
  }

  /** Sends the target what it lacks. A version that two other endpoints hold gets no further copy. */
  resendRequests(): void {
    const { target } = this.pool;
    if (!target) return;
    const startTimeMs = Date.now();
    const versions = this.session.renewVersions(this.readClock());
    const current = new Set(versions);
    const submissions = [...this.session.submissions];
    // An endpoint reports the execution of any other version only if it is asked.
    const earlier = submissions.flatMap((submission) => submission.versions.filter((entry) => !current.has(entry)));
    target.watchVersions(earlier, this.endpoints.settings.failoverTimeoutMs);
    for (const submission of submissions) {
      if (!submission.versions.at(-1)?.holderUrls.size) submission.sendTimeMs = startTimeMs;
    }
    this.submitVersions(versions.filter(({ holderUrls }) => holderUrls.size < 2 && !holderUrls.has(target.url)));
    this.minRetryTimeMs = Date.now() + RESEND_PAUSE_FACTOR * (Date.now() - startTimeMs);
  }

  checkTimeouts(): void {
    const nowMs = Date.now();
    this.requireTarget();
    this.tracker.checkExpiries(this.endpoints.verifier.head, this.pool);
    const submissions = [...this.session.submissions];
    if (this.pool.target && submissions.some((submission) => this.isOverdue(submission, nowMs))) {
      this.timeoutCount++;
      for (const { versions } of submissions) versions.at(-1)?.holderUrls.clear();
      this.moveRequests(new UnavailableError("timeout of a request's result"));
    }
    if (nowMs >= this.broadcastTimeMs) this.broadcastOverdueCancels(submissions, nowMs);
  }

  /** Results of other requests extend the timeout, so that a burst is not sent twice. */
  private isOverdue({ sendTimeMs, versions }: Submission, nowMs: number): boolean {
    if (this.retry && !versions.at(-1)?.holderUrls.size) return false;
    const deadlineMs = Math.max(sendTimeMs, this.lastResultTimeMs) + this.resultTimeoutMs * 2 ** this.timeoutCount;
    return nowMs > Math.min(deadlineMs, sendTimeMs + this.endpoints.settings.failoverTimeoutMs);
  }

  /** One of f + 1 endpoints is correct, however the others delay the attempts. */
  private broadcastOverdueCancels(submissions: Submission[], nowMs: number): void {
    const { confirmationCount, settings, urls } = this.endpoints;
    const timeoutMs = Math.min(this.resultTimeoutMs, settings.failoverTimeoutMs);
    const hasProgress = nowMs < this.lastResultTimeMs + timeoutMs;
    const maxStartTimeMs = nowMs - (hasProgress ? settings.failoverTimeoutMs : timeoutMs);
    const versions = submissions.flatMap(({ startTimeMs, current }) =>
      current && startTimeMs <= maxStartTimeMs ? [current] : [],
    );
    const count = 1 + versions.findLastIndex((version) => version.submission.isCancelOrNoOp(version));
    if (count === 0) return;
    const fanOut = ++this.broadcastCount > 1 ? confirmationCount : Math.min(INITIAL_FAN_OUT, confirmationCount);
    const otherUrls = urls.filter((url) => url !== this.pool.target?.url);
    for (const connection of this.pool.openConnections(otherUrls, fanOut))
      connection.submitVersions(versions.slice(0, count).filter(({ holderUrls }) => !holderUrls.has(connection.url)));
    this.broadcastTimeMs = nowMs + Math.min(timeoutMs * this.broadcastCount, MAX_RETRY_DELAY_MS);
  }

  /** Each move, and each RETRY_DELAY_MS of a search, doubles the connections that open concurrently. */
  private continueSearch(): void {
    if (this.searchTimeMs === undefined) return;
    const { confirmationCount, urls } = this.endpoints;
    const initialCount = Math.min(2 ** this.moveCount, Math.max(1, confirmationCount - this.moveCount));
    const count = initialCount * 2 ** Math.floor((performance.now() - this.searchTimeMs) / RETRY_DELAY_MS);
    this.pool.target = this.pool.openConnections(urls, count).find((connection) => this.pool.isUsable(connection));
    if (!this.pool.target) return;
    this.searchTimeMs = undefined;
    this.resendRequests();
    this.handlers.onTarget();
  }

  /** The connection stays open, because its node can still report a result. */
  private moveRequests(cause: Error): void {
    this.clearRetry();
    if (this.pool.target) this.endpoints.recordFailure(this.pool.target.url, cause);
    this.pool.target = undefined;
    this.moveCount++;
    this.requireTarget();
  }

  private clearRetry(): void {
    clearTimeout(this.retry?.timer);
    this.retry = undefined;
  }

  private handleClose(connection: RequestConnection): void {
    for (const { versions } of this.session.submissions) versions.at(-1)?.holderUrls.delete(connection.url);
    if (connection === this.pool.target) this.pool.target = undefined;
    if (this.session.submissions.size > 0) this.requireTarget();
    else this.continueSearch();
  }

  private async handleFrame(connection: RequestConnection, frame: ServerFrame): Promise<void> {
    const { url } = connection;
    if (frame.type === "committed") {
      const version = await this.tracker.applyCommit(url, frame);
      if (version) this.recordResult(connection, version);
    } else if (frame.type === "refused") {
      // Another version or a later request has executed, and its receipt decides.
      if (frame.code === "superseded") return;
      const versions = this.tracker.applyRefusal(url, frame);
      this.scheduleRetry(url, versions, new RefusalError(frame.code, frame.message), frame.retryAfterMs);
      for (const version of versions) version.isRefused = version.holderUrls.size === 0;
      if (frame.code === "rate_limited" && versions.some(({ submission }) => submission.cancels.length > 0))
        this.handlers.onStalledCancel();
    } else if (frame.type === "skipped" || frame.type === "expired") {
      const versions = this.session.findVersions(frame.requestIds);
      if (frame.type === "expired") for (const version of versions) this.tracker.applyExpiry(url, version);
      this.scheduleRetry(url, versions, new UnavailableError(`the node reports a request as ${frame.type}`), 0);
    }
  }

  private recordResult(connection: RequestConnection, { submission, holderUrls, firstSendTimeMs }: Version): void {
    const isBetterTarget = this.timeoutCount > 0 && connection !== this.pool.target && holderUrls.has(connection.url);
    this.moveCount = this.timeoutCount = this.broadcastCount = 0;
    this.lastResultTimeMs = Date.now();
    // A sample from the latest resend would stay below the timeout. The cap limits the effect of an outage.
    const sampleMs = Date.now() - (firstSendTimeMs ?? submission.sendTimeMs);
    const { failoverTimeoutMs } = this.endpoints.settings;
    this.latencyMs += LATENCY_SAMPLE_WEIGHT * (Math.min(sampleMs, failoverTimeoutMs) - this.latencyMs);
    if (!isBetterTarget) return;
    this.pool.target = connection;
    this.searchTimeMs = undefined;
    this.resendRequests();
    this.handlers.onTarget();
  }

  /** The endpoint `url` has declined `versions`. */
  private scheduleRetry(url: string, versions: Version[], cause: Error, retryAfterMs: number): void {
    const { confirmationCount, urls } = this.endpoints;
    const maxImmediateCount = Math.min(urls.length, Math.max(MIN_IMMEDIATE_RETRY_COUNT, confirmationCount));
    let delayMs = Infinity;
    for (const version of versions) {
      const { submission, holderUrls } = version;
      if (!holderUrls.delete(url) || version !== submission.current) continue;
      if (holderUrls.size === 0) version.firstSendTimeMs = undefined;
      if (holderUrls.size > 0 && url !== this.pool.target?.url) continue;
      const needsSubstitute = submission.abandonReason !== undefined && !submission.isCancelOrNoOp(version);
      const backoffMs = MIN_RETRY_DELAY_MS * 2 ** (++submission.declineCount - maxImmediateCount);
      const isImmediate = needsSubstitute || submission.declineCount < maxImmediateCount;
      delayMs = Math.min(delayMs, isImmediate ? 0 : Math.min(Math.max(retryAfterMs, backoffMs), MAX_RETRY_DELAY_MS));
    }
    const timeMs = Math.max(Date.now() + delayMs, this.minRetryTimeMs);
    if (timeMs >= (this.retry?.timeMs ?? Infinity)) return;
    this.clearRetry();
    this.retry = { timeMs, timer: setTimeout(() => this.moveRequests(cause), timeMs - Date.now()) };
  }
}
