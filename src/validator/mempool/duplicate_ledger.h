#pragma once

#include "mempool/digest_table.h"
#include "protocol/request.h"

namespace furrow::mempool {

// Decides who pays for the copies of a request that commit beside the one that executed.
//
// Which copy executes is up to the leader, but a copier has to receive the original first. So the duplicate that
// arrived here first is free, and all others are charged. A single resend, as after a failover, is free too.
class DuplicateLedger {
 public:
  // Beyond this many unexpired requests, each duplicate is charged.
  static constexpr std::size_t kCapacity = 400'000;

  struct Copy {
    PeerIndex author = 0;
    MonotonicTime arrival_time;
  };

  explicit DuplicateLedger(const ComponentContext& context) : hasher_{context} {}

  // Returns the copy to charge, if any: `copy`, or a later arrival that was free until now.
  [[nodiscard]] std::optional<Copy> add_duplicate(const RequestId& request_id, Copy copy) {
    const std::size_t key = hasher_(request_id);
    auto& free_copies = free_copies_[get_expiry_ms(request_id) / kExpiryGroupMs];
    if (const auto free_copy = free_copies.find(key); free_copy != free_copies.end()) {
      if (copy.arrival_time < free_copy->second.arrival_time) std::swap(copy, free_copy->second);
      return copy;
    }
    if (request_count_ == kCapacity) return copy;
    ++request_count_;
    free_copies.emplace(key, copy);
    return std::nullopt;
  }

  // Execution calls a request a duplicate only within its lifetime.
  void drop_expired_requests(UnixTimeMs block_time_ms) {
    while (!free_copies_.empty() && free_copies_.begin()->first < block_time_ms / kExpiryGroupMs)
      request_count_ -= free_copies_.extract(free_copies_.begin()).mapped().size();
  }

 private:
  static constexpr UnixTimeMs kExpiryGroupMs = 1'000;

  DigestHasher hasher_;
  // By expiry group, and by a secret hash of the request id.
  std::map<UnixTimeMs, boost::unordered_flat_map<std::size_t, Copy>> free_copies_;
  std::size_t request_count_ = 0;
};

}  // namespace furrow::mempool
