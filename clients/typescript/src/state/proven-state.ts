import { platform } from "#platform";
import type { Genesis } from "../chain/genesis.js";
import type { BlockStamp, ProofVerifier } from "../chain/verifier.js";
import { areBytesEqual, compareBytes } from "../encoding/bytes.js";
import type {
  BookLevel,
  GlobalsRow,
  MarketStreamKind,
  OrderRow,
  StateFrame,
  TableRows,
  TriggerOrderInfo,
  TriggerOrderRow,
} from "../encoding/records.js";
import { ProofError } from "../errors.js";
import { getSubaccountIndex, isSubaccountKey, MAX_SUBACCOUNT_COUNT } from "../subaccounts.js";
import { StatePages } from "./pages.js";
import type { Account, Book, LeverageLimit, MarketState, OpenOrders, Order } from "./results.js";
import { computeAllowance, computeLossBudget, computeWithdrawableAmount, MarketValuation } from "./valuation.js";

/** The tables and the valuation are those of these versions. */
const RULES_VERSIONS = [5n, 6n];
export const PROVEN_BOOK_DEPTH = 24;

type AccountTable = "positions" | "orders" | "trade_keys" | "trigger_orders" | "leverage_limits";

/** Evaluates queries on proven pages (docs/state-proofs.md). A method throws ProofError if it needs an absent page. */
export class ProvenState {
  readonly globals: GlobalsRow;
  private readonly rulesVersion: bigint;

  /** `genesis` includes the changes before the epoch of `block`. */
  constructor(
    private readonly genesis: Genesis,
    readonly block: BlockStamp,
    readonly pages: StatePages,
  ) {
    const { rulesVersion } = pages.readRow("version", 0);
    if (!RULES_VERSIONS.includes(rulesVersion)) {
      const supported = RULES_VERSIONS.join(" and ");
      throw new ProofError(`the state has rules version ${rulesVersion}, and this package reads ${supported}`);
    }
    this.rulesVersion = rulesVersion;
    this.globals = pages.readRow("globals", 0);
  }

  /** Verifies a proof, or its first part. The caller must check the height and the age of `block`. */
  static async verifyFrame(verifier: ProofVerifier, frame: StateFrame, url?: string): Promise<ProvenState> {
    const { height, timeMs, stateHash } = await verifier.verifyFinality(frame.finality, url);
    const pages = new StatePages(stateHash);
    pages.addPages(frame.proof.multiproof);
    return new ProvenState(verifier.epochs.findEpoch(height).config, { height, timeMs }, pages);
  }

  /** Returns null if the list of owner keys, which ascends by their digests, proves that `owner` is not in it. */
  findAccountId(owner: Uint8Array): number | null {
    const rows = this.pages.readRows("owner_keys");
    for (const [slot, row] of rows) {
      if (slot > 0 && row.isActive && areBytesEqual(row.key, owner)) return slot - 1;
    }
    const digest = platform.computeSha256(owner);
    for (const [slot, row] of rows) {
      const successor = rows.get(row.nextSlot);
      const isLower = slot === 0 || (row.isActive && compareBytes(platform.computeSha256(row.key), digest) < 0);
      const isSuccessorHigher =
        row.nextSlot === 0 || (successor && compareBytes(platform.computeSha256(successor.key), digest) > 0);
      if (isLower && isSuccessorHigher) return null;
    }
    throw new ProofError("the proof shows neither the account nor its absence");
  }

  readLastSequence(owner: Uint8Array): bigint {
    const id = this.findAccountId(owner);
    return id === null ? 0n : this.pages.readRow("accounts", id).lastSequence;
  }

  /** Returns this state with the block of `laterState`, if the account has had no event until then. Only its orders stay valid. */
  advanceOrders(owner: Uint8Array, laterState: ProvenState): ProvenState {
    const isUnchanged = laterState.readLastSequence(owner) === this.readLastSequence(owner);
    return isUnchanged ? new ProvenState(this.genesis, laterState.block, this.pages) : this;
  }

  /** Returns the height of the latest block with an event of the stream. A `market` of null selects all markets. */
  readLastEventHeight(kind: MarketStreamKind, market: number | null): bigint {
    const row = market === null ? this.globals : this.pages.readRow("markets", market);
    return kind === "trades" ? row.lastTradeHeight : row.lastPriceHeight;
  }

