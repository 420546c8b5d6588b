/** The results of proven queries, in ticks, lots and units of collateral. docs/api.md defines the fields. */

import type { BlockStamp } from "../chain/verifier.js";
import type { BookLevel, MarketStatus, Side, TriggerOrderInfo } from "../encoding/records.js";

export interface Position {
  market: number;
  /** Negative for a short position. */
  size: bigint;
  entryNotional: bigint;
  unrealizedProfit: bigint;
  unsettledFunding: bigint;
  liquidationPrice: number | null;
}

/** In actions. */
export interface Allowance {
  remainingAllowance: number;
  allowanceCapacity: number;
  allowancePerMinute: number;
}

export interface LeverageLimit {
  market: number;
  maxLeverage: number;
}

export interface Account extends BlockStamp, Allowance {
  id: number;
  owner: Uint8Array;
  collateral: bigint;
  equity: bigint;
  initialMargin: bigint;
  maintenanceMargin: bigint;
  orderMargin: bigint;
  withdrawableAmount: bigint;
  openOrderCount: number;
  cancelAllDeadlineMs: bigint;
  lastSequence: bigint;
  lastFillHeight: bigint;
  positions: Position[];
  tradeKeys: Uint8Array[];
  tradeKeyLossLimitPpm: number;
  tradeKeyLossBudget: bigint;
  triggerOrders: TriggerOrderInfo[];
  /** Their indexes, ascending. */
  subaccounts: number[];
  /** By market. */
  leverageLimits: LeverageLimit[];
}

export interface Order {
  account: number;
  orderId: bigint;
  clientOrderId: bigint;
  market: number;
  side: Side;
  price: number;
  filledQuantity: bigint;
  restingQuantity: bigint;
  isPostOnly: boolean;
  isReduceOnly: boolean;
  goodTillMs: bigint;
}

export interface OpenOrders extends BlockStamp {
  /** In ascending order of `clientOrderId`. */
  orders: Order[];
}

export interface MarketState extends BlockStamp {
  market: number;
  /** Any status but "active" means that the market is paused. */
  status: MarketStatus;
  markPrice: number;
  oraclePrice: number;
  fundingRatePpm: number;
  predictedFundingRatePpm: number;
  fundingIndex: bigint;
  openInterest: bigint;
  /** Unless it is 0, the market takes only reduce-only orders, and its positions are closed at this time. */
  delistingTimeMs: bigint;
}

/** The best 24 levels of each side, from the best price, as of the block in which the chain copied them. */
export interface Book extends BlockStamp {
  bids: BookLevel[];
  asks: BookLevel[];
  mayIncludeCancelledOrders: boolean;
}
