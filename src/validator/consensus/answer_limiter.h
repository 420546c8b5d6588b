#pragma once

#include <vector>

#include "common/token_bucket.h"
#include "protocol/genesis.h"

namespace furrow::consensus {

// Limits each validator's rate of one kind of request, whose answer is much larger than the request. Each kind has its
// own limiter: a restarted validator's block requests must not use up the answers to its start-up query.
class AnswerLimiter {
 public:
  static constexpr double kAnswersPerSecond = 10;

  explicit AnswerLimiter(const Chain& chain)
      : buckets_{chain.get_validator_count(), TokenBucket{kAnswersPerSecond, kAnswersPerSecond}} {}

  // After a refusal the request is dropped. Honest validators repeat theirs.
  [[nodiscard]] bool admit_request(PeerIndex validator, MonotonicTime now) {
    return buckets_[validator].take_tokens(1, now);
  }

 private:
  std::vector<TokenBucket> buckets_;
};

}  // namespace furrow::consensus
