#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <random>

#include "common/deadline.h"
#include "messages/component.h"

namespace furrow::sync {

using SyncRequestId = std::uint64_t;

// What a response was worth. `useful` includes a valid response that another peer's has made redundant.
enum class ResponseQuality : std::uint8_t { useful, unavailable, invalid };

// Sends each request to a random peer that has been answering well, and tells its caller when to send it again.
//
// A request becomes overdue after a few times the recent response time. The caller then asks another peer, and the
// first valid response wins. A peer with an overdue request gets no more, so a silent peer delays one round of
// requests.
class RequestPool {
 public:
  static constexpr std::size_t kMaxAwaitedRequests = 16;
  static constexpr std::size_t kMaxRequestsPerPeer = 4;
  static constexpr Duration kMinOverdueTimeout = std::chrono::milliseconds{250};
  static constexpr Duration kMaxOverdueTimeout = std::chrono::seconds{4};
  static constexpr Duration kResponseTimeout = std::chrono::seconds{10};
  // For this long after an overdue request, a peer is used only if no other one can be.
  static constexpr Duration kSlowPeerPenalty = std::chrono::seconds{10};
  static constexpr Duration kInvalidResponsePenalty = std::chrono::seconds{60};
  static constexpr Duration kMinUnavailableBackoff = std::chrono::milliseconds{5};
  static constexpr Duration kMaxUnavailableBackoff = std::chrono::seconds{1};

  // Request ids count up from `first_request_id`.
  RequestPool(const ComponentContext& context, SyncRequestId first_request_id);

  // Call it before the send_request() calls of each pass.
  void expire_requests(NextDeadline& deadline);
  // Unless `request_id` is awaited, sends `body` to one of `candidates` and stores the new id in `request_id`.
  // Returns false if it had to send and could not.
  bool ensure_request(std::optional<SyncRequestId>& request_id, const SyncRequestBody& body,
                      std::span<const PeerIndex> candidates, NextDeadline& deadline);
  // Whether the request is unanswered and not overdue.
  [[nodiscard]] bool is_awaited(std::optional<SyncRequestId> request_id) const;

  // Returns the request that a response answers, or nothing if `peer` was not sent one with that id.
  [[nodiscard]] std::optional<SyncRequestBody> take_request(PeerIndex peer, SyncRequestId request_id,
                                                            MonotonicTime now);
  void rate_response(PeerIndex peer, ResponseQuality quality, MonotonicTime now);
  [[nodiscard]] bool is_banned(PeerIndex peer, MonotonicTime now) const { return now < peers_[peer].banned_until; }
  void cancel_requests(PeerIndex peer);

 private:
  struct SentRequest {
    PeerIndex peer = 0;
    SyncRequestBody body;
    MonotonicTime send_time;
    bool is_overdue = false;
  };
  struct Peer {
    std::size_t request_count = 0;
    std::size_t overdue_count = 0;
    Duration unavailable_backoff = kMinUnavailableBackoff;
    MonotonicTime retry_time = MonotonicTime::min();
    MonotonicTime slow_until = MonotonicTime::min();
    MonotonicTime banned_until = MonotonicTime::min();
  };
  using Requests = std::map<SyncRequestId, SentRequest>;

  [[nodiscard]] std::optional<PeerIndex> select_peer(std::span<const PeerIndex> candidates, NextDeadline& deadline);
  Requests::iterator erase_request(Requests::iterator request);
  void record_response_time(Duration response_time);

  Outbox& outbox_;
  Metric& invalid_responses_;
  Metric& overdue_requests_;
  std::mt19937_64 generator_;
  SyncRequestId next_request_id_;
  Requests requests_;
  std::size_t awaited_count_ = 0;
  std::vector<Peer> peers_;
  boost::circular_buffer<Duration> response_times_{kMaxAwaitedRequests};
  Duration overdue_timeout_ = 2 * kMinOverdueTimeout;
  Duration last_response_time_{};
};

}  // namespace furrow::sync
