#pragma once

#include <bitset>
#include <boost/circular_buffer.hpp>
#include <deque>
#include <map>

#include "mempool/network_view.h"
#include "mempool/voter/check_load_monitor.h"

namespace furrow::mempool {

// Decides when a broadcast batch's signatures are checked: on arrival, unless this machine cannot keep up. The checks
// are then divided between validators. Each batch is assigned to a little over f + 1 of
// them. The others skip its checks once f + 1 claim that it is valid, since one of those is honest, and check it
// themselves if the claims do not come. The verdicts are the same either way, so this is no consensus rule.
class CheckSharer {
 public:
  // Claims for batches that have not arrived yet, from one peer in one second. Further ones are ignored.
  static constexpr std::size_t kMaxEarlyClaimsPerPeer = 2048;

  CheckSharer(const NetworkView& view, CheckLoadMonitor& load);

  // Sends the batch to execution, to be checked or deferred.
  void prepare_batch(const Batch& batch, bool is_listed, MonotonicTime now);
  // A vote will wait for the block's batches, and the view timer does not allow for claims that never come.
  void limit_waits(const BlockContent& block, MonotonicTime now);
  void record_checks(const BatchesChecked& checked, MonotonicTime now);
  // Threads that wait for cores delay rounds long before a queue forms at the checkers.
  void share_if_contended(MonotonicTime now);
  // A timer fired `lateness` after its time. A processor quota delays all threads alike, so no queue forms at the
  // checkers.
  void record_late_wakeup(Duration lateness, MonotonicTime now);
  void record_claim(PeerIndex peer, const ValidityClaim& claim, MonotonicTime now);
  void forget_claims(PeerIndex peer);
  void record_claim_request(PeerIndex peer, MonotonicTime now);
  // A peer that has restarted sends no claims until it is asked again.
  void handle_new_link(PeerIndex peer, MonotonicTime now) const;
  // The claim that travels with a batch to every peer. What it does not take, advance() sends.
  [[nodiscard]] ValidityClaim take_broadcast_claim(MonotonicTime now);
  void advance(NextDeadline& deadline);
  // Whether so many validators wait for claims that every quorum has one.
  [[nodiscard]] bool needs_shared_checks(MonotonicTime now) const;

 private:
  using WaitQueue = std::deque<std::pair<MonotonicTime, Hash>>;

  struct Claims {
    MonotonicTime creation_time;
    Batch deferred_batch;
    bool is_settled = false;                    // Execution has been told to check or to trust the batch.
    std::uint16_t claimant_count = 0;           // At most f + 1.
    std::bitset<kMaxValidatorCount> claimants;  // Last, so that its used words are next to the other members.
  };

  [[nodiscard]] std::size_t get_usual_checker_count() const;
  [[nodiscard]] bool exceeds_local_rate(double requests_per_s, MonotonicTime now) const;
  [[nodiscard]] bool is_assigned(const Hash& digest) const;
  [[nodiscard]] bool is_sharing(MonotonicTime now) const { return now < sharing_end_time_; }
  // Checks the batches that have been in `queue` for `min_wait`, plus the time that claims need.
  void check_unclaimed_batches(WaitQueue& queue, Duration min_wait, NextDeadline& deadline);
  void settle_batch(Claims& claims, PrepareBatch::Mode mode);
  void adapt_checker_count();
  void send_claims(NextDeadline& deadline);

  const NetworkView& view_;
  CheckLoadMonitor& load_;
  RateMeter lateness_us_;
  MonotonicTime sharing_end_time_;
  // The peers that have asked for claims, and until when.
  std::map<PeerIndex, MonotonicTime> claim_requests_;
  MonotonicTime next_request_time_;
  DigestMap<Claims> claims_;
  std::vector<std::size_t> early_claim_counts_;
  WaitQueue deferral_order_;
  WaitQueue listing_order_;
  std::size_t deferred_bytes_ = 0;  // Beyond the pool's capacity, further batches are checked locally.
  // Checkers beyond the usual number, which replace those that withhold their claims. At most f.
  std::size_t extra_checker_count_ = 0;
  // Deferred batches since the last adapt_checker_count(), and those of them whose claims did not come.
  std::size_t recent_settled_count_ = 0;
  std::size_t recent_unclaimed_count_ = 0;
  boost::circular_buffer<Hash> recent_valid_digests_{ValidityClaim::kMaxCount};
  ValidityClaim unsent_claim_;
  MonotonicTime oldest_unsent_time_;
  MonotonicTime claim_send_time_ = MonotonicTime::min();
  MonotonicTime next_cleanup_time_;
  Metric& trusted_batch_count_;
  Metric& unclaimed_batch_count_;
};

}  // namespace furrow::mempool
