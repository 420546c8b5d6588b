#pragma once

#include <deque>

#include "common/deadline.h"
#include "mempool/digest_table.h"
#include "mempool/options.h"
#include "mempool/rate_meter.h"
#include "messages/component.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Under heavy load, divides the signature checks between validators. Each batch is assigned to a little over f + 1 of
// them. The others skip its checks once f + 1 claim that it is valid, since one of those is honest, and check it
// themselves if the claims do not come. The verdicts are the same either way, so this is no consensus rule.
class CheckSharer {
 public:
  // Claims for batches that have not arrived yet, from one peer in one second. Further ones are ignored.
  static constexpr std::size_t kMaxEarlyClaimsPerPeer = 2048;
  // With this much waiting for claims, further batches are checked locally.
  static constexpr std::size_t kMaxDeferredBytes = 32 * kMebibyte;

  CheckSharer(const ComponentContext& context, const Options& options, const LinkTable& links);

  // Sends the batch to execution, to be checked or deferred. Under light load it does nothing: the block starts the
  // check.
  void prepare_batch(const Batch& batch, MonotonicTime now);
  void record_checks(const BatchesChecked& checked, MonotonicTime now);
  void record_claim(PeerIndex peer, const ValidityClaim& claim, MonotonicTime now);
  // Sent by advance() unless a batch takes it along first.
  [[nodiscard]] ValidityClaim& get_unsent_claim() { return unsent_claim_; }
  void advance(NextDeadline& deadline);
  [[nodiscard]] bool needs_shared_checks(MonotonicTime now) const { return is_rate_above(1, now); }
  // How long a block's execution typically waits for the last claims.
  [[nodiscard]] Duration get_expected_wait(MonotonicTime now) const;

 private:
  struct Claims {
    std::vector<PeerIndex> claimants;  // At most f + 1.
    MonotonicTime creation_time;
    Batch deferred_batch;
    bool is_assigned = false;
    bool is_settled = false;  // Execution has been told to check or to trust the batch.
  };

  [[nodiscard]] bool is_assigned(const Hash& digest) const;
  [[nodiscard]] bool is_rate_above(double threshold_fraction, MonotonicTime now) const;
  [[nodiscard]] Duration get_claim_timeout() const;
  void settle_batch(Claims& claims, PrepareBatch::Mode mode);
  void adapt_checker_count();

  const ComponentContext& context_;
  Options options_;
  const LinkTable& links_;
  RateMeter request_rate_;
  DigestMap<Claims> claims_;
  std::vector<std::size_t> early_claim_counts_;
  std::deque<std::pair<MonotonicTime, Hash>> deferral_order_;
  std::size_t deferred_bytes_ = 0;
  Duration check_delay_{};  // From the arrival of the latest assigned batch to the end of its check.
  // Checkers beyond the usual number, which replace those that withhold their claims. At most f.
  std::size_t extra_checker_count_ = 0;
  // Deferred batches since the last adapt_checker_count(), and those of them whose claims did not come.
  std::size_t recent_settled_count_ = 0;
  std::size_t recent_unclaimed_count_ = 0;
  ValidityClaim unsent_claim_;
  MonotonicTime oldest_unsent_time_;
  MonotonicTime next_cleanup_time_;
  Metric& trusted_batch_count_;
  Metric& unclaimed_batch_count_;
};

}  // namespace furrow::mempool
