#pragma once

#include <functional>

#include "common/token_bucket.h"

namespace furrow {

// Lets a thread run a short task after its current work, which costs less than waking another thread for it. See
// journal/fewer-wakeups.md. It belongs to the thread that constructs it, which has at most one at a time.
class FollowUpQueue {
 public:
  using Task = std::function<void()>;

  // A thread that uses more than this share of a core, follow-up tasks included, accepts none.
  static constexpr double kMaxUtilization = 0.5;
  // The processor time by which it may exceed that share after an idle period.
  static constexpr Duration kMaxBurst = std::chrono::milliseconds{4};

  // `post_task` makes the calling thread run its argument after the current work, and before it sleeps.
  explicit FollowUpQueue(std::function<void(Task)> post_task);
  FollowUpQueue(const FollowUpQueue&) = delete;
  FollowUpQueue& operator=(const FollowUpQueue&) = delete;
  ~FollowUpQueue();

  // Returns the calling thread's queue, or null if it has none or is too busy.
  [[nodiscard]] static FollowUpQueue* find_available_queue();

  void post_task(Task task) const { post_task_(std::move(task)); }

 private:
  bool has_spare_time();

  std::function<void(Task)> post_task_;
  TokenBucket spare_time_;  // In units of Duration.
  MonotonicTime sample_time_;
  Duration sampled_cpu_time_;
};

}  // namespace furrow
