// Generated from docs/schema.json by `make schema`. Do not edit.

import type { TableLayout, TypeLayout } from "./layout.js";

export type Side = "buy" | "sell";

export type TimeInForce = "good_till_cancel" | "immediate_or_cancel" | "fill_or_kill" | "post_only";

export interface PlaceOrder {
  type: "place_order";
  market: number;
  side: Side;
  price: number;
  quantity: bigint;
  clientOrderId: bigint;
  timeInForce: TimeInForce;
  isReduceOnly: boolean;
  goodTillMs: bigint;
}

export interface CancelOrder {
  type: "cancel_order";
  clientOrderId: bigint;
}

export interface ReplaceOrder {
  type: "replace_order";
  clientOrderId: bigint;
  price: number;
  quantity: bigint;
}

export interface CancelOrderById {
  type: "cancel_order_by_id";
  orderId: bigint;
}

export interface CancelAll {
  type: "cancel_all";
}

export interface ScheduleCancelAll {
  type: "schedule_cancel_all";
  deadlineMs: bigint;
}

export interface Deposit {
  type: "deposit";
  recipient: Uint8Array;
  amount: bigint;
}

export interface Withdraw {
  type: "withdraw";
  amount: bigint;
}

export interface Transfer {
  type: "transfer";
  recipient: Uint8Array;
  amount: bigint;
}

export interface AddTradeKey {
  type: "add_trade_key";
  tradeKey: Uint8Array;
}

export interface RevokeTradeKey {
  type: "revoke_trade_key";
  tradeKey: Uint8Array;
}

export interface OraclePrice {
  market: number;
  price: number;
}

export interface UpdateOraclePrices {
  type: "update_oracle_prices";
  publishTimeMs: bigint;
  prices: OraclePrice[];
}

export interface CancelAllInMarket {
  type: "cancel_all_in_market";
  market: number;
}

export interface DepositOnce {
  type: "deposit_once";
  recipient: Uint8Array;
  amount: bigint;
  depositId: bigint;
}

export interface FundInsurance {
  type: "fund_insurance";
  amount: bigint;
}

export interface Sequence {
  type: "sequence";
  number: bigint;
  after: bigint;
}

export interface SetTradeKeyLossLimit {
  type: "set_trade_key_loss_limit";
  lossLimitPpm: number;
}

export interface TransferToExistingAccount {
  type: "transfer_to_existing_account";
  recipient: Uint8Array;
  amount: bigint;
}

export interface WithdrawTo {
  type: "withdraw_to";
  amount: bigint;
  destination: Uint8Array;
}

export type TriggerKind = "stop_loss" | "take_profit";

export interface PlaceTriggerOrder {
  type: "place_trigger_order";
  market: number;
  side: Side;
  kind: TriggerKind;
  triggerPrice: number;
  clientOrderId: bigint;
  quantity: bigint | null;
  limitPrice: number | null;
  maxSlippagePpm: number;
  isReduceOnly: boolean;
}

export interface ExitOrder {
  kind: TriggerKind;
  triggerPrice: number;
  clientOrderId: bigint;
  limitPrice: number | null;
  maxSlippagePpm: number;
}

export interface PlaceBracketOrder {
  type: "place_bracket_order";
  market: number;
  side: Side;
  price: number;
  quantity: bigint;
  clientOrderId: bigint;
  exits: ExitOrder[];
  timeInForce: TimeInForce;
  goodTillMs: bigint;
}

export interface CancelTriggerOrder {
  type: "cancel_trigger_order";
  clientOrderId: bigint;
}

export interface SetLeverageLimit {
  type: "set_leverage_limit";
  market: number;
  maxLeverage: number;
}

export type Action =
  | PlaceOrder
  | CancelOrder
  | ReplaceOrder
  | CancelOrderById
  | CancelAll
  | ScheduleCancelAll
  | Deposit
  | Withdraw
  | Transfer
  | AddTradeKey
  | RevokeTradeKey
  | UpdateOraclePrices
  | CancelAllInMarket
  | DepositOnce
  | FundInsurance
  | Sequence
  | SetTradeKeyLossLimit
  | TransferToExistingAccount
  | WithdrawTo
  | PlaceTriggerOrder
  | PlaceBracketOrder
  | CancelTriggerOrder
  | SetLeverageLimit;

export interface RequestBody {
  signer: Uint8Array;
  owner: Uint8Array | null;
  nonce: bigint;
  expiryMs: bigint;
  actions: Action[];
}

export interface SignedRequest {
  body: RequestBody;
  signature: Uint8Array;
}

export interface Receipt {
  requestId: Uint8Array | null;
  encodedEvents: Uint8Array;
}

export interface AccountStamp {
  id: number;
  sequence: bigint;
}

export interface OrderPlaced {
  type: "order_placed";
  actionIndex: number;
  account: AccountStamp;
  orderId: bigint;
  clientOrderId: bigint;
  market: number;
  side: Side;
  price: number;
  filledQuantity: bigint;
  restingQuantity: bigint;
}

export type CancelReason =
  | "requested"
  | "replaced"
  | "cancel_all"
  | "expired"
  | "self_trade"
  | "reduce_only"
  | "liquidation"
  | "insufficient_margin"
  | "price_outside_band"
  | "market_stale"
  | "match_limit"
  | "below_min_notional"
  | "open_interest_limit"
  | "trade_key_loss_limit"
  | "order_limit"
  | "entry_ended"
  | "exit_fired"
  | "market_delisted"
  | "unknown";

export interface OrderCancelled {
  type: "order_cancelled";
  actionIndex: number | null;
  account: AccountStamp;
  orderId: bigint;
  clientOrderId: bigint;
  market: number;
  side: Side;
  price: number;
  cancelledQuantity: bigint;
  reason: CancelReason;
}

export interface OrderReplaced {
  type: "order_replaced";
  actionIndex: number;
  account: AccountStamp;
  orderId: bigint;
  clientOrderId: bigint;
  market: number;
  side: Side;
  price: number;
  filledQuantity: bigint;
  restingQuantity: bigint;
  oldOrderId: bigint;
  oldPrice: number;
  oldRestingQuantity: bigint;
}

export type FillKind = "trade" | "liquidation" | "deleverage" | "unknown";

export interface FillParty {
  account: AccountStamp;
  orderId: bigint;
  clientOrderId: bigint;
  remainingQuantity: bigint;
  position: bigint;
  fee: bigint;
  realizedProfit: bigint;
  fundingPayment: bigint;
  previousFillHeight: bigint;
}

export interface Fill {
  type: "fill";
  tradeId: bigint;
  kind: FillKind;
  market: number;
  takerSide: Side;
  price: number;
  quantity: bigint;
  maker: FillParty;
  taker: FillParty;
}

export type RejectReason =
  | "too_many_actions"
  | "unknown_account"
  | "unauthorized"
  | "rate_limited"
  | "unknown_market"
  | "invalid_price"
  | "invalid_quantity"
  | "invalid_time"
  | "invalid_amount"
  | "duplicate_client_order_id"
  | "already_cancelled"
  | "cancel_all_in_progress"
  | "unknown_order"
  | "post_only_would_cross"
  | "fill_or_kill_unfilled"
  | "reduce_only_would_increase"
  | "insufficient_margin"
  | "account_order_limit"
  | "exchange_order_limit"
  | "open_interest_limit"
  | "account_limit"
  | "trade_key_limit"
  | "duplicate_trade_key"
  | "unknown_trade_key"
  | "self_transfer"
  | "too_many_prices"
  | "position_limit"
  | "market_stale"
  | "price_outside_band"
  | "duplicate_deposit"
  | "withdrawals_suspended"
  | "deposit_below_entry_fee"
  | "below_min_notional"
  | "invalid_recipient"
  | "unknown_recipient"
  | "invalid_destination"
  | "invalid_slippage"
  | "invalid_exits"
  | "trigger_price_reached"
  | "trigger_order_limit"
  | "is_trigger_order"
  | "market_halted"
  | "market_delisted"
  | "has_open_orders"
  | "unknown";

export interface ActionRejected {
  type: "action_rejected";
  actionIndex: number;
  account: AccountStamp | null;
  reason: RejectReason;
}

export interface CancelRecorded {
  type: "cancel_recorded";
  actionIndex: number;
  account: AccountStamp;
  clientOrderId: bigint;
  expiryMs: bigint;
}

export interface CancelAllAccepted {
  type: "cancel_all_accepted";
  actionIndex: number;
  account: AccountStamp;
  remainingOrderCount: number;
}

