#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace furrow::state {

// Runs the tasks that prepare huge pages. They affect speed only, so nobody waits for one.
//
// Zeroing a huge page can take longer than a block in a virtual machine, and a collapse waits for every core of the
// machine. The thread starts with the first task, so a small state has none.
class BackgroundWorker {
 public:
  // Further tasks are dropped. Growing by this many huge pages takes the writer several seconds.
  static constexpr std::size_t kMaxQueuedTaskCount = 1'024;

  // Any thread. The destructor waits for the running task, and drops the others.
  void submit_task(std::function<void()> task);

 private:
  void run_tasks(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any task_submitted_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace furrow::state
