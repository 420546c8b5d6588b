#include "execution/block_executor.h"

#include "common/assert.h"

namespace furrow::execution {
namespace {

// A proof carries its whole page, so thousands of liquidations or expiries must not share one receipt.
constexpr std::size_t kMaxSystemReceiptEventCount = 16;
// A request executes only while the block's requests have fewer events than this times Genesis::max_block_actions.
constexpr std::size_t kEventsPerBlockAction = 4;
// The publisher is woken for this many windows, and before the last one.
constexpr std::size_t kWindowsPerWakeup = 4;
// A reused body keeps at most this much unused capacity, in actions.
constexpr std::size_t kMaxSpareActionCount = 16;
// A window keeps a buffer of at most this many events. The end of a block can need far more.
constexpr std::size_t kMaxRetainedEventCount = 8'192;
// In requests.
constexpr std::size_t kPrefetchDistance = 16;

}  // namespace

BlockExecutor::BlockExecutor(const Genesis& genesis, exchange::Exchange& exchange, ReplayFilter& filter,
                             std::uint64_t hash_seed, Options options)
    : exchange_{exchange},
      filter_{filter},
      options_{std::move(options)},
      order_{exchange, filter, exchange::SeededHasher{hash_seed, options_.derived_state.hash_bit_count}},
      max_request_event_count_{kEventsPerBlockAction * genesis.max_block_actions},
      session_lifetime_ms_{genesis.max_request_lifetime_ms},
      admitter_{"admitter", options_.executor_runner->get_thread_count() > 2,
                [this](std::size_t number) { decode_window(*pipeline_input_, get_window(number)); }},
      publisher_{"publisher", options_.executor_runner->get_thread_count() > 1,
                 [this](std::size_t number) { record_window(get_window(number)); }} {}

void BlockExecutor::begin_block(const BlockContent& block) {
  FURROW_ASSERT(!is_ordered_, "the block before height {} is still open", block.height);
  phase_ = Phase::system;
  remaining_event_count_ = max_request_event_count_;
  filter_.begin_block(block.height, block.time_ms);
  Window& window = get_window(0);
  exchange_.begin_block(block.height, block.time_ms, window.events,
                        {.is_request_log_congested = filter_.is_congested(),
                         .session_lifetime_ms = session_lifetime_ms_,
                         .rules_version = block.rules_version});
  if (block.epoch_end) {
    if (const auto* update = find_exchange_update(block.epoch_end->signed_change.change))
      exchange_.schedule_update(*update);
  }
  add_system_receipts(window);
  record_window(window);
}

bool BlockExecutor::execute_step(const BlockInput& input, std::size_t action_limit) {
  if (!is_ordered_) order_requests(input);
  for (std::size_t action_count = 0; action_count < action_limit;) {
    if (finished_request_count_ == requests_.size()) return true;
    action_count += pipeline_input_ ? run_window_in_pipeline() : run_window_inline(input);
  }
  return false;
}

ResultPages BlockExecutor::end_block() {
  FURROW_ASSERT(is_ordered_ && finished_request_count_ == requests_.size(), "{} of {} requests have executed",
                finished_request_count_, requests_.size());
  wait_for_publisher();
  stop_pipeline();
  is_ordered_ = false;
  Window& window = get_window(0);
  enter_phase(window, Phase::taking);
  exchange_.end_block(window.events);
  add_system_receipts(window);
  record_window(window);
  return results_.take_pages();
}

void BlockExecutor::discard_block() {
  stop_pipeline();
  is_ordered_ = false;
  windows_ = {};
  results_.clear_pages();
}

void BlockExecutor::order_requests(const BlockInput& input) {
  std::size_t request_count = 0;
  for (const auto& check : input.checks) request_count += check->requests.size();
  exchange_.replay_margin_errors(input.accept_margin_error);
  TaskRunner serial_runner;
  order_.order_requests(input, input.is_parallel ? *options_.executor_runner : serial_runner, requests_);
  if (input.is_parallel) pipeline_input_ = input;
  is_ordered_ = true;
  taken_request_count_ = 0;
  finished_request_count_ = 0;
  copy_states_.assign(request_count + 1, CopyState::not_executed);
}

void BlockExecutor::take_requests(Window& window) {
  const std::size_t begin = taken_request_count_;
  window.action_count = 0;
  while (window.action_count < options_.actions_per_window && taken_request_count_ < requests_.size()) {
    window.action_count += requests_[taken_request_count_++].action_count;
  }
  window.requests = std::span{requests_}.subspan(begin, taken_request_count_ - begin);
}

// This method and the next return the window's number of actions.
std::size_t BlockExecutor::run_window_inline(const BlockInput& input) {
  Window& window = get_window(0);
  take_requests(window);
  decode_window(input, window);
  execute_window(window);
  record_window(window);
  return window.action_count;
}

std::size_t BlockExecutor::run_window_in_pipeline() {
  const std::size_t number = publisher_.get_submitted_count();
  if (admitter_.get_submitted_count() <= number + (kWindowCount / 4)) submit_windows();
  admitter_.wait_for_items(number + 1);
  Window& window = get_window(number);
  execute_window(window);
  publisher_.submit_item();
  // end_block() records the last window itself, sooner than a sleeping thread could.
  const std::size_t remaining_count = admitter_.get_submitted_count() - (number + 1);
  if (remaining_count == 1 || publisher_.get_finished_count() + kWindowsPerWakeup <= number + 1)
    publisher_.wake_thread();
  return window.action_count;
}

// The admitter gets half of the ring of windows, and the publisher can lag by the other half.
void BlockExecutor::submit_windows() {
  if (taken_request_count_ == requests_.size()) return;
  const std::size_t end_number = publisher_.get_submitted_count() + (kWindowCount / 2);
  if (end_number > kWindowCount) publisher_.wait_for_items(end_number - kWindowCount);
  while (admitter_.get_submitted_count() < end_number && taken_request_count_ < requests_.size()) {
    take_requests(get_window(admitter_.get_submitted_count()));
    admitter_.submit_item();
  }
  admitter_.wake_thread();
}

void BlockExecutor::stop_pipeline() {
  admitter_.clear_items();
  publisher_.clear_items();
  pipeline_input_.reset();
}

[[gnu::flatten]] void BlockExecutor::decode_window(const BlockInput& input, Window& window) {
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
  finished_request_count_ += window.requests.size();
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
  if (pipeline_input_) prefetch_requests(window, begin, end);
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
  for (const OrderedRequest& request : window.requests) filter_.prefetch_request(request.checked->id);
  std::size_t prefetched_event_count = 0;
  std::size_t event_offset = 0;
  for (const auto& [request, event_end_offset] : window.receipts) {
    while (prefetched_event_count < std::min(event_end_offset + kPrefetchDistance, window.events.size())) {
      state::prefetch_bytes<state::kCacheLineSize + 1>(&window.events[prefetched_event_count++]);
    }
    std::optional<RequestId> request_id;
    if (request != nullptr) {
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
  if (window.events.capacity() > kMaxRetainedEventCount) window.events.shrink_to_fit();
  window.receipts.clear();
}

}  // namespace furrow::execution
