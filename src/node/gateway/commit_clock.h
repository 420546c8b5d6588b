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

  // `is_live` is false for the old blocks of a replay or a catch-up. A validator that `is_abstaining` while blocks
  // commit may do so for its clock, so less lateness shows that.
  void record_commit(UnixTimeMs block_time_ms, bool is_live, Instant now, bool is_abstaining = false) {
    record_step(block_time_ms, now);
    const UnixTimeMs max_age_ms = is_abstaining ? tolerance_ms_ / 2 : tolerance_ms_ + kMaxCommitDelayMs;
    const bool is_late = is_live && now.unix_ms > block_time_ms + max_age_ms;
    if (!is_late || !are_commits_continuous(now.monotonic)) late_start_time_ = now.monotonic;
    const bool is_ahead = is_live && now.unix_ms > block_time_ms + tolerance_ms_ / 2;
    if (!is_ahead || !are_commits_continuous(now.monotonic)) ahead_start_time_ = now.monotonic;
    commit_time_ = now.monotonic;
    block_time_ms_ = block_time_ms;
    if (is_live || now.unix_ms < block_time_ms) skew_ms_ = static_cast<std::int64_t>(now.unix_ms - block_time_ms);
  }

  // Consensus dates its blocks without a large forward step of the clocks. Returns this node's time without such a
  // step. A hypervisor's pause looks like one, but is followed by later blocks or none, so the blocks must confirm the
  // step.
  [[nodiscard]] UnixTimeMs estimate_chain_time_ms(Instant now) const {
    const bool is_ignored = commit_time_ >= step_time_ + kMinStepAge && now.monotonic < step_time_ + kMaxStepAge;
    return now.unix_ms - static_cast<UnixTimeMs>(is_ignored ? step_ms_ : 0);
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

  // Whether `time_ms` has passed by this node's clock but not on the chain, while a series of commits shows that the
  // clock may be more than max_clock_skew_ms fast.
  [[nodiscard]] bool has_passed_only_locally(UnixTimeMs time_ms, Instant now) const {
    return block_time_ms_ < time_ms && time_ms < now.unix_ms && are_commits_continuous(now.monotonic) &&
           commit_time_ >= ahead_start_time_ + kMinLateDuration;
  }

 private:
  static constexpr UnixTimeMs kMaxCommitDelayMs = 8'000;
  static constexpr Duration kMinLateDuration = std::chrono::seconds{5};
  static constexpr Duration kMinStepAge = std::chrono::seconds{3};
  static constexpr Duration kMaxStepAge = std::chrono::minutes{10};

  void record_step(UnixTimeMs block_time_ms, Instant now) {
    const std::int64_t boot_time_ms = get_boot_time_ms(now);
    const std::int64_t change_ms = boot_time_ms - std::exchange(boot_time_ms_, boot_time_ms).value_or(boot_time_ms);
    if (std::cmp_greater(change_ms, 2 * tolerance_ms_)) {
      step_ms_ += change_ms;
      step_time_ = now.monotonic;
    }
    if (static_cast<std::int64_t>(now.unix_ms - block_time_ms) < step_ms_ / 2) step_ms_ = 0;
  }

  [[nodiscard]] static std::int64_t get_boot_time_ms(Instant now) {
    return static_cast<std::int64_t>(now.unix_ms) -
           (now.monotonic.time_since_epoch() + now.suspended_time) / std::chrono::milliseconds{1};
  }

  [[nodiscard]] bool are_commits_continuous(MonotonicTime now) const {
    return commit_time_ && now - *commit_time_ <= max_commit_gap_;
  }

  UnixTimeMs tolerance_ms_;
  Duration max_commit_gap_;
  std::optional<MonotonicTime> commit_time_;
  MonotonicTime late_start_time_;   // Every commit after it was late.
  MonotonicTime ahead_start_time_;  // Every commit after it was older than max_clock_skew_ms.
  UnixTimeMs block_time_ms_ = 0;
  std::int64_t skew_ms_ = 0;
  std::optional<std::int64_t> boot_time_ms_;  // By the system clock at the latest commit.
  std::int64_t step_ms_ = 0;                  // The forward steps that block time has not followed.
  MonotonicTime step_time_;
};

}  // namespace furrow::gateway
