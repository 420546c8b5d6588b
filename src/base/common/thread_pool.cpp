#include "common/thread_pool.h"

#include "common/assert.h"

namespace furrow {
namespace {

// The caller polls this long for the last task before it sleeps, which is about the latency of a wakeup.
constexpr std::chrono::microseconds kPollDuration{50};

}  // namespace

ThreadPool::ThreadPool(std::size_t thread_count, const std::string& name, ThreadPriority priority) {
  FURROW_ASSERT(thread_count >= 1 && thread_count <= kMaxThreadCount, "thread_count={}", thread_count);
  for (std::size_t index = 1; index < thread_count; ++index) {
    workers_.emplace_back([this, index, name, priority] {
      configure_current_thread(fmt::format("{}-{}", name, index), priority);
      thread_index = index;
      run_worker();
    });
  }
}

ThreadPool::~ThreadPool() {
  const std::lock_guard lock{mutex_};
  is_stopping_ = true;
  for (std::condition_variable& condition : tasks_added_) condition.notify_one();
}

void ThreadPool::run_tasks(std::size_t task_count, const std::function<void(std::size_t)>& run_task) {
  if (task_count <= 1 || workers_.empty()) return TaskRunner::run_tasks(task_count, run_task);
  std::unique_lock lock{mutex_};
  FURROW_ASSERT(run_task_ == nullptr, "run_tasks() is called while {} tasks are unfinished", unfinished_count_.load());
  run_task_ = &run_task;
  for (std::size_t index = task_count - 1; index > 0; --index) unclaimed_tasks_.push_back(index);
  unfinished_count_ = unclaimed_tasks_.size();
  lock.unlock();
  // A wakeup costs its caller about 20 microseconds in a virtual machine, so each worker wakes the next.
  tasks_added_[1].notify_one();

  run_task(0);
  lock.lock();
  run_unclaimed_tasks(lock);
  lock.unlock();
  const auto poll_deadline = std::chrono::steady_clock::now() + kPollDuration;
  while (unfinished_count_ != 0 && std::chrono::steady_clock::now() < poll_deadline) {
  }
  lock.lock();
  tasks_finished_.wait(lock, [this] { return unfinished_count_ == 0; });
  run_task_ = nullptr;
}

void ThreadPool::run_worker() {
  std::unique_lock lock{mutex_};
  while (!is_stopping_) {
    tasks_added_[thread_index].wait(lock, [this] { return is_stopping_ || !unclaimed_tasks_.empty(); });
    run_unclaimed_tasks(lock);
  }
}

void ThreadPool::run_unclaimed_tasks(std::unique_lock<std::mutex>& lock) {
  while (!unclaimed_tasks_.empty()) {
    // Yields the lowest index if this thread's own task is claimed.
    const auto task = std::find(unclaimed_tasks_.begin(), unclaimed_tasks_.end() - 1, thread_index);
    const std::size_t task_index = *task;
    unclaimed_tasks_.erase(task);
    const bool wakes_next_worker = thread_index != 0 && thread_index < workers_.size() && !unclaimed_tasks_.empty();
    lock.unlock();
    if (wakes_next_worker) tasks_added_[thread_index + 1].notify_one();
    (*run_task_)(task_index);
    lock.lock();
    if (--unfinished_count_ == 0) tasks_finished_.notify_one();
  }
}

}  // namespace furrow
