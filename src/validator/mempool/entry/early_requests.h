#pragma once

#include <map>
#include <set>
#include <variant>

#include "protocol/genesis.h"
#include "protocol/request.h"

namespace furrow::mempool {

// Holds accepted requests that the next block could skip as too early, with the later requests of their accounts and
// connections.
//
// The gateway compares an expiry with its own clock, and execution with the block's time, which the leader chooses.
// Only a certified ancestor's time is a lower bound of that.
class EarlyRequests {
 public:
  // Beyond this, the requests that are nearest to their time are released.
  static constexpr std::size_t kCapacityBytes = 4 * kMebibyte;

  // The follower that holds the connection, if any, and SubmitRequests::Entry::connection_id.
  using Connection = std::pair<std::optional<PeerIndex>, std::uint32_t>;

  explicit EarlyRequests(const Genesis& genesis)
      : max_lifetime_ms_{genesis.max_request_lifetime_ms}, max_clock_skew_ms_{genesis.max_clock_skew_ms} {}

  void record_certified_time(UnixTimeMs time_ms) {
    if (time_ms != 0) max_expiry_ms_ = std::max(max_expiry_ms_.value_or(0), time_ms + max_lifetime_ms_);
  }
  // Returns false, and leaves `request` as it is, if it need not wait.
  [[nodiscard]] bool try_hold_request(EncodedRequest& request, const Connection& connection);
  // Returns a request that need not wait any longer. Each account's and each connection's come in their order.
  [[nodiscard]] std::optional<EncodedRequest> take_due_request(UnixTimeMs now_ms);

  [[nodiscard]] std::size_t get_size_bytes() const { return size_bytes_; }
  template <typename Visitor>
  void for_each_held_request(Visitor visit) const {
    for (const auto& [sequence, held] : requests_) visit(ByteView{held.request.bytes});
  }

 private:
  using Sequence = std::uint64_t;                        // In the order of arrival.
  using QueueKey = std::variant<PublicKey, Connection>;  // An account or a connection.
  struct HeldRequest {
    EncodedRequest request;
    std::vector<QueueKey> queue_keys;
  };

  [[nodiscard]] std::optional<Sequence> find_first_request(const QueueKey& key) const;
  // Adds the request to first_expiries_ if it is the first of all its queues.
  void schedule_request(Sequence sequence);

  std::uint32_t max_lifetime_ms_;
  std::uint32_t max_clock_skew_ms_;
  std::optional<UnixTimeMs> max_expiry_ms_;  // Absent until a block is known.
  std::map<Sequence, HeldRequest> requests_;
  std::set<std::pair<QueueKey, Sequence>> queues_;
  std::set<std::pair<UnixTimeMs, Sequence>> first_expiries_;
  Sequence next_sequence_ = 0;
  std::size_t size_bytes_ = 0;
};

}  // namespace furrow::mempool