export interface CancelAllScheduled {
  type: "cancel_all_scheduled";
  actionIndex: number;
  account: AccountStamp;
  deadlineMs: bigint;
}

export interface Deposited {
  type: "deposited";
  actionIndex: number;
  account: AccountStamp;
  amount: bigint;
}

export interface Withdrawn {
  type: "withdrawn";
  actionIndex: number;
  account: AccountStamp;
  amount: bigint;
}

export interface Transferred {
  type: "transferred";
  actionIndex: number;
  account: AccountStamp;
  recipient: AccountStamp;
  amount: bigint;
}

export interface TradeKeyChanged {
  type: "trade_key_changed";
  actionIndex: number;
  account: AccountStamp;
  tradeKey: Uint8Array;
  isActive: boolean;
}

export interface OraclePricesAccepted {
  type: "oracle_prices_accepted";
  actionIndex: number;
}

export interface MarkPriceUpdated {
  type: "mark_price_updated";
  market: number;
  markPrice: number;
  isStale: boolean;
}

export interface FundingApplied {
  type: "funding_applied";
  market: number;
  ratePpm: number;
  fundingIndex: bigint;
}

export interface AccountLiquidated {
  type: "account_liquidated";
  account: AccountStamp;
  equity: bigint;
  maintenanceMargin: bigint;
  insurancePayment: bigint;
}

export interface CancelAllInMarketAccepted {
  type: "cancel_all_in_market_accepted";
  actionIndex: number;
  account: AccountStamp;
  market: number;
  remainingOrderCount: number;
}

export interface OrderReduced {
  type: "order_reduced";
  account: AccountStamp;
  orderId: bigint;
  clientOrderId: bigint;
  market: number;
  side: Side;
  price: number;
  cancelledQuantity: bigint;
  restingQuantity: bigint;
}

export interface RemainderCancelled {
  type: "remainder_cancelled";
  account: AccountStamp;
  orderId: bigint;
  clientOrderId: bigint;
  market: number;
  cancelledQuantity: bigint;
  reason: CancelReason;
}

export interface EntryFeePaid {
  type: "entry_fee_paid";
  account: AccountStamp;
  amount: bigint;
}

export interface InsuranceFunded {
  type: "insurance_funded";
  actionIndex: number;
  account: AccountStamp;
  amount: bigint;
}

export type MarketStatus = "active" | "stale" | "mark_lagging" | "disputed" | "halted" | "delisted" | "unknown";

export interface MarketStatusChanged {
  type: "market_status_changed";
  market: number;
  status: MarketStatus;
  oraclePrice: number;
}

export interface SessionAdvanced {
  type: "session_advanced";
  previousNumber: bigint;
}

export type MarketStreamKind = "trades" | "prices" | "unknown";

export interface MarketStreamAdvanced {
  type: "market_stream_advanced";
  kind: MarketStreamKind;
  market: number | null;
  eventCount: number;
  previousHeight: bigint;
}

export interface TradeKeyLossLimitSet {
  type: "trade_key_loss_limit_set";
  account: AccountStamp;
  actionIndex: number;
  lossLimitPpm: number;
}

export interface WithdrawalRecorded {
  type: "withdrawal_recorded";
  withdrawalId: bigint;
  owner: Uint8Array;
  destination: Uint8Array;
  amount: bigint;
  accountId: number;
  accountSequence: bigint;
}

export interface DepositRecorded {
  type: "deposit_recorded";
  depositId: bigint;
  owner: Uint8Array;
  amount: bigint;
  accountId: number;
  accountSequence: bigint;
}

export interface TriggerOrderInfo {
  triggerId: bigint;
  clientOrderId: bigint;
  market: number;
  side: Side;
  kind: TriggerKind;
  triggerPrice: number;
  quantity: bigint | null;
  limitPrice: number | null;
  maxSlippagePpm: number;
  isReduceOnly: boolean;
  entryClientOrderId: bigint | null;
}

export interface TriggerOrderPlaced {
  type: "trigger_order_placed";
  account: AccountStamp;
  actionIndex: number | null;
  order: TriggerOrderInfo;
}

export interface TriggerOrderResized {
  type: "trigger_order_resized";
  account: AccountStamp;
  order: TriggerOrderInfo;
}

export interface TriggerOrderCancelled {
  type: "trigger_order_cancelled";
  account: AccountStamp;
  actionIndex: number | null;
  order: TriggerOrderInfo;
  reason: CancelReason;
}

export interface TriggerOrderFired {
  type: "trigger_order_fired";
  account: AccountStamp;
  order: TriggerOrderInfo;
  markPrice: number;
  rejection: RejectReason | null;
}

export interface DepositApproved {
  type: "deposit_approved";
  actionIndex: number;
  depositId: bigint;
  approvalCount: number;
}

export interface LeverageLimitSet {
  type: "leverage_limit_set";
  account: AccountStamp;
  actionIndex: number;
  market: number;
  maxLeverage: number;
}

/** An alternative from a later release. `encodedFields` starts with `accounts`. */
export interface UnknownEvent {
  type: "unknown";
  index: number;
  accounts: AccountStamp[];
  encodedFields: Uint8Array;
}

export type Event =
  | OrderPlaced
  | OrderCancelled
  | OrderReplaced
  | Fill
  | ActionRejected
  | CancelRecorded
  | CancelAllAccepted
  | CancelAllScheduled
  | Deposited
  | Withdrawn
  | Transferred
  | TradeKeyChanged
  | OraclePricesAccepted
  | MarkPriceUpdated
  | FundingApplied
  | AccountLiquidated
  | CancelAllInMarketAccepted
  | OrderReduced
  | RemainderCancelled
  | EntryFeePaid
  | InsuranceFunded
  | MarketStatusChanged
  | SessionAdvanced
  | MarketStreamAdvanced
  | TradeKeyLossLimitSet
  | WithdrawalRecorded
  | DepositRecorded
  | TriggerOrderPlaced
  | TriggerOrderResized
  | TriggerOrderCancelled
  | TriggerOrderFired
  | DepositApproved
  | LeverageLimitSet
  | UnknownEvent;

export interface ResultPages {
  bytes: Uint8Array;
  pageEndOffsets: number[];
}

export interface ExecutionHeader {
  height: bigint;
  blockId: Uint8Array;
  timeMs: bigint;
  stateHash: Uint8Array;
  resultsRoot: Uint8Array;
  resultPageCount: number;
  invalidSignaturesHash: Uint8Array;
  previousHeaderHash: Uint8Array;
}

export interface Demotion {
  validator: number;
  untilTerm: bigint;
}

export interface VoteData {
  height: bigint;
  blockId: Uint8Array;
  proposer: number;
  demotions: Demotion[];
  committedHeader: ExecutionHeader | null;
}

export interface ValidatorSignature {
  signer: number;
  signature: Uint8Array;
}

export interface QuorumCertificate {
  data: VoteData;
  signatures: ValidatorSignature[];
}

export interface FinalityProof {
  headers: ExecutionHeader[];
  certificate: QuorumCertificate;
}

export interface PageProof {
  pageIndex: number;
  page: Uint8Array;
  path: Uint8Array[];
}

export interface EventProof {
  finality: FinalityProof;
  pages: PageProof[];
}

export interface AccountQuery {
  type: "account";
  key: Uint8Array;
  includeOrders: boolean;
}

export interface OrderQuery {
  type: "order";
  orderId: bigint;
}

export interface ClientOrderQuery {
  type: "client_order";
  key: Uint8Array;
  clientOrderId: bigint;
}

export interface MarketQuery {
  type: "markets";
  market: number | null;
}

export interface BookQuery {
  type: "book";
  market: number;
}

export interface TotalsQuery {
  type: "totals";
}

export type StateQuery = AccountQuery | OrderQuery | ClientOrderQuery | MarketQuery | BookQuery | TotalsQuery;

export interface StatePage {
  index: number;
  data: Uint8Array;
}

export interface Multiproof {
  pages: StatePage[];
  siblingMasks: Uint8Array;
  siblingDigests: Uint8Array;
}

export interface StateProof {
  partIndex: number;
  partCount: number;
  multiproof: Multiproof;
}

export interface UpdateValidator {
  type: "update_validator";
  index: number;
  name: string | null;
  publicKey: Uint8Array | null;
  operatorKey: Uint8Array | null;
  address: string | null;
}

