#pragma once

#include <deque>

#include "common/byte_pacer.h"
#include "sync/options.h"
#include "sync/request_pool.h"
#include "sync/snapshot_server.h"

namespace furrow::sync {

// Answers peers. Requests are served one at a time, round-robin over the peers, within Options::serve_bytes_per_s.
class SyncServer {
 public:
  // Catch-up's, backfill's and a few gap polls. A further request is answered as unavailable.
  static constexpr std::size_t kMaxQueuedRequestsPerPeer = 3 * RequestPool::kMaxRequestsPerPeer;
  // The least that a request is charged, which limits the rate of small requests.
  static constexpr std::uint64_t kMinRequestCostBytes = 4 * kKibibyte;

  SyncServer(const ComponentContext& context, const Options& options);

  void open_storage(std::shared_ptr<const QuorumCertificate> certificate);
  void handle_commit(const CommitStored& commit, MonotonicTime now);
  void handle_message(PeerIndex peer, CommitQuery query, MonotonicTime now);
  void handle_message(PeerIndex peer, SnapshotQuery query, MonotonicTime now);
  void handle_message(PeerIndex peer, SyncRequest request, MonotonicTime now);
  void handle_served(HistoryServed served, MonotonicTime now);
  void remove_peer(PeerIndex peer);
  void advance(NextDeadline& deadline);

 private:
  void announce_commit();
  void serve_next_request(MonotonicTime now);
  void send_response(PeerIndex peer, SyncResponse response, std::uint64_t cost_bytes, MonotonicTime now);

  Outbox& outbox_;
  std::uint64_t response_bytes_;
  Metric& served_bytes_;
  Metric& refused_requests_;
  BytePacer pacer_;
  SnapshotServer snapshots_;

  bool is_storage_open_ = false;
  std::shared_ptr<const QuorumCertificate> certificate_;
  Height executed_height_;
  struct CommitListener {
    bool is_subscribed = false;
    bool needs_announcement = true;
  };
  std::map<PeerIndex, CommitListener> commit_listeners_;

  std::map<PeerIndex, std::deque<SyncRequest>> queues_;
  PeerIndex last_served_peer_ = 0;
  bool is_read_pending_ = false;
};

}  // namespace furrow::sync
