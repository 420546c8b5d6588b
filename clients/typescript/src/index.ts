export { areBytesEqual, bytesToHex, hexToBytes } from "./encoding/bytes.js";
export type { Epoch } from "./chain/epochs.js";
export { type Genesis, type MarketConfig, parseGenesis } from "./chain/genesis.js";
export { Key } from "./chain/key.js";
export { type BlockEvents, type BlockStamp, ProofVerifier } from "./chain/verifier.js";
export { Client, type ClientOptions, type MarketSelector, type StatementOptions } from "./client.js";
export { parseDestination } from "./destination.js";
export { decodeValue } from "./encoding/decoder.js";
export { encodeValue } from "./encoding/encoder.js";
export type * from "./encoding/records.js";
export {
  ClientClosedError,
  describeError,
  FurrowError,
  HistoryUnavailableError,
  InvalidInputError,
  ProofError,
  ProtocolError,
  UnavailableError,
} from "./errors.js";
export { MarginTransferError } from "./isolated-margin.js";
export { attachExits, type ExitOptions, type Market, type OrderOptions, type TriggerOptions } from "./market.js";
export {
  ActionRejectedError,
  checkResult,
  type MarketOrderResult,
  type SlippageOptions,
  UnfilledOrderError,
} from "./market-orders.js";
export type { Block } from "./queries/blocks.js";
export { fetchGenesis } from "./queries/genesis.js";
export { CANDLE_INTERVALS } from "./queries/unverified.js";
export type {
  CandleInterval,
  Candles,
  FundingPayment,
  LedgerEntry,
  OrderRecord,
  OrderStatus,
  Ticker,
  Tickers,
  TimeRange,
  TriggerRecord,
} from "./queries/unverified.js";
export { OutcomeUnknownError, RequestFailedError, type Result } from "./requests/outcomes.js";
export { type EncodedRequest, signRequest } from "./requests/signing.js";
export { Scale } from "./scale.js";
export type { Settings } from "./settings.js";
export type * from "./state/results.js";
export { deriveSubaccountKey, FIRST_ISOLATED_SUBACCOUNT } from "./subaccounts.js";
export type { CommittedUpdate, EventStream, PendingUpdate, StreamOptions } from "./streams/events.js";
export type { Cursor, MarketEvent } from "./streams/sources.js";
export type { ClientAction, TransferAndCreateAccount } from "./transfers.js";