export interface MarketConfig {
  symbol: string;
  priceDecimals: number;
  quantityDecimals: number;
  initialPrice: number;
  initialMarginPpm: number;
  maintenanceMarginPpm: number;
  makerFeePpm: number;
  takerFeePpm: number;
  liquidationFeePpm: number;
  maxFundingRatePpm: number;
  priceBandPpm: number;
  impactNotionalMicros: bigint;
  maxOpenInterest: bigint;
  oracleTolerancePpm: number;
}

export interface MarketUpdate {
  symbol: string;
  isHalted: boolean | null;
  delistingTimeMs: bigint | null;
  initialMarginPpm: number | null;
  maintenanceMarginPpm: number | null;
  makerFeePpm: number | null;
  takerFeePpm: number | null;
  liquidationFeePpm: number | null;
  maxFundingRatePpm: number | null;
  priceBandPpm: number | null;
  impactNotionalMicros: bigint | null;
  maxOpenInterest: bigint | null;
  oracleTolerancePpm: number | null;
}

export interface UpdateExchange {
  type: "update_exchange";
  addMarkets: MarketConfig[];
  updateMarkets: MarketUpdate[];
  addOracleKeys: Uint8Array[];
  removeOracleKeys: Uint8Array[];
  addBridgeKeys: Uint8Array[];
  removeBridgeKeys: Uint8Array[];
  bridgeThreshold: number | null;
  depositIdFloor: bigint | null;
}

export interface ActivateRules {
  type: "activate_rules";
  rulesVersion: number;
  minSignalCount: number;
}

export type ChangeOperation = UpdateValidator | UpdateExchange | ActivateRules;

export interface Change {
  soleOperator: number | null;
  sequence: bigint;
  deadlineMs: bigint;
  operations: ChangeOperation[];
}

export interface ChangeSignature {
  publicKey: Uint8Array;
  signature: Uint8Array;
}

export interface SignedChange {
  change: Change;
  signatures: ChangeSignature[];
}

export interface EpochEnd {
  signedChange: SignedChange;
  demotions: Demotion[];
}

export interface SubmitFrame {
  type: "submit";
  requests: Uint8Array[];
  sendPendingResults: boolean;
}

export interface WatchFrame {
  type: "watch";
  requestIds: Uint8Array[];
}

export interface AccountStream {
  type: "account";
  key: Uint8Array;
}

export interface BookStream {
  type: "book";
  market: number;
}

export interface TradeStream {
  type: "trades";
  market: number | null;
}

export interface PriceStream {
  type: "prices";
  market: number | null;
}

export interface StateStream {
  type: "state";
  query: StateQuery;
  intervalMs: number;
}

export interface CandleStream {
  type: "candles";
  market: number;
  interval: string;
}

export interface BlockStream {
  type: "blocks";
}

export interface WithdrawalStream {
  type: "withdrawals";
}

export type Stream =
  AccountStream | BookStream | TradeStream | PriceStream | StateStream | CandleStream | BlockStream | WithdrawalStream;

export interface SubscribeFrame {
  type: "subscribe";
  stream: Stream;
  fromHeight: bigint | null;
  sendPendingResults: boolean;
  sendProofs: boolean;
}

export interface UnsubscribeFrame {
  type: "unsubscribe";
  stream: Stream;
}

export interface ConfigureFrame {
  type: "configure";
  finalityIntervalMs: number;
  bookIntervalMs: number;
  omitRepeatedSignatures: boolean;
}

export type ClientFrame = SubmitFrame | WatchFrame | SubscribeFrame | UnsubscribeFrame | ConfigureFrame;

export interface AcceptedFrame {
  type: "accepted";
  requestIds: Uint8Array[];
}

export type ErrorCode =
  | "no_quorum"
  | "consensus_stalled"
  | "recovering"
  | "syncing"
  | "disk_full"
  | "overloaded"
  | "rate_limited"
  | "malformed"
  | "too_large"
  | "invalid_signature"
  | "expiry_too_soon"
  | "expiry_too_late"
  | "unknown_account"
  | "not_found"
  | "history_unavailable"
  | "slow_reader"
  | "too_many_subscriptions"
  | "clock_skew"
  | "superseded";

export interface RefusedFrame {
  type: "refused";
  requestIds: Uint8Array[];
  code: ErrorCode;
  retryAfterMs: number;
  message: string;
}

export interface PendingFrame {
  type: "pending";
  height: bigint;
  blockId: Uint8Array;
  receipts: Uint8Array;
}

export interface RetractedFrame {
  type: "retracted";
  blockId: Uint8Array;
}

export interface CommittedFrame {
  type: "committed";
  finality: FinalityProof;
  pages: PageProof[];
  requestIds: Uint8Array[];
}

export interface ExpiredFrame {
  type: "expired";
  requestIds: Uint8Array[];
}

export interface UnknownFrame {
  type: "unknown";
  requestIds: Uint8Array[];
}

export interface BookLevel {
  price: number;
  quantity: bigint;
  orderCount: number;
}

export interface BookInfo {
  bids: BookLevel[];
  asks: BookLevel[];
}

export interface SubscribedFrame {
  type: "subscribed";
  stream: Stream;
  fromHeight: bigint;
  book: BookInfo | null;
}

export interface BookChange {
  side: Side;
  price: number;
  quantityChange: bigint;
}

export interface StreamFrame {
  type: "stream";
  stream: Stream;
  fromHeight: bigint;
  height: bigint;
  timeMs: bigint;
  account: number | null;
  events: Event[];
  bookChanges: BookChange[];
  proof: EventProof | null;
}

export interface PendingStreamFrame {
  type: "pending_stream";
  stream: Stream;
  height: bigint;
  blockId: Uint8Array;
  events: Event[];
  bookChanges: BookChange[];
}

export interface UnsubscribedFrame {
  type: "unsubscribed";
  stream: Stream;
  fromHeight: bigint | null;
  code: ErrorCode | null;
  message: string;
}

export interface FinalityFrame {
  type: "finality";
  finality: FinalityProof;
}

export interface StateFrame {
  type: "state";
  query: StateQuery;
  finality: FinalityProof;
  proof: StateProof;
}

export interface Candle {
  openTimeMs: bigint;
  open: number;
  high: number;
  low: number;
  close: number;
  volume: bigint;
  notional: bigint;
  tradeCount: bigint;
}

export interface CandleFrame {
  type: "candles";
  stream: Stream;
  height: bigint;
  timeMs: bigint;
  isComplete: boolean;
  candles: Candle[];
}

export interface SkippedFrame {
  type: "skipped";
  requestIds: Uint8Array[];
}

export type ServerFrame =
  | AcceptedFrame
  | RefusedFrame
  | PendingFrame
  | RetractedFrame
  | CommittedFrame
  | ExpiredFrame
  | UnknownFrame
  | SubscribedFrame
  | StreamFrame
  | PendingStreamFrame
  | UnsubscribedFrame
  | FinalityFrame
  | StateFrame
  | CandleFrame
  | SkippedFrame;

