#pragma once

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

// Bounds the disk space and the processor time that each author can take without any account paying for it. Its
// budgets refill with time, and all but the last also with the bytes of its requests that execute.
class AuthorBudgets {
 public:
  // For committed requests that do not execute. While it is negative, the author's batches are not kept or listed.
  static constexpr double kUnexecutedBytesPerS = 32 * kKibibyte;
  static constexpr double kUnexecutedBurstBytes = 4 * kMebibyte;
  // For writing, checking and relaying batches before a block lists them.
  static constexpr double kEarlyWorkBytesPerS = 4 * kKibibyte;
  static constexpr double kEarlyWorkBurstBytes = 16 * kMebibyte;
  static constexpr double kCreditPerExecutedByte = 2;
  static constexpr double kMaxBalanceBytes = 32 * kMebibyte;
  // For inline requests that do not execute. Only their leader knows the sender, so each of the n allows an nth of the
  // rate.
  static constexpr double kInlineBurstBytes = 128 * kKibibyte;
  static constexpr double kMaxInlineBalanceBytes = kMebibyte;
  // A leader answers for the batches in its blocks that did not come from their authors. Faulty authors can put such
  // batches into an honest leader's blocks, so this budget refills as fast as those of f + 1 authors.
  static constexpr double kLeaderBurstBytes = 128 * kMebibyte;

  explicit AuthorBudgets(const ComponentContext& context);

  void record_usage(PeerIndex author, RequestUsage usage, MonotonicTime now);
  void record_inline_usage(PeerIndex sender, RequestUsage usage, MonotonicTime now);
  [[nodiscard]] bool is_inline_exhausted(PeerIndex sender, MonotonicTime now) const {
    return authors_[sender].inline_requests.get_balance(now) < 0;
  }
  void record_leader_usage(PeerIndex leader, std::size_t unexecuted_bytes, MonotonicTime now);
  [[nodiscard]] bool is_leader_exhausted(PeerIndex leader, MonotonicTime now) const {
    return authors_.at(leader).leader.get_balance(now) < 0;
  }
  // Returns false, and takes nothing, if `author` has less than `size_bytes` left.
  [[nodiscard]] bool take_early_work(PeerIndex author, std::size_t size_bytes, MonotonicTime now);
  [[nodiscard]] double get_unexecuted_balance(PeerIndex author, MonotonicTime now) const {
    return authors_[author].unexecuted.get_balance(now);
  }
  [[nodiscard]] bool is_exhausted(PeerIndex author, MonotonicTime now) const {
    return get_unexecuted_balance(author, now) < 0;
  }

 private:
  // A token bucket whose balance can be negative, or above the burst.
  struct Budget {
    [[nodiscard]] double get_balance(MonotonicTime now) const;
    void add_bytes(double size_bytes, MonotonicTime now);

    double bytes_per_s;
    double burst_bytes;
    double max_balance_bytes = burst_bytes;
    double balance_bytes = burst_bytes;
    MonotonicTime update_time;
  };

  struct Author {
    Budget leader;
    Budget inline_requests;
    Budget unexecuted{kUnexecutedBytesPerS, kUnexecutedBurstBytes, kMaxBalanceBytes};
    Budget early_work{kEarlyWorkBytesPerS, kEarlyWorkBurstBytes, kMaxBalanceBytes};
  };

  [[nodiscard]] static Author make_author(const Chain& chain);

  const Chain& chain_;
  std::vector<Author> authors_;
  MonotonicTime next_log_time_;
  Metric& exhaustion_count_;
};

}  // namespace furrow::mempool
