#include "gateway/lookup_scheduler.h"

namespace furrow::gateway {

void LookupScheduler::start_lookups(const SharedClient& client, std::vector<DecidedRequest> requests) {
  const auto without_height =
      std::ranges::partition(requests, [](const auto& request) { return request.height.has_value(); });
  start_job(client, environment_.queries, {requests.begin(), without_height.begin()});
  start_job(client, environment_.scans, {without_height.begin(), without_height.end()});
}

void LookupScheduler::start_job(const SharedClient& client, JobRunner& runner, std::vector<DecidedRequest> requests) {
  if (requests.empty()) return;
  if (environment_.is_queue_full(runner) || request_count_ >= environment_.options.max_tracked_requests) {
    UnknownFrame frame;
    for (const DecidedRequest& request : requests) frame.request_ids.push_back(request.id);
    return client->send_frame(std::move(frame));
  }
  request_count_ += requests.size();
  const std::uint32_t lifetime_ms = environment_.get_genesis().max_request_lifetime_ms;
  continue_job({client, runner, requests.size(),
                std::make_shared<ResultLookup>(environment_.results, lifetime_ms, std::move(requests))});
}

void LookupScheduler::continue_job(Job job) {
  job.runner.run_job(
      [lookup = job.lookup, format = job.client->get_format()] {
        std::vector<OutgoingFrame> frames;
        for (ServerFrame& frame : lookup->read_next_blocks()) frames.push_back(encode_frame(std::move(frame), format));
        return frames;
      },
      [this, job](std::vector<OutgoingFrame> frames) {
        for (OutgoingFrame& frame : frames) job.client->send_shared_frame(frame);
        if (!job.lookup->is_finished() && job.client->is_open()) return continue_job(job);
        request_count_ -= job.request_count;
      });
}

}  // namespace furrow::gateway
