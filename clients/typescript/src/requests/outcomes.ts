import type { BlockEvents } from "../chain/verifier.js";
import type { EventProof, RefusedFrame } from "../encoding/records.js";
import { FurrowError } from "../errors.js";

/** A committed request. A rejected action is an `action_rejected` event. */
export interface Result extends BlockEvents {
  requestId: Uint8Array;
  proof: EventProof;
}

/** The request did not execute and never will. If it has cancels beside other actions, those are still sent. */
export class RequestFailedError extends FurrowError {
  override name = "RequestFailedError";

  /** `refusal` is the last one, and is one node's claim. */
  constructor(
    message: string,
    readonly refusal?: RefusedFrame,
  ) {
    super(message);
  }
}

/**
 * The request may have executed, under one of `requestIds`. Do not sign its actions again. A request of only cancels is
 * renewed until its deadline, which adds to `requestIds`.
 */
export class OutcomeUnknownError extends FurrowError {
  override name = "OutcomeUnknownError";

  constructor(
    message: string,
    readonly requestIds: Uint8Array[],
  ) {
    super(message);
  }
}
