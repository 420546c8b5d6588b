#pragma once

#include <boost/container/static_vector.hpp>

#include "exchange_api/config.h"
#include "state/table.h"

namespace furrow::exchange {

// Each oracle's latest price for each market, and what a majority of them say.
class OracleReports {
 public:
  struct Agreement {
    Price price;
    UnixTimeMs valid_until_ms = 0;
  };

  OracleReports(state::Store& store, const ExchangeConfig& config);

  // Returns false, without a change, unless the report is newer than the oracle's last one for that market.
  bool add_report(MarketId market, std::size_t oracle_index, Price price, UnixTimeMs publish_time_ms);

  // Returns the median of the current reports if a majority of all oracles agree with it.
  [[nodiscard]] std::optional<Agreement> find_agreement(MarketId market, UnixTimeMs time_ms) const;
  // Returns whether the current reports of a majority of all oracles disagree with `price`.
  [[nodiscard]] bool is_contradicted(MarketId market, UnixTimeMs time_ms, Price price) const;

 private:
  struct Report {
    UnixTimeMs publish_time_ms;
    std::int64_t price;  // 0 until the first report.

    [[nodiscard]] bool agrees_with(std::int64_t other_price) const;
  };
  using Reports = boost::container::static_vector<Report, kMaxOracleCount>;

  [[nodiscard]] Reports list_current_reports(MarketId market, UnixTimeMs time_ms) const;

  std::size_t oracle_count_;
  std::size_t majority_count_;
  UnixTimeMs max_age_ms_;
  state::HashedTable<Report> reports_;
};

}  // namespace furrow::exchange
