#pragma once

#include "gateway/transport/fair_queue.h"
#include "gateway/transport/worker_pool.h"

namespace furrow::gateway {

// Shares the time of a pool's threads among connections. For the I/O thread only.
class JobQueue {
 public:
  JobQueue(JobRunner runner, SharePointer listener_share, QueueId id)
      : runner_{runner}, queue_{std::move(listener_share), id} {}

  // When it is the turn of `share`, calls make_work() on the I/O thread, the function that it returns on a worker, and
  // finish(result) on the I/O thread. The worker's function must not own a client or a share. The job holds
  // `reservation` until it starts.
  template <typename MakeWork, typename Finish>
  void queue_job(const SharePointer& share, Reservation reservation, MakeWork make_work, Finish finish) {
    auto start = [this, share, make_work = std::move(make_work), finish = std::move(finish)]() mutable {
      runner_.run_job(
          [work = make_work()]() mutable {
            const auto start_time = std::chrono::steady_clock::now();
            auto result = work();
            return std::pair{std::move(result), std::chrono::steady_clock::now() - start_time};
          },
          [this, share, finish = std::move(finish)](auto timed_result) mutable {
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
  void queue_job(const SharePointer& share, MakeWork make_work, Finish finish) {
    queue_job(share, {share, Resource::queued_jobs, 1}, std::move(make_work), std::move(finish));
  }

 private:
  struct Job {
    Reservation reservation;
    std::function<void()> start;
  };

  void start_jobs() {
    while (!queue_.is_empty() && runner_.has_idle_worker()) queue_.pop_item().second.start();
  }

  JobRunner runner_;
  FairQueue<Job> queue_;
};

}  // namespace furrow::gateway