export interface NamedTypes {
  Side: Side;
  TimeInForce: TimeInForce;
  PlaceOrder: PlaceOrder;
  CancelOrder: CancelOrder;
  ReplaceOrder: ReplaceOrder;
  CancelOrderById: CancelOrderById;
  CancelAll: CancelAll;
  ScheduleCancelAll: ScheduleCancelAll;
  Deposit: Deposit;
  Withdraw: Withdraw;
  Transfer: Transfer;
  AddTradeKey: AddTradeKey;
  RevokeTradeKey: RevokeTradeKey;
  OraclePrice: OraclePrice;
  UpdateOraclePrices: UpdateOraclePrices;
  CancelAllInMarket: CancelAllInMarket;
  DepositOnce: DepositOnce;
  FundInsurance: FundInsurance;
  Sequence: Sequence;
  SetTradeKeyLossLimit: SetTradeKeyLossLimit;
  TransferToExistingAccount: TransferToExistingAccount;
  WithdrawTo: WithdrawTo;
  TriggerKind: TriggerKind;
  PlaceTriggerOrder: PlaceTriggerOrder;
  ExitOrder: ExitOrder;
  PlaceBracketOrder: PlaceBracketOrder;
  CancelTriggerOrder: CancelTriggerOrder;
  SetLeverageLimit: SetLeverageLimit;
  Action: Action;
  RequestBody: RequestBody;
  SignedRequest: SignedRequest;
  Receipt: Receipt;
  AccountStamp: AccountStamp;
  OrderPlaced: OrderPlaced;
  CancelReason: CancelReason;
  OrderCancelled: OrderCancelled;
  OrderReplaced: OrderReplaced;
  FillKind: FillKind;
  FillParty: FillParty;
  Fill: Fill;
  RejectReason: RejectReason;
  ActionRejected: ActionRejected;
  CancelRecorded: CancelRecorded;
  CancelAllAccepted: CancelAllAccepted;
  CancelAllScheduled: CancelAllScheduled;
  Deposited: Deposited;
  Withdrawn: Withdrawn;
  Transferred: Transferred;
  TradeKeyChanged: TradeKeyChanged;
  OraclePricesAccepted: OraclePricesAccepted;
  MarkPriceUpdated: MarkPriceUpdated;
  FundingApplied: FundingApplied;
  AccountLiquidated: AccountLiquidated;
  CancelAllInMarketAccepted: CancelAllInMarketAccepted;
  OrderReduced: OrderReduced;
  RemainderCancelled: RemainderCancelled;
  EntryFeePaid: EntryFeePaid;
  InsuranceFunded: InsuranceFunded;
  MarketStatus: MarketStatus;
  MarketStatusChanged: MarketStatusChanged;
  SessionAdvanced: SessionAdvanced;
  MarketStreamKind: MarketStreamKind;
  MarketStreamAdvanced: MarketStreamAdvanced;
  TradeKeyLossLimitSet: TradeKeyLossLimitSet;
  WithdrawalRecorded: WithdrawalRecorded;
  DepositRecorded: DepositRecorded;
  TriggerOrderInfo: TriggerOrderInfo;
  TriggerOrderPlaced: TriggerOrderPlaced;
  TriggerOrderResized: TriggerOrderResized;
  TriggerOrderCancelled: TriggerOrderCancelled;
  TriggerOrderFired: TriggerOrderFired;
  DepositApproved: DepositApproved;
  LeverageLimitSet: LeverageLimitSet;
  Event: Event;
  ResultPages: ResultPages;
  ExecutionHeader: ExecutionHeader;
  Demotion: Demotion;
  VoteData: VoteData;
  ValidatorSignature: ValidatorSignature;
  QuorumCertificate: QuorumCertificate;
  FinalityProof: FinalityProof;
  PageProof: PageProof;
  EventProof: EventProof;
  AccountQuery: AccountQuery;
  OrderQuery: OrderQuery;
  ClientOrderQuery: ClientOrderQuery;
  MarketQuery: MarketQuery;
  BookQuery: BookQuery;
  TotalsQuery: TotalsQuery;
  StateQuery: StateQuery;
  StatePage: StatePage;
  Multiproof: Multiproof;
  StateProof: StateProof;
  UpdateValidator: UpdateValidator;
  MarketConfig: MarketConfig;
  MarketUpdate: MarketUpdate;
  UpdateExchange: UpdateExchange;
  ActivateRules: ActivateRules;
  ChangeOperation: ChangeOperation;
  Change: Change;
  ChangeSignature: ChangeSignature;
  SignedChange: SignedChange;
  EpochEnd: EpochEnd;
  SubmitFrame: SubmitFrame;
  WatchFrame: WatchFrame;
  AccountStream: AccountStream;
  BookStream: BookStream;
  TradeStream: TradeStream;
  PriceStream: PriceStream;
  StateStream: StateStream;
  CandleStream: CandleStream;
  BlockStream: BlockStream;
  WithdrawalStream: WithdrawalStream;
  Stream: Stream;
  SubscribeFrame: SubscribeFrame;
  UnsubscribeFrame: UnsubscribeFrame;
  ConfigureFrame: ConfigureFrame;
  ClientFrame: ClientFrame;
  AcceptedFrame: AcceptedFrame;
  ErrorCode: ErrorCode;
  RefusedFrame: RefusedFrame;
  PendingFrame: PendingFrame;
  RetractedFrame: RetractedFrame;
  CommittedFrame: CommittedFrame;
  ExpiredFrame: ExpiredFrame;
  UnknownFrame: UnknownFrame;
  BookLevel: BookLevel;
  BookInfo: BookInfo;
  SubscribedFrame: SubscribedFrame;
  BookChange: BookChange;
  StreamFrame: StreamFrame;
  PendingStreamFrame: PendingStreamFrame;
  UnsubscribedFrame: UnsubscribedFrame;
  FinalityFrame: FinalityFrame;
  StateFrame: StateFrame;
  Candle: Candle;
  CandleFrame: CandleFrame;
  SkippedFrame: SkippedFrame;
  ServerFrame: ServerFrame;
}

