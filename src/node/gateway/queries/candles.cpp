#include "gateway/queries/candles.h"

#include <ranges>

namespace furrow::gateway {

using history_index::kHourMs;
using history_index::kMinuteMs;
using history_index::Series;

RefusalOr<UnixTimeMs> parse_candle_interval(std::string_view name) {
  static constexpr auto kMinuteCounts = std::to_array<std::pair<std::string_view, UnixTimeMs>>({{"1m", 1},
                                                                                                {"3m", 3},
                                                                                                {"5m", 5},
                                                                                                {"15m", 15},
                                                                                                {"30m", 30},
                                                                                                {"1h", 60},
                                                                                                {"2h", 120},
                                                                                                {"4h", 240},
                                                                                                {"6h", 360},
                                                                                                {"8h", 480},
                                                                                                {"12h", 720},
                                                                                                {"1d", 1'440}});
  for (const auto& [known_name, minute_count] : kMinuteCounts) {
    if (name == known_name) return minute_count * kMinuteMs;
  }
  return make_refusal(ErrorCode::malformed,
                      fmt::format("interval: expected one of {}", fmt::join(std::views::keys(kMinuteCounts), ", ")));
}

CandleSeries read_candles(ResultsReader& reader, const ExecutionHeader& committed, const CandleRange& range) {
  const Series series = range.interval_ms % kHourMs == 0 ? Series::hour_trades : Series::minute_trades;
  const history_index::RecordScan scan = reader.get_index().scan_records(
      reader.get_history(), {series, range.market.value, range.market.value + 1U, range.start_ms, range.end_ms},
      reader.find_height_before(range.end_ms, committed));
  CandleSeries result{.height = std::max(scan.height, committed.height),
                      .start_ms = std::max(range.start_ms, round_time_up(scan.covered_from_ms, range.interval_ms)),
                      .is_history_missing = scan.is_history_missing,
                      .has_earlier_blocks = scan.covered_from_ms != 0};
  std::map<UnixTimeMs, history_index::TradeSummary> summaries;
  for (const history_index::MarketRecord& record : scan.records) {
    if (record.key.time_ms < result.start_ms) continue;
    summaries[round_time_down(record.key.time_ms, range.interval_ms)].append_trades(record.get_trades());
  }
  for (const auto& [open_time_ms, trades] : summaries) {
    result.candles.push_back({open_time_ms, trades.open, trades.high, trades.low, trades.close,
                              exchange::Quantity{trades.volume}, static_cast<exchange::Amount>(trades.notional),
                              trades.trade_count});
  }
  return result;
}

CandleFrame make_candle_frame(ResultsReader& reader, const ExecutionHeader& committed, const CandleStream& stream) {
  const UnixTimeMs interval_ms = *parse_candle_interval(stream.interval);
  const UnixTimeMs open_time_ms = round_time_down(committed.time_ms, interval_ms);
  const UnixTimeMs start_ms = open_time_ms - std::min(open_time_ms, interval_ms);
  CandleSeries series =
      read_candles(reader, committed, {stream.market, interval_ms, start_ms, open_time_ms + interval_ms});
  return {stream, series.height, committed.time_ms, series.start_ms == start_ms, std::move(series.candles)};
}

}  // namespace furrow::gateway
