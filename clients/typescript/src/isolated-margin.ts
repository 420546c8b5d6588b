/**
 * An isolated position is held by a subaccount for its market, so it can lose only that subaccount's collateral. The
 * chain does not order the requests of two accounts, so each step waits for the commit of the previous one.
 */

import type { Action, PlaceOrder } from "./encoding/records.js";
import { describeError, FurrowError, InvalidInputError } from "./errors.js";
import { getMagnitude } from "./integers.js";
import { ActionRejectedError, checkResult, type MarketOrderResult } from "./market-orders.js";
import { OutcomeUnknownError, type Result } from "./requests/outcomes.js";
import type { Account } from "./state/results.js";
import { FIRST_ISOLATED_SUBACCOUNT } from "./subaccounts.js";

/** The order executed, with `result`, but its margin may not have returned to the parent. */
export class MarginTransferError extends FurrowError {
  override name = "MarginTransferError";

  constructor(
    readonly result: MarketOrderResult,
    cause: unknown,
  ) {
    super(
      `the order executed at height ${result.result.height}, but margin may remain in the isolated subaccount, ` +
        `which closeIsolatedPosition returns: ${describeError(cause)}`,
    );
  }
}

export interface MarginAccount {
  key: Uint8Array;
  executeActions: (action: Action) => Promise<Result>;
  /** Returns the latest state. */
  fetchAccount: () => Promise<Account | null>;
}

export class IsolatedSubaccount {
  constructor(
    private readonly parent: MarginAccount,
    private readonly subaccount: MarginAccount,
    private readonly market: number,
  ) {}

  async openPosition(
    { side, quantity }: PlaceOrder,
    margin: bigint,
    executeOrder: () => Promise<MarketOrderResult>,
  ): Promise<MarketOrderResult> {
    const account = await this.subaccount.fetchAccount();
    if (account?.positions.length && account.withdrawableAmount === 0n) {
      const size = account.positions.find((position) => position.market === this.market)?.size ?? 0n;
      // A reduction needs no margin.
      if (quantity <= (side === "sell" ? size : -size))
        return this.finishOrder(await this.returnMarginOnFailure(0n, executeOrder));
      throw new InvalidInputError(
        `the isolated position in market ${this.market} has no withdrawable amount, so the margin of a failed order ` +
          `could not return; reduce it, or first transfer collateral to subaccount ${FIRST_ISOLATED_SUBACCOUNT + this.market}`,
      );
    }
    checkResult(await this.parent.executeActions({ type: "transfer", recipient: this.subaccount.key, amount: margin }));
    const result = await this.returnMarginOnFailure(margin, async () => {
      if (account?.positions.length === 0) await this.returnOldMargin(account.withdrawableAmount, margin);
      return executeOrder();
    });
    if (!account?.positions.length) return this.finishOrder(result);
    return this.finishOrder(result, margin, side === "buy" ? result.filledQuantity : -result.filledQuantity);
  }

  async closePosition(executeOrder: () => Promise<MarketOrderResult | null>): Promise<MarketOrderResult | null> {
    // If the parent has no account either, `executeOrder` reports that.
    if (!(await this.subaccount.fetchAccount()) && (await this.parent.fetchAccount())) return null;
    const result = await this.returnMarginOnFailure(0n, executeOrder);
    if (result) return this.finishOrder(result);
    await this.returnMargin();
    return null;
  }

  /** A stop-loss, a liquidation or an interrupted call has left `amount`, unless another program now uses it. */
  private async returnOldMargin(amount: bigint, newMargin: bigint): Promise<void> {
    const account = amount > 0n ? await this.subaccount.fetchAccount() : null;
    if (account?.positions.length === 0) await this.transferToParent(amount, account.withdrawableAmount - newMargin);
  }

  private async returnMarginOnFailure<T>(margin: bigint, execute: () => Promise<T>): Promise<T> {
    try {
      return await execute();
    } catch (error) {
      // `closeIsolatedPosition` repeats a failed transfer.
      await this.returnMargin(error instanceof OutcomeUnknownError ? 0n : margin).catch(() => undefined);
      throw error;
    }
  }

  private async finishOrder(result: MarketOrderResult, margin = 0n, filledSize = 0n): Promise<MarketOrderResult> {
    try {
      await this.returnMargin(margin, filledSize);
    } catch (error) {
      throw new MarginTransferError(result, error); // `error` would say that nothing has executed.
    }
    return result;
  }

  /** Returns all if no position remains. Otherwise an order has brought `margin`, and filled `filledSize`. */
  private async returnMargin(margin = 0n, filledSize = 0n): Promise<void> {
    const account = await this.subaccount.fetchAccount();
    if (!account) return;
    const { equity, positions, withdrawableAmount } = account;
    const size = positions.find((position) => position.market === this.market)?.size ?? 0n;
    if (positions.length === 0) {
      await this.returnAllMargin(withdrawableAmount);
    } else if (size * filledSize <= 0n) {
      await this.transferToParent(margin, withdrawableAmount); // The order added nothing to the position.
    } else if (getMagnitude(size) <= getMagnitude(filledSize)) {
      await this.transferToParent(equity - margin, withdrawableAmount); // The earlier position has ended.
    }
  }

  /** A rejection is no failure if a concurrent call has returned the margin. */
  private async returnAllMargin(amount: bigint): Promise<void> {
    try {
      await this.transferToParent(amount, amount);
    } catch (error) {
      if (!(error instanceof ActionRejectedError) || (await this.subaccount.fetchAccount())?.withdrawableAmount)
        throw error;
    }
  }

  private async transferToParent(excess: bigint, maxAmount: bigint): Promise<void> {
    const amount = excess < maxAmount ? excess : maxAmount;
    if (amount <= 0n) return;
    const transfer = { type: "transfer_to_existing_account", recipient: this.parent.key, amount } as const;
    checkResult(await this.subaccount.executeActions(transfer));
  }
}