export const TYPE_LAYOUTS: Record<string, TypeLayout> = {
  Side: { kind: "enumeration", values: ["buy", "sell"] },
  TimeInForce: {
    kind: "enumeration",
    values: ["good_till_cancel", "immediate_or_cancel", "fill_or_kill", "post_only"],
  },
  PlaceOrder: {
    kind: "record",
    fields: {
      market: "u16",
      side: "Side",
      price: "u32",
      quantity: "u64",
      clientOrderId: "u64",
      timeInForce: "TimeInForce",
      isReduceOnly: "bool",
      goodTillMs: "u64",
    },
    tag: "place_order",
  },
  CancelOrder: { kind: "record", fields: { clientOrderId: "u64" }, tag: "cancel_order" },
  ReplaceOrder: {
    kind: "record",
    fields: { clientOrderId: "u64", price: "u32", quantity: "u64" },
    tag: "replace_order",
  },
  CancelOrderById: { kind: "record", fields: { orderId: "u64" }, tag: "cancel_order_by_id" },
  CancelAll: { kind: "record", fields: {}, tag: "cancel_all" },
  ScheduleCancelAll: { kind: "record", fields: { deadlineMs: "u64" }, tag: "schedule_cancel_all" },
  Deposit: { kind: "record", fields: { recipient: "bytes32", amount: "i64" }, tag: "deposit" },
  Withdraw: { kind: "record", fields: { amount: "i64" }, tag: "withdraw" },
  Transfer: { kind: "record", fields: { recipient: "bytes32", amount: "i64" }, tag: "transfer" },
  AddTradeKey: { kind: "record", fields: { tradeKey: "bytes32" }, tag: "add_trade_key" },
  RevokeTradeKey: { kind: "record", fields: { tradeKey: "bytes32" }, tag: "revoke_trade_key" },
  OraclePrice: { kind: "record", fields: { market: "u16", price: "u32" } },
  UpdateOraclePrices: {
    kind: "record",
    fields: { publishTimeMs: "u64", prices: "OraclePrice[]" },
    tag: "update_oracle_prices",
  },
  CancelAllInMarket: { kind: "record", fields: { market: "u16" }, tag: "cancel_all_in_market" },
  DepositOnce: {
    kind: "record",
    fields: { recipient: "bytes32", amount: "i64", depositId: "u64" },
    tag: "deposit_once",
  },
  FundInsurance: { kind: "record", fields: { amount: "i64" }, tag: "fund_insurance" },
  Sequence: { kind: "record", fields: { number: "u64", after: "u64" }, tag: "sequence" },
  SetTradeKeyLossLimit: { kind: "record", fields: { lossLimitPpm: "u32" }, tag: "set_trade_key_loss_limit" },
  TransferToExistingAccount: {
    kind: "record",
    fields: { recipient: "bytes32", amount: "i64" },
    tag: "transfer_to_existing_account",
  },
  WithdrawTo: { kind: "record", fields: { amount: "i64", destination: "bytes" }, tag: "withdraw_to" },
  TriggerKind: { kind: "enumeration", values: ["stop_loss", "take_profit"] },
  PlaceTriggerOrder: {
    kind: "record",
    fields: {
      market: "u16",
      side: "Side",
      kind: "TriggerKind",
      triggerPrice: "u32",
      clientOrderId: "u64",
      quantity: "u64?",
      limitPrice: "u32?",
      maxSlippagePpm: "u32",
      isReduceOnly: "bool",
    },
    tag: "place_trigger_order",
  },
  ExitOrder: {
    kind: "record",
    fields: {
      kind: "TriggerKind",
      triggerPrice: "u32",
      clientOrderId: "u64",
      limitPrice: "u32?",
      maxSlippagePpm: "u32",
    },
  },
  PlaceBracketOrder: {
    kind: "record",
    fields: {
      market: "u16",
      side: "Side",
      price: "u32",
      quantity: "u64",
      clientOrderId: "u64",
      exits: "ExitOrder[]",
      timeInForce: "TimeInForce",
      goodTillMs: "u64",
    },
    tag: "place_bracket_order",
  },
  CancelTriggerOrder: { kind: "record", fields: { clientOrderId: "u64" }, tag: "cancel_trigger_order" },
  SetLeverageLimit: { kind: "record", fields: { market: "u16", maxLeverage: "u16" }, tag: "set_leverage_limit" },
  Action: {
    kind: "variant",
    alternatives: {
      place_order: "PlaceOrder",
      cancel_order: "CancelOrder",
      replace_order: "ReplaceOrder",
      cancel_order_by_id: "CancelOrderById",
      cancel_all: "CancelAll",
      schedule_cancel_all: "ScheduleCancelAll",
      deposit: "Deposit",
      withdraw: "Withdraw",
      transfer: "Transfer",
      add_trade_key: "AddTradeKey",
      revoke_trade_key: "RevokeTradeKey",
      update_oracle_prices: "UpdateOraclePrices",
      cancel_all_in_market: "CancelAllInMarket",
      deposit_once: "DepositOnce",
      fund_insurance: "FundInsurance",
      sequence: "Sequence",
      set_trade_key_loss_limit: "SetTradeKeyLossLimit",
      transfer_to_existing_account: "TransferToExistingAccount",
      withdraw_to: "WithdrawTo",
      place_trigger_order: "PlaceTriggerOrder",
      place_bracket_order: "PlaceBracketOrder",
      cancel_trigger_order: "CancelTriggerOrder",
      set_leverage_limit: "SetLeverageLimit",
    },
  },
  RequestBody: {
    kind: "record",
    fields: { signer: "bytes32", owner: "bytes32?", nonce: "u64", expiryMs: "u64", actions: "Action[]" },
  },
  SignedRequest: { kind: "record", fields: { body: "RequestBody", signature: "bytes64" } },
  Receipt: { kind: "record", fields: { requestId: "bytes24?", encodedEvents: "bytes" } },
  AccountStamp: { kind: "record", fields: { id: "u32", sequence: "u64" } },
  OrderPlaced: {
    kind: "record",
    fields: {
      actionIndex: "u16",
      account: "AccountStamp",
      orderId: "u64",
      clientOrderId: "u64",
      market: "u16",
      side: "Side",
      price: "u32",
      filledQuantity: "u64",
      restingQuantity: "u64",
    },
    tag: "order_placed",
  },
  CancelReason: {
    kind: "enumeration",
    values: [
      "requested",
      "replaced",
      "cancel_all",
      "expired",
      "self_trade",
      "reduce_only",
      "liquidation",
      "insufficient_margin",
      "price_outside_band",
      "market_stale",
      "match_limit",
      "below_min_notional",
      "open_interest_limit",
      "trade_key_loss_limit",
      "order_limit",
      "entry_ended",
      "exit_fired",
      "market_delisted",
    ],
    isExtensible: true,
  },
  OrderCancelled: {
    kind: "record",
    fields: {
      actionIndex: "u16?",
      account: "AccountStamp",
      orderId: "u64",
      clientOrderId: "u64",
      market: "u16",
      side: "Side",
      price: "u32",
      cancelledQuantity: "u64",
      reason: "CancelReason",
    },
    tag: "order_cancelled",
  },
  OrderReplaced: {
    kind: "record",
    fields: {
      actionIndex: "u16",
      account: "AccountStamp",
      orderId: "u64",
      clientOrderId: "u64",
      market: "u16",
      side: "Side",
      price: "u32",
      filledQuantity: "u64",
      restingQuantity: "u64",
      oldOrderId: "u64",
      oldPrice: "u32",
      oldRestingQuantity: "u64",
    },
    tag: "order_replaced",
  },
  FillKind: { kind: "enumeration", values: ["trade", "liquidation", "deleverage"], isExtensible: true },
  FillParty: {
    kind: "record",
    fields: {
      account: "AccountStamp",
      orderId: "u64",
      clientOrderId: "u64",
      remainingQuantity: "u64",
      position: "i64",
      fee: "i64",
      realizedProfit: "i64",
      fundingPayment: "i64",
      previousFillHeight: "u64",
    },
  },
  Fill: {
    kind: "record",
    fields: {
      tradeId: "u64",
      kind: "FillKind",
      market: "u16",
      takerSide: "Side",
      price: "u32",
      quantity: "u64",
      maker: "FillParty",
      taker: "FillParty",
    },
    tag: "fill",
  },
  RejectReason: {
    kind: "enumeration",
    values: [
      "too_many_actions",
      "unknown_account",
      "unauthorized",
      "rate_limited",
      "unknown_market",
      "invalid_price",
      "invalid_quantity",
      "invalid_time",
      "invalid_amount",
      "duplicate_client_order_id",
      "already_cancelled",
      "cancel_all_in_progress",
      "unknown_order",
      "post_only_would_cross",
      "fill_or_kill_unfilled",
      "reduce_only_would_increase",
      "insufficient_margin",
      "account_order_limit",
      "exchange_order_limit",
      "open_interest_limit",
      "account_limit",
      "trade_key_limit",
      "duplicate_trade_key",
      "unknown_trade_key",
      "self_transfer",
      "too_many_prices",
      "position_limit",
      "market_stale",
      "price_outside_band",
      "duplicate_deposit",
      "withdrawals_suspended",
      "deposit_below_entry_fee",
      "below_min_notional",
      "invalid_recipient",
      "unknown_recipient",
      "invalid_destination",
      "invalid_slippage",
      "invalid_exits",
      "trigger_price_reached",
      "trigger_order_limit",
      "is_trigger_order",
      "market_halted",
      "market_delisted",
      "has_open_orders",
    ],
    isExtensible: true,
  },
  ActionRejected: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp?", reason: "RejectReason" },
    tag: "action_rejected",
  },
  CancelRecorded: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp", clientOrderId: "u64", expiryMs: "u64" },
    tag: "cancel_recorded",
  },
  CancelAllAccepted: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp", remainingOrderCount: "u32" },
    tag: "cancel_all_accepted",
  },
  CancelAllScheduled: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp", deadlineMs: "u64" },
    tag: "cancel_all_scheduled",
  },
  Deposited: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp", amount: "i64" },
    tag: "deposited",
  },
  Withdrawn: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp", amount: "i64" },
    tag: "withdrawn",
  },
  Transferred: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp", recipient: "AccountStamp", amount: "i64" },
    tag: "transferred",
  },
  TradeKeyChanged: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp", tradeKey: "bytes32", isActive: "bool" },
    tag: "trade_key_changed",
  },
  OraclePricesAccepted: { kind: "record", fields: { actionIndex: "u16" }, tag: "oracle_prices_accepted" },
  MarkPriceUpdated: {
    kind: "record",
    fields: { market: "u16", markPrice: "u32", isStale: "bool" },
    tag: "mark_price_updated",
  },
  FundingApplied: {
    kind: "record",
    fields: { market: "u16", ratePpm: "i32", fundingIndex: "i64" },
    tag: "funding_applied",
  },
  AccountLiquidated: {
    kind: "record",
    fields: { account: "AccountStamp", equity: "i64", maintenanceMargin: "i64", insurancePayment: "i64" },
    tag: "account_liquidated",
  },
  CancelAllInMarketAccepted: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp", market: "u16", remainingOrderCount: "u32" },
    tag: "cancel_all_in_market_accepted",
  },
  OrderReduced: {
    kind: "record",
    fields: {
      account: "AccountStamp",
      orderId: "u64",
      clientOrderId: "u64",
      market: "u16",
      side: "Side",
      price: "u32",
      cancelledQuantity: "u64",
      restingQuantity: "u64",
    },
    tag: "order_reduced",
  },
  RemainderCancelled: {
    kind: "record",
    fields: {
      account: "AccountStamp",
      orderId: "u64",
      clientOrderId: "u64",
      market: "u16",
      cancelledQuantity: "u64",
      reason: "CancelReason",
    },
    tag: "remainder_cancelled",
  },
  EntryFeePaid: { kind: "record", fields: { account: "AccountStamp", amount: "i64" }, tag: "entry_fee_paid" },
  InsuranceFunded: {
    kind: "record",
    fields: { actionIndex: "u16", account: "AccountStamp", amount: "i64" },
    tag: "insurance_funded",
  },
  MarketStatus: {
    kind: "enumeration",
    values: ["active", "stale", "mark_lagging", "disputed", "halted", "delisted"],
    isExtensible: true,
  },
  MarketStatusChanged: {
    kind: "record",
    fields: { market: "u16", status: "MarketStatus", oraclePrice: "u32" },
    tag: "market_status_changed",
  },
  SessionAdvanced: { kind: "record", fields: { previousNumber: "u64" }, tag: "session_advanced" },
  MarketStreamKind: { kind: "enumeration", values: ["trades", "prices"], isExtensible: true },
  MarketStreamAdvanced: {
    kind: "record",
    fields: { kind: "MarketStreamKind", market: "u16?", eventCount: "u32", previousHeight: "u64" },
    tag: "market_stream_advanced",
  },
  TradeKeyLossLimitSet: {
    kind: "record",
    fields: { account: "AccountStamp", actionIndex: "u16", lossLimitPpm: "u32" },
    tag: "trade_key_loss_limit_set",
  },
  WithdrawalRecorded: {
    kind: "record",
    fields: {
      withdrawalId: "u64",
      owner: "bytes32",
      destination: "bytes",
      amount: "i64",
      accountId: "u32",
      accountSequence: "u64",
    },
    tag: "withdrawal_recorded",
  },
  DepositRecorded: {
    kind: "record",
    fields: { depositId: "u64", owner: "bytes32", amount: "i64", accountId: "u32", accountSequence: "u64" },
    tag: "deposit_recorded",
  },
  TriggerOrderInfo: {
    kind: "record",
    fields: {
      triggerId: "u64",
      clientOrderId: "u64",
      market: "u16",
      side: "Side",
      kind: "TriggerKind",
      triggerPrice: "u32",
      quantity: "u64?",
      limitPrice: "u32?",
      maxSlippagePpm: "u32",
      isReduceOnly: "bool",
      entryClientOrderId: "u64?",
    },
  },
  TriggerOrderPlaced: {
    kind: "record",
    fields: { account: "AccountStamp", actionIndex: "u16?", order: "TriggerOrderInfo" },
    tag: "trigger_order_placed",
  },
  TriggerOrderResized: {
    kind: "record",
    fields: { account: "AccountStamp", order: "TriggerOrderInfo" },
    tag: "trigger_order_resized",
  },
  TriggerOrderCancelled: {
    kind: "record",
    fields: { account: "AccountStamp", actionIndex: "u16?", order: "TriggerOrderInfo", reason: "CancelReason" },
    tag: "trigger_order_cancelled",
  },
  TriggerOrderFired: {
    kind: "record",
    fields: { account: "AccountStamp", order: "TriggerOrderInfo", markPrice: "u32", rejection: "RejectReason?" },
    tag: "trigger_order_fired",
  },
  DepositApproved: {
    kind: "record",
    fields: { actionIndex: "u16", depositId: "u64", approvalCount: "u8" },
    tag: "deposit_approved",
  },
  LeverageLimitSet: {
    kind: "record",
    fields: { account: "AccountStamp", actionIndex: "u16", market: "u16", maxLeverage: "u16" },
    tag: "leverage_limit_set",
  },
  Event: {
    kind: "variant",
    alternatives: {
      order_placed: "OrderPlaced",
      order_cancelled: "OrderCancelled",
      order_replaced: "OrderReplaced",
      fill: "Fill",
      action_rejected: "ActionRejected",
      cancel_recorded: "CancelRecorded",
      cancel_all_accepted: "CancelAllAccepted",
      cancel_all_scheduled: "CancelAllScheduled",
      deposited: "Deposited",
      withdrawn: "Withdrawn",
      transferred: "Transferred",
      trade_key_changed: "TradeKeyChanged",
      oracle_prices_accepted: "OraclePricesAccepted",
      mark_price_updated: "MarkPriceUpdated",
      funding_applied: "FundingApplied",
      account_liquidated: "AccountLiquidated",
      cancel_all_in_market_accepted: "CancelAllInMarketAccepted",
      order_reduced: "OrderReduced",
      remainder_cancelled: "RemainderCancelled",
      entry_fee_paid: "EntryFeePaid",
      insurance_funded: "InsuranceFunded",
      market_status_changed: "MarketStatusChanged",
      session_advanced: "SessionAdvanced",
      market_stream_advanced: "MarketStreamAdvanced",
      trade_key_loss_limit_set: "TradeKeyLossLimitSet",
      withdrawal_recorded: "WithdrawalRecorded",
      deposit_recorded: "DepositRecorded",
      trigger_order_placed: "TriggerOrderPlaced",
      trigger_order_resized: "TriggerOrderResized",
      trigger_order_cancelled: "TriggerOrderCancelled",
      trigger_order_fired: "TriggerOrderFired",
      deposit_approved: "DepositApproved",
      leverage_limit_set: "LeverageLimitSet",
    },
    firstDelimitedIndex: 22,
  },
  ResultPages: { kind: "record", fields: { bytes: "bytes", pageEndOffsets: "u32[]" } },
  ExecutionHeader: {
    kind: "record",
    fields: {
      height: "u64",
      blockId: "bytes32",
      timeMs: "u64",
      stateHash: "bytes32",
      resultsRoot: "bytes32",
      resultPageCount: "u32",
      invalidSignaturesHash: "bytes32",
      previousHeaderHash: "bytes32",
    },
  },
  Demotion: { kind: "record", fields: { validator: "u16", untilTerm: "u64" } },
  VoteData: {
    kind: "record",
    fields: {
      height: "u64",
      blockId: "bytes32",
      proposer: "u16",
      demotions: "Demotion[]",
      committedHeader: "ExecutionHeader?",
    },
  },
  ValidatorSignature: { kind: "record", fields: { signer: "u16", signature: "bytes64" } },
  QuorumCertificate: { kind: "record", fields: { data: "VoteData", signatures: "ValidatorSignature[]" } },
  FinalityProof: { kind: "record", fields: { headers: "ExecutionHeader[]", certificate: "QuorumCertificate" } },
  PageProof: { kind: "record", fields: { pageIndex: "u32", page: "bytes", path: "bytes32[]" } },
  EventProof: { kind: "record", fields: { finality: "FinalityProof", pages: "PageProof[]" } },
  AccountQuery: { kind: "record", fields: { key: "bytes32", includeOrders: "bool" }, tag: "account" },
  OrderQuery: { kind: "record", fields: { orderId: "u64" }, tag: "order" },
  ClientOrderQuery: { kind: "record", fields: { key: "bytes32", clientOrderId: "u64" }, tag: "client_order" },
  MarketQuery: { kind: "record", fields: { market: "u16?" }, tag: "markets" },
  BookQuery: { kind: "record", fields: { market: "u16" }, tag: "book" },
  TotalsQuery: { kind: "record", fields: {}, tag: "totals" },
  StateQuery: {
    kind: "variant",
    alternatives: {
      account: "AccountQuery",
      order: "OrderQuery",
      client_order: "ClientOrderQuery",
      markets: "MarketQuery",
      book: "BookQuery",
      totals: "TotalsQuery",
    },
  },
  StatePage: { kind: "record", fields: { index: "u32", data: "bytes" } },
  Multiproof: { kind: "record", fields: { pages: "StatePage[]", siblingMasks: "bytes", siblingDigests: "bytes" } },
  StateProof: { kind: "record", fields: { partIndex: "u32", partCount: "u32", multiproof: "Multiproof" } },
  UpdateValidator: {
    kind: "record",
    fields: { index: "u16", name: "string?", publicKey: "bytes32?", operatorKey: "bytes32?", address: "string?" },
    tag: "update_validator",
  },
  MarketConfig: {
    kind: "record",
    fields: {
      symbol: "string",
      priceDecimals: "u8",
      quantityDecimals: "u8",
      initialPrice: "u32",
      initialMarginPpm: "i32",
      maintenanceMarginPpm: "i32",
      makerFeePpm: "i32",
      takerFeePpm: "i32",
      liquidationFeePpm: "i32",
      maxFundingRatePpm: "i32",
      priceBandPpm: "i32",
      impactNotionalMicros: "u64",
      maxOpenInterest: "u64",
      oracleTolerancePpm: "i32",
    },
  },
  MarketUpdate: {
    kind: "record",
    fields: {
      symbol: "string",
      isHalted: "bool?",
      delistingTimeMs: "u64?",
      initialMarginPpm: "i32?",
      maintenanceMarginPpm: "i32?",
      makerFeePpm: "i32?",
      takerFeePpm: "i32?",
      liquidationFeePpm: "i32?",
      maxFundingRatePpm: "i32?",
      priceBandPpm: "i32?",
      impactNotionalMicros: "u64?",
      maxOpenInterest: "u64?",
      oracleTolerancePpm: "i32?",
    },
  },
  UpdateExchange: {
    kind: "record",
    fields: {
      addMarkets: "MarketConfig[]",
      updateMarkets: "MarketUpdate[]",
      addOracleKeys: "bytes32[]",
      removeOracleKeys: "bytes32[]",
      addBridgeKeys: "bytes32[]",
      removeBridgeKeys: "bytes32[]",
      bridgeThreshold: "u8?",
      depositIdFloor: "u64?",
    },
    tag: "update_exchange",
  },
  ActivateRules: { kind: "record", fields: { rulesVersion: "u32", minSignalCount: "u16" }, tag: "activate_rules" },
  ChangeOperation: {
    kind: "variant",
    alternatives: {
      update_validator: "UpdateValidator",
      update_exchange: "UpdateExchange",
      activate_rules: "ActivateRules",
    },
  },
  Change: {
    kind: "record",
    fields: { soleOperator: "u16?", sequence: "u64", deadlineMs: "u64", operations: "ChangeOperation[]" },
  },
  ChangeSignature: { kind: "record", fields: { publicKey: "bytes32", signature: "bytes64" } },
  SignedChange: { kind: "record", fields: { change: "Change", signatures: "ChangeSignature[]" } },
  EpochEnd: { kind: "record", fields: { signedChange: "SignedChange", demotions: "Demotion[]" } },
  SubmitFrame: { kind: "record", fields: { requests: "bytes[]", sendPendingResults: "bool" }, tag: "submit" },
  WatchFrame: { kind: "record", fields: { requestIds: "bytes24[]" }, tag: "watch" },
  AccountStream: { kind: "record", fields: { key: "bytes32" }, tag: "account" },
  BookStream: { kind: "record", fields: { market: "u16" }, tag: "book" },
  TradeStream: { kind: "record", fields: { market: "u16?" }, tag: "trades" },
  PriceStream: { kind: "record", fields: { market: "u16?" }, tag: "prices" },
  StateStream: { kind: "record", fields: { query: "StateQuery", intervalMs: "u32" }, tag: "state" },
  CandleStream: { kind: "record", fields: { market: "u16", interval: "string" }, tag: "candles" },
  BlockStream: { kind: "record", fields: {}, tag: "blocks" },
  WithdrawalStream: { kind: "record", fields: {}, tag: "withdrawals" },
  Stream: {
    kind: "variant",
    alternatives: {
      account: "AccountStream",
      book: "BookStream",
      trades: "TradeStream",
      prices: "PriceStream",
      state: "StateStream",
      candles: "CandleStream",
      blocks: "BlockStream",
      withdrawals: "WithdrawalStream",
    },
  },
  SubscribeFrame: {
    kind: "record",
    fields: { stream: "Stream", fromHeight: "u64?", sendPendingResults: "bool", sendProofs: "bool" },
    tag: "subscribe",
  },
  UnsubscribeFrame: { kind: "record", fields: { stream: "Stream" }, tag: "unsubscribe" },
  ConfigureFrame: {
    kind: "record",
    fields: { finalityIntervalMs: "u32", bookIntervalMs: "u32", omitRepeatedSignatures: "bool" },
    tag: "configure",
  },
  ClientFrame: {
    kind: "variant",
    alternatives: {
      submit: "SubmitFrame",
      watch: "WatchFrame",
      subscribe: "SubscribeFrame",
      unsubscribe: "UnsubscribeFrame",
      configure: "ConfigureFrame",
    },
  },
  AcceptedFrame: { kind: "record", fields: { requestIds: "bytes24[]" }, tag: "accepted" },
  ErrorCode: {
    kind: "enumeration",
    values: [
      "no_quorum",
      "consensus_stalled",
      "recovering",
      "syncing",
      "disk_full",
      "overloaded",
      "rate_limited",
      "malformed",
      "too_large",
      "invalid_signature",
      "expiry_too_soon",
      "expiry_too_late",
      "unknown_account",
      "not_found",
      "history_unavailable",
      "slow_reader",
      "too_many_subscriptions",
      "clock_skew",
      "superseded",
    ],
  },
  RefusedFrame: {
    kind: "record",
    fields: { requestIds: "bytes24[]", code: "ErrorCode", retryAfterMs: "u32", message: "string" },
    tag: "refused",
  },
  PendingFrame: { kind: "record", fields: { height: "u64", blockId: "bytes32", receipts: "bytes" }, tag: "pending" },
  RetractedFrame: { kind: "record", fields: { blockId: "bytes32" }, tag: "retracted" },
  CommittedFrame: {
    kind: "record",
    fields: { finality: "FinalityProof", pages: "PageProof[]", requestIds: "bytes24[]" },
    tag: "committed",
  },
  ExpiredFrame: { kind: "record", fields: { requestIds: "bytes24[]" }, tag: "expired" },
  UnknownFrame: { kind: "record", fields: { requestIds: "bytes24[]" }, tag: "unknown" },
  BookLevel: { kind: "record", fields: { price: "u32", quantity: "u64", orderCount: "u32" } },
  BookInfo: { kind: "record", fields: { bids: "BookLevel[]", asks: "BookLevel[]" } },
  SubscribedFrame: {
    kind: "record",
    fields: { stream: "Stream", fromHeight: "u64", book: "BookInfo?" },
    tag: "subscribed",
  },
  BookChange: { kind: "record", fields: { side: "Side", price: "u32", quantityChange: "i64" } },
  StreamFrame: {
    kind: "record",
    fields: {
      stream: "Stream",
      fromHeight: "u64",
      height: "u64",
      timeMs: "u64",
      account: "u32?",
      events: "Event[]",
      bookChanges: "BookChange[]",
      proof: "EventProof?",
    },
    tag: "stream",
  },
  PendingStreamFrame: {
    kind: "record",
    fields: { stream: "Stream", height: "u64", blockId: "bytes32", events: "Event[]", bookChanges: "BookChange[]" },
    tag: "pending_stream",
  },
  UnsubscribedFrame: {
    kind: "record",
    fields: { stream: "Stream", fromHeight: "u64?", code: "ErrorCode?", message: "string" },
    tag: "unsubscribed",
  },
  FinalityFrame: { kind: "record", fields: { finality: "FinalityProof" }, tag: "finality" },
  StateFrame: {
    kind: "record",
    fields: { query: "StateQuery", finality: "FinalityProof", proof: "StateProof" },
    tag: "state",
  },
  Candle: {
    kind: "record",
    fields: {
      openTimeMs: "u64",
      open: "u32",
      high: "u32",
      low: "u32",
      close: "u32",
      volume: "u64",
      notional: "i64",
      tradeCount: "u64",
    },
  },
  CandleFrame: {
    kind: "record",
    fields: { stream: "Stream", height: "u64", timeMs: "u64", isComplete: "bool", candles: "Candle[]" },
    tag: "candles",
  },
  SkippedFrame: { kind: "record", fields: { requestIds: "bytes24[]" }, tag: "skipped" },
  ServerFrame: {
    kind: "variant",
    alternatives: {
      accepted: "AcceptedFrame",
      refused: "RefusedFrame",
      pending: "PendingFrame",
      retracted: "RetractedFrame",
      committed: "CommittedFrame",
      expired: "ExpiredFrame",
      unknown: "UnknownFrame",
      subscribed: "SubscribedFrame",
      stream: "StreamFrame",
      pending_stream: "PendingStreamFrame",
      unsubscribed: "UnsubscribedFrame",
      finality: "FinalityFrame",
      state: "StateFrame",
      candles: "CandleFrame",
      skipped: "SkippedFrame",
    },
  },
};

