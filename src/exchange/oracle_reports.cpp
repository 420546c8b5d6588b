#include "exchange/oracle_reports.h"

#include <boost/container/static_vector.hpp>

#include "exchange/arithmetic.h"

namespace furrow::exchange {

OracleReports::OracleReports(state::Store& store, const ExchangeConfig& config)
    : config_{&config}, reports_{store, kMaxMarketCount * kMaxOracleCount} {}

bool OracleReports::add_report(MarketId market, std::size_t oracle_index, Price price, UnixTimeMs publish_time_ms) {
  if (publish_time_ms < get_report(market, oracle_index).publish_time_ms) return false;
  OracleReport& report = mutate_report(market, oracle_index);
  if (report.price.value == 0) report.anchor_price = price;
  report.publish_time_ms = publish_time_ms;
  report.price = price;
  return true;
}

// The remaining keys keep their order, so no report moves to a higher index.
void OracleReports::move_reports(MarketId market, std::span<const PublicKey> old_keys) {
  std::size_t new_index = 0;
  for (std::size_t index = 0; index < old_keys.size() && new_index < get_oracle_count(); ++index) {
    if (old_keys[index] == config_->oracle_keys[new_index])
      mutate_report(market, new_index++) = get_report(market, index);
  }
  for (; new_index < old_keys.size(); ++new_index) mutate_report(market, new_index) = {};
}

OracleReports::Agreement OracleReports::update_agreement(MarketId market, Agreement agreement,
                                                         const Globals& globals) const {
  constexpr std::int64_t kTolerancePerFirstSpread = 10;
  boost::container::static_vector<OracleReport, kMaxOracleCount> current_reports;
  for (std::size_t index = 0; index < get_oracle_count(); ++index) {
    if (is_current(get_report(market, index), globals.time_ms)) current_reports.push_back(get_report(market, index));
  }
  const std::span reports{current_reports.data(), current_reports.size()};
  if (reports.size() < get_majority_count()) return agreement;
  std::ranges::sort(reports, {}, &OracleReport::price);
  const Price low_price = reports[reports.size() - get_majority_count()].price;
  const Price high_price = reports[get_majority_count() - 1].price;
  const bool is_first = agreement.valid_until_ms == 0;
  const Price price =
      is_first ? Price{(low_price.value + high_price.value) / 2} : std::clamp(agreement.price, low_price, high_price);

  const std::int64_t tolerance = apply_rate(price.value, config_->markets[market.value].oracle_tolerance_ppm);
  // Until every oracle has reported, either bound can be a faulty oracle's, and no earlier price limits it.
  if (is_first && globals.has_rules(6) && reports.size() < get_oracle_count() &&
      kTolerancePerFirstSpread * (high_price.value - low_price.value) > tolerance)
    return agreement;
  std::ranges::sort(reports, std::greater{}, &OracleReport::publish_time_ms);
  for (std::size_t agreeing_count = 0; const OracleReport& report : reports) {
    if (std::abs(std::int64_t{report.price.value} - price.value) <= tolerance &&
        ++agreeing_count == get_majority_count())
      return {price, report.publish_time_ms + config_->max_oracle_age_ms};
  }
  return is_first ? agreement : Agreement{price, 1};
}

}  // namespace furrow::exchange
