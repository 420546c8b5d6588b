#include "mempool/author_budgets.h"

#include <bit>

#include "common/log.h"

namespace furrow::mempool {
namespace {

void apply_usage(TokenBucket& budget, RequestUsage usage, double max_balance_bytes, MonotonicTime now) {
  budget.charge_tokens(usage.unexecuted_bytes, now);
  budget.credit_tokens(AuthorBudgets::kCreditPerExecutedByte * usage.executed_bytes, max_balance_bytes, now);
}

}  // namespace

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

AuthorBudgets::Author AuthorBudgets::make_author(const Chain& chain) {
  const auto faulty_count = static_cast<double>(chain.get_max_faulty_count());
  const auto validator_count = static_cast<double>(chain.get_validator_count());
  return {
      .inline_requests = {kUnexecutedBytesPerS / validator_count, kInlineBurstBytes},
      .vote_delay_us = {kVoteDelayShare * Duration::period::den / validator_count, kVoteDelayBurst.count()},
      .leader = {kUnexecutedBytesPerS * (faulty_count + 1), kLeaderBurstBytes + kUnexecutedBurstBytes * faulty_count},
      .repeated_batches = {kUnexecutedBytesPerS,
                           static_cast<double>(kMaxBatchBytes * chain.get_genesis().term_length)}};
}

AuthorBudgets::AuthorBudgets(const ComponentContext& context)
    : chain_{context.chain},
      authors_(context.chain.get_validator_count(), make_author(context.chain)),
      exhaustion_count_{
          context.metrics.get_counter("mempool_exhausted_budgets_total",
                                      "Times that a validator used up its budget for requests that do not execute.")},
      withheld_batch_count_{context.metrics.get_counter(
          "mempool_withheld_batches_total", "Committed batches that were fetched and never came from their author.")} {}

void AuthorBudgets::record_usage(PeerIndex author, RequestUsage usage, MonotonicTime now) {
  const bool was_exhausted = is_exhausted(author, now);
  apply_usage(authors_[author].early_work, {usage.executed_bytes}, kMaxBalanceFactor * kUnexecutedBurstBytes, now);
  apply_usage(authors_[author].unexecuted, usage, kMaxBalanceFactor * kUnexecutedBurstBytes, now);
  if (was_exhausted || !is_exhausted(author, now)) return;

  exhaustion_count_.add();
  // Each message is logged after twice as many exhaustions as the previous one.
  if (!std::has_single_bit(++authors_[author].exhaustion_count)) return;
  log_message(LogLevel::warning, "{} sent too many requests that did not execute; its batches are ignored for {:.2f} s",
              chain_.get_genesis().validators[author].name,
              -get_unexecuted_balance(author, now) / kUnexecutedBytesPerS);
}

void AuthorBudgets::record_inline_usage(PeerIndex sender, RequestUsage usage, MonotonicTime now) {
  apply_usage(authors_[sender].inline_requests, usage, kMaxBalanceFactor * kInlineBurstBytes, now);
}

void AuthorBudgets::record_leader_usage(PeerIndex leader, std::size_t unexecuted_bytes, MonotonicTime now) {
  const bool was_exhausted = is_leader_exhausted(leader, now);
  authors_[leader].leader.charge_tokens(unexecuted_bytes, now);
  if (!was_exhausted && is_leader_exhausted(leader, now)) exhaustion_count_.add();
}

void AuthorBudgets::record_vote_delay(PeerIndex author, Duration delay, MonotonicTime now) {
  if (!chain_.is_validator(author)) return;
  // A longer delay may be a pause of this process.
  const Duration max_delay = chain_.get_block_interval();
  TokenBucket& budget = authors_[author].vote_delay_us;
  if (!budget.is_in_debt(now)) budget.charge_tokens(static_cast<std::size_t>(std::min(delay, max_delay).count()), now);
}

void AuthorBudgets::record_withholding(PeerIndex author, PeerIndex proposer, MonotonicTime now) {
  withheld_batch_count_.add();
  // Every validator leads about twice in this many blocks.
  const auto block_count = static_cast<int>(2 * chain_.get_validator_count() * chain_.get_genesis().term_length);
  authors_[author].withholding_expiry_times[proposer] = now + block_count * chain_.get_block_interval();
}

bool AuthorBudgets::is_deferred(PeerIndex author, MonotonicTime now) const {
  const auto proposer_count = std::ranges::count_if(authors_[author].withholding_expiry_times,
                                                    [&](const auto& entry) { return now < entry.second; });
  return std::cmp_greater(proposer_count, chain_.get_max_faulty_count());
}

}  // namespace furrow::mempool
