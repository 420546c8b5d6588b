#include "mempool/author_budgets.h"

#include "common/log.h"

namespace furrow::mempool {

UsageBudget::Limits AuthorBudgets::get_leader_limits(const Chain& chain) {
  const std::size_t sender_count = chain.get_validator_count();
  // A larger network has longer rounds, and so more uncommitted bytes.
  const std::size_t initial_sender_bytes = std::min(8 * kKibibyte * sender_count, kMaxBatchBytes);
  return {.bytes_per_s = kKibibyte,
          .initial_bytes = sender_count * initial_sender_bytes,
          .max_bytes = sender_count * 2 * kMebibyte,
          // A term can hold as many bytes as this time repays.
          .max_debt_time = std::chrono::hours{24}};
}

AuthorBudgets::AuthorBudgets(const ComponentContext& context)
    : chain_{context.chain},
      exhaustion_count_{context.metrics.get_counter(
          "mempool_exhausted_budgets_total",
          "Times that an author was warned, or a leader went into debt, for requests that do not execute.")},
      withheld_batch_count_{context.metrics.get_counter(
          "mempool_withheld_batches_total", "Committed batches that were fetched and never came from their author.")} {}

AuthorBudgets::Author AuthorBudgets::make_author(MonotonicTime now) const {
  const std::size_t count = chain_.get_validator_count();
  const auto term_bytes = static_cast<double>(kMaxBatchBytes * chain_.get_genesis().term_length);
  const double vote_delay_us_per_s = kVoteDelayShare * Duration::period::den / static_cast<double>(count);
  return {.unexecuted = {kUnexecutedLimits, now},
          .recent_usage = {kRecentUsageLimits, now},
          .vote_delay_us = {vote_delay_us_per_s, kVoteDelayBurst.count()},
          .leader = {get_leader_limits(chain_), now},
          .repeated_batches = {kRepeatedBytesPerS, term_bytes},
          .reported_leader_debts = std::vector<bool>(count)};
}

void AuthorBudgets::start_budgets(MonotonicTime now) {
  authors_.assign(chain_.get_validator_count(), make_author(now));
}

void AuthorBudgets::reset_budgets(PeerIndex author, MonotonicTime now) {
  Author previous = std::exchange(authors_[author], make_author(now));
  authors_[author].reported_leader_debts = std::move(previous.reported_leader_debts);
  authors_[author].leader_debt_report_count = previous.leader_debt_report_count;
}

void AuthorBudgets::record_usage(PeerIndex author, RequestUsage usage, MonotonicTime arrival_time, MonotonicTime now) {
  Author& entry = authors_[author];
  usage = usage.weight_invalid_bytes();
  entry.recent_usage.apply_usage(usage, now);
  if (usage.executed_bytes > 0) entry.executed_rate.add_count(usage.executed_bytes, now);
  entry.early_work.credit_tokens(kEarlyWorkCreditPerExecutedByte * usage.executed_bytes, 2 * kEarlyWorkBurstBytes, now);
  if (!is_warned(author, now)) entry.warning_time.reset();
  if (entry.warning_time && !entry.has_reduced_balance &&
      (usage.invalid_bytes > 0 || arrival_time > *entry.warning_time + kWarningGracePeriod)) {
    entry.unexecuted.apply_usage({0, entry.unexecuted.get_balance_bytes(now) - get_unexecuted_balance(author, now)},
                                 now);
    entry.has_reduced_balance = true;
  }
  entry.unexecuted.apply_usage(usage, now);
  if (entry.warning_time || entry.unexecuted.get_balance_bytes(now) >= kWarningBalanceBytes) return;

  entry.warning_time = now;
  entry.has_reduced_balance = false;
  exhaustion_count_.add();
  log_message(LogLevel::warning,
              "many requests through {} did not execute; its batches are limited to a balance of {} bytes",
              chain_.get_genesis().validators[author].name, get_unexecuted_balance(author, now));
}

std::size_t AuthorBudgets::get_unexecuted_balance(PeerIndex author, MonotonicTime now) const {
  const std::size_t balance_bytes = authors_[author].unexecuted.get_balance_bytes(now);
  const bool awaits_reduction = is_warned(author, now) && !authors_[author].has_reduced_balance;
  return awaits_reduction ? std::min(balance_bytes, kWarnedBalanceBytes) : balance_bytes;
}

std::vector<PeerIndex> AuthorBudgets::list_unproductive_authors(MonotonicTime now) const {
  std::vector<PeerIndex> authors;
  for (std::size_t author = 0; author < authors_.size(); ++author) {
    if (authors_[author].recent_usage.is_in_debt(now)) authors.push_back(static_cast<PeerIndex>(author));
  }
  return authors;
}

bool AuthorBudgets::is_warned(PeerIndex author, MonotonicTime now) const {
  const Author& entry = authors_[author];
  return entry.warning_time && entry.unexecuted.get_balance_bytes(now) < kUnexecutedLimits.initial_bytes;
}

void AuthorBudgets::record_leader_usage(PeerIndex leader, RequestUsage usage, MonotonicTime now) {
  UsageBudget& budget = authors_[leader].leader;
  const bool was_in_debt = budget.is_in_debt(now);
  budget.apply_usage(usage, now);
  if (was_in_debt || !budget.is_in_debt(now)) return;
  // The debt must last long enough for the reports of a quorum to overlap.
  constexpr std::size_t kMinDebtBytes = 128 * kKibibyte;
  budget.apply_usage({0, kMinDebtBytes}, now);
  exhaustion_count_.add();
  log_message(LogLevel::warning,
              "the blocks of {} held too many requests that did not execute and have no proven author",
              chain_.get_genesis().validators[leader].name);
}

std::vector<PeerIndex> AuthorBudgets::list_indebted_leaders(MonotonicTime now) const {
  std::vector<PeerIndex> leaders;
  for (PeerIndex leader = 0; chain_.is_validator(leader); ++leader) {
    if (authors_[leader].leader.is_in_debt(now)) leaders.push_back(leader);
  }
  return leaders;
}

void AuthorBudgets::record_indebted_leaders(PeerIndex reporter, std::span<const PeerIndex> leaders) {
  std::vector<bool>& is_reported = authors_[reporter].reported_leader_debts;
  for (PeerIndex leader = 0; chain_.is_validator(leader); ++leader) {
    if (is_reported[leader]) --authors_[leader].leader_debt_report_count;
    is_reported[leader] = false;
  }
  for (const PeerIndex leader : leaders) {
    if (!chain_.is_validator(leader) || is_reported[leader]) continue;
    is_reported[leader] = true;
    ++authors_[leader].leader_debt_report_count;
  }
}

bool AuthorBudgets::is_leader_exhausted(PeerIndex leader) const {
  const auto has_quorum = [&](const Author& entry) {
    return entry.leader_debt_report_count >= chain_.get_quorum_size();
  };
  return has_quorum(authors_.at(leader)) &&
         std::cmp_less_equal(std::ranges::count_if(authors_, has_quorum), chain_.get_max_faulty_count());
}

void AuthorBudgets::record_vote_delay(PeerIndex author, Duration delay, MonotonicTime now) {
  // A longer delay may be a pause of this process.
  const Duration max_delay = chain_.get_block_interval();
  TokenBucket& budget = authors_[author].vote_delay_us;
  if (!budget.is_in_debt(now)) budget.charge_tokens(static_cast<std::size_t>(std::min(delay, max_delay).count()), now);
}

Duration AuthorBudgets::get_withholding_retention() const {
  // Every validator leads about twice in this many blocks.
  const auto block_count = static_cast<int>(2 * chain_.get_validator_count() * chain_.get_genesis().term_length);
  return block_count * chain_.get_block_interval();
}

void AuthorBudgets::record_withholding(PeerIndex author, PeerIndex proposer, MonotonicTime now) {
  withheld_batch_count_.add();
  Author& entry = authors_[author];
  if (now < entry.direct_request_time + kWarningGracePeriod) return;
  entry.withholding_expiry_times[proposer] = now + get_withholding_retention();
  if (!entry.uses_relays || needs_direct_batches(author, now) || !is_deferred(author, now)) return;
  entry.direct_request_time = now;
  entry.withholding_expiry_times.clear();
}

bool AuthorBudgets::is_deferred(PeerIndex author, MonotonicTime now) const {
  const auto proposer_count = std::ranges::count_if(authors_[author].withholding_expiry_times,
                                                    [&](const auto& entry) { return now < entry.second; });
  return std::cmp_greater(proposer_count, chain_.get_max_faulty_count());
}

}  // namespace furrow::mempool
