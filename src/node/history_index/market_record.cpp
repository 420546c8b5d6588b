#include "history_index/market_record.h"

namespace furrow::history_index {
namespace {

std::uint64_t saturate_sum(__uint128_t sum) {
  return static_cast<std::uint64_t>(std::min<__uint128_t>(sum, INT64_MAX));
}

}  // namespace

void TradeSummary::append_trades(const TradeSummary& later) {
  if (trade_count == 0) {
    *this = later;
    return;
  }
  high = std::max(high, later.high);
  low = std::min(low, later.low);
  close = later.close;
  volume = saturate_sum(__uint128_t{volume} + later.volume);
  notional = saturate_sum(__uint128_t{notional} + later.notional);
  trade_count += later.trade_count;
}

void MarketRecord::merge_record(const MarketRecord& later) {
  if (key.series == Series::order_reductions) payload[0] += later.get_reduced_lots();
  // Funding is applied once in an interval of block time, so its records with equal keys are equal.
  if (key.series != Series::minute_trades && key.series != Series::hour_trades) return;
  TradeSummary trades = get_trades();
  trades.append_trades(later.get_trades());
  payload = std::bit_cast<Payload>(trades);
}

void append_market_records(const ExecutionHeader& header, const exchange::Event& event,
                           std::vector<MarketRecord>& records) {
  const auto add_record = [&](Series series, exchange::MarketId market, UnixTimeMs period_ms, const auto& summary) {
    records.push_back({{series, market.value, header.time_ms / period_ms * period_ms},
                       std::bit_cast<MarketRecord::Payload>(summary)});
  };
  if (const auto* fill = std::get_if<exchange::Fill>(&event)) {
    // No order was offered at the price of a deleverage fill.
    if (fill->kind == exchange::FillKind::deleverage) return;
    const exchange::Price price = fill->price;
    const std::uint64_t lots = fill->quantity.value;
    const TradeSummary trade{price, price, price, price, lots, saturate_sum(__uint128_t{lots} * price.value), 1};
    add_record(Series::minute_trades, fill->market, kMinuteMs, trade);
    add_record(Series::hour_trades, fill->market, kHourMs, trade);
  } else if (const auto* funding = std::get_if<exchange::FundingApplied>(&event)) {
    add_record(Series::funding, funding->market, 1,
               FundingSummary{header.height, funding->rate_ppm, funding->funding_index});
    add_record(Series::funding_blocks, {}, 1, FundingSummary{header.height});
  } else if (const auto* reduced = std::get_if<exchange::OrderReduced>(&event)) {
    records.push_back({{.series = Series::order_reductions, .order_id = reduced->order_id, .height = header.height},
                       {reduced->cancelled_quantity.value}});
  }
}

void combine_records(std::vector<MarketRecord>& records) {
  std::ranges::stable_sort(records, {}, &MarketRecord::key);
  std::vector<MarketRecord> combined;
  for (const MarketRecord& record : records) {
    if (!combined.empty() && combined.back().key == record.key) {
      combined.back().merge_record(record);
    } else {
      combined.push_back(record);
    }
  }
  records = std::move(combined);
}

}  // namespace furrow::history_index
