#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <string>
#include <thread>
#include <vector>

#include "common/thread.h"

namespace furrow::gateway {

// Named threads that run posted functions and sleep when there are none.
class WorkerPool {
 public:
  WorkerPool(std::string name, std::size_t thread_count, ThreadPriority priority);
  ~WorkerPool() { stop_threads(); }

  void start_threads();
  // Joins the threads. Queued functions never run.
  void stop_threads();

  [[nodiscard]] boost::asio::io_context& get_context() { return context_; }
  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }

  template <typename Function>
  void post_function(Function function) {
    boost::asio::post(context_, std::move(function));
  }

 private:
  std::string name_;
  std::size_t thread_count_;
  ThreadPriority priority_;
  boost::asio::io_context context_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard_{context_.get_executor()};
  std::vector<std::jthread> threads_;
};

// Runs jobs on a pool and hands their results back to the I/O thread, which alone may call it.
class JobRunner {
 public:
  JobRunner(WorkerPool& io_thread, WorkerPool& workers) : io_thread_{io_thread}, workers_{workers} {}

  // Calls `work()` on a worker, then `finish(result)` on the I/O thread, which also destroys `finish`.
  template <typename Work, typename Finish>
  void run_job(Work work, Finish finish) {
    ++job_count_;
    workers_.post_function(
        [this, work = std::move(work), finish = std::make_unique<Finish>(std::move(finish))]() mutable {
          io_thread_.post_function([this, result = work(), finish = std::move(finish)]() mutable {
            --job_count_;
            (*finish)(std::move(result));
          });
        });
  }

  // The number of jobs that are queued or running.
  [[nodiscard]] std::size_t get_job_count() const { return job_count_; }
  [[nodiscard]] std::size_t get_thread_count() const { return workers_.get_thread_count(); }
  [[nodiscard]] bool has_idle_worker() const { return job_count_ < workers_.get_thread_count(); }

 private:
  WorkerPool& io_thread_;
  WorkerPool& workers_;
  std::size_t job_count_ = 0;
};

}  // namespace furrow::gateway