  findAccount(owner: Uint8Array): Account | null {
    const id = this.findAccountId(owner);
    if (id === null) return null;
    const row = this.pages.readRow("accounts", id);
    const portfolio = row.portfolio === 0 ? null : this.pages.readRow("portfolios", row.portfolio);
    const leverageLimits = this.listAccountRows("leverage_limits", id, row.leverageLimitCount)
      .map(({ marketIndex, maxLeverage }) => ({ market: marketIndex, maxLeverage }))
      .sort((first, second) => first.market - second.market);
    const valuation = this.valuePositions(id, portfolio?.positionCount ?? 0, row.collateral, leverageLimits);
    const tradeKeys = this.listAccountRows("trade_keys", id, row.tradeKeyCount).map(({ key }) => key);
    const triggerRows = this.listAccountRows("trigger_orders", id, row.triggerOrderCount);
    triggerRows.sort((first, second) => Number(first.clientOrderId - second.clientOrderId));
    return {
      ...this.block,
      id,
      owner,
      collateral: row.collateral,
      ...valuation,
      orderMargin: row.orderMargin,
      withdrawableAmount: computeWithdrawableAmount(this.genesis, row, valuation.equity, valuation.initialMargin),
      openOrderCount: row.orderCount,
      cancelAllDeadlineMs: row.cancelAllDeadlineMs,
      lastSequence: row.lastSequence,
      lastFillHeight: portfolio?.lastFillHeight ?? 0n,
      tradeKeys: tradeKeys.sort(compareBytes),
      tradeKeyLossLimitPpm: row.tradeKeyLossLimitPpm,
      tradeKeyLossBudget: computeLossBudget(row, valuation.equity, this.globals.timeMs, this.rulesVersion),
      triggerOrders: triggerRows.map(convertTriggerOrderRow),
      subaccounts: isSubaccountKey(owner) ? [] : this.listSubaccounts(id + 1),
      leverageLimits,
      ...computeAllowance(this.genesis, row, valuation.equity, this.globals.timeMs, this.rulesVersion),
    };
  }

  readOpenOrders(owner: Uint8Array): OpenOrders {
    const id = this.findAccountId(owner);
    const rows = id === null ? [] : this.listAccountRows("orders", id, this.pages.readRow("accounts", id).orderCount);
    rows.sort((first, second) => Number(first.clientOrderId - second.clientOrderId));
    return { ...this.block, orders: rows.map(convertOrderRow) };
  }

  readOpenOrder(owner: Uint8Array, clientOrderId: bigint): Order {
    const id = this.findAccountId(owner);
    const rows = id === null ? [] : [...this.pages.readRows("orders", id).values()];
    const row = rows.find((other) => isRowUsed(other) && other.clientOrderId === clientOrderId);
    if (!row) throw new ProofError(`the proof lacks the open order with clientOrderId ${clientOrderId}`);
    return convertOrderRow(row);
  }

  readMarkets(): MarketState[] {
    return this.genesis.exchange.markets.map((_, market) => this.readMarket(market));
  }

  readMarket(market: number): MarketState {
    const valuation = this.readValuation(market);
    const { markPrice, oraclePrice, fundingIndex, openInterest, isStale, delistingTimeMs } = valuation.row;
    const { fundingRatePpm, premiumSumPpm, sampleCount } = this.pages.readRow("market_details", market);
    const predictedFundingRatePpm = isStale || sampleCount === 0n ? 0 : Number(premiumSumPpm / sampleCount);
    const funding = { fundingRatePpm, predictedFundingRatePpm, fundingIndex };
    return {
      ...this.block,
      market,
      status: valuation.getStatus(),
      markPrice,
      oraclePrice,
      ...funding,
      openInterest,
      delistingTimeMs,
    };
  }

  readBook(market: number): Book {
    const { height, timeMs, mayIncludeCancelledOrders } = this.pages.readRow("book_headers", market);
    const [bids, asks] = [this.listLevels(2 * market), this.listLevels(2 * market + 1)];
    return { height, timeMs, bids, asks, mayIncludeCancelledOrders: mayIncludeCancelledOrders !== 0 };
  }

  private readValuation(market: number): MarketValuation {
    return new MarketValuation(this.genesis, market, this.pages.readRow("markets", market));
  }

