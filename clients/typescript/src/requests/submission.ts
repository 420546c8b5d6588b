import type { Action, Event, RefusedFrame } from "../encoding/records.js";
import { describeValue } from "../errors.js";
import { OutcomeUnknownError, RequestFailedError, type Result } from "./outcomes.js";
import type { Payload } from "./payload.js";
import type { EncodedRequest } from "./signing.js";

/** One signed form of a submission: all its actions, only its cancels, or none. At most one version executes. */
export interface Version extends EncodedRequest {
  submission: Submission;
  actions: Action[];
  after: number;
  expiryMs: number;
  isRefused: boolean;
  /** When the earliest copy that can give the result was sent. */
  firstSendTimeMs?: number | undefined;
  /** The endpoints that are still expected to get it committed. */
  holderUrls: Set<string>;
  /** The endpoints that report it as expired. */
  expiryReporters: Set<string>;
}

/** One call of `executeActions`. Its times are Unix times. */
export class Submission {
  readonly versions: Version[] = [];
  /** An OutcomeUnknownError shares this array, because a cancel is renewed after it. */
  readonly fullVersionIds: Uint8Array[] = [];
  readonly refusingUrls = new Set<string>();
  readonly permanentlyRefusingUrls = new Set<string>();
  /** The cancels of `payload` that are not void. */
  cancels: Action[];
  /** The version that is being sent. */
  current: Version | undefined;
  /** It is 0 until the request is signed, and for an unordered request. */
  number = 0;
  /** No version expires later. */
  deadlineMs = Infinity;
  /** Why the version with all actions is no longer sent. */
  abandonReason: string | undefined;
  lastRefusal: RefusedFrame | undefined;
  isSettled = false;
  sendTimeMs = 0;
  /** How often endpoints have declined a version with the actions of `current`. */
  declineCount = 0;

  /** `expiryMs` limits the version with all actions, and `cancelDeadlineMs` the cancels. */
  constructor(
    readonly payload: Payload,
    readonly startTimeMs: number,
    readonly expiryMs: number,
    public cancelDeadlineMs: number,
    private readonly onOutcome: (outcome: Result | Error) => void,
  ) {
    this.cancels = payload.cancels;
  }

  isCancelOrNoOp({ actions }: Version): boolean {
    return this.payload.isCancelOnly || actions !== this.payload.actions;
  }

  /** Returns the versions with all actions. */
  listFullVersions(): Version[] {
    return this.versions.filter((version) => version.actions === this.payload.actions);
  }

  hasPendingCancels(blockTimeMs: number): boolean {
    return this.payload.isOrdered && this.cancels.length > 0 && blockTimeMs <= this.cancelDeadlineMs;
  }

  /** The rejection of an appended schedule, whose time has passed, concerns no action of the caller. */
  reportResult(result: Result): void {
    const { callerActionCount } = this.payload;
    const isAppended = (event: Event) => event.type === "action_rejected" && event.actionIndex === callerActionCount;
    if (callerActionCount < this.payload.actions.length)
      result.events = result.events.filter((event) => !isAppended(event));
    this.reportOutcome(result);
  }

  /** Only the first outcome counts. */
  reportOutcome(outcome: Result | Error): void {
    if (!this.isSettled) this.onOutcome(outcome);
    this.isSettled = true;
  }

  /** Requires evidence that no full version has executed or will. */
  reportFailure(reason: string): void {
    this.abandonReason ??= reason;
    this.reportOutcome(
      new RequestFailedError(
        this.appendRefusal(`the request did not execute: ${this.abandonReason}`),
        this.lastRefusal,
      ),
    );
  }

  reportUnknown(reason: string): void {
    const ids = this.fullVersionIds;
    if (ids.length === 0) this.reportFailure(reason);
    else
      this.reportOutcome(new OutcomeUnknownError(this.appendRefusal(`the request may have executed: ${reason}`), ids));
  }

  private appendRefusal(message: string): string {
    const refusal = this.lastRefusal;
    return refusal ? `${message}; the last refusal was ${refusal.code}: ${describeValue(refusal.message)}` : message;
  }
}
