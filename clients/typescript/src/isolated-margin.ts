/**
 * An isolated position is held by a subaccount for its market, so it can lose only that subaccount's collateral. The
 * chain does not order the requests of two accounts, so each step waits for the commit of the previous one.
 */

import type { Action, Side } from "./encoding/records.js";
import { describeError, FurrowError } from "./errors.js";
import { checkResult, type MarketOrderResult } from "./market-orders.js";
import type { Result } from "./requests/outcomes.js";
import type { Account } from "./state/results.js";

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
    side: Side,
    margin: bigint,
    executeOrder: () => Promise<MarketOrderResult>,
  ): Promise<MarketOrderResult> {
    checkResult(await this.parent.executeActions({ type: "transfer", recipient: this.subaccount.key, amount: margin }));
    const { hadPosition, result } = await this.returnMarginOnFailure(async () => {
      // A stop-loss, a liquidation or an interrupted call can have left margin, which must not be at risk.
      const account = await this.subaccount.fetchAccount();
      if (account?.positions.length === 0) await this.transferToParent(account.equity - margin);
      return { hadPosition: Boolean(account?.positions.length), result: await executeOrder() };
    });
    const filledSize = side === "buy" ? result.filledQuantity : -result.filledQuantity;
    return this.finishOrder(result, hadPosition ? filledSize : 0n, margin);
  }

  async closePosition(executeOrder: () => Promise<MarketOrderResult | null>): Promise<MarketOrderResult | null> {
    // If the parent has no account either, `executeOrder` reports that.
    if (!(await this.subaccount.fetchAccount()) && (await this.parent.fetchAccount())) return null;
    const result = await this.returnMarginOnFailure(executeOrder);
    if (result) return this.finishOrder(result);
    await this.returnMargin();
    return null;
  }

  private async returnMarginOnFailure<T>(execute: () => Promise<T>): Promise<T> {
    try {
      return await execute();
    } catch (error) {
      await this.returnMargin().catch(() => undefined); // `closeIsolatedPosition` repeats it.
      throw error;
    }
  }

  private async finishOrder(result: MarketOrderResult, filledSize = 0n, margin = 0n): Promise<MarketOrderResult> {
    try {
      await this.returnMargin(filledSize, margin);
    } catch (error) {
      throw new MarginTransferError(result, error); // `error` would say that nothing has executed.
    }
    return result;
  }

  /** Returns all if no position remains. One that `filledSize` has newly opened or reversed keeps only `margin`. */
  private async returnMargin(filledSize = 0n, margin = 0n): Promise<void> {
    const account = await this.subaccount.fetchAccount();
    if (!account) return;
    const { equity, positions, withdrawableAmount } = account;
    const size = positions.find((position) => position.market === this.market)?.size ?? 0n;
    if (positions.length === 0) {
      await this.transferToParent(withdrawableAmount);
    } else if ((size > 0n && size <= filledSize) || (size < 0n && size >= filledSize)) {
      await this.transferToParent(equity - margin < withdrawableAmount ? equity - margin : withdrawableAmount);
    }
  }

  private async transferToParent(amount: bigint): Promise<void> {
    if (amount <= 0n) return;
    const transfer = { type: "transfer_to_existing_account", recipient: this.parent.key, amount } as const;
    checkResult(await this.subaccount.executeActions(transfer));
  }
}
