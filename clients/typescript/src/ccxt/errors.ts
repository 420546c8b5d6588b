/** Translates this package's errors to those that ccxt programs catch. */

import * as ccxt from "ccxt";
import type { ErrorCode, RejectReason } from "../encoding/records.js";
import { ClientClosedError, FurrowError, HistoryUnavailableError, InvalidInputError } from "../errors.js";
import { ActionRejectedError } from "../market-orders.js";
import { OutcomeUnknownError, RequestFailedError } from "../requests/outcomes.js";

type ErrorClass = new (message: string) => Error;

/** Any other rejection is an InvalidOrder, and any other refusal an ExchangeNotAvailable. */
const ERROR_CLASSES: Partial<Record<RejectReason | ErrorCode, ErrorClass>> = {
  insufficient_margin: ccxt.InsufficientFunds,
  unknown_order: ccxt.OrderNotFound,
  duplicate_client_order_id: ccxt.DuplicateOrderId,
  post_only_would_cross: ccxt.OrderImmediatelyFillable,
  trigger_price_reached: ccxt.OrderImmediatelyFillable,
  fill_or_kill_unfilled: ccxt.OrderNotFillable,
  market_stale: ccxt.MarketClosed,
  market_halted: ccxt.MarketClosed,
  market_delisted: ccxt.MarketClosed,
  rate_limited: ccxt.RateLimitExceeded,
  unauthorized: ccxt.PermissionDenied,
  unknown_account: ccxt.AuthenticationError,
  invalid_destination: ccxt.InvalidAddress,
  has_open_orders: ccxt.OperationRejected,
  withdrawals_suspended: ccxt.OperationRejected,
};

function selectErrorClass(error: FurrowError): ErrorClass {
  if (error instanceof ActionRejectedError) return ERROR_CLASSES[error.reason] ?? ccxt.InvalidOrder;
  if (error instanceof RequestFailedError && error.refusal)
    return ERROR_CLASSES[error.refusal.code] ?? ccxt.ExchangeNotAvailable;
  // By ccxt's convention, only a RequestTimeout leaves the outcome open.
  if (error instanceof OutcomeUnknownError) return ccxt.RequestTimeout;
  // A program retries an ExchangeNotAvailable, and pruned blocks do not return.
  if (error instanceof HistoryUnavailableError) return ccxt.OperationRejected;
  if (error instanceof InvalidInputError) return ccxt.BadRequest;
  return error instanceof ClientClosedError ? ccxt.ExchangeClosedByUser : ccxt.ExchangeNotAvailable;
}

export function translateError(error: unknown): unknown {
  if (!(error instanceof FurrowError)) return error;
  return Object.assign(new (selectErrorClass(error))(`furrow: ${error.message}`), { cause: error });
}