export interface StateVersionRow {
  rulesVersion: bigint;
}

export interface GlobalsRow {
  netDeposits: bigint;
  insuranceFundChange: bigint;
  fundingBalance: bigint;
  lastOrderId: bigint;
  lastTradeId: bigint;
  height: bigint;
  timeMs: bigint;
  lastTradeHeight: bigint;
  lastPriceHeight: bigint;
  upgradeHeight: bigint;
  lastWithdrawalId: bigint;
}

export interface PoolHeaderRow {
  usedCount: number;
}

export interface MarketRow {
  fundingIndex: bigint;
  openInterest: bigint;
  markPrice: number;
  oraclePrice: number;
  isStale: number;
  isDisputed: number;
  staleSeconds: number;
  lastTradeHeight: bigint;
  lastPriceHeight: bigint;
  delistingTimeMs: bigint;
  isHalted: number;
  isDelisted: number;
}

export interface MarketDetailsRow {
  premiumSumPpm: bigint;
  sampleCount: bigint;
  fundingRatePpm: number;
}

export interface BookHeaderRow {
  height: bigint;
  timeMs: bigint;
  mayIncludeCancelledOrders: number;
}

export interface BookLevelRow {
  quantity: bigint;
  price: number;
  orderCount: number;
}

export interface OwnerKeyRow {
  key: Uint8Array;
  nextSlot: number;
  isActive: number;
  nextSubaccountSlot: number;
}

