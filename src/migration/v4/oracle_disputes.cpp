#include "v4/arithmetic.h"
#include "v4/oracle_reports.h"

namespace furrow::frozen::exchange {
namespace {

constexpr UnixTimeMs kMaxFeedDelayMs = 2'000;  // A slower oracle may repeat the old price for this long.
// A dispute adds this multiple of its duration to its oracle's cooldown. A faulty oracle thus pauses a market for a
// third of 1% of the time, and the rest of that 1% covers kDisputeCreditMs.
constexpr UnixTimeMs kCooldownFactor = 300;
// The cooldown of one dispute that the others have answered leaves an oracle able to report a real gap.
constexpr UnixTimeMs kDisputeCreditMs = 3'500;
constexpr UnixTimeMs kMaxChargedDurationMs = 20'000;  // A longer dispute is due to the silence of the others.

}  // namespace

bool OracleReports::Report::can_open_dispute(UnixTimeMs time_ms) const {
  return is_dispute_open == 0 && dispute_time_ms <= time_ms + (kCooldownFactor * kDisputeCreditMs);
}

bool OracleReports::exceeds_margin(MarketId market, std::int64_t distance, Price oracle_price) const {
  return std::abs(distance) > apply_rate(oracle_price.value, config_->markets[market.value].maintenance_margin_ppm);
}

void OracleReports::record_claim(MarketId market, std::size_t oracle_index, const Agreement& agreement,
                                 UnixTimeMs time_ms) {
  const std::size_t index = (market.value * oracle_count_) + oracle_index;
  Report& report = reports_.mutate(index);
  const bool is_report_far = agreement.valid_until_ms != 0 && is_far(market, report, agreement.price);
  if (options_->is_version3) {
    if (is_report_far && report.is_dispute_open == 0 && report.dispute_time_ms <= time_ms)
      report = {report.publish_time_ms, report.price, agreement.price, 1, time_ms};
    return;
  }
  ReportHistory& history = histories_->mutate(index);
  history.receive_time_ms = time_ms;
  if (!is_report_far) {
    // Nothing that its own oracle reports postpones the answer to an open dispute.
    if (report.is_dispute_open == 0) history.near_time_ms = time_ms;
    history.claimed_price = {};
    return;
  }
  const bool is_repetition = history.claimed_price.value != 0 && !is_far(market, report, history.claimed_price) &&
                             time_ms < report.dispute_time_ms;
  if (is_repetition || !report.can_open_dispute(time_ms)) return;
  history.claim_time_ms = time_ms;
  history.claimed_price = clamp_price(report.price);
  history.is_claim_new = 1;
}

// Only block time orders two reports, because an oracle's clock can be ahead.
bool OracleReports::is_answered(MarketId market, const ReportHistory& history, Price price) const {
  std::size_t answer_count = 0;
  for (std::size_t index = market.value * oracle_count_; index < (market.value + 1) * oracle_count_; ++index) {
    const Report& answer = reports_.get(index);
    const UnixTimeMs receive_time_ms = histories_->get(index).receive_time_ms;
    if (receive_time_ms >= history.near_time_ms && !is_far(market, answer, price) &&
        std::min(receive_time_ms, answer.publish_time_ms) > history.claim_time_ms + kMaxFeedDelayMs) {
      ++answer_count;
    }
  }
  return answer_count >= majority_count_;
}

// One oracle can move the median by 2%, so that the report of an open dispute is no longer far. That is no answer.
bool OracleReports::is_evaded(MarketId market, std::size_t report_index, Price disputed_price, UnixTimeMs start_ms,
                              Price price) const {
  const Report& report = reports_.get(report_index);
  if (!is_far(market, report, disputed_price) || report.agrees_with(price.value)) return false;
  std::size_t answer_count = 0;
  for (std::size_t index = market.value * oracle_count_; index < (market.value + 1) * oracle_count_; ++index) {
    const std::int64_t other_price = reports_.get(index).price;
    if (index == report_index || other_price == 0) continue;
    if (!is_far(market, report, clamp_price(other_price)) ||
        histories_->get(index).receive_time_ms > start_ms + kMaxFeedDelayMs) {
      ++answer_count;
    }
  }
  return answer_count < majority_count_;
}

// Honest reports differ during a move. Each half of the maintenance margin pays for one dispute: the last one, by which
// the oracle may have led the move, or else the next one, by which it may lag.
void OracleReports::credit_price_move(MarketId market, std::size_t report_index, Price price, UnixTimeMs time_ms) {
  Report& report = reports_.mutate(report_index);
  ReportHistory& history = histories_->mutate(report_index);
  if (report.is_dispute_open != 0 || !is_confirmed(market, report, price)) return;
  const bool is_large = exceeds_margin(market, std::int64_t{report.disputed_price.value} - price.value, price);
  const bool needs_refund = report.dispute_time_ms > std::max(history.previous_cooldown_end_ms, time_ms);
  if (!needs_refund || is_large) history.has_free_dispute = 1;
  report = {report.publish_time_ms, report.price, price, 0, history.previous_cooldown_end_ms};
}

bool OracleReports::update_disputes(MarketId market, Price old_price, Price price, UnixTimeMs time_ms) {
  bool has_open_dispute = false;
  for (std::size_t index = market.value * oracle_count_; index < (market.value + 1) * oracle_count_; ++index) {
    Report& report = reports_.mutate(index);
    if (report.price == 0) continue;
    if (report.disputed_price.value == 0) report.disputed_price = old_price;
    credit_price_move(market, index, price, time_ms);
    ReportHistory& history = histories_->mutate(index);
    const bool is_unanswered = is_far(market, report, price) && !is_answered(market, history, price);
    const bool is_claim_new = std::exchange(history.is_claim_new, 0) != 0;
    const bool needs_dispute = is_far(market, report, price)
                                   ? is_unanswered && (is_claim_new || !is_far(market, report, old_price))
                                   : is_claim_new && is_evaded(market, index, old_price, time_ms, price);
    if (needs_dispute && is_current(report, time_ms) && report.can_open_dispute(time_ms)) {
      history.previous_cooldown_end_ms = report.dispute_time_ms;
      history.is_dispute_free = std::exchange(history.has_free_dispute, 0);
      report = {report.publish_time_ms, report.price, is_unanswered ? price : old_price, 1, time_ms};
    } else if (!is_unanswered && report.is_dispute_open != 0 &&
               (is_far(market, report, price) ||
                !is_evaded(market, index, report.disputed_price, report.dispute_time_ms, price))) {
      const UnixTimeMs duration_ms = std::min(time_ms - report.dispute_time_ms, kMaxChargedDurationMs);
      report.is_dispute_open = 0;
      report.dispute_time_ms = std::max(history.previous_cooldown_end_ms, time_ms);
      if (history.is_dispute_free == 0) report.dispute_time_ms += kCooldownFactor * duration_ms;
    }
    credit_price_move(market, index, price, time_ms);
    has_open_dispute |= report.is_dispute_open != 0;
  }
  return has_open_dispute;
}

bool OracleReports::settle_disputes(MarketId market, const Agreement& agreement, UnixTimeMs time_ms) {
  constexpr UnixTimeMs kVersion3CooldownFactor = 100;
  const auto [price, valid_until_ms] = agreement;
  bool has_open_dispute = false;
  for (std::size_t index = market.value * oracle_count_; index < (market.value + 1) * oracle_count_; ++index) {
    const Report report = reports_.get(index);
    if (report.disputed_price.value == 0) continue;
    if (report.is_dispute_open != 0 && is_far(market, report, price) &&
        valid_until_ms <= report.dispute_time_ms + kMaxFeedDelayMs + max_age_ms_) {
      has_open_dispute = true;
    } else if (is_confirmed(market, report, price)) {
      reports_.mutate(index) = {report.publish_time_ms, report.price};
    } else if (report.is_dispute_open != 0) {
      const UnixTimeMs duration_ms = std::min(std::max(time_ms - report.dispute_time_ms, kMaxFeedDelayMs), max_age_ms_);
      reports_.mutate(index).is_dispute_open = 0;
      reports_.mutate(index).dispute_time_ms = time_ms + (kVersion3CooldownFactor * duration_ms);
    }
  }
  return has_open_dispute;
}

}  // namespace furrow::frozen::exchange
