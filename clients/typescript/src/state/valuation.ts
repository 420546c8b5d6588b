/** Derives from proven rows the figures that the state does not store, as docs/exchange-rules.md specifies them. */

import type { Genesis, MarketConfig } from "../chain/genesis.js";
import type { AccountRow, MarketRow, MarketStatus, PositionRow } from "../encoding/records.js";
import { ProofError } from "../errors.js";
import { getMagnitude, getMax, getMin, MAX_PRICE } from "../integers.js";
import type { Allowance, Position } from "./results.js";

const PARTS_PER_MILLION = 1_000_000n;
const MAX_NET_DEPOSITS = 9n * 10n ** 18n;
const STALE_RAMP_S = 3600n;
const LOSS_BUDGET_PERIOD_MS = 86_400_000n;
// An allowance is counted in points, and refilled once per period.
const PERIOD_MS = 250n;
const PERIODS_PER_SECOND = 4n;
const PERIODS_PER_MINUTE = 240n;
const POINTS_PER_ACTION = 40n;
const INITIAL_ACTIONS = 50n;
const MIN_CAPACITY_ACTIONS = 256n;
const BURST_ACTIONS_PER_EARNED_POINT = 100n;
const MAX_BURST_ACTIONS = 950n;

/** Rounds towards positive infinity. */
function applyRate(value: bigint | number, ratePpm: bigint | number): bigint {
  const product = BigInt(value) * BigInt(ratePpm);
  return (product > 0n ? product + PARTS_PER_MILLION - 1n : product) / PARTS_PER_MILLION;
}

/** Returns millionths of a coin in units of collateral. */
function convertMicros(
  { exchange }: Genesis,
  name: Exclude<keyof Genesis["exchange"]["resourcePrices"], `${string}NotionalMicros`>,
): bigint {
  return getMin(applyRate(10n ** BigInt(exchange.collateralDecimals), exchange.resourcePrices[name]), MAX_NET_DEPOSITS);
}

/** The prices of one market, and what they imply for a position. */
export class MarketValuation {
  readonly row: MarketRow;
  private readonly config: MarketConfig;
  private readonly minMargin: bigint;

  constructor(genesis: Genesis, index: number, row: MarketRow) {
    const { markets, oracleKeys, isInitialPriceTradable } = genesis.exchange;
    const config = markets[index];
    if (!config) throw new ProofError(`the genesis has no market ${index}`);
    const isStale = Number(oracleKeys.length > 0 && !isInitialPriceTradable);
    const initialPrices = { markPrice: config.initialPrice, oraclePrice: config.initialPrice, isStale };
    this.row = row.markPrice === 0 ? { ...row, ...initialPrices } : row;
    this.config = config;
    this.minMargin = convertMicros(genesis, "minPositionMarginMicros");
  }

  getStatus(): MarketStatus {
    if (this.row.isDelisted) return "delisted";
    if (this.row.isHalted) return "halted";
    if (this.row.isStale) return "stale";
    const tolerance = applyRate(this.row.markPrice, this.config.maintenanceMarginPpm) / 4n;
    if (Math.abs(this.row.oraclePrice - this.row.markPrice) > tolerance) return "mark_lagging";
    return this.row.isDisputed ? "disputed" : "active";
  }

  valuePosition({ marketIndex, size, cost, fundingIndex }: PositionRow): Omit<Position, "liquidationPrice"> {
    const entryNotional = size > 0n ? cost : -cost;
    const unrealizedProfit = size * BigInt(this.row.markPrice) - entryNotional;
    const unsettledFunding = applyRate(size, this.row.fundingIndex - fundingIndex);
    return { market: marketIndex, size, entryNotional, unrealizedProfit, unsettledFunding };
  }

  computeInitialMargin(size: bigint, maxLeverage: number | undefined): bigint {
    const { markPrice, oraclePrice, staleSeconds } = this.row;
    const staleMargin = (BigInt(markPrice) * getMin(BigInt(staleSeconds), STALE_RAMP_S)) / STALE_RAMP_S;
    const lag = BigInt(Math.max(0, size > 0n ? markPrice - oraclePrice : oraclePrice - markPrice));
    const ownMargin = maxLeverage ? BigInt(Math.ceil(markPrice / maxLeverage)) : 0n;
    const lotMargin = getMax(applyRate(markPrice, this.config.initialMarginPpm) + staleMargin, ownMargin) + lag;
    return getMax(getMagnitude(size) * lotMargin, 2n * this.minMargin);
  }

  computeMaintenanceMargin(size: bigint, price = this.row.markPrice): bigint {
    return getMax(getMagnitude(size) * applyRate(price, this.config.maintenanceMarginPpm), this.minMargin);
  }

