#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "workload/population.h"

namespace furrow::workload {

// Gives each account of one request stream a session, ahead of the results. A client names its latest undecided cancel
// in `after`. This names the latest recent one, which is equivalent once that has executed. Not thread-safe.
class SessionNumbers {
 public:
  // A cancel is named for one to two of these periods.
  static constexpr UnixTimeMs kCancelPeriodMs = 2'000;

  // Streams that run within a request lifetime of each other need different seeds.
  explicit SessionNumbers(std::uint64_t seed) : seed_{seed} {}

  // Sets the nonce of `body`, a request of `account`, and appends its `sequence`. `now_ms` must not decrease.
  void add_sequence(AccountIndex account, UnixTimeMs now_ms, exchange::RequestBody& body);

 private:
  std::uint64_t seed_;
  std::uint64_t last_number_ = 0;  // Of all sessions, whose numbers may have gaps.
  boost::unordered_flat_map<AccountIndex, std::uint64_t> cancel_numbers_;
  UnixTimeMs period_ = 0;
  std::uint64_t period_start_number_ = 0;
};

}  // namespace furrow::workload
