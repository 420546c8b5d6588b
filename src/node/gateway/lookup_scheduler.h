#pragma once

#include "gateway/client.h"
#include "gateway/environment.h"
#include "gateway/result_lookup.h"

namespace furrow::gateway {

// Runs lookups on the workers, one ReadBudget at a time, and sends their frames. For the I/O thread only.
class LookupScheduler {
 public:
  explicit LookupScheduler(Environment& environment) : environment_{environment} {}

  // The requests for which the queue has no capacity are reported as `unknown`.
  void start_lookups(const SharedClient& client, std::vector<DecidedRequest> requests);

 private:
  struct Job {
    SharedClient client;
    JobRunner& runner;
    std::size_t request_count = 0;
    std::shared_ptr<ResultLookup> lookup;
  };

  void start_job(const SharedClient& client, JobRunner& runner, std::vector<DecidedRequest> requests);
  void continue_job(Job job);

  Environment& environment_;
  std::size_t request_count_ = 0;
};

}  // namespace furrow::gateway
