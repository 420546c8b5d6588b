#pragma once

#include "gateway/environment.h"
#include "gateway/requests/result_lookup.h"
#include "gateway/transport/client.h"

namespace furrow::gateway {

// Runs lookups on the workers, one ReadBudget at a time, and sends their frames. For the I/O thread only.
class LookupScheduler {
 public:
  explicit LookupScheduler(Environment& environment) : environment_{environment} {}

  // The requests that exceed the client's share of the queue are reported as `unknown`.
  void start_lookups(const SharedClient& client, std::vector<DecidedRequest> requests);

 private:
  struct Job {
    SharedClient client;
    JobQueue& queue;
    Reservation request_count;
    std::shared_ptr<ResultLookup> lookup;
  };

  void start_job(const SharedClient& client, JobQueue& queue, std::vector<DecidedRequest> requests);
  static void continue_job(const std::shared_ptr<Job>& job);

  Environment& environment_;
};

}  // namespace furrow::gateway
