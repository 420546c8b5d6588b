// The methods of BlockExecutor that drive an exchange::ShardedWindow.

#include "execution/block_executor.h"

namespace furrow::execution {

// Returns the window's number of actions. It ends at a phase boundary, and before a request that may be skipped.
std::size_t BlockExecutor::fill_sharded_window() {
  sharded_window_.clear_requests();
  std::size_t action_count = 0;
  for (const OrderedRequest& request : std::span{requests_}.subspan(taken_request_count_)) {
    if (request.phase != phase_ || !request.account || request.copy_group != OrderedRequest::kNoCopyGroup ||
        request.action_count == 0 || request.action_count > exchange::kMaxActionsPerRequest)
      break;
    sharded_window_.add_request(*request.account, request.action_count);
    action_count += request.action_count;
    if (action_count >= sharded_action_limit_) break;
  }
  return action_count;
}

std::size_t BlockExecutor::execute_sharded_window(const BlockInput& input) {
  const std::span<OrderedRequest> requests = std::span{requests_}.subspan(taken_request_count_);
  enter_phase(window_, requests.front().phase);
  record_window(window_);
  const std::size_t offered_count = fill_sharded_window();
  if (offered_count <= options_.min_sharded_action_count) {
    sequential_action_count_ = offered_count + 1;
    return 0;
  }
  const auto decode_requests = [&](std::span<const std::uint32_t> indexes, std::span<exchange::RequestBody> bodies) {
    for (const std::uint32_t index : indexes) state::prefetch_array_element<true>(requests[index]);
    for (const std::uint32_t index : indexes)
      state::prefetch_bytes<3 * state::kCacheLineSize>(requests[index].get_bytes(input).data());
    for (std::size_t position = 0; position < indexes.size(); ++position)
      requests[indexes[position]].decode_body(input, bodies[position]);
  };
  const std::size_t request_count =
      sharded_window_.match_requests(*options_.executor_runner, decode_requests, remaining_event_count_);
  if (request_count != 0) settle_sharded_window(requests.first(request_count));
  taken_request_count_ += request_count;

  const std::size_t action_count = sharded_window_.get_executed_action_count();
  const exchange::TruncationReason reason = sharded_window_.get_truncation_reason();
  options_.window_statistics->add_window(action_count, reason);
  // A truncation wastes the work on the rest of the window, so the next one is smaller or starts later.
  const bool is_truncated = reason != exchange::TruncationReason::none;
  const std::size_t min_count = options_.min_sharded_action_count;
  backoff_action_count_ = action_count < min_count ? std::min((2 * backoff_action_count_) + (min_count / 4),
                                                              options_.max_sharded_action_count)
                                                   : 0;
  if (is_truncated) sequential_action_count_ = backoff_action_count_ + 1;
  sharded_action_limit_ =
      std::min(is_truncated ? (sharded_action_limit_ / 2) + action_count + min_count + 1 : 2 * sharded_action_limit_,
               options_.max_sharded_action_count);
  return action_count;
}

// The request log has one writer, so each of the two stages logs half of the requests.
void BlockExecutor::settle_sharded_window(std::span<OrderedRequest> requests) {
  TaskRunner& runner = *options_.executor_runner;
  runner.run_tasks(exchange::ShardedWindow::kSettlementTaskCount + 1, [&](std::size_t task_index) {
    constexpr std::size_t kLogTask = exchange::kShardCount;
    if (task_index == kLogTask) return log_requests(requests.first(requests.size() / 2));
    sharded_window_.run_settlement_task(task_index < kLogTask ? task_index : task_index - 1);
  });
  std::atomic<std::size_t> event_count = 0;
  constexpr std::size_t kFirstEncodingTask = 2;
  runner.run_tasks(kFirstEncodingTask + kEncodingTaskCount, [&](std::size_t task_index) {
    if (task_index == 0) return sharded_window_.merge_shards();
    if (task_index == 1) return log_requests(requests.subspan(requests.size() / 2));
    const std::size_t part = task_index - kFirstEncodingTask;
    const std::size_t begin = part * requests.size() / kEncodingTaskCount;
    const std::size_t end = (part + 1) * requests.size() / kEncodingTaskCount;
    for (std::size_t index = begin; index < end; ++index)
      state::prefetch_array_element<true>(requests[index].checked->id);
    std::size_t part_event_count = 0;
    sharded_window_.visit_events(begin, end, [&](std::size_t index, std::span<const exchange::Event> events) {
      encoding_tasks_[part].receipts.add_receipt(requests[index].checked->id, events);
      part_event_count += events.size();
    });
    event_count += part_event_count;
  });
  remaining_event_count_ -= event_count;
  for (EncodingTask& task : encoding_tasks_) results_.add_receipts(task.receipts);
}

void BlockExecutor::log_requests(std::span<OrderedRequest> requests) {
  exchange::for_each_batch(requests, [&](std::span<OrderedRequest> batch) {
    for (const OrderedRequest& request : batch) state::prefetch_array_element<true>(request.checked->id);
    for (const OrderedRequest& request : batch) filter_.prefetch_request(request.checked->id);
    for (OrderedRequest& request : batch) {
      request.has_executed = true;
      filter_.record_request(request.checked->id);
    }
  });
}

}  // namespace furrow::execution
