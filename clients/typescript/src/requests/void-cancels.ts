/** Removes the stalled cancels that can change nothing, so that later requests do not wait for their allowance. */

import type { Action } from "../encoding/records.js";
import type { ProvenState } from "../state/proven-state.js";
import type { Submission } from "./submission.js";

/** What a cancel can name: the open orders, and the trigger orders, which can become open ones. */
export interface CancelTargets {
  /** The block time of the state. */
  timeMs: number;
  clientOrderIds: Set<bigint>;
  orderIds: Set<bigint>;
  markets: Set<number>;
}

export function readCancelTargets(state: ProvenState, owner: Uint8Array): CancelTargets {
  const { orders } = state.readOpenOrders(owner);
  const entries = [...orders, ...(state.findAccount(owner)?.triggerOrders ?? [])];
  return {
    timeMs: Number(state.block.timeMs),
    clientOrderIds: new Set(entries.map(({ clientOrderId }) => clientOrderId)),
    orderIds: new Set(orders.map(({ orderId }) => orderId)),
    markets: new Set(entries.map(({ market }) => market)),
  };
}

/** Returns the requests whose cancels delay a later one, and can meet no order that executes after `blockTimeMs`. */
export function listCheckableCancels(submissions: Submission[], blockTimeMs: number): Submission[] {
  const checkable = [];
  for (const submission of submissions.slice(0, -1)) {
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
  for (const submission of submissions) {
    const cancels = submission.cancels.filter((cancel) =>
      isSchedule(cancel) ? submission === lastScheduling : hasTarget(cancel, targets),
    );
    if (cancels.length === submission.cancels.length) continue;
    submission.abandonReason ??= "it lacked allowance, and its cancels name no open order";
    submission.cancels = cancels;
  }
}

function isSchedule({ type }: Action): boolean {
  return type === "schedule_cancel_all";
}

function hasTarget(cancel: Action, { clientOrderIds, orderIds, markets }: CancelTargets): boolean {
  if (cancel.type === "cancel_order" || cancel.type === "cancel_trigger_order")
    return clientOrderIds.has(cancel.clientOrderId);
  if (cancel.type === "cancel_order_by_id") return orderIds.has(cancel.orderId);
  return cancel.type !== "cancel_all_in_market" || markets.has(cancel.market);
}
