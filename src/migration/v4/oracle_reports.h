#pragma once

#include "state/table.h"
#include "state_records/state_records.h"
#include "v4/block_options.h"
#include "v4/config.h"

namespace furrow::frozen::exchange {

// What rules version 4 adds to an oracle's report. Times are block times.
struct ReportHistory {
  UnixTimeMs receive_time_ms;
  UnixTimeMs near_time_ms;              // Of the last report that was not far when it was stored.
  UnixTimeMs claim_time_ms;             // Of the last claim, which is a far report that asks for a new answer.
  UnixTimeMs previous_cooldown_end_ms;  // Before the last dispute.
  Price claimed_price;                  // 0 after a report that is not far.
  std::uint16_t is_claim_new;
  std::uint8_t has_free_dispute;  // A move of the oracle price has paid for the next dispute.
  std::uint8_t is_dispute_free;   // Likewise for the open dispute.
};

// Each oracle's latest price for each market, and what a majority of them say (oracle_reports.cpp).
//
// The first report of a gap is public before a majority has confirmed it. So a report that is more than the maintenance
// margin from the oracle price opens a dispute, which pauses the market until the other oracles have answered it
// (oracle_disputes.cpp).
class OracleReports {
 public:
  struct Agreement {
    Price price;
    UnixTimeMs valid_until_ms = 0;
  };

  // The last three arguments outlive this object.
  OracleReports(state::Store& store, const ExchangeConfig& config, const BlockOptions& options,
                state::HashedTable<ReportHistory>& histories);

  // Returns false, without a change, unless the report is newer than the oracle's last one for that market.
  bool add_report(MarketId market, std::size_t oracle_index, Price price, UnixTimeMs publish_time_ms);

  // Returns the median of the current reports if a majority of all oracles agree with it. Otherwise returns
  // `agreement`, whose validity ends if a majority contradicts it.
  [[nodiscard]] Agreement update_agreement(MarketId market, Agreement agreement, UnixTimeMs time_ms) const;

  // Follows add_report(), and compares the report with `agreement`.
  void record_claim(MarketId market, std::size_t oracle_index, const Agreement& agreement, UnixTimeMs time_ms);
  // Follows update_agreement(). Opens and ends disputes, and returns whether any is open.
  [[nodiscard]] bool update_disputes(MarketId market, Price old_price, Price price, UnixTimeMs time_ms);
  // The same for rules version 3, in any block.
  [[nodiscard]] bool settle_disputes(MarketId market, const Agreement& agreement, UnixTimeMs time_ms);

  [[nodiscard]] std::vector<migration::OracleReportRecord> export_reports(MarketId market) const;

 private:
  struct Report {
    UnixTimeMs publish_time_ms;
    std::int64_t price;  // 0 until the first report.
    // The oracle price at the start of the last dispute, or after the last credited move (0 in rules version 3).
    Price disputed_price;
    std::uint32_t is_dispute_open;
    UnixTimeMs dispute_time_ms;  // The start of the open dispute, or else the end of the cooldown.

    [[nodiscard]] bool agrees_with(std::int64_t reference_price) const;
    [[nodiscard]] bool can_open_dispute(UnixTimeMs time_ms) const;
  };

  [[nodiscard]] bool is_current(const Report& report, UnixTimeMs time_ms) const {
    return report.price != 0 && report.publish_time_ms + max_age_ms_ >= time_ms;
  }
  // Each returns until when a majority of `reports`, which start with the newest, agrees on `price` or on the mean of
  // any two reports; 0 if none does. With `inner_price`, those two enclose it and agree with their mean.
  [[nodiscard]] UnixTimeMs compute_validity(std::span<const Report> reports, std::int64_t price) const;
  [[nodiscard]] UnixTimeMs compute_best_validity(std::span<const Report> reports,
                                                 std::optional<Price> inner_price = {}) const;
  [[nodiscard]] bool exceeds_margin(MarketId market, std::int64_t distance, Price oracle_price) const;
  [[nodiscard]] bool is_far(MarketId market, const Report& report, Price price) const {
    return exceeds_margin(market, report.price - price.value, price);
  }
  [[nodiscard]] bool is_confirmed(MarketId market, const Report& report, Price price) const {
    return exceeds_margin(market, 2 * (std::int64_t{report.disputed_price.value} - price.value), price);
  }
  [[nodiscard]] bool is_evaded(MarketId market, std::size_t report_index, Price disputed_price, UnixTimeMs start_ms,
                               Price price) const;
  [[nodiscard]] bool is_answered(MarketId market, const ReportHistory& history, Price price) const;
  void credit_price_move(MarketId market, std::size_t report_index, Price price, UnixTimeMs time_ms);

  const ExchangeConfig* config_;
  const BlockOptions* options_;
  std::size_t oracle_count_;
  std::size_t majority_count_;
  UnixTimeMs max_age_ms_;
  state::HashedTable<Report> reports_;
  state::HashedTable<ReportHistory>* histories_;
};

}  // namespace furrow::frozen::exchange
