#include "execution/block_executor.h"

#include "common/assert.h"

namespace furrow::execution {
namespace {

// A proof carries its whole page, so thousands of liquidations or expiries must not share one receipt.
constexpr std::size_t kMaxSystemReceiptEventCount = 16;
// A request executes only while the block's requests have fewer events than this times Genesis::max_block_actions.
constexpr std::size_t kEventsPerBlockAction = 4;
// The largest windows of a pipeline have this times Options::actions_per_window actions.
constexpr std::size_t kMaxWindowGrowth = 8;
// A reused body keeps at most this much unused capacity, in actions.
constexpr std::size_t kMaxSpareActionCount = 16;
// In requests.
constexpr std::size_t kPrefetchDistance = 16;

}  // namespace

BlockExecutor::BlockExecutor(const Genesis& genesis, exchange::Exchange& exchange, ReplayFilter& filter,
                             std::uint64_t hash_seed, Options options)
    : exchange_{exchange},
      filter_{filter},
      options_{std::move(options)},
      order_{exchange, filter, hash_seed},
      index_pipeline_{exchange.get_indexes()},
      max_request_event_count_{kEventsPerBlockAction * genesis.max_block_actions},
      barrier_lifetime_ms_{genesis.max_request_lifetime_ms + (2ULL * genesis.max_clock_skew_ms)} {}

void BlockExecutor::begin_block(const BlockContent& block) {
  FURROW_ASSERT(!is_ordered_, "the block before height {} is still open", block.height);
  phase_ = Phase::system;
  remaining_event_count_ = max_request_event_count_;
  filter_.begin_block(block.height, block.time_ms);
  Window& window = get_window(0);
  exchange_.begin_block(block.height, block.time_ms, window.events,
                        {.is_request_log_congested = filter_.is_congested(),
                         .is_version3 = block.rules_version <= kStateLayoutRulesVersion,
                         .barrier_lifetime_ms = barrier_lifetime_ms_});
  add_system_receipts(window);
  record_window(window);
}

bool BlockExecutor::execute_step(const BlockInput& input, std::size_t action_limit) {
  if (!is_ordered_) order_requests(input);
  for (std::size_t action_count = 0; action_count < action_limit;) {
    Window& window = get_window(0);
    action_count += take_requests(window);
    if (std::ranges::all_of(windows_, [](const Window& other) { return other.requests.empty(); })) return true;
    if (is_parallel_) {
      run_pipeline_step(input);
    } else {
      decode_window(input, window);
      execute_window(window);
      record_window(window);
    }
  }
  return false;
}

ResultPages BlockExecutor::end_block() {
  FURROW_ASSERT(is_ordered_ && taken_request_count_ == requests_.size(), "{} of {} requests have executed",
                taken_request_count_, requests_.size());
  is_ordered_ = false;
  Window& window = get_window(0);
  enter_phase(window, Phase::taking);
  exchange_.end_block(window.events);
  add_system_receipts(window);
  record_window(window);
  return results_.take_pages();
}

void BlockExecutor::discard_block() {
  is_ordered_ = false;
  windows_ = {};
  results_.clear_pages();
}

void BlockExecutor::order_requests(const BlockInput& input) {
  action_count_ = 0;
  std::size_t request_count = 0;
  for (const auto& check : input.checks) {
    action_count_ += check->action_count;
    request_count += check->requests.size();
  }
  TaskRunner serial_runner;
  is_parallel_ = input.is_parallel;
  order_.order_requests(input, is_parallel_ ? *options_.executor_runner : serial_runner, requests_);
  if (is_parallel_) index_pipeline_.clear_lookups();
  is_ordered_ = true;
  taken_request_count_ = 0;
  taken_action_count_ = 0;
  copy_states_.assign(request_count + 1, CopyState::not_executed);
}

// Returns the window's number of actions. A pipeline's first and last windows are small, because the rules wait for
// their other stages.
std::size_t BlockExecutor::take_requests(Window& window) {
  const std::size_t min_count = options_.actions_per_window;
  const std::size_t target_count = std::clamp(std::min(taken_action_count_, (action_count_ - taken_action_count_) / 3),
                                              min_count, is_parallel_ ? kMaxWindowGrowth * min_count : min_count);
  const std::size_t begin = taken_request_count_;
  std::size_t action_count = 0;
  while (action_count < target_count && taken_request_count_ < requests_.size()) {
    action_count += requests_[taken_request_count_++].action_count;
  }
  window.requests = std::span{requests_}.subspan(begin, taken_request_count_ - begin);
  taken_action_count_ += action_count;
  return action_count;
}

void BlockExecutor::run_pipeline_step(const BlockInput& input) {
  index_pipeline_.begin_step(get_window(1).resolved_requests);
  const auto execute = [&] { execute_window(get_window(2)); };
  const auto look_up = [&] {
    prefetch_requests(get_window(1), 0, get_window(1).requests.size());
    index_pipeline_.update_client_ids();
  };
  const auto decode = [&] {
    index_pipeline_.update_order_ids();
    decode_window(input, get_window(0));
  };
  const auto record = [&] { record_window(get_window(3)); };
  options_.executor_runner->run_functions(execute, look_up, decode, record);
  ++step_count_;
}

void BlockExecutor::decode_window(const BlockInput& input, Window& window) {
  const std::span<const OrderedRequest> requests = window.requests;
  if (window.bodies.size() < requests.size()) window.bodies.resize(requests.size());
  for (std::size_t index = 0, prefetched_count = 0; index < requests.size(); ++index) {
    for (; prefetched_count < std::min(index + kPrefetchDistance, requests.size()); ++prefetched_count) {
      state::prefetch_bytes<2 * state::kCacheLineSize>(requests[prefetched_count].get_bytes(input).data());
      const std::size_t later_index = std::min(prefetched_count + kPrefetchDistance, requests.size() - 1);
      state::prefetch_bytes_exclusively<sizeof(exchange::RequestBody)>(&window.bodies[later_index]);
      for (const exchange::Action& action : window.bodies[prefetched_count].actions) {
        state::prefetch_bytes_exclusively<2 * state::kCacheLineSize>(&action);
      }
    }
    exchange::RequestBody& body = window.bodies[index];
    requests[index].decode_body(input, body);
    if (body.actions.capacity() > (2 * body.actions.size()) + kMaxSpareActionCount) body.actions.shrink_to_fit();
    window.resolved_requests.push_back({&body, requests[index].account});
  }
}

// Another core has decoded the requests.
void BlockExecutor::prefetch_requests(const Window& window, std::size_t begin, std::size_t end) {
  for (std::size_t index = begin; index < end; ++index) {
    state::prefetch_bytes<1>(&window.resolved_requests[index]);
    state::prefetch_bytes<sizeof(exchange::RequestBody)>(&window.bodies[index]);
  }
  for (std::size_t index = begin; index < end; ++index) {
    for (const exchange::Action& action : window.bodies[index].actions) state::prefetch_array_element<true>(action);
  }
}

void BlockExecutor::execute_window(Window& window) {
  for (std::size_t begin = 0; begin < window.requests.size();) {
    enter_phase(window, window.requests[begin].phase);
    const std::size_t end = find_run_end(window, begin);
    if (end != begin) execute_run(window, begin, end);
    begin = std::max(end, begin + 1);
  }
}

// A run is the requests of one call to the exchange. It is one prefetch batch within one phase, and ends before a
// second copy of a request, because only the exchange's result tells whether the first copy executes. It is empty if
// the request at `begin` is a copy of an executed one.
std::size_t BlockExecutor::find_run_end(const Window& window, std::size_t begin) {
  std::size_t end = begin;
  std::size_t action_count = 0;
  for (; end < window.requests.size() && window.requests[end].phase == phase_; ++end) {
    if (action_count >= exchange::kPrefetchActionCount) break;
    action_count += window.requests[end].action_count;
    const std::uint32_t group = window.requests[end].copy_group;
    if (group == OrderedRequest::kNoCopyGroup) continue;
    if (copy_states_[group] != CopyState::not_executed) break;
    copy_states_[group] = CopyState::in_run;
  }
  return end;
}

// A request without events was skipped by the exchange. It leaves neither a receipt nor an entry in the request log.
void BlockExecutor::execute_run(Window& window, std::size_t begin, std::size_t end) {
  if (is_parallel_) prefetch_requests(window, begin, end);
  std::size_t event_offset = window.events.size();
  event_end_offsets_.clear();
  exchange_.execute_requests(std::span{window.resolved_requests}.subspan(begin, end - begin), window.events,
                             event_end_offsets_, event_offset + remaining_event_count_);
  remaining_event_count_ -= std::min(remaining_event_count_, window.events.size() - event_offset);
  for (std::size_t index = begin; index < end; ++index) {
    OrderedRequest& request = window.requests[index];
    const bool has_executed = event_end_offsets_[index - begin] != event_offset;
    event_offset = event_end_offsets_[index - begin];
    copy_states_[request.copy_group] = has_executed ? CopyState::executed : CopyState::not_executed;
    if (has_executed) window.receipts.push_back({&request, event_offset});
  }
}

// Runs the exchange's own steps that lie before `phase`.
void BlockExecutor::enter_phase(Window& window, Phase phase) {
  if (phase_ == Phase::system && phase != Phase::system) exchange_.apply_oracle_prices(window.events);
  add_system_receipts(window);
  if (phase_ != Phase::taking && phase == Phase::taking) exchange_.apply_liquidations(window.events);
  add_system_receipts(window);
  phase_ = phase;
}

// For the events that have no receipt yet.
void BlockExecutor::add_system_receipts(Window& window) {
  std::size_t offset = window.receipts.empty() ? 0 : window.receipts.back().event_end_offset;
  while (offset < window.events.size()) {
    offset = std::min(offset + kMaxSystemReceiptEventCount, window.events.size());
    window.receipts.push_back({nullptr, offset});
  }
}

void BlockExecutor::record_window(Window& window) {
  for (const OrderedRequest& request : window.requests) state::prefetch_array_element<true>(request.checked->id);
  std::size_t prefetched_count = 0;
  std::size_t prefetched_event_count = 0;
  std::size_t event_offset = 0;
  for (const auto& [request, event_end_offset] : window.receipts) {
    while (prefetched_event_count < std::min(event_end_offset + kPrefetchDistance, window.events.size())) {
      state::prefetch_bytes<sizeof(exchange::Event)>(&window.events[prefetched_event_count++]);
    }
    std::optional<RequestId> request_id;
    if (request != nullptr) {
      const auto index = static_cast<std::size_t>(request - window.requests.data());
      while (prefetched_count < std::min(index + kPrefetchDistance, window.requests.size())) {
        filter_.prefetch_request(window.requests[prefetched_count++].checked->id);
      }
      request_id = request->checked->id;
      request->has_executed = true;
      filter_.record_request(*request_id);
    }
    results_.add_receipt(request_id, std::span{window.events}.subspan(event_offset, event_end_offset - event_offset));
    event_offset = event_end_offset;
  }
  window.requests = {};
  window.resolved_requests.clear();
  window.events.clear();
  window.receipts.clear();
}

}  // namespace furrow::execution
