#pragma once

#include <cstddef>
#include <functional>

namespace furrow {

// Fork-join parallelism for a component whose results do not depend on the order of its tasks. This base class runs
// them in index order on the calling thread, as the simulator requires; ThreadPool runs them concurrently.
//
// One thread at a time uses a runner, and a task does not use the runner that runs it.
class TaskRunner {
 public:
  static constexpr std::size_t kMaxThreadCount = 8;

  virtual ~TaskRunner() = default;

  // Includes the calling thread.
  [[nodiscard]] virtual std::size_t get_thread_count() const { return 1; }

  // Calls run_task(index) once for each index below `task_count`, and returns when all calls have. Task 0 runs on the
  // calling thread.
  virtual void run_tasks(std::size_t task_count, const std::function<void(std::size_t)>& run_task) {
    for (std::size_t index = 0; index < task_count; ++index) run_task(index);
  }

  // Below kMaxThreadCount, and distinct for the concurrent tasks of one runner. It selects per-thread buffers.
  [[nodiscard]] static std::size_t get_thread_index() { return thread_index; }

 protected:
  static inline thread_local constinit std::size_t thread_index = 0;
};

}  // namespace furrow
