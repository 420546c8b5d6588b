#pragma once

#include "gateway/transport/fair_queue.h"
#include "gateway/transport/worker_pool.h"

namespace furrow::gateway {

// A worker is given one large job at a time, or several small ones, so that it does not sleep between those. No job
// therefore waits behind a large one after its turn has come.
enum class JobSize : std::uint8_t { small = 1, large = 16 };

// Shares the time of a pool's threads among connections. For the I/O thread only.
class JobQueue {
 public:
  JobQueue(JobRunner runner, SharePointer listener_share, QueueId id)
      : runner_{runner}, queue_{std::move(listener_share), id} {}

  // When it is the turn of `share`, calls make_work() on the I/O thread, the function that it returns on a worker, and
  // finish(result) on the I/O thread. The worker's function must not own a client or a share. The job holds
  // `reservation` until it starts. If make_work() returns an empty std::function, the job ends there.
  template <typename MakeWork, typename Finish>
  void queue_job(const SharePointer& share, Reservation reservation, MakeWork make_work, Finish finish,
                 JobSize size = JobSize::large) {
    auto start = [this, share, size, make_work = std::move(make_work), finish = std::move(finish)]() mutable {
      started_size_ += static_cast<std::size_t>(size);
      auto work = make_work();
      if (is_empty_function(work)) {
        started_size_ -= static_cast<std::size_t>(size);
        return;
      }
      runner_.run_job(
          [work = std::move(work)]() mutable {
            const auto start_time = std::chrono::steady_clock::now();
            auto result = work();
            return std::pair{std::move(result), std::chrono::steady_clock::now() - start_time};
          },
          [this, share, size, finish = std::move(finish)](auto timed_result) mutable {
            started_size_ -= static_cast<std::size_t>(size);
            queue_.charge_cost(*share, timed_result.second.count());
            finish(std::move(timed_result.first));
            start_jobs();
          });
    };
    queue_.push_item(share, {std::move(reservation), std::move(start)});
    start_jobs();
  }

  // The job counts as Resource::queued_jobs.
  template <typename MakeWork, typename Finish>
  void queue_job(const SharePointer& share, MakeWork make_work, Finish finish, JobSize size = JobSize::large) {
    queue_job(share, {share, Resource::queued_jobs, 1}, std::move(make_work), std::move(finish), size);
  }

  // No job starts between the two calls, which can nest.
  void pause_jobs() { ++pause_count_; }
  void resume_jobs() {
    --pause_count_;
    start_jobs();
  }

 private:
  struct Job {
    Reservation reservation;
    std::function<void()> start;
  };

  static bool is_empty_function(const auto& /*work*/) { return false; }
  template <typename Result>
  static bool is_empty_function(const std::function<Result()>& work) {
    return !work;
  }

  void start_jobs() {
    const std::size_t max_size = runner_.get_thread_count() * static_cast<std::size_t>(JobSize::large);
    while (pause_count_ == 0 && !queue_.is_empty() && started_size_ < max_size) queue_.pop_item().second.start();
  }

  JobRunner runner_;
  FairQueue<Job> queue_;
  std::size_t started_size_ = 0;  // Of the jobs that have not finished.
  std::size_t pause_count_ = 0;
};

}  // namespace furrow::gateway
