#pragma once

#include "exchange_api/actions.h"
#include "exchange_api/config.h"
#include "state/table.h"

namespace furrow::exchange {

// The unordered requests that were skipped for lack of allowance. Validators can list a request twice, and its
// second copy must not take effect after its successor. A new record can overwrite an unrelated one.
class SkippedRequests {
 public:
  SkippedRequests(state::Store& store, const ExchangeLimits& limits);

  void record_skip(AccountId account, const RequestBody& request);
  // Returns whether `request` was skipped, and one that was first listed after it has executed. Two requests that
  // only place orders are independent, so that a client can retry a burst beyond its allowance.
  [[nodiscard]] bool record_execution(AccountId account, const RequestBody& request, UnixTimeMs time_ms);

 private:
  // An account's requests are numbered in the order of their first listings.
  struct Record {
    Hash body_hash;
    std::uint64_t number;
  };
  struct AccountNumbers {
    UnixTimeMs max_expiry_ms;  // Of its skipped requests.
    std::uint64_t last_number;
    std::uint64_t max_executed_number;
    std::uint64_t max_dependent_number;  // Of the executed requests that do more than place orders.
  };

  state::HashedTable<Record> records_;
  state::HashedTable<AccountNumbers> accounts_;
};

}  // namespace furrow::exchange
