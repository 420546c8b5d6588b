import type { Key } from "../chain/key.js";
import type { Action } from "../encoding/records.js";
import { ProtocolError, UnavailableError } from "../errors.js";
import { addAbortListener, waitForDelay } from "../network/abort.js";
import { Connection } from "../network/connection.js";
import { type Endpoints, RETRY_DELAY_MS } from "../network/endpoints.js";
import { RefusalError } from "../network/http.js";
import type { Result } from "./outcomes.js";
import { Payload } from "./payload.js";
import { type Clock, Session } from "./session.js";
import { signRequest } from "./signing.js";
import { Submission, type Version } from "./submission.js";
import { OutcomeTracker, sendVersions } from "./tracker.js";

/** These proofs keep the verified block time recent, which sets the deadline of each new request. */
const FINALITY_INTERVAL_MS = 2000;
const CHECK_INTERVAL_MS = 50;
const MIN_RESULT_TIMEOUT_MS = 300;
const RESULT_TIMEOUT_PER_LATENCY = 3;
const LATENCY_SAMPLE_WEIGHT = 0.25;

/** Sends one key's requests over one connection, and moves all undecided ones to another after any failure. */
export class Submitter {
  private readonly session: Session;
  private readonly tracker: OutcomeTracker;
  /** Signing waits for a connection, so that these can fail without a proof. */
  private unsigned: Submission[] = [];
  private connection: Connection | undefined;
  private latestSchedule: Action | undefined;
  private isRunning = false;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private failureCount = 0;
  private latencyMs = MIN_RESULT_TIMEOUT_MS;
  private lastResultTimeMs = 0;

  constructor(
    private readonly endpoints: Endpoints,
    key: Key,
    owner: Uint8Array | null,
  ) {
    const { genesis } = endpoints.verifier;
    this.session = new Session({
      signBody: (fields) => signRequest(key, genesis.chainId, { ...fields, owner }),
      maxLifetimeMs: genesis.maxRequestLifetimeMs,
      minLifetimeMs: genesis.blockIntervalMs,
      cancelLifetimeMs: endpoints.settings.requestLifetimeMs,
    });
    this.tracker = new OutcomeTracker(endpoints, this.session);
    addAbortListener(endpoints.signal, () => {
      clearTimeout(this.timer);
      for (const submission of [...this.session.submissions, ...this.unsigned.splice(0)]) {
        submission.reportUnknown("the client was closed");
        this.session.removeSubmission(submission);
      }
    });
  }

  private get undecidedCount(): number {
    return this.unsigned.length + this.session.submissions.size;
  }

  executeActions(actions: Action[]): Promise<Result> {
    const { settings, signal, verifier } = this.endpoints;
    signal.throwIfAborted();
    const payload = this.repeatSchedule(new Payload(actions));
    if (this.undecidedCount >= settings.maxInFlightRequests * (payload.isCancelOnly ? 2 : 1)) {
      throw new UnavailableError(`nothing was sent: maxInFlightRequests is ${settings.maxInFlightRequests}`);
    }
    this.latestSchedule = payload.schedule ?? this.latestSchedule;
    const nowMs = Date.now();
    const expiryMs = nowMs + (payload.hasOrder ? settings.orderLifetimeMs : settings.requestLifetimeMs);
    return new Promise((resolve, reject) => {
      const onOutcome = (outcome: Result | Error) => (outcome instanceof Error ? reject(outcome) : resolve(outcome));
      this.unsigned.push(
        new Submission(payload, nowMs, expiryMs, nowMs + verifier.genesis.maxRequestLifetimeMs, onOutcome),
      );
      if (this.unsigned.length === 1) queueMicrotask(() => this.sendUnsigned());
      this.timer ??= setTimeout(() => this.checkTimeouts(), CHECK_INTERVAL_MS);
      if (!this.isRunning) void this.runConnections();
    });
  }

  /** A `cancel_all` that repeats the latest schedule need not wait for an undecided one, which can lack allowance. */
  private repeatSchedule(payload: Payload): Payload {
    if (!this.latestSchedule || !payload.canRepeatSchedule) return payload;
    const isUndecided = [...this.unsigned, ...this.session.submissions].some(
      (submission) => submission.payload.schedule,
    );
    return isUndecided ? new Payload([...payload.actions, this.latestSchedule]) : payload;
  }

  private readClock(): Clock {
    return { localTimeMs: Date.now(), blockTimeMs: Number(this.endpoints.verifier.head.timeMs) };
  }

