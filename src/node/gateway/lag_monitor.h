#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <map>

#include "common/types.h"

namespace furrow::gateway {

// Measures for how long this node has known of a commit that its own durable state lacks.
class LagMonitor {
 public:
  // A valid proposal with requests has arrived. Empty blocks wait for their interval, so they are no samples.
  void record_proposal(Height height, MonotonicTime now) {
    if (height > chain_height_ && proposal_times_.size() < kSampleCount) proposal_times_.emplace(height, now);
  }

  // A verified certificate commits `height`.
  void record_chain_height(Height height, MonotonicTime now) {
    if (height <= chain_height_) return;
    chain_height_ = height;
    if (missing_commits_.size() < kMaxMissingCommitCount) missing_commits_.push_back({.known_time = now});
    missing_commits_.back().height = height;
    while (!proposal_times_.empty() && proposal_times_.begin()->first <= height) {
      record_commit_delay(now - proposal_times_.extract(proposal_times_.begin()).mapped());
    }
  }

  void record_local_height(Height height) {
    chain_height_ = std::max(chain_height_, height);
    while (!missing_commits_.empty() && missing_commits_.front().height <= height) missing_commits_.pop_front();
  }

  // The highest height that is known to be committed.
  [[nodiscard]] Height get_chain_height() const { return chain_height_; }

  // The median time from a recent proposal to the certificate that commits it, or 0 before there are enough samples.
  // Unlike the round time of consensus, it includes the long rounds that a high load causes.
  [[nodiscard]] Duration get_commit_delay() const { return commit_delay_; }

  // When the lag exceeds `max_lag` unless the state advances, or MonotonicTime::max() if the state is current.
  [[nodiscard]] MonotonicTime get_deadline(Duration max_lag) const {
    return missing_commits_.empty() ? MonotonicTime::max() : missing_commits_.front().known_time + max_lag;
  }

 private:
  // Further commits are merged into the last entry, which overstates the lag.
  static constexpr std::size_t kMaxMissingCommitCount = 65'536;
  static constexpr std::size_t kSampleCount = 15;

  struct MissingCommit {
    Height height;
    MonotonicTime known_time;
  };

  void record_commit_delay(Duration delay) {
    commit_delays_[sample_count_++ % kSampleCount] = delay;
    auto delays = commit_delays_;
    std::ranges::nth_element(delays, delays.begin() + kSampleCount / 2);
    commit_delay_ = delays[kSampleCount / 2];
  }

  Height chain_height_;
  std::deque<MissingCommit> missing_commits_;
  std::map<Height, MonotonicTime> proposal_times_;
  std::array<Duration, kSampleCount> commit_delays_{};
  std::size_t sample_count_ = 0;
  Duration commit_delay_{};
};

}  // namespace furrow::gateway
