#include "v4/oracle_reports.h"

#include <boost/container/static_vector.hpp>

#include "v4/arithmetic.h"

namespace furrow::frozen::exchange {

OracleReports::OracleReports(state::Store& store, const ExchangeConfig& config, const BlockOptions& options,
                             state::HashedTable<ReportHistory>& histories)
    : config_{&config},
      options_{&options},
      oracle_count_{config.oracle_keys.size()},
      majority_count_{(oracle_count_ / 2) + 1},
      max_age_ms_{config.max_oracle_age_ms},
      reports_{store, config.markets.size() * kMaxOracleCount},
      histories_{&histories} {}

bool OracleReports::add_report(MarketId market, std::size_t oracle_index, Price price, UnixTimeMs publish_time_ms) {
  const std::size_t index = (market.value * oracle_count_) + oracle_index;
  if (publish_time_ms <= reports_.get(index).publish_time_ms) return false;
  Report& report = reports_.mutate(index);
  report.publish_time_ms = publish_time_ms;
  report.price = price.value;
  return true;
}

bool OracleReports::Report::agrees_with(std::int64_t reference_price) const {
  constexpr std::int64_t kTolerancePpm = 20'000;
  return std::abs(price - reference_price) <= apply_rate(reference_price, kTolerancePpm);
}

UnixTimeMs OracleReports::compute_validity(std::span<const Report> reports, std::int64_t price) const {
  std::size_t agreeing_count = 0;
  for (const Report& report : reports) {
    if (report.agrees_with(price) && ++agreeing_count == majority_count_) return report.publish_time_ms + max_age_ms_;
  }
  return 0;
}

UnixTimeMs OracleReports::compute_best_validity(std::span<const Report> reports,
                                                std::optional<Price> inner_price) const {
  UnixTimeMs valid_until_ms = 0;
  for (std::size_t index = 0; index < reports.size(); ++index) {
    for (const Report& other : reports.first(index)) {
      const auto [low, high] = std::minmax(reports[index].price, other.price);
      const std::int64_t mean = (low + high) / 2;
      if (!inner_price ||
          (low <= inner_price->value && inner_price->value <= high && Report{.price = high}.agrees_with(mean)))
        valid_until_ms = std::max(valid_until_ms, compute_validity(reports, mean));
    }
  }
  return valid_until_ms;
}

OracleReports::Agreement OracleReports::update_agreement(MarketId market, Agreement agreement,
                                                         UnixTimeMs time_ms) const {
  boost::container::static_vector<Report, kMaxOracleCount> current_reports;
  for (std::size_t index = market.value * oracle_count_; index < (market.value + 1) * oracle_count_; ++index) {
    if (is_current(reports_.get(index), time_ms)) current_reports.push_back(reports_.get(index));
  }
  const std::span reports{current_reports.data(), current_reports.size()};
  if (reports.empty() || reports.size() < majority_count_) return agreement;
  std::ranges::sort(reports, {}, &Report::price);
  const std::int64_t low_median = reports[(reports.size() - 1) / 2].price;
  const std::int64_t high_median = reports[reports.size() / 2].price;
  // Nobody outvotes a member of a bare majority, so the price moves only as far as both middle reports say.
  const bool is_bare_majority = reports.size() == majority_count_ && !options_->is_version3;
  const std::int64_t median = is_bare_majority && agreement.valid_until_ms != 0
                                  ? std::clamp<std::int64_t>(agreement.price.value, low_median, high_median)
                                  : (low_median + high_median) / 2;
  std::ranges::sort(reports, std::greater{}, &Report::publish_time_ms);
  const UnixTimeMs median_end_ms = compute_validity(reports, median);
  const bool is_latest = median_end_ms == reports[majority_count_ - 1].publish_time_ms + max_age_ms_;
  // A false report can move the median, but must not end an agreement of the others or shorten its validity.
  const UnixTimeMs best_end_ms = is_latest || options_->is_version3 ? 0 : compute_best_validity(reports);
  if (median_end_ms != 0) return {clamp_price(median), std::max(median_end_ms, best_end_ms)};
  if (best_end_ms != 0 && !is_bare_majority && agreement.valid_until_ms != 0) {
    if (Report{.price = median}.agrees_with(agreement.price.value)) return {agreement.price, best_end_ms};
    if (const UnixTimeMs end_ms = compute_best_validity(reports, agreement.price)) return {agreement.price, end_ms};
  }
  const auto contradicts_price = [&](const Report& report) { return !report.agrees_with(agreement.price.value); };
  if (std::cmp_greater_equal(std::ranges::count_if(reports, contradicts_price), majority_count_))
    agreement.valid_until_ms = std::min<UnixTimeMs>(agreement.valid_until_ms, 1);
  const std::int64_t mean = (low_median + high_median) / 2;
  const UnixTimeMs mean_end_ms = time_ms > agreement.valid_until_ms ? compute_validity(reports, mean) : 0;
  return mean_end_ms == 0 ? agreement : Agreement{clamp_price(mean), mean_end_ms};
}

}  // namespace furrow::frozen::exchange
