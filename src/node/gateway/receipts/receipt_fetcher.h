#pragma once

#include <functional>
#include <map>

#include "common/deadline.h"
#include "common/token_bucket.h"
#include "messages/component.h"
#include "messages/link_table.h"

namespace furrow::gateway {

// Gets the receipts of requests from current validators, and verifies them.
//
// One peer, the primary, is asked for everything. What it has not proven in time is also asked of a backup, and a
// backup that proves a receipt first becomes the primary. A request that never executes therefore costs a few retries,
// and does not count against the primary. Now and then another peer races the primary, and replaces it if it is clearly
// faster.
class ReceiptFetcher {
 public:
  // `is_awaited` tells whether a client still waits for a request's result.
  ReceiptFetcher(const ComponentContext& context, std::function<bool(const RequestId&)> is_awaited);

  void add_requests(std::span<const RequestId> request_ids);
  // Returns the proven header if `response` is valid and has an awaited receipt.
  [[nodiscard]] std::optional<ExecutionHeader> verify_response(PeerIndex peer, const ReceiptResponse& response,
                                                               MonotonicTime now);
  void handle_refusal(PeerIndex peer, MonotonicTime now);
  void start_epoch(SharedEpochs epochs);
  void handle_link_change(LinkChanged change);
  void handle_round_trips(RoundTripsMeasured measurement) { links_.apply_measurement(std::move(measurement)); }
  [[nodiscard]] Duration get_median_round_trip() const { return links_.get_median_round_trip(); }
  // Sends what is due. `commit_delay` is the typical time from a proposal to its commit, or 0.
  void advance(Duration commit_delay, UnixTimeMs now_ms, NextDeadline& deadline);

 private:
  struct Peer {
    MonotonicTime suspension_end_time = MonotonicTime::min();
    bool is_backup = false;  // It has been asked since the primary last changed.
    // Responses without an awaited receipt. While it is in debt, the peer is ignored.
    TokenBucket useless_bytes{kMebibyte, kMebibyte};
  };

  // The requests of one message to the primary.
  struct Group {
    std::vector<RequestId> request_ids;
    Duration timeout{};  // It doubles with each retry.
  };

  // One message that was sent to `challenger` as well as to the primary.
  struct Race {
    PeerIndex challenger = 0;
    // Set once the challenger has proven a receipt first: the primary must prove that page by the deadline.
    Height height;
    std::uint32_t page_index = 0;
    MonotonicTime deadline = MonotonicTime::max();
  };

  // Ends the race if `response`, which is from the primary, proves the same page as the challenger.
  void check_race_response(const ReceiptResponse& response);
  void start_due_race(const ReceiptRequest& request, NextDeadline& deadline);
  [[nodiscard]] const PageProof* find_awaited_page(const ReceiptResponse& response) const;
  [[nodiscard]] Result<ExecutionHeader> verify_proofs(const ReceiptResponse& response);
  // Returns a connected peer that is neither suspended nor the primary.
  [[nodiscard]] std::optional<PeerIndex> choose_peer(NextDeadline& deadline);
  void suspend_peer(PeerIndex peer, MonotonicTime end_time);
  void set_primary(std::optional<PeerIndex> peer);
  void remove_resolved(std::vector<RequestId>& request_ids) const;
  void resend_groups();
  void send_new_requests(Duration timeout, NextDeadline& deadline);
  void retry_overdue_groups(Duration timeout, UnixTimeMs now_ms, NextDeadline& deadline);

  const ComponentContext context_;
  std::function<bool(const RequestId&)> is_awaited_;
  SharedEpochs epochs_;
  LinkTable links_;
  std::mt19937_64 generator_;
  std::vector<Peer> peers_;
  std::optional<PeerIndex> primary_;
  bool is_primary_new_ = false;  // It has not been sent groups_.
  // Each new primary is sent every awaited id, and when the whole network is behind, each refuses.
  TokenBucket primary_choices_{4, 8};
  std::optional<PeerIndex> backup_;
  MonotonicTime next_backup_time_;
  std::optional<Race> race_;
  MonotonicTime next_race_time_ = MonotonicTime::min();
  std::size_t primary_response_count_ = 0;  // Since the last race.

  // Both shed resolved requests, so the tracker's limits bound them.
  std::vector<RequestId> unsent_ids_;
  std::multimap<MonotonicTime, Group> groups_;  // By the time of the next retry.
  MonotonicTime next_send_time_ = MonotonicTime::min();
  std::optional<QuorumCertificate> verified_certificate_;

  Metric& retry_count_;
  Metric& invalid_response_count_;
};

}  // namespace furrow::gateway
