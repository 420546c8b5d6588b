#pragma once

#include <vector>

#include "common/token_bucket.h"
#include "protocol/genesis.h"

// The work that each validator can cause. Every kind of request has its own buckets, so that a restarted validator's
// block requests do not use up the answers to its start-up query.
namespace furrow::consensus {

// Indexed by PeerIndex.
using PeerBuckets = std::vector<TokenBucket>;

// One token per answer that is much larger than its request. Honest validators repeat a request that was dropped.
[[nodiscard]] inline PeerBuckets make_answer_buckets(const Chain& chain, double answers_per_round = 0) {
  constexpr double kAnswersPerSecond = 10;
  const double rate =
      kAnswersPerSecond + std::chrono::duration<double>{answers_per_round} / chain.get_min_block_interval();
  return {chain.get_validator_count(), TokenBucket{rate, rate}};
}

// One token per signature check in an invalid or outdated certificate.
[[nodiscard]] inline PeerBuckets make_verification_buckets(const Chain& chain) {
  constexpr double kChecksPerSecond = 333;
  constexpr std::size_t kMinBurstCheckCount = 300;
  constexpr std::size_t kBurstCertificateCount = 10;
  const auto burst = static_cast<double>(kMinBurstCheckCount + kBurstCertificateCount * chain.get_quorum_size());
  return {chain.get_validator_count(), TokenBucket{kChecksPerSecond, burst}};
}

}  // namespace furrow::consensus