export interface AccountRow {
  collateral: bigint;
  orderMargin: bigint;
  lastSequence: bigint;
  cancelAllDeadlineMs: bigint;
  orderCount: number;
  cancelledOrderCount: number;
  allowancePeriod: number;
  allowancePoints: number;
  portfolio: number;
  hasPosition: number;
  tradeKeyCount: number;
  tradeKeyLossLimitPpm: number;
  tradeKeyLoss: bigint;
  tradeKeyLossTimeMs: bigint;
  triggerOrderCount: number;
  leverageLimitCount: number;
  earlierKeyLoss: bigint;
  earlierKeyLossTimeMs: bigint;
}

export interface PortfolioRow {
  lastFillHeight: bigint;
  previousFillHeight: bigint;
  account: number;
  positionCount: number;
}

export interface TradeKeyRow {
  key: Uint8Array;
  account: number;
  isActive: number;
}

export interface PositionRow {
  cost: bigint;
  size: bigint;
  fundingIndex: bigint;
  account: number;
  marketIndex: number;
}

export interface OrderRow {
  id: bigint;
  clientOrderId: bigint;
  price: number;
  account: number;
  marginPerLot: number;
  marketIndex: number;
  restingLots: bigint;
  filledLots: bigint;
  goodTillMs: bigint;
  isSell: number;
  isPostOnly: number;
  isReduceOnly: number;
}