  private listSubaccounts(parentSlot: number): number[] {
    const indexes: number[] = [];
    let row = this.pages.readRow("owner_keys", parentSlot);
    while (row.nextSubaccountSlot !== 0 && row.nextSubaccountSlot !== parentSlot) {
      if (indexes.length === MAX_SUBACCOUNT_COUNT) throw new ProofError("the proof has too many subaccounts");
      row = this.pages.readRow("owner_keys", row.nextSubaccountSlot);
      indexes.push(getSubaccountIndex(row.key));
    }
    return indexes.sort((first, second) => first - second);
  }

  private listAccountRows<T extends AccountTable>(table: T, accountId: number, expectedCount: number): TableRows[T][] {
    const rows = [...this.pages.readRows(table, accountId).values()].filter(isRowUsed);
    if (rows.length !== expectedCount) {
      throw new ProofError(`the proof has ${rows.length} of the account's ${expectedCount} ${table}`);
    }
    return rows;
  }

  private valuePositions(
    accountId: number,
    positionCount: number,
    collateral: bigint,
    leverageLimits: LeverageLimit[],
  ): Pick<Account, "equity" | "initialMargin" | "maintenanceMargin" | "positions"> {
    const rows = this.listAccountRows("positions", accountId, positionCount);
    const totals = { equity: collateral, initialMargin: 0n, maintenanceMargin: 0n };
    const maxLeverages = new Map(leverageLimits.map(({ market, maxLeverage }) => [market, maxLeverage]));
    const entries = [];
    for (const row of rows.sort((first, second) => first.marketIndex - second.marketIndex)) {
      const market = this.readValuation(row.marketIndex);
      const position = market.valuePosition(row);
      totals.equity += position.unrealizedProfit - position.unsettledFunding;
      totals.initialMargin += market.computeInitialMargin(row.size, maxLeverages.get(row.marketIndex));
      totals.maintenanceMargin += market.computeMaintenanceMargin(row.size);
      entries.push({ market, position });
    }
    const positions = entries.map(({ market, position }) => ({
      ...position,
      liquidationPrice: market.findLiquidationPrice(position.size, totals.equity - totals.maintenanceMargin),
    }));
    return { ...totals, positions };
  }

  private listLevels(sideIndex: number): BookLevel[] {
    const levels: BookLevel[] = [];
    while (levels.length < PROVEN_BOOK_DEPTH) {
      const level = this.pages.readRow("book_levels", sideIndex * PROVEN_BOOK_DEPTH + levels.length);
      if (level.price === 0) break;
      levels.push(level);
    }
    return levels;
  }
}

function isRowUsed(row: TableRows[AccountTable]): boolean {
  if ("size" in row) return row.size !== 0n;
  if ("maxLeverage" in row) return row.maxLeverage !== 0;
  if ("triggerPrice" in row) return row.triggerPrice !== 0;
  return ("price" in row ? row.price : row.isActive) !== 0;
}

function convertTriggerOrderRow(row: TriggerOrderRow): TriggerOrderInfo {
  const isExit = row.isExit !== 0;
  return {
    triggerId: row.id,
    clientOrderId: row.clientOrderId,
    market: row.marketIndex,
    side: row.isSell === 0 ? "buy" : "sell",
    kind: row.isTakeProfit === 0 ? "stop_loss" : "take_profit",
    triggerPrice: row.triggerPrice,
    quantity: isExit || row.lots !== 0n ? row.lots : null,
    limitPrice: row.limitPrice === 0 ? null : row.limitPrice,
    maxSlippagePpm: row.maxSlippagePpm,
    isReduceOnly: row.isReduceOnly !== 0,
    entryClientOrderId: isExit ? row.entryClientOrderId : null,
  };
}

function convertOrderRow(row: OrderRow): Order {
  return {
    account: row.account,
    orderId: row.id,
    clientOrderId: row.clientOrderId,
    market: row.marketIndex,
    side: row.isSell ? "sell" : "buy",
    price: row.price,
    filledQuantity: row.filledLots,
    restingQuantity: row.restingLots,
    isPostOnly: row.isPostOnly !== 0,
    isReduceOnly: row.isReduceOnly !== 0,
    goodTillMs: row.goodTillMs,
  };
}
