#pragma once

#include "exchange_api/config.h"
#include "state/table.h"

namespace furrow::exchange {

// Each oracle's latest price for each market, and what a majority of them say.
//
// The first report of a gap is public before a majority has confirmed it. So a report that is more than the maintenance
// margin from the oracle price opens a dispute, which pauses the market until the other oracles have answered it.
class OracleReports {
 public:
  struct Agreement {
    Price price;
    UnixTimeMs valid_until_ms = 0;
  };

  // `config` outlives this object.
  OracleReports(state::Store& store, const ExchangeConfig& config);

  // Returns false, without a change, unless the report is newer than the oracle's last one for that market.
  bool add_report(MarketId market, std::size_t oracle_index, Price price, UnixTimeMs publish_time_ms);

  // Returns the median of the current reports if a majority of all oracles agree with it. Otherwise returns
  // `agreement`, whose validity ends if a majority contradicts it.
  [[nodiscard]] Agreement update_agreement(MarketId market, Agreement agreement, UnixTimeMs time_ms) const;

  // Opens a dispute if the oracle's report is far from `oracle_price`, unless it has one or is in its cooldown.
  void open_dispute(MarketId market, std::size_t oracle_index, Price oracle_price, UnixTimeMs time_ms);
  // Ends the disputes and cooldowns that `agreement` answers. Returns whether any dispute stays open.
  [[nodiscard]] bool settle_disputes(MarketId market, const Agreement& agreement, UnixTimeMs time_ms);

 private:
  struct Report {
    UnixTimeMs publish_time_ms;
    std::int64_t price;    // 0 until the first report.
    Price disputed_price;  // The oracle price at the start of the last dispute; 0 once that is confirmed.
    std::uint32_t is_dispute_open;
    UnixTimeMs dispute_time_ms;  // The start of the open dispute, or else the end of the cooldown.
  };

  [[nodiscard]] bool exceeds_margin(MarketId market, std::int64_t distance, Price oracle_price) const;

  const ExchangeConfig* config_;
  std::size_t oracle_count_;
  UnixTimeMs max_age_ms_;
  state::HashedTable<Report> reports_;
};

}  // namespace furrow::exchange
