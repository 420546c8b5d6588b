#pragma once

#include "gateway/queries/results_reader.h"
#include "gateway/refusal.h"

namespace furrow::gateway {

// Returns the duration of an interval such as "5m".
[[nodiscard]] RefusalOr<UnixTimeMs> parse_candle_interval(std::string_view name);

struct CandleRange {
  exchange::MarketId market;
  UnixTimeMs interval_ms = 0;
  // Both are multiples of interval_ms.
  UnixTimeMs start_ms = 0;
  UnixTimeMs end_ms = 0;
};

struct CandleSeries {
  std::vector<Candle> candles;  // Ascending.
  Height height;                // They include the trades up to this height.
  // Above the range's start_ms if the history or the read limit ended first. Earlier candles are then omitted.
  UnixTimeMs start_ms = 0;
  bool is_history_missing = false;
  bool has_earlier_blocks = true;  // False only if the chain has no block before start_ms.
};

// The result's height is at least that of `committed`. Blocks on the disk.
[[nodiscard]] CandleSeries read_candles(ResultsReader& reader, const ExecutionHeader& committed,
                                        const CandleRange& range);

// The next frame of `stream`, whose interval is valid.
[[nodiscard]] CandleFrame make_candle_frame(ResultsReader& reader, const ExecutionHeader& committed,
                                            const CandleStream& stream);

[[nodiscard]] constexpr UnixTimeMs round_time_down(UnixTimeMs time_ms, UnixTimeMs interval_ms) {
  return time_ms / interval_ms * interval_ms;
}

[[nodiscard]] constexpr UnixTimeMs round_time_up(UnixTimeMs time_ms, UnixTimeMs interval_ms) {
  return round_time_down(time_ms + interval_ms - 1, interval_ms);
}

}  // namespace furrow::gateway
