#include "mempool/author_budgets.h"

#include "common/log.h"

namespace furrow::mempool {

using Outcome = RequestsSkipped::Outcome;

void RequestUsage::add_bytes(Outcome outcome, std::size_t size_bytes) {
  if (outcome == Outcome::executed) {
    executed_bytes += size_bytes;
  } else {
    unexecuted_bytes += size_bytes * (outcome == Outcome::invalid ? kInvalidByteWeight : 1);
  }
}

RequestUsage measure_usage(const BatchContent& batch, std::span<const Outcome> outcomes) {
  RequestUsage usage;
  const std::size_t entry_bytes = for_each_outcome(
      batch, outcomes,
      [&](std::size_t /*index*/, Outcome outcome, std::size_t size_bytes) { usage.add_bytes(outcome, size_bytes); });
  usage.add_bytes(Outcome::invalid, batch.requests.size() - entry_bytes);
  // One wrong signature makes every validator check the whole batch, where they could have shared the checks.
  if (std::ranges::count(outcomes, Outcome::invalid) > 0) usage = {0, usage.executed_bytes + usage.unexecuted_bytes};
  if (usage.executed_bytes == 0) usage.unexecuted_bytes += RequestUsage::kUselessBatchBytes;
  return usage;
}

double AuthorBudgets::Budget::get_balance(MonotonicTime now) const {
  if (balance_bytes >= burst_bytes) return balance_bytes;
  return std::min(burst_bytes, balance_bytes + bytes_per_s * std::chrono::duration<double>{now - update_time}.count());
}

void AuthorBudgets::Budget::add_bytes(double size_bytes, MonotonicTime now) {
  balance_bytes = std::min(get_balance(now) + size_bytes, max_balance_bytes);
  update_time = now;
}

AuthorBudgets::Author AuthorBudgets::make_author(const Chain& chain) {
  const auto faulty_count = static_cast<double>(chain.get_max_faulty_count());
  return {
      .leader = {kUnexecutedBytesPerS * (faulty_count + 1), kLeaderBurstBytes + kUnexecutedBurstBytes * faulty_count},
      .inline_requests = {kUnexecutedBytesPerS / static_cast<double>(chain.get_validator_count()), kInlineBurstBytes,
                          kMaxInlineBalanceBytes}};
}

AuthorBudgets::AuthorBudgets(const ComponentContext& context)
    : chain_{context.chain},
      authors_(context.chain.get_validator_count(), make_author(context.chain)),
      exhaustion_count_{
          context.metrics.get_counter("mempool_exhausted_budgets_total",
                                      "Times that a validator used up its budget for requests that do not execute.")} {}

void AuthorBudgets::record_usage(PeerIndex author, RequestUsage usage, MonotonicTime now) {
  const bool was_exhausted = is_exhausted(author, now);
  const double credit_bytes = kCreditPerExecutedByte * static_cast<double>(usage.executed_bytes);
  authors_[author].early_work.add_bytes(credit_bytes, now);
  authors_[author].unexecuted.add_bytes(credit_bytes - static_cast<double>(usage.unexecuted_bytes), now);
  if (was_exhausted || !is_exhausted(author, now)) return;

  constexpr std::chrono::seconds kLogInterval{10};
  exhaustion_count_.add();
  if (now < next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  log_message(LogLevel::warning, "{} sent too many requests that did not execute; its batches are ignored for {:.0f} s",
              chain_.get_genesis().validators[author].name,
              -get_unexecuted_balance(author, now) / kUnexecutedBytesPerS);
}

void AuthorBudgets::record_inline_usage(PeerIndex sender, RequestUsage usage, MonotonicTime now) {
  authors_[sender].inline_requests.add_bytes(
      kCreditPerExecutedByte * static_cast<double>(usage.executed_bytes) - static_cast<double>(usage.unexecuted_bytes),
      now);
}

void AuthorBudgets::record_leader_usage(PeerIndex leader, std::size_t unexecuted_bytes, MonotonicTime now) {
  const bool was_exhausted = is_leader_exhausted(leader, now);
  authors_[leader].leader.add_bytes(-static_cast<double>(unexecuted_bytes), now);
  if (!was_exhausted && is_leader_exhausted(leader, now)) exhaustion_count_.add();
}

bool AuthorBudgets::take_early_work(PeerIndex author, std::size_t size_bytes, MonotonicTime now) {
  Budget& budget = authors_[author].early_work;
  if (budget.get_balance(now) < static_cast<double>(size_bytes)) return false;
  budget.add_bytes(-static_cast<double>(size_bytes), now);
  return true;
}

}  // namespace furrow::mempool
