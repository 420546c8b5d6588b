#pragma once

#include "gateway/refusal.h"

namespace furrow::gateway {

// Returns the market that a stream, a query, or a variant of those names.
template <typename Subject>
[[nodiscard]] std::optional<exchange::MarketId> find_market(const Subject& subject) {
  if constexpr (requires { subject.market; }) {
    return subject.market;
  } else if constexpr (requires { subject.query; }) {
    return find_market(subject.query);
  } else if constexpr (requires { subject.valueless_by_exception(); }) {
    return std::visit([](const auto& alternative) { return find_market(alternative); }, subject);
  } else {
    return std::nullopt;
  }
}

// Returns a refusal if `market` is present and does not exist.
[[nodiscard]] inline std::optional<RefusedFrame> check_market(const exchange::ExchangeConfig& config,
                                                              std::optional<exchange::MarketId> market) {
  const std::size_t market_count = config.markets.size();
  if (!market || market->value < market_count) return std::nullopt;
  return make_refusal(ErrorCode::not_found, fmt::format("market is {}; expected less than {}", *market, market_count));
}

}  // namespace furrow::gateway
