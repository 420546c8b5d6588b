#include "common/follow_up_queue.h"

#include "common/clock.h"

namespace furrow {
namespace {

// Reading the thread's processor time is a system call.
constexpr Duration kMinSamplePeriod = std::chrono::microseconds{500};
// A thread accepts tasks again this soon after an overload.
constexpr Duration kMaxRecoveryTime = std::chrono::milliseconds{20};

thread_local FollowUpQueue* current_queue = nullptr;

}  // namespace

FollowUpQueue::FollowUpQueue(std::function<void(Task)> post_task)
    : post_task_{std::move(post_task)},
      spare_time_{kMaxUtilization * Duration::period::den, static_cast<double>(kMaxBurst.count())},
      sample_time_{read_monotonic_time()},
      sampled_cpu_time_{read_thread_cpu_time()} {
  current_queue = this;
}

FollowUpQueue::~FollowUpQueue() { current_queue = nullptr; }

FollowUpQueue* FollowUpQueue::find_available_queue() {
  return current_queue != nullptr && current_queue->has_spare_time() ? current_queue : nullptr;
}

bool FollowUpQueue::has_spare_time() {
  const MonotonicTime now = read_monotonic_time();
  if (now >= sample_time_ + kMinSamplePeriod) {
    const Duration cpu_time = read_thread_cpu_time();
    // It is charged at the start of the period, so that the period's own tokens pay for it.
    spare_time_.charge_tokens((cpu_time - sampled_cpu_time_).count(), sample_time_);
    spare_time_.limit_debt(kMaxRecoveryTime, now);
    sampled_cpu_time_ = cpu_time;
    sample_time_ = now;
  }
  return !spare_time_.is_in_debt(now);
}

}  // namespace furrow
