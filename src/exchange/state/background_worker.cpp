#include "state/background_worker.h"

#include "common/thread.h"

namespace furrow::state {

void BackgroundWorker::submit_task(std::function<void()> task) {
  const std::lock_guard lock{mutex_};
  if (tasks_.size() < kMaxQueuedTaskCount) tasks_.push_back(std::move(task));
  if (!thread_.joinable()) thread_ = std::jthread{[this](const std::stop_token& token) { run_tasks(token); }};
  task_submitted_.notify_one();
}

void BackgroundWorker::run_tasks(const std::stop_token& stop_token) {
  // A task holds the process's mmap lock, so a lower priority would delay the other threads.
  configure_current_thread("page-allocator", ThreadPriority::latency);
  std::unique_lock lock{mutex_};
  while (task_submitted_.wait(lock, stop_token, [this] { return !tasks_.empty(); }) && !stop_token.stop_requested()) {
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    lock.lock();
  }
}

}  // namespace furrow::state
