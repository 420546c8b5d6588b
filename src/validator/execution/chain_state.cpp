#include "execution/chain_state.h"

#include "common/assert.h"
#include "execution/committed_view.h"

namespace furrow::execution {
namespace {

constexpr std::size_t kMaxRunRequestCount = 256;
constexpr std::size_t kRunTargetActionCount = 512;
// A proof carries its whole page, so thousands of liquidations or expiries must not share one receipt.
constexpr std::size_t kMaxSystemReceiptEventCount = 16;
// A request executes only while the block's requests have fewer events than this times Genesis::max_block_actions.
constexpr std::size_t kEventsPerBlockAction = 4;

std::uint16_t get_id_prefix(const BlockRequest& request) {
  return static_cast<std::uint16_t>(request.checked->id.get_prefix());
}

}  // namespace

ChainState::ChainState(const Genesis& genesis, std::unique_ptr<HashedStore> store, std::uint64_t hash_seed)
    : store_{std::move(store)},
      version_{store_->store, 1},
      filter_{store_->store, genesis.max_request_lifetime_ms, hash_seed},
      exchange_{genesis.exchange, store_->store, hash_seed},
      order_{exchange_, filter_, hash_seed},
      max_request_event_count_{kEventsPerBlockAction * genesis.max_block_actions},
      body_pool_(kMaxRunRequestCount) {}

void ChainState::rebuild_indexes() {
  filter_.rebuild_indexes();
  exchange_.rebuild_indexes();
}

void ChainState::import_state(const migration::ExportedState& state) {
  for (const auto& [request_id, height] : state.executed_requests) filter_.import_request(request_id, height);
  filter_.rebuild_indexes();
  exchange_.import_records(state.exchange);
  store_->commit_first_layer();
}

void ChainState::begin_block(const BlockContent& block) {
  FURROW_ASSERT(!schedule_, "the block before height {} is still open", block.height);
  store_->store.open_layer();
  if (version_.get(0).rules_version != kRulesVersion) version_.mutate(0).rules_version = kRulesVersion;
  remaining_event_count_ = max_request_event_count_;
  filter_.begin_block(block.height, block.time_ms);
  exchange_.begin_block(block.height, block.time_ms, events_);
  add_system_receipts();
}

bool ChainState::execute_step(const BlockInput& input, std::size_t action_limit) {
  if (!schedule_) schedule_ = Schedule{order_.order_requests(input)};
  for (std::size_t action_count = 0; action_count < action_limit;) {
    const bool is_finished = schedule_->next_index == schedule_->requests.size();
    enter_phase(is_finished ? Phase::taking : schedule_->requests[schedule_->next_index].phase);
    if (is_finished) return true;
    action_count += collect_run(input);
    decode_run(input);
    execute_run();
  }
  return false;
}

// Runs the exchange's own steps that lie before `phase`.
void ChainState::enter_phase(Phase phase) {
  if (schedule_->phase == Phase::system && phase != Phase::system) exchange_.apply_oracle_prices(events_);
  add_system_receipts();
  if (schedule_->phase != Phase::taking && phase == Phase::taking) exchange_.apply_liquidations(events_);
  add_system_receipts();
  schedule_->phase = phase;
}

// Takes the next run from the schedule, and prefetches what decode_run() reads. Returns its number of actions.
//
// A run lies within one phase. It also ends before a request whose id it may already hold, because only the exchange's
// result tells whether the first copy executes. Where runs end affects no result.
std::size_t ChainState::collect_run(const BlockInput& input) {
  const std::span remaining = std::span{schedule_->requests}.subspan(schedule_->next_index);
  std::size_t action_count = 0;
  for (BlockRequest& request : remaining) {
    if (run_.size() == kMaxRunRequestCount || action_count >= kRunTargetActionCount) break;
    if (request.phase != remaining.front().phase || run_id_prefixes_[get_id_prefix(request)]) break;
    run_id_prefixes_[get_id_prefix(request)] = true;
    action_count += request.checked->action_count;
    state::prefetch_bytes<1>(body_pool_[run_.size()].actions.data());
    state::prefetch_bytes<2 * state::kCacheLineSize>(request.get_bytes(input).data());
    filter_.prefetch_request(request.checked->id);
    run_.push_back(&request);
  }
  for (const BlockRequest* request : run_) run_id_prefixes_[get_id_prefix(*request)] = false;
  schedule_->next_index += run_.size();
  return action_count;
}

void ChainState::decode_run(const BlockInput& input) {
  std::erase_if(run_, [&](const BlockRequest* request) { return filter_.has_executed(request->checked->id); });
  for (const BlockRequest* request : run_) {
    exchange::RequestBody& body = body_pool_[run_bodies_.size()];
    request->decode_body(input, body);
    run_bodies_.push_back(&body);
  }
}

// A request without events was dropped by the exchange. It leaves neither a receipt nor an entry in the request log.
void ChainState::execute_run() {
  exchange_.execute_requests(run_bodies_, events_, event_end_offsets_, remaining_event_count_);
  remaining_event_count_ -= std::min(remaining_event_count_, events_.size());
  std::size_t begin = 0;
  for (std::size_t index = 0; index < run_.size(); begin = event_end_offsets_[index++]) {
    if (event_end_offsets_[index] == begin) continue;
    BlockRequest& request = *run_[index];
    request.has_executed = true;
    filter_.record_request(request.checked->id);
    results_.add_receipt(request.checked->id, std::span{events_}.subspan(begin, event_end_offsets_[index] - begin));
  }
  run_bodies_.clear();
  run_.clear();
  events_.clear();
  event_end_offsets_.clear();
}

void ChainState::add_system_receipts() {
  for (std::size_t begin = 0; begin < events_.size(); begin += kMaxSystemReceiptEventCount) {
    const std::size_t count = std::min(kMaxSystemReceiptEventCount, events_.size() - begin);
    results_.add_receipt(std::nullopt, std::span{events_}.subspan(begin, count));
  }
  events_.clear();
}

BlockOutput ChainState::end_block(const BlockInput& input) {
  FURROW_ASSERT(schedule_ && schedule_->next_index == schedule_->requests.size(),
                "the block at height {} has steps left", input.full_block.block->height);
  exchange_.end_block(events_);
  add_system_receipts();
  auto skipped_requests = list_skipped_requests(input, schedule_->requests);
  schedule_.reset();
  return {store_->seal_block_layer(results_.take_pages()), input.invalid_signature_indexes,
          std::move(skipped_requests)};
}

void ChainState::discard_block() {
  schedule_.reset();
  results_.clear_pages();
  filter_.discard_block();
  store_->store.discard_layer();
}

void ChainState::promote_block() {
  filter_.promote_block();
  store_->store.promote_layer();
}

SharedState ChainState::create_view(const ExecutionHeader& header, state::SnapshotManifest manifest) const {
  const state::View view = store_->store.create_view();
  return make_committed_state(header, std::move(manifest), view, exchange_.create_reader(view),
                              std::bind_front(&RequestFinder::find_request_height, filter_.get_finder()));
}

}  // namespace furrow::execution
