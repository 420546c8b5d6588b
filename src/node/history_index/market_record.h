#pragma once

#include <bit>

#include "protocol/execution_header.h"
#include "protocol/results.h"

// The answers that the index stores itself, because computing them would read every block of a time range.
namespace furrow::history_index {

inline constexpr UnixTimeMs kMinuteMs = 60'000;
inline constexpr UnixTimeMs kHourMs = 60 * kMinuteMs;

// Consecutive fills on one market's book. The sums saturate.
struct TradeSummary {
  exchange::Price open;
  exchange::Price high;
  exchange::Price low;
  exchange::Price close;
  std::uint64_t volume = 0;
  std::uint64_t notional = 0;
  std::uint64_t trade_count = 0;

  void append_trades(const TradeSummary& later);
};

struct FundingSummary {
  Height height;
  std::int64_t rate_ppm = 0;
  std::int64_t funding_index = 0;
  std::array<std::uint64_t, 2> padding{};
};

// The values are in the index files: append only.
enum class Series : std::uint32_t {
  minute_trades,    // A TradeSummary at the start of each minute with a trade.
  hour_trades,      // The same for each hour.
  funding,          // A FundingSummary at the block time of each FundingApplied.
  funding_blocks,   // A FundingSummary with only a height, in market 0, for each block that has such an event.
  order_reductions  // The lots of one order's OrderReduced events in one block, in market 0 and at time 0.
};

struct RecordKey {
  Series series{};
  std::uint32_t market = 0;
  UnixTimeMs time_ms = 0;
  // Only in Series::order_reductions.
  exchange::OrderId order_id;
  Height height;
  auto operator<=>(const RecordKey&) const = default;
};

struct MarketRecord {
  using Payload = std::array<std::uint64_t, 5>;
  RecordKey key;
  Payload payload{};

  [[nodiscard]] TradeSummary get_trades() const { return std::bit_cast<TradeSummary>(payload); }
  [[nodiscard]] FundingSummary get_funding() const { return std::bit_cast<FundingSummary>(payload); }
  [[nodiscard]] std::uint64_t get_reduced_lots() const { return payload[0]; }
  // `later` has the same key, and summarizes later events.
  void merge_record(const MarketRecord& later);
};

// `event` is in the block of `header`.
void append_market_records(const ExecutionHeader& header, const exchange::Event& event,
                           std::vector<MarketRecord>& records);

// Sorts `records` by key and merges those with equal keys, which must be in execution order.
void combine_records(std::vector<MarketRecord>& records);

}  // namespace furrow::history_index
