import type { Key } from "../chain/key.js";
import type { Action } from "../encoding/records.js";
import { UnavailableError } from "../errors.js";
import { addAbortListener, waitForDelay } from "../network/abort.js";
import type { Endpoints } from "../network/endpoints.js";
import { fetchState } from "../queries/state.js";
import { fetchLaggingUrls } from "./lagging.js";
import type { Result } from "./outcomes.js";
import { Payload } from "./payload.js";
import { Sender } from "./sender.js";
import { Session } from "./session.js";
import { signRequest } from "./signing.js";
import { Submission } from "./submission.js";
import { listCheckableCancels, readCancelTargets, removeVoidCancels } from "./void-cancels.js";

const CHECK_INTERVAL_MS = 50;
const VOID_CHECK_INTERVAL_MS = 500;
/** The endpoints are asked for their status after each such time without a usable one, or without a recent block. */
const STATUS_INTERVAL_MS = 500;
/** The event loop sends and receives after this many signatures. */
const SIGNING_BATCH_SIZE = 600;

/** Signs one key's requests in the order of the calls, and reports their outcomes. */
export class Submitter {
  private readonly session: Session;
  private readonly sender: Sender;
  private readonly accountKey: Uint8Array;
  /** Signing waits for a connection, so that these can fail without a proof. */
  private unsigned: Submission[] = [];
  private latestSchedule: Action | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private signingTimer: ReturnType<typeof setTimeout> | undefined;
  private isCheckingCancels = false;
  private statusTimeMs = Infinity;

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
    this.accountKey = owner ?? key.publicKey;
    this.sender = new Sender(endpoints, this.session, {
      onTarget: () => this.sendUnsigned(),
      onStalledCancel: () => void this.checkStalledCancels(),
    });
    addAbortListener(endpoints.signal, () => {
      clearTimeout(this.timer);
      clearTimeout(this.signingTimer);
      this.sender.stopSending();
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
      if (this.unsigned.length === 1) queueMicrotask(() => this.startSending());
      if (!this.timer) this.statusTimeMs = nowMs + STATUS_INTERVAL_MS;
      this.timer ??= setTimeout(() => this.checkTimeouts(), CHECK_INTERVAL_MS);
    });
  }

  /** A request that repeats the latest schedule need not wait for an undecided one, which can lack allowance. */
  private repeatSchedule(payload: Payload): Payload {
    if (!this.latestSchedule || !payload.canRepeatSchedule) return payload;
    const isUndecided = [...this.unsigned, ...this.session.submissions].some(
      (submission) => submission.payload.schedule,
    );
    return isUndecided ? new Payload([...payload.actions, this.latestSchedule], payload.actions.length) : payload;
  }

  private startSending(): void {
    if (this.undecidedCount === 0) return; // The client is closed.
    this.sender.requireTarget();
    this.sendUnsigned();
  }

  private sendUnsigned(): void {
    const clock = this.sender.readClock();
    const { target } = this.sender.pool;
    if (!target || this.unsigned.length === 0) return;
    if (!this.session.isBlockRecent(clock) && !this.sender.pool.laggingUrls.includes(target.url)) {
      target.close(new UnavailableError("the latest verified block is too old by the local clock"));
      return;
    }
    const versions = [];
    let count = 0;
    for (const submission of this.unsigned.slice(0, SIGNING_BATCH_SIZE)) {
      if (!this.session.canAddSubmission(submission, clock)) break;
      versions.push(this.session.addSubmission(submission, clock) ?? []);
      count++;
    }
    this.unsigned.splice(0, count);
    this.sender.submitVersions(versions.flat());
    clearTimeout(this.signingTimer);
    if (count === SIGNING_BATCH_SIZE) this.signingTimer = setTimeout(() => this.sendUnsigned());
  }

  private async checkLaggingEndpoints(): Promise<void> {
    const { pool } = this.sender;
    if (pool.target?.isReady && this.session.isBlockRecent(this.sender.readClock())) {
      pool.laggingUrls = [];
      this.statusTimeMs = Date.now() + STATUS_INTERVAL_MS;
    } else if (Date.now() >= this.statusTimeMs) {
      this.statusTimeMs = Infinity;
      const urls = await fetchLaggingUrls(this.endpoints);
      pool.laggingUrls = this.undecidedCount > 0 ? urls : [];
      this.statusTimeMs = Date.now() + STATUS_INTERVAL_MS;
      this.startSending();
    }
  }

  private async checkStalledCancels(): Promise<void> {
    if (this.isCheckingCancels) return;
    const submissions = listCheckableCancels([...this.session.submissions], this.sender.readClock().blockTimeMs);
    if (submissions.length === 0) return;
    this.isCheckingCancels = true;
    const query = { type: "account", key: this.accountKey, includeOrders: true } as const;
    // After a failed query, the next refusal starts another.
    const targets = await fetchState(this.endpoints, query, (state) => readCancelTargets(state, query.key)).catch(
      () => undefined,
    );
    if (targets) {
      removeVoidCancels(submissions, targets, this.endpoints.verifier.genesis.maxClockSkewMs);
      this.sender.resendRequests();
    }
    await waitForDelay(VOID_CHECK_INTERVAL_MS, this.endpoints.signal);
    this.isCheckingCancels = false;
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
    if (this.undecidedCount > 0) {
      this.sender.checkTimeouts();
      this.sendUnsigned();
      void this.checkLaggingEndpoints();
    }
    if (this.undecidedCount === 0) this.sender.stopSending();
    this.timer = this.undecidedCount > 0 ? setTimeout(() => this.checkTimeouts(), CHECK_INTERVAL_MS) : undefined;
  }
}
