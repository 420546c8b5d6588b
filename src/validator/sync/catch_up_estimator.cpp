#include "sync/catch_up_estimator.h"

namespace furrow::sync {
namespace {

// A shorter measurement gives no estimate.
constexpr Duration kMinMeasuredDuration = std::chrono::seconds{1};
// A measurement covers one to two such windows, so that it follows a change of the machine's speed.
constexpr Duration kWindowDuration = std::chrono::seconds{3};
// A traffic shaper passes a short burst above its rate.
constexpr Duration kBurstDuration = std::chrono::milliseconds{100};
// Verifying the chunks and rebuilding the indexes limits a snapshot to about this rate.
constexpr double kMaxRestoreBytesPerSecond = 48.0 * kMebibyte;
// A machine that is short of processor time restores slowly too: about this many bytes of a snapshot in the time that
// it executes one action.
constexpr double kRestoredBytesPerAction = 256;
// The size of a request with one action.
constexpr double kActionBytes = 128;
// A snapshot also costs memory and a backfill, so unless the chain waits it must be faster by this factor.
constexpr double kMinSpeedup = 2;
// In seconds of block time per second.
constexpr double kMinOutpacingRate = 1.25;

}  // namespace

void CatchUpEstimator::start_measurement(MonotonicTime now) {
  download_ = Download{.start_time = now};
  window_ = previous_window_ = {};
}

void CatchUpEstimator::record_downloaded_commit(Height height, const BlockAmounts& amounts, MonotonicTime now) {
  if (!download_) return;
  if (download_->unstored_commits.empty()) download_->busy_start_time = now;
  download_->unstored_commits.push_back({height, amounts});
  download_->downloaded_bytes += amounts.size_bytes;
  const Seconds duration = now - download_->start_time + kBurstDuration;
  link_bytes_per_s_ = std::max(link_bytes_per_s_, static_cast<double>(download_->downloaded_bytes) / duration.count());
}

void CatchUpEstimator::record_stored_header(const ExecutionHeader& header, MonotonicTime now) {
  stored_height_ = header.height;
  const UnixTimeMs previous_time_ms = std::exchange(stored_time_ms_, header.time_ms).value_or(header.time_ms);
  if (!download_) return;
  // Commits that are stored together share their time, so they belong to one window.
  if (window_.duration >= kWindowDuration && now > download_->store_time) previous_window_ = std::exchange(window_, {});
  window_.block_duration += std::chrono::milliseconds{header.time_ms - previous_time_ms};
  for (auto& commits = download_->unstored_commits; !commits.empty() && commits.front().height <= header.height;
       commits.pop_front()) {
    window_.amounts.add_amounts(commits.front().amounts);
    window_.duration += now - std::exchange(download_->store_time, now);
    window_.busy_duration += now - std::exchange(download_->busy_start_time, now);
  }
}

void CatchUpEstimator::record_snapshot_progress(double fraction, Duration duration) {
  snapshot_fraction_ = fraction;
  snapshot_duration_ = duration;
}

void CatchUpEstimator::record_snapshot_attempt(Duration duration) {
  snapshot_attempt_duration_ = duration;
  record_snapshot_progress(0, {});
  window_ = previous_window_ = {};
}

CatchUpEstimator::Window CatchUpEstimator::sum_windows() const {
  Window sum{window_.amounts, window_.duration + previous_window_.duration,
             window_.busy_duration + previous_window_.busy_duration,
             window_.block_duration + previous_window_.block_duration};
  sum.amounts.add_amounts(previous_window_.amounts);
  return sum;
}

bool CatchUpEstimator::has_estimate() const { return sum_windows().duration >= kMinMeasuredDuration; }

bool CatchUpEstimator::is_outpacing_chain() const {
  const Window sum = sum_windows();
  return has_estimate() && sum.block_duration >= kMinOutpacingRate * sum.duration;
}

CatchUpEstimator::Seconds CatchUpEstimator::estimate_snapshot_duration(std::uint64_t snapshot_bytes,
                                                                       bool is_chain_waiting) const {
  double bytes_per_s = std::min(link_bytes_per_s_, kMaxRestoreBytesPerSecond);
  if (const Window sum = sum_windows(); sum.busy_duration >= kMinMeasuredDuration) {
    const double action_count = std::max(static_cast<double>(sum.amounts.action_count),
                                         static_cast<double>(sum.amounts.size_bytes) / kActionBytes) +
                                static_cast<double>(sum.amounts.height_count) * kHeightCostBytes / kActionBytes;
    bytes_per_s = std::min(bytes_per_s, kRestoredBytesPerAction * action_count / Seconds{sum.busy_duration}.count());
  }
  const Seconds duration{static_cast<double>(snapshot_bytes) / bytes_per_s};
  // Rebuilding the indexes takes half of the estimate, whatever the speed of the chunks.
  if (snapshot_fraction_ > 0 && snapshot_duration_ >= kMinMeasuredDuration)
    return snapshot_duration_ * (1 / snapshot_fraction_ - 1) + duration / 2;
  // The peers of a waiting chain pin their states at once, and the last attempt shared the machine with the chain.
  if (is_chain_waiting) return duration;
  return std::max<Seconds>(get_pin_period(PinClass::seconds) + duration, snapshot_attempt_duration_);
}

bool CatchUpEstimator::is_snapshot_faster(const RemainingBlocks& blocks, std::uint64_t snapshot_bytes,
                                          bool is_chain_waiting) const {
  if (!has_estimate() || blocks.last_height <= stored_height_) return false;
  Seconds blocks_duration{blocks.transfer_bytes / link_bytes_per_s_};
  if (const Window sum = sum_windows(); sum.busy_duration >= kMinMeasuredDuration) {
    // The remaining blocks may be far smaller or larger than the measured ones, so the lower estimate counts.
    const auto height_count = static_cast<double>(count_heights({{stored_height_, blocks.last_height}}));
    blocks_duration = std::max<Seconds>(
        blocks_duration, sum.busy_duration * std::min(height_count / static_cast<double>(sum.amounts.height_count),
                                                      blocks.size_bytes / static_cast<double>(sum.amounts.size_bytes)));
  }
  return blocks_duration >
         (is_chain_waiting ? 1 : kMinSpeedup) * estimate_snapshot_duration(snapshot_bytes, is_chain_waiting);
}

}  // namespace furrow::sync
