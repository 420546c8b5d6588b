#pragma once

#include "protocol/genesis.h"

namespace furrow::gateway {

// Compares this node's clock with the times of committed blocks. A quorum has voted that each of those was within
// max_clock_skew_ms of its own clocks.
class CommitClock {
 public:
  explicit CommitClock(const Genesis& genesis)
      : tolerance_ms_{2 * UnixTimeMs{genesis.max_clock_skew_ms}},
        max_commit_gap_{std::chrono::milliseconds{2 * genesis.block_interval_ms} + std::chrono::seconds{1}} {}

  // `is_live` is false for the old blocks of a replay or a catch-up.
  void record_commit(UnixTimeMs block_time_ms, bool is_live, Instant now) {
    const bool is_late = is_live && now.unix_ms > block_time_ms + tolerance_ms_ + kMaxCommitDelayMs;
    if (!is_late || !are_commits_continuous(now.monotonic)) late_start_time_ = now.monotonic;
    commit_time_ = now.monotonic;
    block_time_ms_ = block_time_ms;
    if (is_live || now.unix_ms < block_time_ms) skew_ms_ = static_cast<std::int64_t>(now.unix_ms - block_time_ms);
  }

  // This node's clock minus the block's time, at the latest commit. It includes the time that the commit took.
  [[nodiscard]] std::int64_t get_skew_ms() const { return skew_ms_; }

  [[nodiscard]] std::optional<Duration> get_commit_age(MonotonicTime now) const {
    return commit_time_ ? std::optional{now - *commit_time_} : std::nullopt;
  }

  // One block from the future shows a slow clock. The first blocks after a halt are old on every clock, so a fast clock
  // shows only in an uninterrupted series of late commits.
  [[nodiscard]] bool is_skewed(Instant now) const {
    if (block_time_ms_ > now.unix_ms + tolerance_ms_) return true;
    return are_commits_continuous(now.monotonic) && commit_time_ >= late_start_time_ + kMinLateDuration;
  }

 private:
  static constexpr UnixTimeMs kMaxCommitDelayMs = 8'000;
  static constexpr Duration kMinLateDuration = std::chrono::seconds{5};

  [[nodiscard]] bool are_commits_continuous(MonotonicTime now) const {
    return commit_time_ && now - *commit_time_ <= max_commit_gap_;
  }

  UnixTimeMs tolerance_ms_;
  Duration max_commit_gap_;
  std::optional<MonotonicTime> commit_time_;
  MonotonicTime late_start_time_;  // Every commit after it was late.
  UnixTimeMs block_time_ms_ = 0;
  std::int64_t skew_ms_ = 0;
};

}  // namespace furrow::gateway
