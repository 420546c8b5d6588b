#pragma once

#include "exchange/records.h"
#include "exchange_api/config.h"
#include "state/table.h"

namespace furrow::exchange {

// One oracle's latest report of one market, and its dispute. All times but the first are block times.
struct OracleReport {
  UnixTimeMs publish_time_ms;
  UnixTimeMs receive_time_ms;
  UnixTimeMs start_time_ms;  // Of the last dispute, or of a later report that was not far when it was stored.
  UnixTimeMs claim_time_ms;  // Of the last claim, which is a far report that asks for a new answer.
  UnixTimeMs cooldown_end_ms;
  Price price;                           // 0 until the first report.
  Price claimed_price;                   // 0 after a report that is not far.
  Price disputed_price;                  // The oracle price at the start of the open dispute; 0 without one.
  Price anchor_price;                    // The oracle's report at the market's last move.
  std::uint32_t refundable_cooldown_ms;  // What the last dispute added, until a move pays for it.
  std::uint32_t has_free_dispute;        // A move pays for the next dispute that ends.

  [[nodiscard]] bool has_dispute() const { return disputed_price.value != 0; }
};
static_assert(sizeof(OracleReport) == state::kCacheLineSize);

// The price on which the oracles agree (oracle_reports.cpp), and their disputes (oracle_disputes.cpp).
class OracleReports {
 public:
  struct Agreement {
    Price price;
    UnixTimeMs valid_until_ms = 0;  // 0 until the oracles first agree.
  };

  // `config` outlives this object.
  OracleReports(state::Store& store, const ExchangeConfig& config);

  // Returns false, without a change, if the report is older than the oracle's last one for that market.
  bool add_report(MarketId market, std::size_t oracle_index, Price price, UnixTimeMs publish_time_ms);
  // Moves the price only as far as a majority of the current reports has moved.
  [[nodiscard]] Agreement update_agreement(MarketId market, Agreement agreement, const Globals& globals) const;

  // Follows add_report(), and opens a dispute if the report is far from `agreement`.
  void record_claim(MarketId market, std::size_t oracle_index, const Agreement& agreement, UnixTimeMs time_ms);
  // Follows update_agreement(). Opens and ends disputes, and returns whether any is open.
  [[nodiscard]] bool update_disputes(MarketId market, Price old_price, Price price, UnixTimeMs time_ms);

  // Follows a change of the oracle keys from `old_keys`. The remaining keys keep their reports.
  void move_reports(MarketId market, std::span<const PublicKey> old_keys);

 private:
  [[nodiscard]] std::size_t get_oracle_count() const { return config_->oracle_keys.size(); }
  [[nodiscard]] std::size_t get_majority_count() const { return (get_oracle_count() / 2) + 1; }
  [[nodiscard]] const OracleReport& get_report(MarketId market, std::size_t oracle_index) const {
    return reports_.get((market.value * kMaxOracleCount) + oracle_index);
  }
  [[nodiscard]] OracleReport& mutate_report(MarketId market, std::size_t oracle_index) {
    return reports_.mutate((market.value * kMaxOracleCount) + oracle_index);
  }
  [[nodiscard]] bool is_current(const OracleReport& report, UnixTimeMs time_ms) const {
    return report.price.value != 0 && report.publish_time_ms + config_->max_oracle_age_ms >= time_ms;
  }
  // Returns whether `price` is over `percent` of the dispute threshold from `reference_price`.
  [[nodiscard]] bool exceeds_dispute_threshold(MarketId market, Price price, Price reference_price,
                                               std::int64_t percent = 100) const;
  [[nodiscard]] bool is_answered(MarketId market, std::size_t oracle_index, Price price) const;
  [[nodiscard]] bool is_settled(MarketId market, const OracleReport& report, Price price, UnixTimeMs time_ms) const;
  void credit_move(MarketId market, UnixTimeMs time_ms);

  const ExchangeConfig* config_;
  state::HashedTable<OracleReport> reports_;
};

}  // namespace furrow::exchange
