#include "gateway/refusal.h"

namespace furrow::gateway {

ErrorDescription describe_error(ErrorCode code) {
  switch (code) {
    case ErrorCode::no_quorum:
      return {503, 500, "this node has no live links to a quorum, directly or through an upstream validator"};
    case ErrorCode::consensus_stalled:
      return {503, 500, "blocks have stopped committing"};
    case ErrorCode::recovering:
      return {503, 500, "this validator is recovering after a start"};
    case ErrorCode::syncing:
      return {503, 1'000, "this validator is catching up with the chain"};
    case ErrorCode::disk_full:
      return {503, 10'000, "this validator's disk is nearly full"};
    case ErrorCode::overloaded:
      return {503, 250, "this validator's queues are full"};
    case ErrorCode::rate_limited:
      return {429, 1'000,
              "the account has exceeded max_account_requests_per_second at this validator, or too many of the signer's "
              "requests have not executed"};
    case ErrorCode::malformed:
      return {400, 0, "the input is malformed"};
    case ErrorCode::too_large:
      return {413, 0, "the input is too large"};
    case ErrorCode::invalid_signature:
      return {400, 0, "the signature is not the signer's signature of this request on this chain"};
    case ErrorCode::expiry_too_soon:
      return {400, 0, "expiry_ms is too close to this validator's clock for the request to reach a block"};
    case ErrorCode::expiry_too_late:
      return {400, 0, "expiry_ms is more than max_request_lifetime_ms after this node's clock or latest block"};
    case ErrorCode::unknown_account:
      return {400, 0, "the signer has no account in this validator's committed state"};
    case ErrorCode::not_found:
      return {404, 0, "no such resource"};
    case ErrorCode::history_unavailable:
      return {410, 0, "this validator does not hold that part of the history"};
    case ErrorCode::slow_reader:
      return {503, 0, "the connection's unsent output exceeded its limit"};
    case ErrorCode::too_many_subscriptions:
      return {429, 0, "the connection or this validator has reached its subscription limit"};
    case ErrorCode::clock_skew:
      return {503, 1'000, "this node's clock disagrees with the times of the committed blocks"};
    case ErrorCode::superseded:
      return {409, 0, "the request's session has already executed this number or a higher one"};
  }
  return {500, 0, "unknown error code"};
}

RefusedFrame make_refusal(ErrorCode code, std::string message) {
  const ErrorDescription description = describe_error(code);
  return {.code = code,
          .retry_after_ms = description.retry_after_ms,
          .message = message.empty() ? std::string{description.message} : std::move(message)};
}

}  // namespace furrow::gateway
