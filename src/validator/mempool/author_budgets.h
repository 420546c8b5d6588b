#pragma once

#include <map>

#include "mempool/rate_meter.h"
#include "mempool/usage_budget.h"
#include "messages/component.h"

namespace furrow::mempool {

// Bounds the disk space, the processor time and the delay that each validator can cause without any account paying for
// it.
class AuthorBudgets {
 public:
  // For an author's committed requests that do not execute. A batch is kept only if the balance covers it together with
  // the author's other uncommitted ones.
  static constexpr UsageBudget::Limits kUnexecutedLimits{.bytes_per_s = 2 * kKibibyte,
                                                         .initial_bytes = 40 * kMebibyte,
                                                         .max_bytes = 64 * kMebibyte,
                                                         .max_debt_time = std::chrono::seconds{10}};
  // Below this balance an author is *warned*, until it has the initial balance again. It must then limit its clients.
  static constexpr std::size_t kWarningBalanceBytes = 38 * kMebibyte;
  // The rest of the balance is for what the author admitted before it knew. Only kWarnedBalanceBytes of it is for the
  // batches that arrive later than kWarningGracePeriod after the warning.
  static constexpr std::size_t kWarnedBalanceBytes = 8 * kMebibyte;
  static constexpr Duration kWarningGracePeriod = std::chrono::seconds{1};
  // The same usage over a short time. An author that is in debt here is *unproductive*; see AuthorThrottle.
  static constexpr UsageBudget::Limits kRecentUsageLimits{.bytes_per_s = 8 * kKibibyte,
                                                          .initial_bytes = 16 * kKibibyte,
                                                          .max_bytes = 16 * kKibibyte,
                                                          .max_debt_time = std::chrono::seconds{60}};
  // For writing, checking and relaying batches before a block lists them.
  static constexpr double kEarlyWorkBytesPerS = 4 * kKibibyte;
  static constexpr double kEarlyWorkBurstBytes = 16 * kMebibyte;
  static constexpr std::size_t kEarlyWorkCreditPerExecutedByte = 2;
  // For the time that votes wait for an author's batches. All authors together get this share of the time.
  static constexpr double kVoteDelayShare = 0.05;
  static constexpr Duration kVoteDelayBurst = std::chrono::milliseconds{15};
  static constexpr double kRepeatedBytesPerS = 32 * kKibibyte;

  // A leader answers for the bytes in its blocks that do not execute and whose author is not proven. It divides this
  // budget among the validators that send it such bytes; see SenderAllowances.
  [[nodiscard]] static UsageBudget::Limits get_leader_limits(const Chain& chain);

  explicit AuthorBudgets(const ComponentContext& context);
  // Call it before any other function.
  void start_budgets(MonotonicTime now);
  // For a validator whose key the quorum has replaced. The reports of and about it stay.
  void reset_budgets(PeerIndex author, MonotonicTime now);

  // `arrival_time` is that of the batch.
  void record_usage(PeerIndex author, RequestUsage usage, MonotonicTime arrival_time, MonotonicTime now);
  [[nodiscard]] std::size_t get_unexecuted_balance(PeerIndex author, MonotonicTime now) const;
  [[nodiscard]] bool is_warned(PeerIndex author, MonotonicTime now) const;
  // While it is, the author's batches are not listed.
  [[nodiscard]] bool is_exhausted(PeerIndex author, MonotonicTime now) const {
    return authors_[author].unexecuted.is_in_debt(now);
  }
  // In ascending order.
  [[nodiscard]] std::vector<PeerIndex> list_unproductive_authors(MonotonicTime now) const;
  [[nodiscard]] double get_executed_bytes_per_s(PeerIndex author, MonotonicTime now) const {
    return authors_[author].executed_rate.get_rate(now);
  }
  // Returns false, and takes nothing, if `author` has less than `size_bytes` left.
  [[nodiscard]] bool take_early_work(PeerIndex author, std::size_t size_bytes, MonotonicTime now) {
    return authors_[author].early_work.take_tokens(size_bytes, now);
  }

  // A batch from `author` completed a proposal `delay` after its arrival.
  void record_vote_delay(PeerIndex author, Duration delay, MonotonicTime now);
  [[nodiscard]] bool has_delayed_votes(PeerIndex author, MonotonicTime now) const {
    return authors_[author].vote_delay_us.is_in_debt(now);
  }

  // A committed batch of `author` had to be fetched and never came from the author. A faulty proposer can invent such
  // batches, so an author is deferred only once this has recently happened in the blocks of more than f proposers.
  void record_withholding(PeerIndex author, PeerIndex proposer, MonotonicTime now);
  [[nodiscard]] bool is_deferred(PeerIndex author, MonotonicTime now) const;
  // Faulty relays can withhold an honest author's batches. So an author that uses relays is first asked to send them
  // directly, and is deferred only if they are withheld again.
  void record_relayed_batch(PeerIndex author) { authors_[author].uses_relays = true; }
  [[nodiscard]] bool needs_direct_batches(PeerIndex author, MonotonicTime now) const {
    return now < authors_[author].direct_request_time + get_withholding_retention();
  }

  void record_leader_usage(PeerIndex leader, RequestUsage usage, MonotonicTime now);
  [[nodiscard]] std::vector<PeerIndex> list_indebted_leaders(MonotonicTime now) const;
  // Replaces the list_indebted_leaders() of `reporter`, which may be this validator. `leaders` is untrusted.
  void record_indebted_leaders(PeerIndex reporter, std::span<const PeerIndex> leaders);
  [[nodiscard]] std::size_t count_leader_debt_reports(PeerIndex leader) const {
    return authors_.at(leader).leader_debt_report_count;
  }
  // Whether a quorum reports the debt. One validator's balance can be wrong, because it has restarted or missed
  // batches. More than f such leaders include an honest one, so that none of them counts as exhausted.
  [[nodiscard]] bool is_leader_exhausted(PeerIndex leader) const;
  // For committed batches that a proposal lists again. An honest leader that has restarted does not know which have
  // committed, and a faulty author can make it list a few.
  [[nodiscard]] bool take_repeated_bytes(PeerIndex leader, std::size_t size_bytes, MonotonicTime now) {
    return authors_.at(leader).repeated_batches.take_tokens(size_bytes, now);
  }

 private:
  struct Author {
    UsageBudget unexecuted;
    UsageBudget recent_usage;
    RateMeter executed_rate;
    std::optional<MonotonicTime> warning_time;
    bool has_reduced_balance = false;  // To kWarnedBalanceBytes, since warning_time.
    TokenBucket early_work{kEarlyWorkBytesPerS, kEarlyWorkBurstBytes};
    TokenBucket vote_delay_us;
    UsageBudget leader;
    TokenBucket repeated_batches;
    std::map<PeerIndex, MonotonicTime> withholding_expiry_times;  // By proposer.
    bool uses_relays = false;
    MonotonicTime direct_request_time = MonotonicTime::min();
    std::vector<bool> reported_leader_debts;  // By leader.
    std::size_t leader_debt_report_count = 0;
  };

  [[nodiscard]] Author make_author(MonotonicTime now) const;
  [[nodiscard]] Duration get_withholding_retention() const;

  const Chain& chain_;
  std::vector<Author> authors_;
  Metric& exhaustion_count_;
  Metric& withheld_batch_count_;
};

}  // namespace furrow::mempool
