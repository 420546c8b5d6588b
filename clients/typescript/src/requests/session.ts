/**
 * The client's side of one session, without I/O (docs/encoding.md, "Sessions").
 *
 * The chain executes a request only if `after` <= `current` < `number`, so any version can be sent anywhere at any time.
 */

import { bytesToHex } from "../encoding/bytes.js";
import type { Action, RequestBody } from "../encoding/records.js";
import { generateRandomId } from "../integers.js";
import type { Result } from "./outcomes.js";
import { PendingCancels } from "./pending-cancels.js";
import type { EncodedRequest } from "./signing.js";
import type { Submission, Version } from "./submission.js";

/** With this many versions, a request gets another only if the latest one cannot execute. */
const MAX_VERSION_COUNT = 32;
/** The same holds among more undecided requests than this, where the signatures would cost more than a timeout. */
const MAX_RENEWED_REQUEST_COUNT = 512;
const NO_ACTIONS: Action[] = [];

export interface Clock {
  localTimeMs: number;
  /** Of the highest verified block. */
  blockTimeMs: number;
}

/** A lifetime starts at the local clock, so a slow one makes a request expire at once. */
function describeExpiry({ localTimeMs, blockTimeMs }: Clock): string {
  const lagMs = blockTimeMs - localTimeMs;
  return lagMs > 0 ? `it expired; the local clock is ${lagMs} ms behind the chain's` : "it expired";
}

export interface SessionOptions {
  signBody(fields: Pick<RequestBody, "nonce" | "expiryMs" | "actions">): EncodedRequest;
  /** The chain also keeps a session's record for this long after its last execution. */
  maxLifetimeMs: number;
  /** Nodes refuse a request that has less left. */
  minLifetimeMs: number;
  /** Of each version with only cancels, or without actions. */
  cancelLifetimeMs: number;
}

export class Session {
  /** Those without an outcome or with pending cancels, in the order of submission. */
  readonly submissions = new Set<Submission>();
  private readonly nonce = generateRandomId();
  private readonly versions = new Map<string, Version>();
  private pendingCancels = new PendingCancels();
  /** The `after` of each request that is resent only with identical bytes. */
  private fixedAfterNumbers = new Set<number | undefined>();
  private lastNumber = 0;
  private provenNumber = 0;
  private maxDeadlineMs = 0;

  constructor(private readonly options: SessionOptions) {}

  findVersion(requestId: Uint8Array): Version | undefined {
    return this.versions.get(bytesToHex(requestId));
  }

  findVersions(requestIds: Uint8Array[]): Version[] {
    return requestIds.flatMap((id) => this.findVersion(id) ?? []);
  }

  isBlockRecent(clock: Clock): boolean {
    return clock.localTimeMs - clock.blockTimeMs <= this.options.maxLifetimeMs / 2;
  }

  /** False if an earlier request could outlast the record that `submission` would leave. */
  canAddSubmission(submission: Submission, clock: Clock): boolean {
    return this.computeDeadlineMs(submission, clock) >= this.maxDeadlineMs;
  }

  /** Numbers `submission`, and returns the version to send. */
  addSubmission(submission: Submission, clock: Clock): Version | undefined {
    if (submission.payload.isOrdered) submission.number = ++this.lastNumber;
    const { cancels, isCancelOnly } = submission.payload;
    if (!this.isBlockRecent(clock) && cancels.length > 0 && !isCancelOnly)
      submission.abandonReason ??= "without a recent block, its cancels would expire with it";
    submission.deadlineMs = this.maxDeadlineMs = this.computeDeadlineMs(submission, clock);
    submission.cancelDeadlineMs = Math.min(submission.cancelDeadlineMs, submission.deadlineMs);
    this.submissions.add(submission);
    return this.selectVersion(submission, clock);
  }

  /** Returns the current versions after a refusal or a timeout. Those that must be sent again have no holder. */
  renewVersions(clock: Clock): Version[] {
    this.pendingCancels = new PendingCancels();
    const fixed = [...this.submissions].filter(({ payload, abandonReason }) => !payload.isRenewable && !abandonReason);
    this.fixedAfterNumbers = new Set(fixed.map(({ current }) => current?.after));
    const resentNumbers = new Set<number>();
    return [...this.submissions].flatMap((submission) => {
      // A block may have skipped a version that waits for a resent one.
      if (submission.current && resentNumbers.has(submission.current.after)) submission.current.holderUrls.clear();
      const version = this.selectVersion(submission, clock);
      if (version?.holderUrls.size === 0 && submission.number !== 0) resentNumbers.add(submission.number);
      return version ?? [];
    });
  }

  /** Reports the result of `version`, and the failure of each request that its receipt disproves. */
  applyResult({ submission: executed, actions }: Version, result: Result): void {
    if (actions === executed.payload.actions) executed.reportResult(result);
    const advance = result.events.find((event) => event.type === "session_advanced");
    if (executed.isSettled) this.removeSubmission(executed);
    if (!advance) return;
    this.provenNumber = Math.max(this.provenNumber, executed.number);
    for (const submission of this.submissions) {
      if (submission.number > executed.number) break;
      if (submission.number <= advance.previousNumber || result.timeMs > submission.deadlineMs) continue;
      submission.reportFailure("a later request of this client executed first");
      this.removeSubmission(submission);
    }
  }

