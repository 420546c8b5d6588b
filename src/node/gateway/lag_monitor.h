#pragma once

#include <deque>

#include "common/types.h"

namespace furrow::gateway {

// Measures for how long this node has known of a commit that its own durable state lacks.
class LagMonitor {
 public:
  // A verified certificate commits `height`.
  void record_chain_height(Height height, MonotonicTime now) {
    if (height <= chain_height_) return;
    chain_height_ = height;
    if (missing_commits_.size() < kMaxMissingCommitCount) missing_commits_.push_back({.known_time = now});
    missing_commits_.back().height = height;
  }

  void record_local_height(Height height) {
    chain_height_ = std::max(chain_height_, height);
    while (!missing_commits_.empty() && missing_commits_.front().height <= height) missing_commits_.pop_front();
  }

  // The highest height that is known to be committed.
  [[nodiscard]] Height get_chain_height() const { return chain_height_; }

  // When the lag exceeds `max_lag` unless the state advances, or MonotonicTime::max() if the state is current.
  [[nodiscard]] MonotonicTime get_deadline(Duration max_lag) const {
    return missing_commits_.empty() ? MonotonicTime::max() : missing_commits_.front().known_time + max_lag;
  }

 private:
  // Further commits are merged into the last entry, which overstates the lag.
  static constexpr std::size_t kMaxMissingCommitCount = 65'536;

  struct MissingCommit {
    Height height;
    MonotonicTime known_time;
  };

  Height chain_height_;
  std::deque<MissingCommit> missing_commits_;
};

}  // namespace furrow::gateway
