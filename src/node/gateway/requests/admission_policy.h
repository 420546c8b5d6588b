#pragma once

#include <unordered_map>

#include "gateway/requests/request_verifier.h"

namespace furrow::gateway {

// Decides whether a new request goes to the mempool, and with which priority. It refuses what execution would skip. For
// the I/O thread only.
class AdmissionPolicy {
  // What one account, or one bridge or oracle key, has sent through this node.
  struct SenderLoad {
    // Of the undecided requests.
    std::size_t pending_cost = 0;
    std::size_t pending_order_request_count = 0;
    // Of the current second.
    std::uint64_t request_count = 0;
    std::size_t priority_bytes = 0;
  };

  struct ReleaseCharge {
    std::uint32_t cost;
    bool is_order_request;
    void operator()(SenderLoad* load) const {
      load->pending_cost -= cost;
      if (is_order_request) --load->pending_order_request_count;
    }
  };

 public:
  // Counts a request against its sender's allowance until it is destroyed, which must precede the policy's destruction.
  using Charge = std::unique_ptr<SenderLoad, ReleaseCharge>;

  struct Admission {
    RequestPriority priority{};
    std::optional<exchange::AccountId> account;
    Charge charge;
  };

  explicit AdmissionPolicy(const Environment& environment) : environment_{environment} {}

  // The request's expiry is not before `now`.
  [[nodiscard]] RefusalOr<Admission> admit_request(const Submission& submission, Instant now);

 private:
  void start_second(UnixTimeMs now_ms);
  [[nodiscard]] std::optional<ErrorCode> check_node_and_expiry(const Submission& submission, Instant now) const;
  [[nodiscard]] RequestPriority choose_priority(const Submission& submission,
                                                std::optional<exchange::AccountId> account,
                                                const SenderLoad& load) const;

  const Environment& environment_;
  // Only senders with an account or a system key have an entry, and only while it is not all zeros.
  std::unordered_map<PublicKey, SenderLoad, boost::hash<PublicKey>> loads_;
  std::uint64_t current_second_ = 0;
};

// The highest priority that the request's form and signer allow.
[[nodiscard]] RequestPriority get_max_priority(const exchange::ExchangeConfig& config,
                                               const exchange::RequestBody& request);

}  // namespace furrow::gateway
