#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <numeric>
#include <optional>
#include <utility>

#include "common/bytes.h"
#include "common/types.h"

namespace furrow::follower {

// Flow control for the link to the upstream. While answers keep arriving late, the link is the bottleneck, and the
// unanswered bytes are limited to what was answered within the delay limit. An upstream that holds all its answers for
// a moment, as during a view change, closes nothing.
//
// Answers are also late if the distance has grown. So after lasting lateness the link is drained, and the next
// forwarding measures the round trip without a queue.
class ForwardingWindow {
 public:
  // A later answer is late. For a distant upstream, the limit is instead half of this plus the unloaded round trip.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds{500};
  // The limit starts once all answers of this time were late.
  static constexpr Duration kMinLateDuration = std::chrono::milliseconds{100};
  // It ends this long after the last late answer or refusal.
  static constexpr Duration kLimitDuration = std::chrono::seconds{1};
  // A drain starts once all answers of this time were late.
  static constexpr Duration kDrainLateDuration = std::chrono::seconds{1};
  // Drains are at least this far apart, because each leaves the link idle for two round trips.
  static constexpr Duration kMinDrainInterval = std::chrono::seconds{10};
  // Each rank of requests but the lowest may have this many unanswered bytes, whatever the others have.
  static constexpr std::size_t kReserveBytes = 64 * kKibibyte;
  static constexpr std::size_t kRankCount = 4;

  // Call it after remove_unanswered_bytes() for the same forwarding.
  void record_answer(std::size_t size_bytes, MonotonicTime send_time, MonotonicTime now) {
    // A small forwarding that waited for no other shows the present distance, even if that has grown.
    const bool follows_drain = drain_end_time_ && *drain_end_time_ <= send_time;
    if (follows_drain) drain_end_time_.reset();
    const bool is_unloaded =
        (std::exchange(answer_time_, now) <= send_time || follows_drain) && size_bytes <= kReserveBytes;
    const Duration delay = now - send_time;
    // The limit then stemmed from the distance, and the window would take many round trips to grow again.
    if (follows_drain && is_unloaded && delay > get_delay_limit()) limit_end_time_ = now;
    unloaded_round_trip_ = is_unloaded ? delay : std::min(delay, unloaded_round_trip_.value_or(delay));
    answers_.push_back({now, size_bytes});
    answered_bytes_ += size_bytes;
    remove_old_answers(now);
    if (delay <= get_delay_limit()) return late_start_time_.reset();
    if (!late_start_time_) late_start_time_ = now;
    if (now >= *late_start_time_ + kMinLateDuration) limit_end_time_ = now + kLimitDuration;
    if (is_draining() && unanswered_bytes_.front() == 0) finish_drain(now);
  }

  // `rank` is 0 for the orders of large clients, and below kRankCount.
  void add_unanswered_bytes(std::size_t rank, std::size_t size_bytes) { unanswered_bytes_.at(rank) += size_bytes; }
  void remove_unanswered_bytes(std::size_t rank, std::size_t size_bytes) { unanswered_bytes_.at(rank) -= size_bytes; }
  void clear_unanswered_bytes() { unanswered_bytes_ = {}; }

  [[nodiscard]] bool admit_request(std::size_t rank, MonotonicTime now) {
    if (now >= limit_end_time_ || (rank > 0 && unanswered_bytes_.at(rank) < kReserveBytes)) return true;
    remove_old_answers(now);
    // The forwarding after a drain has one such request, because a whole window would measure its own transmission.
    const bool waits_for_drain = rank == 0 && (is_draining() || drain_end_time_) && unanswered_bytes_.front() > 0;
    if (!waits_for_drain && sum_unanswered_bytes() <= answered_bytes_) return true;
    limit_end_time_ = now + kLimitDuration;
    return false;
  }

 private:
  struct Answer {
    MonotonicTime time;
    std::size_t size_bytes = 0;
  };

  [[nodiscard]] Duration get_delay_limit() const {
    return std::max(kMaxDelay, unloaded_round_trip_.value_or(Duration{}) + kMaxDelay / 2);
  }

  [[nodiscard]] std::size_t sum_unanswered_bytes() const {
    return std::reduce(unanswered_bytes_.begin(), unanswered_bytes_.end());
  }

  [[nodiscard]] bool is_draining() const {
    return late_start_time_ && answer_time_ >= std::max(*late_start_time_ + kDrainLateDuration, next_drain_time_);
  }

  void finish_drain(MonotonicTime now) {
    next_drain_time_ = now + kMinDrainInterval;
    // The higher ranks are not drained, and a flood of theirs must not pass for distance.
    if (sum_unanswered_bytes() <= kReserveBytes / 4) drain_end_time_ = now;
  }

  void remove_old_answers(MonotonicTime now) {
    for (; !answers_.empty() && answers_.front().time + get_delay_limit() < now; answers_.pop_front())
      answered_bytes_ -= answers_.front().size_bytes;
  }

  std::array<std::size_t, kRankCount> unanswered_bytes_{};
  std::deque<Answer> answers_;
  std::size_t answered_bytes_ = 0;
  MonotonicTime answer_time_ = MonotonicTime::min();
  std::optional<Duration> unloaded_round_trip_;
  std::optional<MonotonicTime> late_start_time_;
  MonotonicTime limit_end_time_ = MonotonicTime::min();
  MonotonicTime next_drain_time_ = MonotonicTime::min();
  std::optional<MonotonicTime> drain_end_time_;  // Set until a later forwarding is answered.
};

}  // namespace furrow::follower
