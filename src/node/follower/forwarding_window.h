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
class ForwardingWindow {
 public:
  // A later answer is late. For a distant upstream, the limit is instead half of this plus the unloaded round trip.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds{500};
  // The limit starts once all answers of this time were late.
  static constexpr Duration kMinLateDuration = std::chrono::milliseconds{100};
  // It ends this long after the last late answer or refusal.
  static constexpr Duration kLimitDuration = std::chrono::seconds{1};
  // Each rank of requests but the lowest may have this many unanswered bytes, whatever the others have.
  static constexpr std::size_t kReserveBytes = 64 * kKibibyte;
  static constexpr std::size_t kRankCount = 4;

  void record_answer(std::size_t size_bytes, MonotonicTime send_time, MonotonicTime now) {
    // A small forwarding that waited for no other shows the present distance, even if that has grown.
    const bool is_unloaded = std::exchange(answer_time_, now) <= send_time && size_bytes <= kReserveBytes;
    const Duration delay = now - send_time;
    unloaded_round_trip_ = is_unloaded ? delay : std::min(delay, unloaded_round_trip_.value_or(delay));
    answers_.push_back({now, size_bytes});
    answered_bytes_ += size_bytes;
    remove_old_answers(now);
    if (delay <= get_delay_limit()) return late_start_time_.reset();
    if (!late_start_time_) late_start_time_ = now;
    if (now >= *late_start_time_ + kMinLateDuration) limit_end_time_ = now + kLimitDuration;
  }

  // `rank` is 0 for the orders of large clients, and below kRankCount.
  void add_unanswered_bytes(std::size_t rank, std::size_t size_bytes) { unanswered_bytes_.at(rank) += size_bytes; }
  void remove_unanswered_bytes(std::size_t rank, std::size_t size_bytes) { unanswered_bytes_.at(rank) -= size_bytes; }
  void clear_unanswered_bytes() { unanswered_bytes_ = {}; }

  [[nodiscard]] bool admit_request(std::size_t rank, MonotonicTime now) {
    if (now >= limit_end_time_ || (rank > 0 && unanswered_bytes_.at(rank) < kReserveBytes)) return true;
    remove_old_answers(now);
    if (std::reduce(unanswered_bytes_.begin(), unanswered_bytes_.end()) <= answered_bytes_) return true;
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
};

}  // namespace furrow::follower
