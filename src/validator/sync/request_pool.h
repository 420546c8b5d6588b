#pragma once

#include <functional>
#include <map>
#include <random>

#include "common/deadline.h"
#include "messages/component.h"
#include "sync/response_timer.h"

namespace furrow::sync {

using SyncRequestId = std::uint64_t;

enum class ResponseQuality : std::uint8_t {
  // Includes a valid response that another peer's has made redundant.
  useful,
  // Continues an earlier response. Its peer was not chosen at random, so its delay does not change the timeout.
  continuation,
  // Another peer probably has a much smaller one.
  oversized,
  unavailable,
  invalid,
};

// Sends each request to a random peer that has been answering well, and tells its caller when to send it again.
//
// A request becomes overdue after a few times the recent response time. The caller then asks another peer, and the
// first valid response wins. A peer with an overdue request gets no more, so a silent peer delays one round of
// requests.
//
// The number of awaited requests and the size of their responses follow the capacity of the node's link: both grow
// while responses take less than kTargetResponseTime, and shrink while they take more than twice as long.
class RequestPool {
 public:
  static constexpr std::size_t kMinAwaitedRequests = 2;
  static constexpr std::size_t kInitialAwaitedRequests = 6;
  static constexpr std::size_t kMaxAwaitedRequests = 16;
  static constexpr std::size_t kMaxRequestsPerPeer = 8;
  static constexpr Duration kTargetResponseTime = std::chrono::seconds{1};
  // If this many random peers are all late, or more than can be faulty, the cause is the node's own link, and repeating
  // their requests would only slow it further. With a third of the peers silent, that is wrong once in 729 times.
  static constexpr std::size_t kCongestionPeerCount = kInitialAwaitedRequests;
  // A later response is ignored.
  static constexpr Duration kResponseTimeout = 2 * ResponseTimer::kMaxTimeout;
  // For this long after an overdue request or an oversized response, a peer is used only if no other one can be.
  static constexpr Duration kSlowPeerPenalty = std::chrono::seconds{10};
  static constexpr Duration kInvalidResponsePenalty = std::chrono::seconds{60};
  static constexpr Duration kMinUnavailableBackoff = std::chrono::milliseconds{5};
  static constexpr Duration kMaxUnavailableBackoff = std::chrono::seconds{1};

  // Request ids count up from `first_request_id`.
  RequestPool(const ComponentContext& context, SyncRequestId first_request_id);

  // Call it before the ensure_request() calls of each pass.
  void expire_requests(NextDeadline& deadline);
  // Unless `request_id` is awaited, sends `body` to one of `candidates` and stores the new id in `request_id`.
  // Returns false if it had to send and could not.
  bool ensure_request(std::optional<SyncRequestId>& request_id, const SyncRequestBody& body,
                      std::span<const PeerIndex> candidates, NextDeadline& deadline);
  // Whether the request is unanswered and not overdue.
  [[nodiscard]] bool is_awaited(std::optional<SyncRequestId> request_id) const;

  // The size of response to ask for: `max_bytes` on a fast link, and a fraction of it on a slow one.
  [[nodiscard]] std::uint32_t scale_response_bytes(std::uint32_t max_bytes) const;
  // The median response time of recent requests for headers.
  [[nodiscard]] Duration estimate_round_trip() { return get_timer(HeadersRequest{}).get_median(); }
  // Polls a timer that expires `timeout` after `progress_time`, or later while data may be on its way over a slow link.
  [[nodiscard]] bool poll_stall_timer(MonotonicTime progress_time, Duration timeout, NextDeadline& deadline) const;

  // Passes the request that a response answers to `rate_response`. Returns false if `peer` was not sent one with that
  // id.
  bool finish_request(PeerIndex peer, SyncRequestId request_id, MonotonicTime now,
                      const std::function<ResponseQuality(const SyncRequestBody&)>& rate_response);
  // The peer sent invalid data.
  void ban_peer(PeerIndex peer, MonotonicTime now);
  [[nodiscard]] bool is_banned(PeerIndex peer, MonotonicTime now) const { return now < peers_[peer].banned_until; }
  void cancel_requests(PeerIndex peer);

 private:
  struct SentRequest {
    PeerIndex peer = 0;
    SyncRequestBody body;
    MonotonicTime send_time;
    bool is_overdue = false;
    // Another peer has answered, so this one's delay says nothing about the node's link.
    bool is_superseded = false;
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
  [[nodiscard]] bool is_link_congested() const;
  // Whether an overdue request is probably still on the node's own link, which a repetition would slow further.
  [[nodiscard]] bool is_delayed_by_congestion(SyncRequestId request_id, NextDeadline& deadline) const;
  Requests::iterator erase_request(Requests::iterator request);
  void record_response_time(const SentRequest& request, MonotonicTime now);
  [[nodiscard]] ResponseTimer& get_timer(const SyncRequestBody& body) { return timers_.at(body.index()); }

  Outbox& outbox_;
  Metric& invalid_responses_;
  Metric& oversized_responses_;
  Metric& overdue_requests_;
  std::mt19937_64 generator_;
  SyncRequestId next_request_id_;
  Requests requests_;
  std::size_t awaited_count_ = 0;
  std::vector<Peer> peers_;
  std::size_t congestion_peer_count_;
  std::array<ResponseTimer, std::variant_size_v<SyncRequestBody>> timers_;
  std::size_t max_awaited_count_ = kInitialAwaitedRequests;
  // Of the answered requests for bulk data, when the latest was sent.
  MonotonicTime answered_send_time_ = MonotonicTime::min();
  MonotonicTime last_unavailable_time_ = MonotonicTime::min();
  MonotonicTime last_useful_time_ = MonotonicTime::min();
};

}  // namespace furrow::sync