  removeSubmission(submission: Submission): void {
    this.submissions.delete(submission);
    for (const { id } of submission.versions) this.versions.delete(bytesToHex(id));
    this.pendingCancels.removeRequest(submission);
    submission.current = undefined;
  }

  /** The session's record stays until then: a version executes after the verified block, and before its expiry. */
  private computeDeadlineMs({ payload, cancelDeadlineMs, expiryMs }: Submission, clock: Clock): number {
    const { maxLifetimeMs } = this.options;
    if (this.isBlockRecent(clock)) return clock.blockTimeMs + maxLifetimeMs;
    return Math.min(
      payload.cancels.length > 0 ? cancelDeadlineMs : expiryMs,
      clock.localTimeMs + Math.floor(maxLifetimeMs / 2),
    );
  }

  private selectVersion(submission: Submission, clock: Clock): Version | undefined {
    const { payload, number } = submission;
    if (number !== 0 && number <= this.provenNumber) return (submission.current = undefined);
    let version = submission.abandonReason ? undefined : this.renewVersion(submission, payload.actions, clock);
    if (!version) submission.abandonReason ??= describeExpiry(clock);
    if (submission.hasPendingCancels(clock.blockTimeMs)) {
      version ??= this.renewVersion(submission, submission.cancels, clock);
      this.pendingCancels.addRequest(submission);
    } else if (this.needsNoOp(submission)) {
      version ??= this.renewVersion(submission, NO_ACTIONS, clock);
    }
    if (version?.actions !== submission.current?.actions) submission.declineCount = 0;
    return (submission.current = version);
  }

  /** Any later receipt decides an abandoned request, so only the newest needs one, and those that a payment names. */
  private needsNoOp({ number, isSettled }: Submission): boolean {
    return number !== 0 && ((number === this.lastNumber && !isSettled) || this.fixedAfterNumbers.has(number));
  }

  private chooseAfter({ payload }: Submission, actions: Action[]): number {
    return this.pendingCancels.findLastNumber(
      (scope, cancel) => actions !== NO_ACTIONS && payload.repeatsCancel(scope, cancel),
    );
  }

  /** Returns a version with `actions` that nodes accept, or undefined if there can be none. */
  private renewVersion(submission: Submission, actions: Action[], clock: Clock): Version | undefined {
    const { payload, versions } = submission;
    const nowMs = Math.max(clock.localTimeMs, clock.blockTimeMs);
    const minExpiryMs = nowMs + this.options.minLifetimeMs;
    const latest = versions.at(-1);
    const usable = latest?.actions === actions && latest.expiryMs >= minExpiryMs ? latest : undefined;
    if (latest && actions === payload.actions && !payload.isRenewable) return usable;
    const after = this.chooseAfter(submission, actions);
    if (usable && usable.after <= Math.max(after, this.provenNumber)) {
      // A lost version needs new bytes, because leaders drop those that an uncommitted block has skipped.
      const isAffordable = versions.length < MAX_VERSION_COUNT && this.submissions.size <= MAX_RENEWED_REQUEST_COUNT;
      if (usable.isRefused || usable.holderUrls.size > 0 || !isAffordable) return usable;
    }
    const hasOnlyCancels = actions === submission.cancels;
    let expiryMs =
      actions === NO_ACTIONS || hasOnlyCancels ? nowMs + this.options.cancelLifetimeMs : submission.expiryMs;
    expiryMs = Math.min(expiryMs, hasOnlyCancels ? submission.cancelDeadlineMs : submission.deadlineMs);
    if (submission.deadlineMs > clock.blockTimeMs + this.options.maxLifetimeMs) {
      // Without a recent block, only a version that expires at the deadline leaves a record that outlasts the others.
      return (
        usable ??
        (submission.deadlineMs < minExpiryMs
          ? undefined
          : this.signVersion(submission, actions, after, submission.deadlineMs))
      );
    }
    while (versions.some((version) => version.expiryMs === expiryMs)) expiryMs--;
    return expiryMs < minExpiryMs ? usable : this.signVersion(submission, actions, after, expiryMs);
  }

  private signVersion(submission: Submission, actions: Action[], after: number, expiryMs: number): Version {
    const sequence: Action = { type: "sequence", number: BigInt(submission.number), after: BigInt(after) };
    const fields = submission.payload.isOrdered
      ? { nonce: this.nonce, actions: [...actions, sequence] }
      : { nonce: generateRandomId(), actions };
    const request = this.options.signBody({ ...fields, expiryMs: BigInt(expiryMs) });
    const version = {
      ...request,
      submission,
      actions,
      after,
      expiryMs,
      isRefused: false,
      holderUrls: new Set<string>(),
      expiryReporters: new Set<string>(),
    };
    submission.versions.push(version);
    if (actions === submission.payload.actions) submission.fullVersionIds.push(version.id);
    this.versions.set(bytesToHex(version.id), version);
    return version;
  }
}
