#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <unordered_map>

#include "exchange_api/subaccounts.h"
#include "gateway/requests/request_verifier.h"

namespace furrow::gateway {

// Decides whether a new request goes to the mempool, and with which priority. It refuses what execution would skip.
//
// Only a state that includes every commit known at the request's arrival can tell that. If the state is a little
// behind, the decision waits for it. If it is stale, the request is admitted optimistically, and counts against its
// client's share of a budget until it executes. So no refusal that blames the request comes from a state that may lack
// its execution. For the I/O thread only.
class AdmissionPolicy {
  // What the cancels of an account's owner key, or those of all its trade keys, have used. A stolen trade key thus
  // cannot delay its revocation.
  struct KeyLoad {
    // Returns whether the request is within the limit for a higher priority.
    [[nodiscard]] bool take_cancel_bytes(const Submission& submission, MonotonicTime now);
    // Adds the request's actions to disk_cancel_hashes and returns their hashes, unless it has one of them already.
    [[nodiscard]] std::optional<std::vector<std::size_t>> try_record_cancels(const exchange::RequestBody& body);

    TokenBucket extra_cancel_requests;
    TokenBucket cancel_bytes{32 * kKibibyte, 32 * kKibibyte};
    // An account that has used that up on single cancels can still cancel all of its orders.
    TokenBucket extra_cancel_all_bytes{2 * kKibibyte, 2 * kKibibyte};
    std::size_t pending_free_cost = 0;  // Like SenderLoad::pending_cost, of the requests that take no allowance.
    // The actions that have passed the nearly full disk with RequestPriority::cancel. A target can outlast any number
    // of requests that name it, because they are pending or execution skips them.
    boost::unordered_flat_set<std::size_t> disk_cancel_hashes{};
  };

  // What one account, or one key without an account, has sent through this node.
  struct SenderLoad {
    explicit SenderLoad(double requests_per_second) : requests{requests_per_second, requests_per_second} {}

    [[nodiscard]] const KeyLoad& get_key_load(const exchange::RequestBody& body) const {
      return exchange::is_signed_by_owner(body) ? owner_key : trade_keys;
    }
    [[nodiscard]] KeyLoad& get_key_load(const exchange::RequestBody& body) {
      return exchange::is_signed_by_owner(body) ? owner_key : trade_keys;
    }

    TokenBucket requests;
    // What an oracle may send with a higher priority. Its further requests have normal priority.
    TokenBucket oracle_bytes{128 * kKibibyte, 128 * kKibibyte};
    KeyLoad owner_key{requests};
    KeyLoad trade_keys{requests};
    MonotonicTime last_request_time;
    Height last_order_height;
    // Of the requests that no committed block lists yet.
    std::size_t pending_cost = 0;
    std::size_t pending_order_request_count = 0;
  };

  struct ReleaseLoad {
    std::size_t* pending_cost;  // Within the load.
    std::uint32_t cost;
    bool is_order_request;
    KeyLoad* key_load;
    std::vector<std::size_t> unsettled_cancel_hashes;  // A request that the mempool refuses uses no disk space.
    void operator()(SenderLoad* load) const {
      *pending_cost -= cost;
      if (is_order_request) --load->pending_order_request_count;
      for (const std::size_t hash : unsettled_cancel_hashes) key_load->disk_cancel_hashes.erase(hash);
    }
  };

 public:
  // The budget is this, plus twice what executes through this node in a second.
  static constexpr std::size_t kMinOptimisticBytes = kMebibyte;
  // A request that a current state would not have admitted counts for this long after its outcome is known.
  static constexpr Duration kWastePenalty = std::chrono::seconds{64};
  // The limits for cancels and prices refill long before a nearly full disk has space.
  static constexpr std::uint32_t kDiskReserveRetryMs = 1'000;

  // Counts an undecided request against its sender. It must be destroyed before the policy.
  struct Charge {
    std::unique_ptr<SenderLoad, ReleaseLoad> load;
    Reservation optimistic_bytes;
    std::size_t size_bytes = 0;
    std::size_t scaled_bytes = 0;  // Its share of the optimistic budget at its admission.
    Height chain_height;
  };

  struct Admission {
    RequestPriority priority{};
    Charge charge;
    // As in SubmitRequests::Entry.
    bool is_optimistic = false;
    bool is_from_small_client = false;
    std::uint32_t funded_action_count = 0;
  };

  explicit AdmissionPolicy(const Environment& environment) : environment_{environment} {}

  // The request's expiry is not before `now`. Returns no admission if the state must first reach the submission's
  // chain_height or become stale.
  [[nodiscard]] RefusalOr<std::optional<Admission>> admit_request(const Submission& submission, Instant now);
  // Whether the committed state has reached the number in the `after` of `body`, which ends with a sequence.
  [[nodiscard]] bool has_committed_predecessor(exchange::RequestBody body, UnixTimeMs now_ms) const;
  // The request executed at `height`, or never.
  void settle_charge(Charge charge, std::optional<Height> height, MonotonicTime now);

 private:
  void remove_expired_entries(MonotonicTime now);
  // Returns the amount that has the same share of kMinOptimisticBytes as `size_bytes` has of the present budget. A
  // budget that shrinks then leaves each reservation's share as it was.
  [[nodiscard]] std::size_t scale_optimistic_bytes(std::size_t size_bytes) const;
  // The refusals that hold in every state, unless the request has executed.
  [[nodiscard]] std::optional<RefusedFrame> find_request_refusal(const exchange::RequestBody& body,
                                                                 UnixTimeMs now_ms) const;
  [[nodiscard]] std::optional<ErrorCode> find_node_refusal(const Submission& submission, Instant now) const;
  // The refusals that only a current state justifies.
  [[nodiscard]] std::optional<RefusedFrame> find_state_refusal(const exchange::RequestBody& body,
                                                               const exchange::RequestAdmission& verdict) const;
  [[nodiscard]] exchange::RequestAdmission check_account(const exchange::RequestBody& body, UnixTimeMs now_ms) const;
  [[nodiscard]] RefusalOr<std::optional<Admission>> charge_sender(const Submission& submission,
                                                                  const exchange::RequestAdmission& verdict,
                                                                  MonotonicTime now);

  const Environment& environment_;
  // A sender has an entry until the state includes its requests and its buckets have refilled, and
  // while it has disk_cancel_hashes.
  std::unordered_map<PublicKey, SenderLoad, boost::hash<PublicKey>> loads_;
  std::deque<std::pair<MonotonicTime, Reservation>> penalties_;  // With their end times.
  MonotonicTime next_cleanup_time_;
  // Since the last cleanup, and in the interval before it.
  std::size_t executed_bytes_ = 0;
  std::size_t previous_executed_bytes_ = 0;
};

// The highest priority that the request's form and signer allow.
[[nodiscard]] RequestPriority get_max_priority(const exchange::ExchangeConfig& config,
                                               const exchange::RequestBody& request);

// Whether a node whose clock reads `now_ms` refuses `expiry_ms` as too late.
[[nodiscard]] inline bool is_expiry_too_late(const Genesis& genesis, UnixTimeMs expiry_ms, UnixTimeMs now_ms) {
  return expiry_ms > now_ms + genesis.max_request_lifetime_ms;
}

// The same for every node whose clock is within the permitted skew of `now_ms`.
[[nodiscard]] inline bool is_expiry_too_late_everywhere(const Genesis& genesis, UnixTimeMs expiry_ms,
                                                        UnixTimeMs now_ms) {
  return is_expiry_too_late(genesis, expiry_ms, now_ms + genesis.max_clock_skew_ms);
}

}  // namespace furrow::gateway
