import { bytesToHex } from "../encoding/bytes.js";
import { decodeValue } from "../encoding/decoder.js";
import { encodeValue } from "../encoding/encoder.js";
import type { Action } from "../encoding/records.js";
import { InvalidInputError } from "../errors.js";

const MAX_ACTION_COUNT = 256;
/** A request has at most 16,384 bytes, of which its other fields take up to 170. */
const MAX_ACTION_BYTES = 16_384 - 170;
const ORDER_CANCEL_TYPES = ["cancel_order", "cancel_order_by_id", "cancel_all_in_market", "cancel_all"];
const CANCEL_TYPES = [...ORDER_CANCEL_TYPES, "cancel_trigger_order", "schedule_cancel_all", "revoke_trade_key"];
const ORDER_TYPES = ["place_order", "replace_order", "place_bracket_order"];
/** Their signers need no account, and a session does. */
const UNORDERED_TYPES = ["deposit", "deposit_once", "update_oracle_prices"];

function isCancel(action: Action): boolean {
  return CANCEL_TYPES.includes(action.type);
}

/** Cancels of one scope replace each other. */
function getScope(cancel: Action): string {
  return cancel.type === "schedule_cancel_all" ? cancel.type : bytesToHex(encodeValue("Action", cancel));
}

const SCHEDULE_SCOPE = getScope({ type: "schedule_cancel_all", deadlineMs: 0n });
const CANCEL_ALL_SCOPE = getScope({ type: "cancel_all" });

/** A validated copy of one request's actions, classified for the rules of sessions. */
export class Payload {
  readonly actions: Action[];
  /** It is `actions` itself if the request has only cancels. */
  readonly cancels: Action[];
  readonly cancelsByScope: Map<string, Action>;
  readonly isCancelOnly: boolean;
  readonly hasOrder: boolean;
  readonly isOrdered: boolean;
  /** Any other request, such as a payment, is resent only with identical bytes. */
  readonly isRenewable: boolean;
  private readonly leadingScopes: Set<string>;

  /** The client has appended the actions from the index `callerActionCount` on. */
  constructor(
    actions: Action[],
    readonly callerActionCount = actions.length,
  ) {
    const bytes = encodeValue("Action[]", actions);
    if (actions.length === 0 || actions.length > MAX_ACTION_COUNT || bytes.length > MAX_ACTION_BYTES) {
      const limits = `1 to ${MAX_ACTION_COUNT} actions of at most ${MAX_ACTION_BYTES} bytes`;
      throw new InvalidInputError(`a request has ${limits}, got ${actions.length} of ${bytes.length} bytes`);
    }
    if (actions.some(({ type }) => type === "sequence")) throw new InvalidInputError("the client adds the sequence");
    this.actions = decodeValue("Action[]", bytes);
    this.isCancelOnly = actions.every(isCancel);
    this.cancels = this.isCancelOnly ? this.actions : this.actions.filter(isCancel);
    this.cancelsByScope = new Map(this.cancels.map((cancel) => [getScope(cancel), cancel]));
    this.hasOrder = actions.some(({ type }) => ORDER_TYPES.includes(type));
    this.isOrdered = !actions.some(({ type }) => UNORDERED_TYPES.includes(type));
    this.isRenewable = actions.every((action) => isCancel(action) || ORDER_TYPES.includes(action.type));
    const leadingCount = this.isCancelOnly ? actions.length : actions.findIndex((action) => !isCancel(action));
    this.leadingScopes = new Set(actions.slice(0, leadingCount).map(getScope));
  }

  get schedule(): Action | undefined {
    return this.cancelsByScope.get(SCHEDULE_SCOPE);
  }

  get hasRevocation(): boolean {
    return this.cancels.some(({ type }) => type === "revoke_trade_key");
  }

  /** True for a request of only cancels, with `cancel_all` or a revocation, that has no schedule and can hold one. */
  get canRepeatSchedule(): boolean {
    return (
      this.isCancelOnly &&
      (this.cancelsByScope.has(CANCEL_ALL_SCOPE) || this.hasRevocation) &&
      !this.schedule &&
      this.actions.length < MAX_ACTION_COUNT
    );
  }

  /** True if `cancel`, which has `scope`, would change nothing directly before this request. */
  repeatsCancel(scope: string, cancel: Action): boolean {
    if (cancel.type === "schedule_cancel_all") return this.cancelsByScope.has(scope);
    return (
      this.leadingScopes.has(scope) ||
      (ORDER_CANCEL_TYPES.includes(cancel.type) && this.leadingScopes.has(CANCEL_ALL_SCOPE))
    );
  }
}
