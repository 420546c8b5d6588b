#pragma once

#include <map>

#include "mempool/fair_share.h"
#include "mempool/network_view.h"

namespace furrow::mempool {

// Finds the batches that no honest leader omits, so that voters can refuse the blocks of one that does.
//
// Each validator tells all others which overdue batches it holds. A batch with more than f reports is *attested*: it
// exists, and everyone fetches it. Once most hold it, a leader lists it whatever else waits. A batch that has had a
// quorum of reports for a grace period is *required*, because the honest ones among these attest it everywhere. A
// report is limited to a third of the space that every block has. So all attested batches fit one block together,
// under any load and whatever f validators report.
class OverdueMonitor {
 public:
  // While processors are short, the overdue batches change all the time, and an old list does no harm. A list lasts for
  // this multiple of the rounds' processing time, up to kMaxListLifetime.
  static constexpr int kListLifetimeFactor = 20;
  static constexpr Duration kMaxListLifetime = std::chrono::seconds{1};
  static constexpr std::size_t kAuthenticDigestCapacity = 4'096;

  OverdueMonitor(const NetworkView& view, BatchPool& pool);

  // A report that exceeds the limit counts as empty.
  void record_report(PeerIndex peer, OverdueReport report);
  void handle_link_change(LinkChanged change);
  // Adds `batch` to the pool if it is attested.
  void accept_batch(const Batch& batch);
  // `is_reportable(author)` says whether honest leaders list that author's batches promptly.
  void advance(const std::function<bool(PeerIndex)>& is_reportable, bool is_uplink_saturated, Instant now,
               NextDeadline& deadline);

  // What this validator must list as leader, unless an ancestor does. The most recently attested come first. A batch
  // that no quorum holds is included only if it has `min_holder_count` holders and `try_reserve(batch)`.
  [[nodiscard]] std::vector<BatchReference> list_mandatory_batches(std::size_t min_holder_count,
                                                                   const std::function<bool(const Batch&)>& try_reserve,
                                                                   MonotonicTime now) const;
  // Whether the reports prove that the batch came from its author, as one honest reporter or holder does.
  [[nodiscard]] bool is_authentic(const Hash& digest) const;

 private:
  // It is pinned in the pool, and kept for a grace period after its last attestation, because voters may lag.
  struct AttestedBatch {
    BatchReference reference;
    MonotonicTime first_time;
    MonotonicTime last_time;
    std::optional<MonotonicTime> quorum_time;  // Since when it has had a quorum of reports.
    std::size_t max_holder_count = 0;
  };

  [[nodiscard]] BlockSpace get_report_limit() const;
  [[nodiscard]] Duration get_grace_period() const;
  [[nodiscard]] Duration get_report_spacing() const;
  [[nodiscard]] bool is_newly_attested(const AttestedBatch& batch, MonotonicTime now) const;
  void count_reports(MonotonicTime now);
  void record_authentic_digest(const Hash& digest);
  [[nodiscard]] MonotonicTime get_overdue_arrival_time(MonotonicTime now) const;
  void request_missing_batches();
  void send_report(const std::function<bool(PeerIndex)>& is_reportable, Instant now);
  [[nodiscard]] OverdueReport list_overdue_batches(const std::function<bool(PeerIndex)>& is_reportable,
                                                   Instant now) const;
  void send_required_batches(MonotonicTime now);

  const NetworkView& view_;
  BatchPool& pool_;
  // The latest of each validator, this one included. Both lists of each are sorted and without repetitions.
  std::vector<OverdueReport> reports_;
  std::map<Hash, AttestedBatch> attested_batches_;
  DigestHasher hasher_{view_.context};
  std::mt19937_64 generator_;
  MonotonicTime next_review_time_;
  MonotonicTime next_report_time_;
  MonotonicTime list_end_time_;
  // A report is withdrawn before its batches commit. The oldest digests are dropped.
  DigestSet authentic_digests_{0, hasher_};
  std::deque<Hash> authentic_order_;
  bool has_new_reports_ = false;
  bool has_required_batches_ = false;
  Metric& attested_batch_count_;
};

}  // namespace furrow::mempool