  private async runConnections(): Promise<void> {
    this.isRunning = true;
    while (this.undecidedCount > 0) {
      try {
        this.connection = await this.endpoints.runHedged((url, signal) => this.openConnection(url, signal));
        this.resendRequests(this.connection);
        await this.readFrames(this.connection);
      } catch (error) {
        if (this.connection) this.endpoints.recordFailure(this.connection.url, error);
      }
      this.connection?.close();
      this.connection = undefined;
      if (++this.failureCount > this.endpoints.confirmationCount)
        await waitForDelay(RETRY_DELAY_MS, this.endpoints.signal);
    }
    this.isRunning = false;
  }

  /** Returns once the node has proven a current block of this chain. */
  private async openConnection(url: string, signal: AbortSignal): Promise<Connection> {
    const connection = new Connection(url, signal, FINALITY_INTERVAL_MS);
    const frame = await connection.readFrame(this.endpoints.settings.failoverTimeoutMs);
    if (frame.type !== "finality") throw new ProtocolError(`expected a finality frame, got ${frame.type}`);
    this.endpoints.checkFreshness(
      await this.endpoints.verifier.verifyFinality(frame.finality, url),
      connection.arrivalTimeMs,
    );
    return connection;
  }

  private async readFrames(connection: Connection): Promise<never> {
    const removeListener = addAbortListener(this.endpoints.signal, () => connection.close());
    try {
      for (;;) {
        const frame = await connection.readFrame(FINALITY_INTERVAL_MS + this.endpoints.settings.failoverTimeoutMs);
        if (frame.type === "finality") await this.endpoints.verifier.verifyFinality(frame.finality, connection.url);
        if (frame.type === "committed") this.recordLatency(await this.tracker.applyCommit(connection.url, frame));
        if (frame.type === "refused" && this.tracker.applyRefusal(connection.url, frame))
          throw new RefusalError(frame.code, frame.message);
        if (frame.type === "skipped" && this.tracker.needsResend(frame))
          throw new UnavailableError("a block has skipped a request");
      }
    } finally {
      removeListener();
    }
  }

  private recordLatency(decided: Submission | undefined): void {
    if (!decided) return;
    this.failureCount = 0;
    this.lastResultTimeMs = Date.now();
    this.latencyMs += LATENCY_SAMPLE_WEIGHT * (Date.now() - decided.sendTimeMs - this.latencyMs);
  }

  private resendRequests(connection: Connection): void {
    const submissions = [...this.session.submissions];
    sendVersions(
      connection,
      "watch",
      submissions.flatMap(({ versions }) => versions),
    );
    this.submitVersions(connection, submissions, this.session.renewVersions(this.readClock()));
    this.sendUnsigned();
  }

  private sendUnsigned(): void {
    const clock = this.readClock();
    if (clock.localTimeMs - clock.blockTimeMs > this.endpoints.verifier.genesis.maxRequestLifetimeMs / 2) {
      this.connection?.close(new UnavailableError("the latest verified block is too old by the local clock"));
    } else if (this.connection) {
      const submissions = this.unsigned.splice(0);
      const versions = submissions.flatMap((submission) => this.session.addSubmission(submission, clock) ?? []);
      this.submitVersions(this.connection, submissions, versions);
    }
  }

  private submitVersions(connection: Connection, submissions: Submission[], versions: Version[]): void {
    for (const version of versions) version.isRefused = false;
    sendVersions(connection, "submit", versions);
    for (const submission of submissions) {
      submission.sendTimeMs = Date.now();
      submission.sendCount++;
    }
  }

  private checkTimeouts(): void {
    const nowMs = Date.now();
    for (const submission of this.unsigned) {
      if (
        !submission.isSettled &&
        nowMs > (submission.payload.isCancelOnly ? submission.cancelDeadlineMs : submission.expiryMs)
      ) {
        submission.reportFailure(`no endpoint was available; ${this.endpoints.describeFailures()}`);
      }
    }
    this.unsigned = this.unsigned.filter((submission) => !submission.isSettled || submission.hasPendingCancels(nowMs));
    this.tracker.checkExpiries(this.endpoints.verifier.head);
    if ([...this.session.submissions].some((submission) => this.isOverdue(submission, nowMs))) {
      this.connection?.close(new UnavailableError("timeout of a request's result"));
    }
    this.timer = this.undecidedCount > 0 ? setTimeout(() => this.checkTimeouts(), CHECK_INTERVAL_MS) : undefined;
  }

  /** Results of other requests extend the timeout, so that a burst is not sent twice. */
  private isOverdue({ sendTimeMs, sendCount }: Submission, nowMs: number): boolean {
    const timeoutMs =
      Math.max(MIN_RESULT_TIMEOUT_MS, RESULT_TIMEOUT_PER_LATENCY * this.latencyMs) * 2 ** (sendCount - 1);
    const deadlineMs = Math.max(sendTimeMs, this.lastResultTimeMs) + timeoutMs;
    return nowMs > Math.min(deadlineMs, sendTimeMs + this.endpoints.settings.failoverTimeoutMs);
  }
}
