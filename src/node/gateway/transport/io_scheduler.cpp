#include "gateway/transport/io_scheduler.h"

#include <boost/asio/post.hpp>

#include "common/clock.h"

namespace furrow::gateway {
namespace {

constexpr std::chrono::microseconds kTimeSlice{500};

}  // namespace

void IoScheduler::run_steps(const SharePointer& share, Step step) {
  while (!is_running_step_ && queue_.is_empty() && used_time_ < kTimeSlice) {
    if (run_step(*share, step)) return;
  }
  queue_.push_item(share, std::move(step));
  post_time_slice();
}

bool IoScheduler::run_step(Share& share, const Step& step) {
  const auto start_time = std::chrono::steady_clock::now();
  is_running_step_ = true;
  const bool is_finished = step();
  is_running_step_ = false;
  const std::chrono::nanoseconds duration = std::chrono::steady_clock::now() - start_time;
  used_time_ += duration;
  std::chrono::nanoseconds cost = duration;
  // A connection does not pay for the time in which the thread was preempted.
  if (duration > kTimeSlice) cost = std::min(cost, read_thread_cpu_time() - slice_start_cpu_time_);
  queue_.charge_cost(
      share, (std::exchange(is_step_deferrable_, false) ? std::max<std::chrono::nanoseconds>(cost, kTimeSlice) : cost)
                 .count());
  return is_finished;
}

void IoScheduler::post_time_slice() {
  if (is_slice_posted_) return;
  is_slice_posted_ = true;
  boost::asio::post(context_, [this] {
    slice_start_cpu_time_ = read_thread_cpu_time();
    for (used_time_ = {}; !queue_.is_empty() && used_time_ < kTimeSlice;) {
      auto [share, step] = queue_.pop_item();
      if (!run_step(*share, step)) queue_.push_item(share, std::move(step));
    }
    is_slice_posted_ = false;
    if (!queue_.is_empty()) post_time_slice();
  });
}

}  // namespace furrow::gateway
