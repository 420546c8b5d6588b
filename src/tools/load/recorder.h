#pragma once

#include <atomic>

#include "client/client.h"
#include "load/measurement.h"
#include "workload/population.h"

namespace furrow::load {

// Running totals of all lanes, warm-up included, for progress output.
struct Progress {
  std::atomic<std::uint64_t> offered_count = 0;
  std::atomic<std::uint64_t> committed_count = 0;
  std::atomic<std::uint64_t> failed_count = 0;
  std::atomic<std::uint64_t> latency_sum_us = 0;  // Over the committed orders.
};

// A submission's tag is its scheduled time in milliseconds since the end of the warm-up, in two's complement, or this.
inline constexpr std::uint64_t kOracleTag = 1ULL << 63U;

// Turns one client's submissions and outcomes into a measurement, and checks each committed receipt. Not thread-safe.
class Recorder {
 public:
  // `measurement` holds the schedule and no data. `start_time` is its time 0.
  Recorder(Measurement measurement, MonotonicTime start_time, workload::Population& population, Progress& progress);

  void record_submission(const client::Submission& submission, MonotonicTime now);
  void record_pending_result(const client::Submission& submission, MonotonicTime now);
  void record_outcome(const client::Submission& submission, const client::Outcome& outcome, MonotonicTime now);
  void record_wrong_answer(const Error& error);
  [[nodiscard]] Measurement take_measurement(const client::ClientCounters& counters);

 private:
  void record_commit(const client::Submission& submission, const client::Outcome& outcome, MonotonicTime now);
  void record_failure(const client::Submission& submission, const client::Outcome& outcome, MonotonicTime now);
  void record_events(const client::Submission& submission, ByteView encoded_events);
  [[nodiscard]] Duration get_age(const client::Submission& submission, MonotonicTime now) const;

  Measurement measurement_;
  MonotonicTime start_time_;
  workload::Population& population_;
  Progress& progress_;
  std::array<std::uint64_t, std::variant_size_v<exchange::Event>> event_counts_{};
};

}  // namespace furrow::load
