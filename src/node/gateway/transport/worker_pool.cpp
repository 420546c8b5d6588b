#include "gateway/transport/worker_pool.h"

#include <optional>

#include "common/follow_up_queue.h"

namespace furrow::gateway {

WorkerPool::WorkerPool(std::string name, std::size_t thread_count, ThreadPriority priority)
    : name_{std::move(name)},
      thread_count_{std::max<std::size_t>(thread_count, 1)},
      priority_{priority},
      context_{static_cast<int>(thread_count_)} {}

void WorkerPool::start_threads() {
  while (threads_.size() < thread_count_) {
    threads_.emplace_back([this] {
      configure_current_thread(name_, priority_);
      std::optional<FollowUpQueue> follow_ups;
      if (priority_ == ThreadPriority::latency && thread_count_ == 1)
        follow_ups.emplace([this](FollowUpQueue::Task task) { post_function(std::move(task)); });
      context_.run();
    });
  }
}

void WorkerPool::stop_threads() {
  context_.stop();
  threads_.clear();
}

}  // namespace furrow::gateway
