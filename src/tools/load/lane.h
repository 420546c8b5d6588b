#pragma once

#include <thread>

#include "load/cluster.h"
#include "load/load_options.h"
#include "load/recorder.h"
#include "workload/account_keys.h"
#include "workload/generator.h"
#include "workload/session_numbers.h"

namespace furrow::load {

// What the lanes of one process share.
struct LoadContext {
  const LoadOptions& options;
  Cluster& cluster;
  workload::Population& population;
  workload::AccountKeys& keys;
  client::HistoryWriter* history = nullptr;
  const std::atomic<bool>& is_cancelled;
};

// An equal share of a shard's schedule, on two threads. One generates and signs requests a little ahead of their time.
// The other sends them on time, whatever the cluster does, and verifies the results.
class Lane {
 public:
  static constexpr std::uint32_t kMaxLaneCount = 64;

  Lane(const LoadContext& context, std::uint32_t lane_index, std::uint32_t lane_count, Progress& progress);

  [[nodiscard]] Result<void> connect_endpoints() { return client_.connect_endpoints(); }
  // `measurement_start` is when the warm-up ends.
  void start_threads(Instant measurement_start);
  // Whether every request has its outcome.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Blocks until the lane is finished. The duration is shorter than scheduled if the run was cancelled.
  [[nodiscard]] Measurement take_measurement();

 private:
  void run_producer(Instant measurement_start);
  void run_client();
  // This lane's share of the first `request_count` requests of all shards.
  [[nodiscard]] std::uint64_t count_own_requests(double request_count) const;
  void append_oracle_updates(workload::Generator& generator, UnixTimeMs time_ms,
                             std::vector<client::Submission>& batch);
  [[nodiscard]] exchange::RequestBody make_body(const crypto::Signer& signer, std::vector<exchange::Action> actions,
                                                UnixTimeMs time_ms);
  // Appends to signing_jobs_. The signature is zero until sign_encoded_requests().
  [[nodiscard]] client::Submission encode_planned_request(workload::PlannedRequest plan, UnixTimeMs time_ms);
  // Signs the last signing_jobs_.size() requests of `batch`.
  void sign_encoded_requests(std::span<client::Submission> batch);
  void schedule_batch(MonotonicTime send_time, std::vector<client::Submission> batch);

  const LoadContext& context_;
  std::uint32_t lane_index_;
  std::uint32_t lane_count_;
  Progress& progress_;
  std::vector<crypto::SigningJob> signing_jobs_;  // Producer thread.
  workload::SessionNumbers session_numbers_;      // Producer thread.
  std::uint64_t signed_request_count_ = 0;        // Producer thread.
  std::int64_t scheduled_end_ms_ = 0;             // Producer thread.
  std::optional<Recorder> recorder_;              // Client thread.
  client::Client client_;                         // Client thread.
  // The batches that are signed and unsent, plus one while the producer runs.
  std::atomic<std::size_t> unsent_batch_count_ = 1;
  std::atomic<bool> is_finished_ = false;
  std::jthread client_thread_;
  std::jthread producer_thread_;
};

}  // namespace furrow::load