export interface TriggerOrderRow {
  id: bigint;
  clientOrderId: bigint;
  entryClientOrderId: bigint;
  triggerPrice: number;
  limitPrice: number;
  maxSlippagePpm: number;
  account: number;
  marketIndex: number;
  lots: bigint;
  isSell: number;
  isTakeProfit: number;
  isReduceOnly: number;
  isExit: number;
}

export interface LeverageLimitRow {
  account: number;
  marketIndex: number;
  maxLeverage: number;
}

export interface TableRows {
  version: StateVersionRow;
  globals: GlobalsRow;
  owner_key_pool: PoolHeaderRow;
  order_pool: PoolHeaderRow;
  markets: MarketRow;
  market_details: MarketDetailsRow;
  book_headers: BookHeaderRow;
  book_levels: BookLevelRow;
  owner_keys: OwnerKeyRow;
  accounts: AccountRow;
  portfolios: PortfolioRow;
  trade_keys: TradeKeyRow;
  positions: PositionRow;
  orders: OrderRow;
  trigger_orders: TriggerOrderRow;
  leverage_limits: LeverageLimitRow;
}

export const TABLE_LAYOUTS: Record<keyof TableRows, TableLayout> = {
  version: { firstPage: 0, capacity: 1, recordSize: 16, fields: { rulesVersion: [8, "u64"] } },
  globals: {
    firstPage: 67108864,
    capacity: 1,
    recordSize: 256,
    fields: {
      netDeposits: [0, "i128"],
      insuranceFundChange: [16, "i128"],
      fundingBalance: [32, "i128"],
      lastOrderId: [48, "u64"],
      lastTradeId: [56, "u64"],
      height: [64, "u64"],
      timeMs: [72, "u64"],
      lastTradeHeight: [80, "u64"],
      lastPriceHeight: [88, "u64"],
      upgradeHeight: [96, "u64"],
      lastWithdrawalId: [136, "u64"],
    },
  },
  owner_key_pool: { firstPage: 67108865, capacity: 1, recordSize: 12, fields: { usedCount: [8, "u32"] } },
  order_pool: { firstPage: 67108866, capacity: 1, recordSize: 12, fields: { usedCount: [8, "u32"] } },
  markets: {
    firstPage: 67109888,
    capacity: 4096,
    recordSize: 64,
    fields: {
      fundingIndex: [0, "i64"],
      openInterest: [8, "u64"],
      markPrice: [16, "u32"],
      oraclePrice: [20, "u32"],
      isStale: [24, "u16"],
      isDisputed: [26, "u16"],
      staleSeconds: [28, "u32"],
      lastTradeHeight: [32, "u64"],
      lastPriceHeight: [40, "u64"],
      delistingTimeMs: [48, "u64"],
      isHalted: [56, "u8"],
      isDelisted: [57, "u8"],
    },
  },
  market_details: {
    firstPage: 67110912,
    capacity: 4096,
    recordSize: 64,
    fields: { premiumSumPpm: [16, "i64"], sampleCount: [24, "i64"], fundingRatePpm: [32, "i32"] },
  },
  book_headers: {
    firstPage: 67111936,
    capacity: 4096,
    recordSize: 64,
    fields: { height: [0, "u64"], timeMs: [8, "u64"], mayIncludeCancelledOrders: [16, "u8"] },
  },
  book_levels: {
    firstPage: 67112960,
    capacity: 196608,
    recordSize: 16,
    fields: { quantity: [0, "u64"], price: [8, "u32"], orderCount: [12, "u32"] },
  },
  owner_keys: {
    firstPage: 69206016,
    capacity: 25000001,
    recordSize: 64,
    fields: { key: [0, "bytes32"], nextSlot: [32, "u32"], isActive: [36, "u32"], nextSubaccountSlot: [40, "u32"] },
  },
  accounts: {
    firstPage: 75497472,
    capacity: 25000000,
    recordSize: 128,
    fields: {
      collateral: [0, "i128"],
      orderMargin: [16, "i64"],
      lastSequence: [24, "u64"],
      cancelAllDeadlineMs: [32, "u64"],
      orderCount: [40, "u32"],
      cancelledOrderCount: [44, "u32"],
      allowancePeriod: [48, "u32"],
      allowancePoints: [52, "i32"],
      portfolio: [56, "u32"],
      hasPosition: [60, "u8"],
      tradeKeyCount: [64, "u32"],
      tradeKeyLossLimitPpm: [68, "u32"],
      tradeKeyLoss: [72, "i64"],
      tradeKeyLossTimeMs: [80, "u64"],
      triggerOrderCount: [88, "u32"],
      leverageLimitCount: [92, "u32"],
      earlierKeyLoss: [96, "i64"],
      earlierKeyLossTimeMs: [104, "u64"],
    },
  },
  portfolios: {
    firstPage: 88080384,
    capacity: 25000001,
    recordSize: 64,
    fields: {
      lastFillHeight: [0, "u64"],
      previousFillHeight: [8, "u64"],
      account: [16, "u32"],
      positionCount: [20, "u32"],
    },
  },
  trade_keys: {
    firstPage: 94371840,
    capacity: 25000001,
    recordSize: 64,
    fields: { key: [0, "bytes32"], account: [32, "u32"], isActive: [36, "u32"] },
  },
  positions: {
    firstPage: 100663296,
    capacity: 50000001,
    recordSize: 64,
    fields: {
      cost: [0, "i128"],
      size: [16, "i64"],
      fundingIndex: [24, "i64"],
      account: [32, "u32"],
      marketIndex: [36, "u32"],
    },
  },
  orders: {
    firstPage: 113246208,
    capacity: 25390626,
    recordSize: 64,
    fields: {
      id: [0, "u64"],
      clientOrderId: [8, "u64"],
      price: [16, "u32"],
      account: [20, "u32"],
      marginPerLot: [24, "u32"],
      marketIndex: [28, "u16"],
      restingLots: [30, "u48"],
      filledLots: [36, "u48"],
      goodTillMs: [48, "u48"],
      isSell: [54, "u8"],
      isPostOnly: [55, "u8"],
      isReduceOnly: [56, "u8"],
    },
  },
  trigger_orders: {
    firstPage: 121634816,
    capacity: 25000001,
    recordSize: 64,
    fields: {
      id: [0, "u64"],
      clientOrderId: [8, "u64"],
      entryClientOrderId: [16, "u64"],
      triggerPrice: [32, "u32"],
      limitPrice: [36, "u32"],
      maxSlippagePpm: [40, "u32"],
      account: [44, "u32"],
      marketIndex: [48, "u16"],
      lots: [50, "u48"],
      isSell: [56, "u8"],
      isTakeProfit: [57, "u8"],
      isReduceOnly: [58, "u8"],
      isExit: [59, "u8"],
    },
  },
  leverage_limits: {
    firstPage: 127926272,
    capacity: 25000001,
    recordSize: 16,
    fields: { account: [0, "u32"], marketIndex: [4, "u16"], maxLeverage: [6, "u16"] },
  },
};
