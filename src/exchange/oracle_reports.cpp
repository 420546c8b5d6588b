#include "exchange/oracle_reports.h"

#include "exchange/arithmetic.h"

namespace furrow::exchange {

bool OracleReports::Report::agrees_with(std::int64_t other_price) const {
  constexpr std::int64_t kTolerancePpm = 20'000;
  return std::abs(price - other_price) <= apply_rate(other_price, kTolerancePpm);
}

OracleReports::OracleReports(state::Store& store, const ExchangeConfig& config)
    : oracle_count_{config.oracle_keys.size()},
      majority_count_{(oracle_count_ / 2) + 1},
      max_age_ms_{config.max_oracle_age_ms},
      reports_{store, config.markets.size() * kMaxOracleCount} {}

bool OracleReports::add_report(MarketId market, std::size_t oracle_index, Price price, UnixTimeMs publish_time_ms) {
  const std::size_t index = (market.value * oracle_count_) + oracle_index;
  if (publish_time_ms <= reports_.get(index).publish_time_ms) return false;
  reports_.mutate(index) = {publish_time_ms, price.value};
  return true;
}

OracleReports::Reports OracleReports::list_current_reports(MarketId market, UnixTimeMs time_ms) const {
  Reports reports;
  for (std::size_t oracle_index = 0; oracle_index < oracle_count_; ++oracle_index) {
    const Report& report = reports_.get((market.value * oracle_count_) + oracle_index);
    if (report.price != 0 && report.publish_time_ms + max_age_ms_ >= time_ms) reports.push_back(report);
  }
  return reports;
}

std::optional<OracleReports::Agreement> OracleReports::find_agreement(MarketId market, UnixTimeMs time_ms) const {
  Reports current_reports = list_current_reports(market, time_ms);
  if (current_reports.size() < majority_count_) return std::nullopt;
  const std::span reports{current_reports.data(), current_reports.size()};
  std::ranges::sort(reports, {}, &Report::price);
  const std::int64_t median = (reports[(reports.size() - 1) / 2].price + reports[reports.size() / 2].price) / 2;
  std::ranges::sort(reports, std::greater{}, &Report::publish_time_ms);
  std::size_t agreeing_count = 0;
  for (const Report& report : reports) {
    if (report.agrees_with(median) && ++agreeing_count == majority_count_)
      return Agreement{clamp_price(median), report.publish_time_ms + max_age_ms_};
  }
  return std::nullopt;
}

bool OracleReports::is_contradicted(MarketId market, UnixTimeMs time_ms, Price price) const {
  const auto disagrees = [&](const Report& report) { return !report.agrees_with(price.value); };
  return std::cmp_greater_equal(std::ranges::count_if(list_current_reports(market, time_ms), disagrees),
                                majority_count_);
}

}  // namespace furrow::exchange
