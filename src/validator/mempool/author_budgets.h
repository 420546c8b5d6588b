#pragma once

#include <map>

#include "common/token_bucket.h"
#include "messages/component.h"

namespace furrow::mempool {

// What committed requests earn and cost the validator that sent them.
struct RequestUsage {
  // An honest validator sends no invalid request, whereas its clients and its peers can cause duplicates.
  static constexpr std::size_t kInvalidByteWeight = 16;
  // The cost of a batch's reference, log record and check, if none of its requests executed.
  static constexpr std::size_t kUselessBatchBytes = 512;

  void add_bytes(RequestsSkipped::Outcome outcome, std::size_t size_bytes);

  std::size_t executed_bytes = 0;
  std::size_t unexecuted_bytes = 0;  // Weighted.
};

// Calls visit(index, outcome, size_bytes) for each entry of `batch`, and returns their total size. `outcomes` is empty
// if every entry executed.
template <typename Visitor>
std::size_t for_each_outcome(const BatchContent& batch, std::span<const RequestsSkipped::Outcome> outcomes,
                             Visitor visit) {
  std::size_t index = 0;
  std::size_t offset = 0;
  for_each_request(batch, [&](ByteView request) {
    const auto end_offset = static_cast<std::size_t>(request.data() - batch.requests.data()) + request.size();
    visit(index, index < outcomes.size() ? outcomes[index] : RequestsSkipped::Outcome::executed, end_offset - offset);
    offset = end_offset;
    ++index;
  });
  return offset;
}

// Bytes after the last entry count as invalid.
[[nodiscard]] RequestUsage measure_usage(const BatchContent& batch, std::span<const RequestsSkipped::Outcome> outcomes);

// Bounds the disk space, the processor time and the delay that each validator can cause without any account paying for
// it. The budgets refill with time, and the first three also with the bytes of its requests that execute.
class AuthorBudgets {
 public:
  // For committed requests that do not execute. While it is in debt, the author's batches are not kept or listed.
  static constexpr double kUnexecutedBytesPerS = 32 * kKibibyte;
  static constexpr double kUnexecutedBurstBytes = 4 * kMebibyte;
  // For writing, checking and relaying batches before a block lists them.
  static constexpr double kEarlyWorkBytesPerS = 4 * kKibibyte;
  static constexpr double kEarlyWorkBurstBytes = 16 * kMebibyte;
  // For inline requests that do not execute. Only their leader knows the sender, so each of the n allows an nth of the
  // rate.
  static constexpr double kInlineBurstBytes = 128 * kKibibyte;
  static constexpr std::size_t kCreditPerExecutedByte = 2;
  // Credits can raise a balance to this multiple of the burst of requests that do not execute.
  static constexpr double kMaxBalanceFactor = 8;
  static_assert(kMaxBalanceFactor * kUnexecutedBurstBytes >= kEarlyWorkBurstBytes);
  // For the time that votes wait for an author's batches. All authors together get this share of the time.
  static constexpr double kVoteDelayShare = 0.05;
  static constexpr Duration kVoteDelayBurst = std::chrono::milliseconds{15};
  // A leader answers for the batches in its blocks that did not come from their authors. Faulty authors can put such
  // batches into an honest leader's blocks, so this budget refills as fast as those of f + 1 authors.
  static constexpr double kLeaderBurstBytes = 128 * kMebibyte;

  explicit AuthorBudgets(const ComponentContext& context);

  void record_usage(PeerIndex author, RequestUsage usage, MonotonicTime now);
  [[nodiscard]] double get_unexecuted_balance(PeerIndex author, MonotonicTime now) const {
    return authors_[author].unexecuted.get_balance(now);
  }
  [[nodiscard]] bool is_exhausted(PeerIndex author, MonotonicTime now) const {
    return authors_[author].unexecuted.is_in_debt(now);
  }
  // Returns false, and takes nothing, if `author` has less than `size_bytes` left.
  [[nodiscard]] bool take_early_work(PeerIndex author, std::size_t size_bytes, MonotonicTime now) {
    return authors_[author].early_work.take_tokens(size_bytes, now);
  }

  void record_inline_usage(PeerIndex sender, RequestUsage usage, MonotonicTime now);
  [[nodiscard]] bool is_inline_exhausted(PeerIndex sender, MonotonicTime now) const {
    return authors_[sender].inline_requests.is_in_debt(now);
  }

  // A batch that names `author`, who may be no validator, completed a proposal `delay` after its arrival.
  void record_vote_delay(PeerIndex author, Duration delay, MonotonicTime now);
  [[nodiscard]] bool has_delayed_votes(PeerIndex author, MonotonicTime now) const {
    return authors_[author].vote_delay_us.is_in_debt(now);
  }

  // A committed batch of `author` had to be fetched and never came from the author. A faulty proposer can invent such
  // batches, so an author is deferred only once this has recently happened in the blocks of more than f proposers.
  void record_withholding(PeerIndex author, PeerIndex proposer, MonotonicTime now);
  [[nodiscard]] bool is_deferred(PeerIndex author, MonotonicTime now) const;

  void record_leader_usage(PeerIndex leader, std::size_t unexecuted_bytes, MonotonicTime now);
  [[nodiscard]] bool is_leader_exhausted(PeerIndex leader, MonotonicTime now) const {
    return authors_.at(leader).leader.is_in_debt(now);
  }
  // For committed batches that a proposal lists again. An honest leader that has restarted does not know which have
  // committed, and a faulty author can make it list a few.
  [[nodiscard]] bool take_repeated_bytes(PeerIndex leader, std::size_t size_bytes, MonotonicTime now) {
    return authors_.at(leader).repeated_batches.take_tokens(size_bytes, now);
  }

 private:
  struct Author {
    TokenBucket unexecuted{kUnexecutedBytesPerS, kUnexecutedBurstBytes};
    TokenBucket early_work{kEarlyWorkBytesPerS, kEarlyWorkBurstBytes};
    TokenBucket inline_requests;
    TokenBucket vote_delay_us;
    TokenBucket leader;
    TokenBucket repeated_batches;
    std::map<PeerIndex, MonotonicTime> withholding_expiry_times;  // By proposer.
    std::uint64_t exhaustion_count = 0;
  };

  [[nodiscard]] static Author make_author(const Chain& chain);

  const Chain& chain_;
  std::vector<Author> authors_;
  Metric& exhaustion_count_;
  Metric& withheld_batch_count_;
};

}  // namespace furrow::mempool
