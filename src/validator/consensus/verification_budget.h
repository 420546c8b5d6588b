#pragma once

#include <vector>

#include "protocol/genesis.h"

namespace furrow::consensus {

// Bounds the checks of certificates' signatures that each validator can cause with invalid or outdated certificates.
// An honest validator causes about 70 a second at 100 blocks a second.
class VerificationBudget {
 public:
  static constexpr Duration kCostPerCheck = std::chrono::milliseconds{3};
  static constexpr std::size_t kMinBurstCheckCount = 300;
  static constexpr std::size_t kBurstCertificateCount = 10;

  explicit VerificationBudget(const Chain& chain)
      : max_debt_{kCostPerCheck * (kMinBurstCheckCount + kBurstCertificateCount * chain.get_quorum_size())},
        repayment_times_(chain.get_validator_count(), MonotonicTime::min()) {}

  [[nodiscard]] bool is_exhausted(PeerIndex validator, MonotonicTime now) const {
    return repayment_times_[validator] > now + max_debt_;
  }

  void charge_checks(PeerIndex validator, std::size_t check_count, MonotonicTime now) {
    repayment_times_[validator] =
        std::max(repayment_times_[validator], now) + kCostPerCheck * static_cast<Duration::rep>(check_count);
  }

 private:
  Duration max_debt_;
  std::vector<MonotonicTime> repayment_times_;
};

}  // namespace furrow::consensus
