#include "workload/session_numbers.h"

#include <boost/container_hash/hash.hpp>

namespace furrow::workload {

void SessionNumbers::add_sequence(AccountIndex account, UnixTimeMs now_ms, exchange::RequestBody& body) {
  if (const UnixTimeMs period = now_ms / kCancelPeriodMs; period != period_) {
    const std::uint64_t last_old_number = period == period_ + 1 ? period_start_number_ : last_number_;
    erase_if(cancel_numbers_, [&](const auto& entry) { return entry.second <= last_old_number; });
    period_ = period;
    period_start_number_ = last_number_;
  }
  body.nonce = seed_;
  boost::hash_combine(body.nonce, account);
  const auto cancel = cancel_numbers_.find(account);
  const exchange::Sequence sequence{++last_number_, cancel != cancel_numbers_.end() ? cancel->second : 0};
  if (std::ranges::any_of(body.actions, exchange::is_cancel)) cancel_numbers_[account] = sequence.number;
  body.actions.emplace_back(sequence);
}

}  // namespace furrow::workload
