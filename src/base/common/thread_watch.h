#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "common/types.h"

namespace furrow {

// Lets the health checks see since when a thread has made no progress. Thread-safe.
class ThreadWatch {
 public:
  explicit ThreadWatch(std::string thread_name);
  ThreadWatch(const ThreadWatch&) = delete;
  ThreadWatch& operator=(const ThreadWatch&) = delete;
  ~ThreadWatch();

  // The thread counts as stuck from `now` until its next call of either function.
  void record_progress(MonotonicTime now) { progress_time_.store(now, std::memory_order_relaxed); }
  void record_idle() { record_progress(MonotonicTime::max()); }

  // The name of a thread of this process that is not idle, and has made no progress since `time`.
  [[nodiscard]] static std::optional<std::string> find_thread_stuck_since(MonotonicTime time);

 private:
  std::string thread_name_;
  std::atomic<MonotonicTime> progress_time_ = MonotonicTime::max();
};

}  // namespace furrow
