#pragma once

#include "storage/segment_writer.h"
#include "storage/spare_segment.h"

namespace furrow::storage {

// Decides when a spare segment is prepared for the log, and how large. The sizes double after a start, so that a
// node that logs little takes little space.
class SpareSchedule {
 public:
  explicit SpareSchedule(const Options& options) : options_{options} {}

  // Call it about once a second. The caller sends the result to the snapshot writer.
  [[nodiscard]] std::optional<PrepareSpareSegment> plan_spare(const SegmentWriter& log, MonotonicTime now) {
    const std::uint64_t logged_bytes = replaced_bytes_ + log.get_size() - sampled_bytes_;
    const Duration elapsed = std::max<Duration>(now - sample_time_, std::chrono::seconds{1});
    const std::uint64_t bytes_per_s = logged_bytes * Duration::period::den / elapsed.count();
    sampled_bytes_ += logged_bytes;
    sample_time_ = now;
    const std::uint64_t planned_bytes =
        std::min(get_max_spare_bytes(options_), std::max(log.get_allocated_size(), kFirstSegmentBytes));
    if (spare_bytes_ != 0 || bytes_per_s >= options_.max_prezeroed_bytes_per_s || !log.is_half_full(planned_bytes)) {
      return std::nullopt;
    }
    spare_bytes_ = std::min(get_max_spare_bytes(options_), kLeadFactor * log.get_size());
    return PrepareSpareSegment{spare_bytes_, std::max(kMinZeroingBytesPerSecond, kLeadFactor * bytes_per_s)};
  }

  void finish_spare(SpareSegmentPrepared prepared) {
    is_ready_ = prepared.is_ready;
    if (!is_ready_) spare_bytes_ = 0;
  }

  // Whether the log would append although a spare is ready.
  [[nodiscard]] bool should_replace(const SegmentWriter& log) const {
    return is_ready_ && log.get_size() >= log.get_allocated_size();
  }

  // Call it whenever `log` is replaced. Returns whether a spare is ready, which the caller must then use.
  [[nodiscard]] bool take_spare(const SegmentWriter& log) {
    replaced_bytes_ += log.get_size();
    if (!is_ready_) return false;
    finish_spare({.is_ready = false});
    return true;
  }

 private:
  static constexpr std::uint64_t kFirstSegmentBytes = 2 * kMebibyte;
  // A spare of twice the segment's size is written while the log fills the segment's second half.
  static constexpr std::uint64_t kLeadFactor = 4;
  static constexpr std::uint64_t kMinZeroingBytesPerSecond = 32 * kMebibyte;

  Options options_;
  std::uint64_t spare_bytes_ = 0;  // Of the spare that is ready or being written.
  bool is_ready_ = false;
  std::uint64_t replaced_bytes_ = 0;
  std::uint64_t sampled_bytes_ = 0;  // All that was logged up to sample_time_.
  MonotonicTime sample_time_;
};

}  // namespace furrow::storage
