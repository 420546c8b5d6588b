#pragma once

// The exchange's scalar types. One tick times one lot is one unit of collateral in every market, so the notional value
// of an order is price * quantity.

#include <cstdint>

#include "common/record.h"
#include "common/types.h"

namespace furrow::exchange {

// The index of a market in ExchangeConfig::markets.
using MarketId = StrongInteger<struct MarketIdTag, std::uint16_t>;
// Assigned from 0 upwards by the first deposit or transfer to a key.
using AccountId = StrongInteger<struct AccountIdTag, std::uint32_t>;
// In ticks, from 1 to kMaxPrice.
using Price = StrongInteger<struct PriceTag, std::uint32_t>;
// In lots. An order has from 1 to kMaxOrderQuantity.
using Quantity = StrongInteger<struct QuantityTag, std::uint64_t>;
// In lots: a position (positive is long) or the change of a book level.
using SignedQuantity = std::int64_t;
// In units of collateral. The exchange computes with 128 bits; a reported value outside this type's range saturates.
using Amount = std::int64_t;
// Chosen by the trader; unique among the account's open orders.
using ClientOrderId = StrongInteger<struct ClientOrderIdTag, std::uint64_t>;
// The index of an action in its request.
using ActionIndex = std::uint16_t;

// Sequence numbers. Each counts from 1 without gaps in the committed history, and is 0 in pending results.
using OrderId = StrongInteger<struct OrderIdTag, std::uint64_t>;
using TradeId = StrongInteger<struct TradeIdTag, std::uint64_t>;
using WithdrawalId = StrongInteger<struct WithdrawalIdTag, std::uint64_t>;
using TriggerId = StrongInteger<struct TriggerIdTag, std::uint64_t>;
using AccountSequence = StrongInteger<struct AccountSequenceTag, std::uint64_t>;

inline constexpr Price kMaxPrice{1'000'000'000};
inline constexpr Quantity kMaxOrderQuantity{(1ULL << 48U) - 1};
inline constexpr std::uint64_t kMaxOpenInterest = 1ULL << 60U;
inline constexpr std::size_t kMaxDestinationBytes = 64;
// The denominator of every rate whose name ends in _ppm.
inline constexpr std::int64_t kPartsPerMillion = 1'000'000;

BOOST_DEFINE_FIXED_ENUM_CLASS(Side, std::uint8_t, buy, sell)

// A market order is an immediate_or_cancel order whose price is its bound.
BOOST_DEFINE_FIXED_ENUM_CLASS(TimeInForce, std::uint8_t, good_till_cancel, immediate_or_cancel, fill_or_kill, post_only)

// A stop-loss sells at or below its trigger price, or buys at or above it. A take-profit does the opposite.
BOOST_DEFINE_FIXED_ENUM_CLASS(TriggerKind, std::uint8_t, stop_loss, take_profit)

[[nodiscard]] constexpr Side get_opposite_side(Side side) { return side == Side::buy ? Side::sell : Side::buy; }

// A position's value divided by its initial margin.
using Leverage = std::uint16_t;
inline constexpr Leverage kNoLeverageLimit = 0;

}  // namespace furrow::exchange
