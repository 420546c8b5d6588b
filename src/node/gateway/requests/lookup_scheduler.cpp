#include "gateway/requests/lookup_scheduler.h"

namespace furrow::gateway {

void LookupScheduler::start_lookups(const SharedClient& client, std::vector<DecidedRequest> requests) {
  const auto without_height =
      std::ranges::partition(requests, [](const auto& request) { return request.height.has_value(); });
  start_job(client, environment_.queries, {requests.begin(), without_height.begin()});
  start_job(client, environment_.scans, {without_height.begin(), without_height.end()});
}

void LookupScheduler::start_job(const SharedClient& client, JobQueue& queue, std::vector<DecidedRequest> requests) {
  if (requests.empty()) return;
  const SharePointer& share = client->get_share();
  if (!environment_.can_queue_job(*share) ||
      !share->can_acquire(Resource::lookup_requests, requests.size(), environment_.options.max_tracked_requests)) {
    UnknownFrame frame;
    for (const DecidedRequest& request : requests) frame.request_ids.push_back(request.id);
    return client->send_frame(std::move(frame));
  }
  Reservation request_count{share, Resource::lookup_requests, requests.size()};
  auto lookup = std::make_shared<ResultLookup>(environment_.results, environment_.state->get_header(),
                                               environment_.get_genesis().max_request_lifetime_ms, std::move(requests),
                                               RequestIdHash{environment_.context.random_seed});
  continue_job(std::make_shared<Job>(Job{client, queue, std::move(request_count), std::move(lookup)}));
}

void LookupScheduler::continue_job(const std::shared_ptr<Job>& job) {
  job->queue.queue_job(
      job->client->get_share(),
      [job] {
        return [lookup = job->client->is_open() ? job->lookup : nullptr, format = job->client->get_format()] {
          std::vector<OutgoingFrame> frames;
          if (!lookup) return frames;
          for (ServerFrame& frame : lookup->read_next_blocks())
            frames.push_back(encode_frame(std::move(frame), format));
          return frames;
        };
      },
      [job](std::vector<OutgoingFrame> frames) {
        for (OutgoingFrame& frame : frames) job->client->send_shared_frame(frame);
        if (job->lookup->is_finished() || !job->client->is_open()) return;
        job->client->wait_until_drained([job] { continue_job(job); });
      });
}

}  // namespace furrow::gateway
