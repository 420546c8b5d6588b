#pragma once

#include <map>

#include "mempool/author_budgets.h"

namespace furrow::mempool {

// Voters cannot tell who sent an inline request, or a batch that few of them hold, and charge the leader if such
// *unconfirmed* bytes do not execute. So a leader gives each validator an nth of its budget, and reserves those bytes
// before it lists them. Whatever the senders do, it then stays within its budget.
class SenderAllowances {
 public:
  SenderAllowances(const ComponentContext& context, const AuthorBudgets& budgets)
      : context_{context}, budgets_{budgets} {}
  // Call it before any other function.
  void start_allowances(MonotonicTime now);

  // The following reservations are for the block at `height`, and replace earlier ones for it.
  void begin_payload(Height height);
  [[nodiscard]] bool try_reserve_bytes(PeerIndex sender, std::size_t size_bytes, MonotonicTime now);
  [[nodiscard]] bool try_reserve_batch(const Batch& batch, MonotonicTime now) {
    return try_reserve_bytes(batch->author, batch.get_encoded_size() + RequestUsage::kUselessBatchBytes, now);
  }
  // For bytes of `sender` in this validator's committed block at `height`. They cost at most what was reserved.
  void record_usage(Height height, PeerIndex sender, RequestUsage usage, MonotonicTime now);
  void release_blocks_up_to(Height height);

  // Whether a request of `sender` may not fit its allowance even without any reservation.
  [[nodiscard]] bool is_exhausted(PeerIndex sender, MonotonicTime now) const {
    return get_balance_bytes(sender, now) < kMaxRequestBytes + RequestUsage::kUselessBatchBytes;
  }

 private:
  struct Sender {
    UsageBudget budget;
    std::size_t reserved_bytes = 0;
  };
  using Reservations = std::map<std::pair<Height, PeerIndex>, std::size_t>;

  [[nodiscard]] std::size_t get_balance_bytes(PeerIndex sender, MonotonicTime now) const;
  void release_reservations(Reservations::iterator begin, Reservations::iterator end);

  const ComponentContext& context_;
  const AuthorBudgets& budgets_;
  std::vector<Sender> senders_;
  Reservations reservations_;  // Each sender's balance bounds its entries.
  Height height_;
};

}  // namespace furrow::mempool
