#include "exchange/arithmetic.h"
#include "exchange/oracle_reports.h"

namespace furrow::exchange {
namespace {

constexpr UnixTimeMs kMaxFeedDelayMs = 2'000;  // A slower oracle may repeat the old price for this long.
// A dispute adds this multiple of its duration to its oracle's cooldown. A faulty oracle thus pauses a market for a
// third of 1% of the time, and the rest of that 1% covers kDisputeCreditMs.
constexpr UnixTimeMs kCooldownFactor = 300;
// The cooldown of one dispute that the others have answered leaves an oracle able to report a real gap.
constexpr UnixTimeMs kDisputeCreditMs = 3'500;
constexpr UnixTimeMs kMaxChargedDurationMs = 20'000;  // A longer dispute is due to the silence of the others.
// Both are parts of the dispute threshold.
constexpr std::int64_t kConfirmationPercent = 40;
constexpr std::int64_t kMovePercent = 50;

bool can_open_dispute(const OracleReport& report, UnixTimeMs time_ms) {
  return !report.has_dispute() && report.cooldown_end_ms <= time_ms + (kCooldownFactor * kDisputeCreditMs);
}

void open_dispute(OracleReport& report, Price price, UnixTimeMs time_ms) {
  report.disputed_price = price;
  report.start_time_ms = time_ms;
}

void end_dispute(OracleReport& report, bool was_gap, UnixTimeMs time_ms) {
  report.disputed_price = {};
  const UnixTimeMs duration_ms = std::min(time_ms - report.start_time_ms, kMaxChargedDurationMs);
  if (duration_ms == 0 || was_gap || std::exchange(report.has_free_dispute, 0) != 0) return;
  report.refundable_cooldown_ms = static_cast<std::uint32_t>(kCooldownFactor * duration_ms);
  report.cooldown_end_ms = std::max(report.cooldown_end_ms, time_ms) + report.refundable_cooldown_ms;
}

}  // namespace

bool OracleReports::exceeds_dispute_threshold(MarketId market, Price price, Price reference_price,
                                              std::int64_t percent) const {
  const MarketConfig& config = config_->markets[market.value];
  return 100 * std::abs(std::int64_t{price.value} - reference_price.value) >
         percent *
             apply_rate(reference_price.value, std::min(config.oracle_tolerance_ppm, config.maintenance_margin_ppm));
}

void OracleReports::record_claim(MarketId market, std::size_t oracle_index, const Agreement& agreement,
                                 UnixTimeMs time_ms) {
  OracleReport& report = mutate_report(market, oracle_index);
  report.receive_time_ms = time_ms;
  if (agreement.valid_until_ms == 0 || !exceeds_dispute_threshold(market, report.price, agreement.price)) {
    if (!report.has_dispute()) report.start_time_ms = time_ms;
    report.claimed_price = {};
    return;
  }
  const bool is_repetition =
      !exceeds_dispute_threshold(market, report.price, report.claimed_price) && time_ms < report.cooldown_end_ms;
  if (is_repetition || !can_open_dispute(report, time_ms) || !is_current(report, time_ms)) return;
  report.claim_time_ms = time_ms;
  report.claimed_price = report.price;
  open_dispute(report, agreement.price, time_ms);
}

// Only block time orders two reports, because an oracle's clock can be ahead.
bool OracleReports::is_answered(MarketId market, std::size_t oracle_index, Price price) const {
  const OracleReport& report = get_report(market, oracle_index);
  std::size_t answer_count = 0;
  for (std::size_t index = 0; index < get_oracle_count(); ++index) {
    const OracleReport& answer = get_report(market, index);
    const bool is_later =
        answer.receive_time_ms >= report.start_time_ms &&
        std::min(answer.receive_time_ms, answer.publish_time_ms) > report.claim_time_ms + kMaxFeedDelayMs;
    if (index != oracle_index && !exceeds_dispute_threshold(market, answer.price, price) &&
        (is_later || !exceeds_dispute_threshold(market, report.price, answer.price))) {
      ++answer_count;
    }
  }
  return answer_count >= get_majority_count();
}

// One oracle can move the price just so far that the report is no longer far. That confirms nothing.
bool OracleReports::is_settled(MarketId market, const OracleReport& report, Price price, UnixTimeMs time_ms) const {
  return !exceeds_dispute_threshold(market, report.price, price) &&
         (!exceeds_dispute_threshold(market, report.price, report.disputed_price) ||
          !exceeds_dispute_threshold(market, report.price, price, kConfirmationPercent) ||
          time_ms >= report.start_time_ms + kMaxChargedDurationMs);
}

// Honest reports differ during a move, so each move pays for one dispute of each oracle: the last, by which it may have
// led the move, or else the next, by which it may lag. A minority can move the price, but not a majority's reports.
void OracleReports::credit_move(MarketId market, UnixTimeMs time_ms) {
  std::size_t moved_count = 0;
  for (std::size_t index = 0; index < get_oracle_count(); ++index) {
    const OracleReport& report = get_report(market, index);
    moved_count += exceeds_dispute_threshold(market, report.price, report.anchor_price, kMovePercent) ? 1 : 0;
  }
  if (moved_count < get_majority_count()) return;
  for (std::size_t index = 0; index < get_oracle_count(); ++index) {
    OracleReport& report = mutate_report(market, index);
    report.anchor_price = report.price;
    if (report.has_dispute() || report.refundable_cooldown_ms == 0 || report.cooldown_end_ms <= time_ms) {
      report.has_free_dispute = 1;
    } else {
      report.cooldown_end_ms -= std::exchange(report.refundable_cooldown_ms, 0);
    }
  }
}

bool OracleReports::update_disputes(MarketId market, Price old_price, Price price, UnixTimeMs time_ms) {
  bool has_open_dispute = false;
  for (std::size_t index = 0; index < get_oracle_count(); ++index) {
    OracleReport& report = mutate_report(market, index);
    if (is_current(report, time_ms) && can_open_dispute(report, time_ms) &&
        exceeds_dispute_threshold(market, report.price, price) &&
        !exceeds_dispute_threshold(market, report.price, old_price) && !is_answered(market, index, price)) {
      open_dispute(report, price, time_ms);
    }
    if (report.has_dispute() && (is_answered(market, index, price) || is_settled(market, report, price, time_ms)))
      end_dispute(report, exceeds_dispute_threshold(market, price, report.disputed_price), time_ms);
    has_open_dispute |= report.has_dispute();
  }
  credit_move(market, time_ms);
  return has_open_dispute;
}

}  // namespace furrow::exchange