  /** Returns the worst price with enough margin. `surplus` is the account's equity minus its maintenance margin. */
  findLiquidationPrice(size: bigint, surplus: bigint): number | null {
    const available = surplus + this.computeMaintenanceMargin(size) - size * BigInt(this.row.markPrice);
    const hasMargin = (price: number) => available + size * BigInt(price) >= this.computeMaintenanceMargin(size, price);
    let [unsafePrice, safePrice] = size > 0n ? [1, MAX_PRICE] : [MAX_PRICE, 1];
    if (hasMargin(unsafePrice) || !hasMargin(safePrice)) return null;
    while (Math.abs(safePrice - unsafePrice) > 1) {
      const price = Math.floor((safePrice + unsafePrice) / 2);
      if (hasMargin(price)) safePrice = price;
      else unsafePrice = price;
    }
    return safePrice;
  }
}

export function computeAllowance(
  genesis: Genesis,
  account: AccountRow,
  equity: bigint,
  timeMs: bigint,
  rulesVersion: bigint,
): Allowance {
  const maxCapacity = BigInt(genesis.exchange.limits.maxActionsPerSecond) * POINTS_PER_ACTION;
  const maxRefill = maxCapacity / PERIODS_PER_SECOND;
  const ratePrice = convertMicros(genesis, "collateralPerActionRateMicros");
  const fundedPoints = ratePrice === 0n ? maxRefill : ((POINTS_PER_ACTION / PERIODS_PER_SECOND) * equity) / ratePrice;
  const earnings = getMax(0n, getMin(fundedPoints, maxRefill));
  const hasFreePoint = account.hasPosition !== 0 || account.collateral >= convertMicros(genesis, "entryFeeMicros");
  const refill = getMin(earnings + BigInt(hasFreePoint), maxRefill);
  const burstActions = INITIAL_ACTIONS + getMin(BURST_ACTIONS_PER_EARNED_POINT * earnings, MAX_BURST_ACTIONS);
  const earnedCapacity = burstActions * POINTS_PER_ACTION + PERIODS_PER_MINUTE * (1n + earnings);
  const capacity = getMin(getMax(earnedCapacity, MIN_CAPACITY_ACTIONS * POINTS_PER_ACTION), maxCapacity);
  const periodCount = BigInt.asUintN(32, timeMs / PERIOD_MS - BigInt(account.allowancePeriod));
  const keptPoints = rulesVersion >= 6n ? MIN_CAPACITY_ACTIONS * POINTS_PER_ACTION : 0n;
  const stored = BigInt(account.allowancePoints);
  const savedPoints = stored < 0n ? -1n - stored : getMax(capacity - stored, keptPoints);
  const points = getMin(savedPoints + refill * periodCount, capacity);
  return {
    remainingAllowance: Number(points / POINTS_PER_ACTION),
    allowanceCapacity: Number(capacity / POINTS_PER_ACTION),
    allowancePerMinute: Number((PERIODS_PER_MINUTE * refill) / POINTS_PER_ACTION),
  };
}

export function computeWithdrawableAmount(
  genesis: Genesis,
  account: AccountRow,
  equity: bigint,
  initialMargin: bigint,
): bigint {
  const orderCount = BigInt(account.orderCount - account.cancelledOrderCount + account.triggerOrderCount);
  const orderEquity = orderCount * convertMicros(genesis, "equityPerOrderMicros");
  return getMax(0n, equity - getMax(initialMargin + account.orderMargin, orderEquity));
}

/** Returns how much the account's trade keys may still lose. */
export function computeLossBudget(account: AccountRow, equity: bigint, timeMs: bigint, rulesVersion: bigint): bigint {
  const limit = (getMax(0n, equity) * BigInt(account.tradeKeyLossLimitPpm)) / PARTS_PER_MILLION;
  if (rulesVersion >= 6n) {
    const getRecentLoss = (loss: bigint, lossTimeMs: bigint) =>
      timeMs < lossTimeMs + LOSS_BUDGET_PERIOD_MS ? loss : 0n;
    const earlierLoss = getRecentLoss(account.earlierKeyLoss, account.earlierKeyLossTimeMs);
    return getMax(0n, limit - earlierLoss - getRecentLoss(account.tradeKeyLoss, account.tradeKeyLossTimeMs));
  }
  const elapsedMs = getMin(timeMs - account.tradeKeyLossTimeMs, LOSS_BUDGET_PERIOD_MS);
  const refill = (getMax(limit, account.tradeKeyLoss) * elapsedMs) / LOSS_BUDGET_PERIOD_MS;
  return getMax(0n, limit - getMax(0n, account.tradeKeyLoss - refill));
}
