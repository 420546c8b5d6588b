#include "gateway/transport/worker_pool.h"

#include "common/clock.h"

namespace furrow::gateway {

WorkerPool::WorkerPool(std::string name, std::size_t thread_count, ThreadPriority priority,
                       std::optional<TokenBucket> wakeup_limit)
    : name_{std::move(name)},
      thread_count_{std::max<std::size_t>(thread_count, 1)},
      priority_{priority},
      wakeup_limit_{wakeup_limit},
      context_{static_cast<int>(thread_count_)} {}

void WorkerPool::start_threads() {
  while (threads_.size() < thread_count_) threads_.emplace_back([this] { run_thread(); });
}

void WorkerPool::run_thread() {
  configure_current_thread(name_, priority_);
  std::optional<TokenBucket> wakeups = wakeup_limit_;
  while (context_.run_one() != 0) {
    if (!wakeups) continue;
    context_.poll();
    const MonotonicTime now = read_monotonic_time();
    wakeups->charge_tokens(1, now);
    if (wakeups->is_in_debt(now)) std::this_thread::sleep_for(wakeups->get_ready_time() - now);
  }
}

void WorkerPool::stop_threads() {
  context_.stop();
  threads_.clear();
}

}  // namespace furrow::gateway
