/** Removes the stalled cancels that can change nothing, so that later requests do not wait for their allowance. */

import { bytesToHex } from "../encoding/bytes.js";
import type { Action } from "../encoding/records.js";
import type { ProvenState } from "../state/proven-state.js";
import type { Submission } from "./submission.js";

export const VOID_REASON = "it lacked allowance, and its cancels name no open order or trade key";

/** What a cancel can name: the open orders, the trigger orders, which can become open ones, and the trade keys. */
export interface CancelTargets {
  /** The block time of the state. */
  timeMs: number;
  /** Like `markets`, it omits reduce-only trigger orders, which only `cancel_trigger_order` removes. */
  clientOrderIds: Set<bigint>;
  triggerClientOrderIds: Set<bigint>;
  orderIds: Set<bigint>;
  markets: Set<number>;
  /** In hexadecimal. */
  tradeKeys: Set<string>;
  hasTriggerOrders: boolean;
  hasCancelAllTarget: boolean;
}

export function readCancelTargets(state: ProvenState, owner: Uint8Array): CancelTargets {
  const { orders } = state.readOpenOrders(owner);
  const { triggerOrders = [], tradeKeys = [] } = state.findAccount(owner) ?? {};
  const entries = [...orders, ...triggerOrders.filter(({ isReduceOnly }) => !isReduceOnly)];
  return {
    timeMs: Number(state.block.timeMs),
    clientOrderIds: new Set(entries.map(({ clientOrderId }) => clientOrderId)),
    triggerClientOrderIds: new Set(triggerOrders.map(({ clientOrderId }) => clientOrderId)),
    orderIds: new Set(orders.map(({ orderId }) => orderId)),
    markets: new Set(entries.map(({ market }) => market)),
    tradeKeys: new Set(tradeKeys.map((key) => bytesToHex(key))),
    hasTriggerOrders: triggerOrders.length > 0,
    hasCancelAllTarget: entries.length > 0,
  };
}

/** Returns the requests whose cancels delay a later one, and can meet no order that executes after `blockTimeMs`. */
export function listCheckableCancels(submissions: Submission[], blockTimeMs: number): Submission[] {
  const checkable = [];
  // The schedule of a final revocation replaces the earlier ones, for which the cancels between them wait.
  const last = submissions.at(-1)?.payload;
  for (const submission of last?.hasRevocation && last.schedule ? submissions : submissions.slice(0, -1)) {
    if (submission.hasPendingCancels(blockTimeMs)) checkable.push(submission);
    const canExecute = submission.listFullVersions().length > 0 && blockTimeMs <= submission.expiryMs;
    if (canExecute && !submission.payload.isCancelOnly) break;
  }
  return checkable;
}

/**
 * `checkable` is a result of `listCheckableCancels`, and `targets` are of a later state. A state from before a call can
 * lack an order that the caller knew of, so it says nothing about that call's cancels.
 */
export function removeVoidCancels(checkable: Submission[], targets: CancelTargets, maxClockSkewMs: number): void {
  const submissions = checkable.filter(({ startTimeMs }) => startTimeMs + maxClockSkewMs <= targets.timeMs);
  // No order lies between them, so only the last schedule matters.
  const lastScheduling = submissions.findLast(({ cancels }) => cancels.some(isSchedule));
  // Until it executes, a thief can add orders for a `cancel_all` or `cancel_all_in_market`.
  let hasPendingRevocation = false;
  for (const submission of submissions) {
    // Only an earlier request's revocation, which waiting for allowance cannot delay.
    const keepsMarketCancels = hasPendingRevocation;
    const revocations = submission.cancels.filter(isRevocation);
    hasPendingRevocation ||= revocations.some((cancel) => hasTarget(cancel, targets));
    // Together, the two also cancel the trigger orders of a key that was revoked earlier.
    const canCancelTriggers = targets.hasTriggerOrders && submission.cancels.some(isCancelAll);
    const keepsBoth = hasPendingRevocation || (revocations.length > 0 && canCancelTriggers);
    const cancels = submission.cancels.filter((cancel) => {
      if (isSchedule(cancel)) return submission === lastScheduling;
      if (keepsMarketCancels && cancel.type === "cancel_all_in_market") return true;
      return (keepsBoth && (isRevocation(cancel) || isCancelAll(cancel))) || hasTarget(cancel, targets);
    });
    if (cancels.length === submission.cancels.length) continue;
    // Removing only an appended schedule would report a failure, and still execute all of the caller's actions.
    const { actions, callerActionCount } = submission.payload;
    const keepsCallerActions = actions.slice(0, callerActionCount).every((action) => cancels.includes(action));
    if (keepsCallerActions && !submission.abandonReason) continue;
    submission.abandonReason ??= VOID_REASON;
    submission.cancels = cancels;
  }
}

function isSchedule({ type }: Action): boolean {
  return type === "schedule_cancel_all";
}

function isRevocation({ type }: Action): boolean {
  return type === "revoke_trade_key";
}

function isCancelAll({ type }: Action): boolean {
  return type === "cancel_all";
}

function hasTarget(cancel: Action, targets: CancelTargets): boolean {
  const { clientOrderIds, orderIds, markets } = targets;
  if (cancel.type === "revoke_trade_key") return targets.tradeKeys.has(bytesToHex(cancel.tradeKey));
  if (cancel.type === "cancel_all") return targets.hasCancelAllTarget;
  if (cancel.type === "cancel_trigger_order" && targets.triggerClientOrderIds.has(cancel.clientOrderId)) return true;
  if (cancel.type === "cancel_order" || cancel.type === "cancel_trigger_order")
    return clientOrderIds.has(cancel.clientOrderId);
  if (cancel.type === "cancel_order_by_id") return orderIds.has(cancel.orderId);
  return cancel.type !== "cancel_all_in_market" || markets.has(cancel.market);
}
