#include "exchange/oracle_reports.h"

#include <boost/container/static_vector.hpp>

#include "exchange/arithmetic.h"

namespace furrow::exchange {

OracleReports::OracleReports(state::Store& store, const ExchangeConfig& config)
    : config_{&config},
      oracle_count_{config.oracle_keys.size()},
      max_age_ms_{config.max_oracle_age_ms},
      reports_{store, config.markets.size() * kMaxOracleCount} {}

bool OracleReports::add_report(MarketId market, std::size_t oracle_index, Price price, UnixTimeMs publish_time_ms) {
  const std::size_t index = (market.value * oracle_count_) + oracle_index;
  if (publish_time_ms <= reports_.get(index).publish_time_ms) return false;
  Report& report = reports_.mutate(index);
  report.publish_time_ms = publish_time_ms;
  report.price = price.value;
  return true;
}

OracleReports::Agreement OracleReports::update_agreement(MarketId market, Agreement agreement,
                                                         UnixTimeMs time_ms) const {
  constexpr std::int64_t kTolerancePpm = 20'000;
  boost::container::static_vector<Report, kMaxOracleCount> current_reports;
  for (std::size_t index = market.value * oracle_count_; index < (market.value + 1) * oracle_count_; ++index) {
    const Report& report = reports_.get(index);
    if (report.price != 0 && report.publish_time_ms + max_age_ms_ >= time_ms) current_reports.push_back(report);
  }
  const std::span reports{current_reports.data(), current_reports.size()};
  const std::size_t majority_count = (oracle_count_ / 2) + 1;
  if (reports.size() < majority_count) return agreement;
  std::ranges::sort(reports, {}, &Report::price);
  const std::int64_t median = (reports[(reports.size() - 1) / 2].price + reports[reports.size() / 2].price) / 2;
  std::ranges::sort(reports, std::greater{}, &Report::publish_time_ms);
  std::size_t agreeing_count = 0;
  std::size_t contradicting_count = 0;
  for (const Report& report : reports) {
    const auto agrees_with = [&](std::int64_t price) {
      return std::abs(report.price - price) <= apply_rate(price, kTolerancePpm);
    };
    if (agrees_with(median) && ++agreeing_count == majority_count)
      return {clamp_price(median), report.publish_time_ms + max_age_ms_};
    if (!agrees_with(agreement.price.value) && ++contradicting_count == majority_count)
      agreement.valid_until_ms = std::min<UnixTimeMs>(agreement.valid_until_ms, 1);
  }
  return agreement;
}

bool OracleReports::exceeds_margin(MarketId market, std::int64_t distance, Price oracle_price) const {
  return std::abs(distance) > apply_rate(oracle_price.value, config_->markets[market.value].maintenance_margin_ppm);
}

void OracleReports::open_dispute(MarketId market, std::size_t oracle_index, Price oracle_price, UnixTimeMs time_ms) {
  Report& report = reports_.mutate((market.value * oracle_count_) + oracle_index);
  if (report.is_dispute_open == 0 && report.dispute_time_ms <= time_ms &&
      exceeds_margin(market, report.price - oracle_price.value, oracle_price))
    report = {report.publish_time_ms, report.price, oracle_price, 1, time_ms};
}

bool OracleReports::settle_disputes(MarketId market, const Agreement& agreement, UnixTimeMs time_ms) {
  constexpr UnixTimeMs kMaxFeedDelayMs = 2'000;  // A slower oracle may repeat the old price for this long.
  constexpr UnixTimeMs kCooldownFactor = 100;    // A faulty oracle thus pauses a market for under 1% of the time.
  const auto [price, valid_until_ms] = agreement;
  bool has_open_dispute = false;
  for (std::size_t index = market.value * oracle_count_; index < (market.value + 1) * oracle_count_; ++index) {
    const Report report = reports_.get(index);
    if (report.disputed_price.value == 0) continue;
    if (report.is_dispute_open != 0 && exceeds_margin(market, report.price - price.value, price) &&
        valid_until_ms <= report.dispute_time_ms + kMaxFeedDelayMs + max_age_ms_) {
      has_open_dispute = true;
    } else if (exceeds_margin(market, 2 * (std::int64_t{report.disputed_price.value} - price.value), price)) {
      reports_.mutate(index) = {report.publish_time_ms, report.price};
    } else if (report.is_dispute_open != 0) {
      // Without the minimum, disputes of one block each could cover every funding sample.
      const UnixTimeMs duration_ms = std::min(std::max(time_ms - report.dispute_time_ms, kMaxFeedDelayMs), max_age_ms_);
      reports_.mutate(index).is_dispute_open = 0;
      reports_.mutate(index).dispute_time_ms = time_ms + (kCooldownFactor * duration_ms);
    }
  }
  return has_open_dispute;
}

}  // namespace furrow::exchange
