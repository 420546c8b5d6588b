#include "mempool/leader/sender_allowances.h"

namespace furrow::mempool {

void SenderAllowances::start_allowances(MonotonicTime now) {
  const std::size_t count = context_.chain.get_validator_count();
  const UsageBudget::Limits total = AuthorBudgets::get_leader_limits(context_.chain);
  // Half of the rate is a margin for voters that started later.
  const UsageBudget::Limits limits{.bytes_per_s = total.bytes_per_s / static_cast<double>(2 * count),
                                   .initial_bytes = total.initial_bytes / count,
                                   .max_bytes = total.max_bytes / count};
  senders_.assign(count, {{limits, now}});
}

void SenderAllowances::begin_payload(Height height) {
  height_ = height;
  release_reservations(reservations_.lower_bound({height, 0}), reservations_.lower_bound({height + 1, 0}));
}

std::size_t SenderAllowances::get_balance_bytes(PeerIndex sender, MonotonicTime now) const {
  // A restart renews the allowances, but not the budget at the voters.
  if (budgets_.count_leader_debt_reports(context_.self) > context_.chain.get_max_faulty_count()) return 0;
  return senders_[sender].budget.get_balance_bytes(now);
}

bool SenderAllowances::try_reserve_bytes(PeerIndex sender, std::size_t size_bytes, MonotonicTime now) {
  if (senders_[sender].reserved_bytes + size_bytes > get_balance_bytes(sender, now)) return false;
  senders_[sender].reserved_bytes += size_bytes;
  reservations_[{height_, sender}] += size_bytes;
  return true;
}

void SenderAllowances::record_usage(Height height, PeerIndex sender, RequestUsage usage, MonotonicTime now) {
  if (usage.get_deficit_bytes() > 0) {
    const auto reservation = reservations_.find({height, sender});
    if (reservation == reservations_.end()) return;
    usage = RequestUsage{0, std::min(usage.get_deficit_bytes(), reservation->second), usage.invalid_bytes};
  }
  senders_[sender].budget.apply_usage(usage.weight_invalid_bytes(), now);
}

void SenderAllowances::release_blocks_up_to(Height height) {
  release_reservations(reservations_.begin(), reservations_.lower_bound({height + 1, 0}));
}

void SenderAllowances::release_reservations(Reservations::iterator begin, Reservations::iterator end) {
  for (const auto& [key, size_bytes] : std::ranges::subrange{begin, end})
    senders_[key.second].reserved_bytes -= size_bytes;
  reservations_.erase(begin, end);
}

}  // namespace furrow::mempool
