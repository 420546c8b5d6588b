#pragma once

#include "mempool/author_budgets.h"
#include "mempool/author_throttle.h"
#include "mempool/batch_pool.h"
#include "mempool/batch_requester.h"
#include "mempool/round_tracker.h"

namespace furrow::mempool {

inline constexpr Duration kBroadcastSpacingPerSender = std::chrono::microseconds{1500};
inline constexpr Duration kMinBroadcastSpacing = std::chrono::milliseconds{50};

// What every role reads. The referenced objects outlive the roles.
struct NetworkView {
  const ComponentContext& context;
  const Options& options;
  const LinkTable& links;
  const RoundTracker& rounds;
  const BatchPool& pool;
  const AuthorBudgets& budgets;
  const AuthorThrottle& throttle;
  const BatchRequester& requester;

  // The most that a block may make its leader upload to the voters: for the inline batch, and again for batches that
  // turn out to need fetches.
  [[nodiscard]] std::size_t get_leader_upload_bytes() const {
    constexpr Duration kMaxCopyTime = std::chrono::milliseconds{2};
    return std::clamp<std::size_t>(context.uplink_bytes_per_s * kMaxCopyTime / std::chrono::seconds{1},
                                   2 * kMaxRequestBytes, kMaxInlineBytes) /
           options.request_weight;
  }

  // The round trip to a quorum, or zero on a local network, where a batch loses little by waiting for hints.
  [[nodiscard]] Duration get_wide_area_round_trip() const {
    constexpr Duration kMaxLocalRoundTrip = std::chrono::milliseconds{10};
    return links.get_quorum_round_trip() > kMaxLocalRoundTrip ? links.get_quorum_round_trip() : Duration{};
  }

  // The least time between a validator's messages to all peers, unless latency needs more. Together they are n².
  [[nodiscard]] Duration get_broadcast_spacing() const {
    const auto validator_count = static_cast<int>(context.chain.get_validator_count());
    return std::max(kMinBroadcastSpacing, kBroadcastSpacingPerSender * validator_count);
  }

  // An inline request that is unlisted for this long is broadcast.
  [[nodiscard]] Duration get_inline_timeout() const {
    const Duration slow_round_slack = std::chrono::milliseconds{500} + 4 * rounds.get_processing_time();
    return rounds.get_overdue_age() + (options.prefer_inline_route ? slow_round_slack : Duration{});
  }

  // What the author's uncommitted batches would cost its unexecuted budget if none of their requests executed.
  [[nodiscard]] std::size_t get_uncommitted_cost_bytes(PeerIndex author) const {
    return pool.get_candidate_bytes(author) + RequestUsage::kUselessBatchBytes * pool.get_candidates(author).size();
  }

  // When this validator sealed its oldest batch that is neither listed nor expired.
  [[nodiscard]] std::optional<MonotonicTime> find_own_unlisted_time(UnixTimeMs unix_ms) const {
    return pool.find_oldest_unlisted_time(context.self, rounds.get_listed_digests(), unix_ms);
  }
};

// With f silent validators, a quorum is every honest one, and a single one that missed a batch would block it. An
// overdue batch is therefore listed if only a few would have to fetch it.
[[nodiscard]] inline std::size_t get_min_overdue_holder_count(const Chain& chain) {
  return chain.get_quorum_size() - (chain.get_max_faulty_count() + 2) / 3;
}

}  // namespace furrow::mempool
