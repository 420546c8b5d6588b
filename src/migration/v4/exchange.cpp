#include "v4/exchange.h"

#include "common/assert.h"
#include "v4/prefetcher.h"
#include "v4/rules.h"

namespace furrow::frozen::exchange {

Exchange::Exchange(const ExchangeConfig& config, state::Store& store, std::uint64_t hash_seed)
    : state_{std::make_shared<State>(config, store, SeededHasher{hash_seed})} {}

void Exchange::begin_block(Height height, UnixTimeMs time_ms, std::vector<Event>& events, const BlockOptions& options) {
  state_->block_options = options;
  state_->work_budget.begin_block(state_->config.limits, !options.is_version3);
  BlockContext block{*state_, events};
  Globals& globals = block.globals;
  FURROW_ASSERT(height > globals.height, "height={} follows height={}", height.value, globals.height.value);
  const bool is_first_block = globals.height.value == 0;
  if (is_first_block) state_->markets.start_funding_interval(time_ms);
  globals.previous_time_ms = is_first_block ? time_ms : std::min(time_ms, globals.time_ms);
  globals.previous_block_order_id = globals.last_order_id;
  globals.is_request_log_congested = options.is_request_log_congested ? 1 : 0;
  globals.height = height;
  globals.time_ms = time_ms;
  globals.block_step = BlockStep::timed_cancels;
  get_indexes().defer_changes();
  run_timed_cancels(block);
}

void Exchange::execute_requests(std::span<const ResolvedRequest> requests, std::vector<Event>& events,
                                std::vector<std::uint32_t>& event_end_offsets, std::size_t max_event_count) {
  BlockContext block{*state_, events};
  DeferredIndexes& indexes = get_indexes();
  while (!requests.empty() && events.size() < max_event_count) {
    const std::size_t request_count = prefetch_requests(*state_, requests);
    for (const ResolvedRequest& request : requests.first(request_count)) {
      indexes.select_lookups(indexes.get_lookups(request));
      if (events.size() < max_event_count) execute_request(block, *request.body, request.account);
      event_end_offsets.push_back(static_cast<std::uint32_t>(events.size()));
    }
    requests = requests.subspan(request_count);
  }
  indexes.select_lookups({});
  event_end_offsets.insert(event_end_offsets.end(), requests.size(), static_cast<std::uint32_t>(events.size()));
}

void Exchange::apply_oracle_prices(std::vector<Event>& events) {
  Globals& globals = state_->globals.mutate(0);
  if (globals.block_step >= BlockStep::oracle_prices) return;
  globals.block_step = BlockStep::oracle_prices;
  state_->markets.update_oracle_prices(globals.time_ms, events);
}

void Exchange::apply_liquidations(std::vector<Event>& events) {
  apply_oracle_prices(events);
  BlockContext block{*state_, events};
  if (block.globals.block_step >= BlockStep::liquidations) return;
  block.globals.block_step = BlockStep::liquidations;
  run_liquidations(block);
  state_->markets.report_status_changes(block.globals.previous_time_ms, events);
}

void Exchange::end_block(std::vector<Event>& events) {
  apply_liquidations(events);
  get_indexes().finish_changes();
  const BlockContext block{*state_, events};
  state_->markets.sample_markets(std::bind_front(find_impact_price, std::cref(block)), block.globals.previous_time_ms,
                                 block.globals.time_ms);
}

WorkCounts Exchange::get_work_counts() const { return state_->work; }

DeferredIndexes& Exchange::get_indexes() { return state_->orders.get_indexes(); }

PrefetchBatch<std::optional<AccountId>> Exchange::find_accounts(
    const PrefetchBatch<const PublicKey*>& owner_keys) const {
  return state_->accounts.find_by_owner_keys(owner_keys);
}

bool Exchange::is_trade_key(AccountId account, const PublicKey& signer) const {
  return state_->accounts.has_trade_key(kNewestLayer, account, signer);
}

bool Exchange::replaces_taking_order(AccountId account, const RequestBody& request) const {
  return std::ranges::any_of(request.actions, [&](const Action& action) {
    const auto* replacement = std::get_if<ReplaceOrder>(&action);
    if (replacement == nullptr) return false;
    const Slot slot = state_->orders.get_indexes().find_initial_order({account, replacement->client_order_id});
    return slot != kNoSlot && state_->orders.get_order(kNewestLayer, slot).is_post_only == 0;
  });
}

std::vector<std::function<void()>> Exchange::list_rebuild_tasks() {
  std::vector<std::function<void()>> tasks = state_->orders.list_rebuild_tasks();
  tasks.emplace_back([this] { state_->accounts.rebuild_indexes(); });
  tasks.emplace_back([this] { state_->positions.rebuild_indexes(); });
  tasks.emplace_back([this] { state_->deposit_ids.rebuild_index(); });
  tasks.emplace_back([this] { state_->cancel_barriers.rebuild_indexes(); });
  tasks.emplace_back([this] { state_->market_cancels.rebuild_index(); });
  tasks.emplace_back([this] { state_->cancel_scans.rebuild_index(); });
  return tasks;
}

std::shared_ptr<const ExchangeReader> Exchange::create_reader(state::View view) const {
  return make_reader(state_, std::move(view));
}

}  // namespace furrow::frozen::exchange
