/** A market order is an immediate-or-cancel order whose price limits the slippage from the mark price. */

import type { CancelReason, RejectReason, Side } from "./encoding/records.js";
import { FurrowError } from "./errors.js";
import { MAX_PRICE } from "./integers.js";
import type { Result } from "./requests/outcomes.js";
import { Scale } from "./scale.js";

const PARTS_PER_MILLION = 1_000_000n;
const SLIPPAGE_SCALE = new Scale("maxSlippage", 6, PARTS_PER_MILLION - 1n);

export interface SlippageOptions {
  /** A decimal fraction of the mark price. The default is "0.01". */
  maxSlippage?: string;
}

/** At least one lot filled. `cancelReason` says why `unfilledQuantity` did not. `result` proves every field. */
export interface MarketOrderResult {
  filledQuantity: bigint;
  unfilledQuantity: bigint;
  filledNotional: bigint;
  averageFillPrice: number;
  cancelReason: CancelReason | null;
  result: Result;
}

/** The request committed, and the chain rejected the action at `actionIndex`. Its other actions took effect. */
export class ActionRejectedError extends FurrowError {
  override name = "ActionRejectedError";

  constructor(
    readonly actionIndex: number,
    readonly reason: RejectReason,
    readonly result: Result,
  ) {
    super(`action ${actionIndex} was rejected: ${reason}`);
  }
}

/** A market order committed without a fill. */
export class UnfilledOrderError extends FurrowError {
  override name = "UnfilledOrderError";

  constructor(
    readonly cancelReason: CancelReason | null,
    readonly result: Result,
  ) {
    super(`the order did not fill within maxSlippage of the mark price: ${cancelReason ?? "no reason"}`);
  }
}

/** Returns `result`, or throws ActionRejectedError for its first rejected action. */
export function checkResult(result: Result): Result {
  const rejection = result.events.find((event) => event.type === "action_rejected");
  if (rejection) throw new ActionRejectedError(rejection.actionIndex, rejection.reason, result);
  return result;
}

export function parseSlippagePpm({ maxSlippage = "0.01" }: SlippageOptions): number {
  return Number(SLIPPAGE_SCALE.parseDecimal(maxSlippage));
}

/** Rounds towards `markPrice`. */
export function computeSlippagePrice(side: Side, markPrice: number, slippagePpm: number): number {
  const distance = Number((BigInt(markPrice) * BigInt(slippagePpm)) / PARTS_PER_MILLION);
  return side === "buy" ? Math.min(markPrice + distance, MAX_PRICE) : markPrice - distance;
}

/** Throws ActionRejectedError, or UnfilledOrderError if nothing filled. */
export function summarizeMarketOrder(quantity: bigint, result: Result): MarketOrderResult {
  const { events } = checkResult(result);
  const fills = events.filter((event) => event.type === "fill");
  const cancelReason = events.find((event) => event.type === "remainder_cancelled")?.reason ?? null;
  if (fills.length === 0) throw new UnfilledOrderError(cancelReason, result);
  const filledQuantity = fills.reduce((sum, fill) => sum + fill.quantity, 0n);
  const filledNotional = fills.reduce((sum, fill) => sum + fill.quantity * BigInt(fill.price), 0n);
  const averageFillPrice = Number((filledNotional + filledQuantity / 2n) / filledQuantity);
  const unfilledQuantity = quantity - filledQuantity;
  return { filledQuantity, unfilledQuantity, filledNotional, averageFillPrice, cancelReason, result };
}
