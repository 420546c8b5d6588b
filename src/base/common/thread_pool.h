#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "common/task_runner.h"
#include "common/thread.h"

namespace furrow {

// A TaskRunner with `thread_count` - 1 worker threads, which sleep between calls.
//
// The calling thread runs every task that no worker has started, so it never waits for a worker to be scheduled. Thread
// n prefers task n, which keeps the data of a recurring task in one core's cache.
class ThreadPool final : public TaskRunner {
 public:
  // `thread_count` is 1 to kMaxThreadCount.
  ThreadPool(std::size_t thread_count, const std::string& name, ThreadPriority priority = ThreadPriority::latency);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool() override;

  [[nodiscard]] std::size_t get_thread_count() const override { return workers_.size() + 1; }
  void run_tasks(std::size_t task_count, const std::function<void(std::size_t)>& run_task) override;

 private:
  void run_worker();
  void run_unclaimed_tasks(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;                                                  // Guards the members below.
  std::array<std::condition_variable, kMaxThreadCount> tasks_added_;  // By thread index.
  std::condition_variable tasks_finished_;
  const std::function<void(std::size_t)>* run_task_ = nullptr;
  std::vector<std::size_t> unclaimed_tasks_;  // Descending.
  std::atomic<std::size_t> unfinished_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> workers_;
};

}  // namespace furrow
