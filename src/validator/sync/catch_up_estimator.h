#pragma once

#include <deque>

#include "sync/pin_schedule.h"

namespace furrow::sync {

// Measures the block download of one catch-up, and estimates whether a snapshot would reach a peer's height sooner than
// execution and storage can. The chain grows during either, so its rate does not matter. Time counts only while a
// verified commit awaits them, so neither a slow link nor a slow peer makes a snapshot look faster.
class CatchUpEstimator {
 public:
  // A shorter measurement gives no estimate.
  static constexpr Duration kMinBusyDuration = std::chrono::seconds{1};
  // Verifying the chunks and rebuilding the indexes limits a snapshot to about this rate.
  static constexpr double kRestoreBytesPerSecond = 48.0 * kMebibyte;
  // A snapshot also costs a backfill, so it must be faster by this factor.
  static constexpr double kMinSpeedup = 2;

  void start_measurement(MonotonicTime now) { measurement_ = Measurement{.start_time = now}; }
  void stop_measurement() { measurement_.reset(); }

  void record_downloaded_commit(HeightRange heights, std::uint64_t size_bytes, MonotonicTime now) {
    // A traffic shaper passes a short burst above its rate.
    constexpr Duration kBurstDuration = std::chrono::milliseconds{100};
    if (!measurement_) return;
    if (measurement_->unstored_commits.empty()) measurement_->busy_start_time = now;
    measurement_->unstored_commits.push_back({heights, size_bytes});
    measurement_->downloaded_bytes += size_bytes;
    const Seconds duration = now - measurement_->start_time + kBurstDuration;
    link_bytes_per_s_ =
        std::max(link_bytes_per_s_, static_cast<double>(measurement_->downloaded_bytes) / duration.count());
  }

  void record_stored_height(Height height, MonotonicTime now) {
    if (!measurement_) return;
    Measurement& measurement = *measurement_;
    measurement.stored_height = height;
    for (auto& commits = measurement.unstored_commits; !commits.empty() && commits.front().heights.last <= height;
         commits.pop_front()) {
      measurement.stored_bytes += commits.front().size_bytes;
      measurement.stored_height_count += count_heights({commits.front().heights});
      measurement.busy_duration += now - std::exchange(measurement.busy_start_time, now);
    }
  }

  // `duration` runs from the query for offers to the restore or the failure.
  void record_snapshot_attempt(Duration duration) { snapshot_attempt_duration_ = duration; }

  [[nodiscard]] bool has_estimate() const { return measurement_ && measurement_->busy_duration >= kMinBusyDuration; }

  // `remaining_bytes` is an upper bound on the size of the unstored blocks up to `height`.
  [[nodiscard]] bool is_snapshot_faster(Height height, double remaining_bytes, std::uint64_t snapshot_bytes) const {
    if (!has_estimate() || height <= measurement_->stored_height) return false;
    const auto remaining_height_count = static_cast<double>(count_heights({{measurement_->stored_height, height}}));
    // The remaining blocks may be far smaller or larger than the measured ones, so the lower estimate counts.
    const Seconds replay_duration =
        measurement_->busy_duration *
        std::min(remaining_height_count / static_cast<double>(measurement_->stored_height_count),
                 remaining_bytes / static_cast<double>(measurement_->stored_bytes));
    const Seconds download_duration{static_cast<double>(snapshot_bytes) /
                                    std::min(link_bytes_per_s_, kRestoreBytesPerSecond)};
    const auto snapshot_duration =
        std::max<Seconds>(get_pin_period(PinClass::seconds) + download_duration, snapshot_attempt_duration_);
    return replay_duration > kMinSpeedup * snapshot_duration;
  }

 private:
  using Seconds = std::chrono::duration<double>;

  struct DownloadedCommit {
    HeightRange heights;
    std::uint64_t size_bytes = 0;
  };

  struct Measurement {
    MonotonicTime start_time;
    MonotonicTime busy_start_time;  // Since when the first of unstored_commits has been the first.
    Duration busy_duration{};       // Of the stored commits.
    Height stored_height;
    std::uint64_t stored_height_count = 0;
    std::uint64_t stored_bytes = 0;
    std::uint64_t downloaded_bytes = 0;
    std::deque<DownloadedCommit> unstored_commits;  // Options::window_bytes limits them.
  };

  std::optional<Measurement> measurement_;
  // A lower bound: the highest average since a measurement's start. Execution limits the average once the window is
  // full.
  double link_bytes_per_s_ = 0;
  Duration snapshot_attempt_duration_{};
};

}  // namespace furrow::sync
