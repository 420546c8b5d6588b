#pragma once

#include "gateway/requests/request_tracker.h"

namespace furrow::gateway {

// Answers the ReceiptRequests of validators and followers. A peer watches its requests as a client would, within limits
// on what it can make this node remember, read and send. For the I/O thread only.
class ReceiptServer {
 public:
  static constexpr std::size_t kMaxWatchedCountPerPeer = 4 * ReceiptRequest::kMaxCount;
  // A lookup reads the history for one ReadBudget.
  static constexpr double kLookupsPerSecond = 8;
  static constexpr double kLookupBurst = 16;

  ReceiptServer(const Environment& environment, RequestTracker& tracker, LookupScheduler& lookups);

  void handle_request(PeerIndex peer, const ReceiptRequest& request, Instant now);
  void handle_link_change(LinkChanged change);

 private:
  class PeerClient;

  // A new link replaces the client, and keeps the limits.
  struct Peer {
    SharePointer share;
    TokenBucket own_bytes;
    TokenBucket lookups{kLookupsPerSecond, kLookupBurst};
    SharedClient client;
  };

  [[nodiscard]] Peer& get_peer(PeerIndex index);
  // Charges the peer's own budget, or else the common one. Returns false if both are in debt.
  [[nodiscard]] bool try_charge_bytes(Peer& peer, std::size_t size_bytes, MonotonicTime now);
  void send_receipts(PeerIndex peer, const CommittedFrame& frame);

  const Environment& environment_;
  RequestTracker& tracker_;
  LookupScheduler& lookups_;
  std::map<PeerIndex, Peer> peers_;
  TokenBucket common_bytes_;
  Metric& served_count_;
};

}  // namespace furrow::gateway
