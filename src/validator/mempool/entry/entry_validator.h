#pragma once

#include "mempool/entry/admission.h"
#include "mempool/entry/batch_sealer.h"
#include "mempool/entry/inline_sender.h"
#include "mempool/entry/route_chooser.h"
#include "mempool/entry/submission_queue.h"

namespace furrow::mempool {

// Answers this validator's clients, and holds their accepted requests until they commit inline or are sealed into a
// broadcast batch.
class EntryValidator {
 public:
  using BatchHandler = std::function<void(const Batch& batch, MonotonicTime now)>;

  // `on_sealed_batch` must add the batch to the pool and broadcast it.
  EntryValidator(const NetworkView& view, InlineIndex& index, RouteChooser& route, const CheckLoadMonitor& check_load,
                 const BudgetReporter& reporter, BatchHandler on_sealed_batch)
      : view_{view},
        route_{route},
        on_sealed_batch_{std::move(on_sealed_batch)},
        window_{view, requests_, check_load, uplink_},
        admission_{view, requests_, window_, reporter},
        inline_sender_{view, index, requests_} {}

  [[nodiscard]] Admission& get_admission() { return admission_; }
  [[nodiscard]] InlineSender& get_inline_sender() { return inline_sender_; }
  [[nodiscard]] UplinkMonitor& get_uplink_monitor() { return uplink_; }
  [[nodiscard]] const AdmissionWindow& get_window() const { return window_; }
  // The most that this validator puts in a block as leader.
  [[nodiscard]] std::size_t get_block_budget_bytes() const;

  void handle_submission(SubmitRequests submission, Instant now);
  // Resizes the window, and answers the submissions that have waited for the chain's health.
  void update_admission(Instant now);
  // A certificate commits `block`, which is above all earlier ones. Call it before the pool learns of that.
  void handle_commit(const Block& block, MonotonicTime now);
  void seal_due_batch(NextDeadline& deadline);
  // Tells the gateway whether orders are refused, and consensus whether the leader is late with any.
  void report_changes(UnixTimeMs unix_ms, NextDeadline& deadline);

 private:
  void answer_submission(SubmitRequests& submission, MonotonicTime now);
  void add_request(EncodedRequest request, MonotonicTime now);
  // Seals all open requests, in several batches if they exceed `max_bytes`.
  void seal_batch(MonotonicTime now, std::size_t max_bytes = kMaxBatchBytes);

  const NetworkView& view_;
  RouteChooser& route_;
  BatchHandler on_sealed_batch_;
  OpenRequests requests_;
  UplinkMonitor uplink_{view_};
  AdmissionWindow window_;
  Admission admission_;
  SubmissionQueue waiting_submissions_;
  BatchSealer sealer_{view_, requests_};
  InlineSender inline_sender_;
  bool is_leader_late_ = false;
};

}  // namespace furrow::mempool
