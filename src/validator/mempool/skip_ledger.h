#pragma once

#include "mempool/digest_table.h"
#include "messages/mempool.h"

namespace furrow::mempool {

// Lets accounts' capital pay for the skipped requests of their sessions.
//
// A leader can get such a request skipped by listing it before its predecessor or after its successor. Nobody can tell
// that from a client's own doing. So in each minute, as many skipped actions of an account count as executed as it
// could have executed.
class SkipLedger {
 public:
  // Further skipped requests of the same minute count as ignored.
  static constexpr std::size_t kCapacity = 2'000'000;
  static constexpr UnixTimeMs kWindowMs = 60'000;

  explicit SkipLedger(const ComponentContext& context) : hasher_{context} {}

  // Changes the outcome of each funded skip to `executed`, or to `duplicate` if a copy has already got that outcome.
  void apply_funding(RequestsSkipped::BatchOutcomes& batch, UnixTimeMs block_time_ms);

 private:
  [[nodiscard]] RequestsSkipped::Outcome classify_skip(const RequestId& request_id,
                                                       const RequestsSkipped::SessionSkip& skip);

  DigestHasher hasher_;
  std::uint64_t window_index_ = 0;
  // These two cover the current window.
  boost::unordered_flat_set<std::size_t> request_hashes_;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> action_counts_;  // By account id.
};

}  // namespace furrow::mempool
