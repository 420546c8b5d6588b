#pragma once

// The identifiers and quantities are those of the current rules, so that logical records need no conversion.

#include "exchange_api/types.h"

namespace furrow::frozen::exchange {

using furrow::exchange::AccountId;
using furrow::exchange::AccountSequence;
using furrow::exchange::ActionIndex;
using furrow::exchange::Amount;
using furrow::exchange::ClientOrderId;
using furrow::exchange::get_opposite_side;
using furrow::exchange::MarketId;
using furrow::exchange::OrderId;
using furrow::exchange::Price;
using furrow::exchange::Quantity;
using furrow::exchange::Side;
using furrow::exchange::SignedQuantity;
using furrow::exchange::TradeId;

inline constexpr Price kMaxPrice{1'000'000'000};
inline constexpr Quantity kMaxOrderQuantity{(1ULL << 48U) - 1};
inline constexpr std::uint64_t kMaxOpenInterest = 1ULL << 60U;
// The denominator of every rate whose name ends in _ppm.
inline constexpr std::int64_t kPartsPerMillion = 1'000'000;

BOOST_DEFINE_FIXED_ENUM_CLASS(TimeInForce, std::uint8_t, good_till_cancel, immediate_or_cancel, fill_or_kill, post_only)

}  // namespace furrow::frozen::exchange
