#include "execution/chain_state.h"

#include "execution/committed_view.h"

namespace furrow::execution {
namespace {

constexpr std::size_t kMaxRunRequestCount = 256;
constexpr std::size_t kRunTargetActionCount = 512;
// A proof carries its whole page, so thousands of liquidations or expiries must not share one receipt.
constexpr std::size_t kMaxSystemReceiptEventCount = 16;

}  // namespace

ChainState::ChainState(const Genesis& genesis, std::uint64_t hash_seed)
    : filter_{store_, genesis.max_request_lifetime_ms, hash_seed},
      exchange_{genesis.exchange, store_, hash_seed},
      body_pool_(kMaxRunRequestCount) {
  store_.open_layer();
}

Result<void> ChainState::restore_chunk(const state::ChunkDescriptor& descriptor, ByteView encoded_chunk) {
  return state::restore_chunk(store_, descriptor, encoded_chunk);
}

Hash ChainState::initialize_state() {
  filter_.rebuild_indexes();
  exchange_.rebuild_indexes();
  const Hash state_hash = hasher_->apply_delta(store_.seal_layer());
  store_.promote_layer();
  return state_hash;
}

void ChainState::begin_block(const BlockContent& block) {
  cursor_ = {};
  store_.open_layer();
  filter_.begin_block(block.height, block.time_ms);
  exchange_.begin_block(block.height, block.time_ms, events_);
  add_system_receipts();
}

bool ChainState::execute_step(const BlockInput& input, std::size_t action_limit) {
  for (std::size_t action_count = 0; cursor_.batch_index < input.checks.size() && action_count < action_limit;) {
    action_count += collect_run(input);
    decode_run();
    execute_run();
  }
  return cursor_.batch_index == input.checks.size();
}

// Advances the cursor over the next run, and prefetches what decode_run() reads. Returns the number of actions passed.
std::size_t ChainState::collect_run(const BlockInput& input) {
  std::size_t action_count = 0;
  while (cursor_.batch_index < input.checks.size() && run_.size() < kMaxRunRequestCount &&
         action_count < kRunTargetActionCount) {
    const CheckedBatch& check = *input.checks[cursor_.batch_index];
    if (cursor_.request_index == check.requests.size()) {
      ++cursor_.batch_index;
      cursor_.request_index = 0;
      cursor_.first_entry_index += check.entry_count;
      continue;
    }
    const CheckedBatch::Request& request = check.requests[cursor_.request_index++];
    action_count += request.action_count;
    if (has_invalid_signature(input, request)) continue;
    const ByteView batch_bytes = input.full_block.batches[cursor_.batch_index]->requests;
    state::prefetch_bytes<1>(body_pool_[run_.size()].actions.data());
    run_.push_back({&request.id, batch_bytes.subspan(request.body_offset)});
    filter_.prefetch_request(request.id);
    state::prefetch_bytes<2 * state::kCacheLineSize>(run_.back().bytes.data());
  }
  return action_count;
}

// Keeps the requests of the run that the filter admits, and decodes them.
void ChainState::decode_run() {
  for (const RunRequest request : run_) {
    if (!filter_.admit_request(*request.id)) continue;
    exchange::RequestBody& body = body_pool_[run_bodies_.size()];
    Reader reader{request.bytes};
    read_value(reader, body);
    run_[run_bodies_.size()] = request;
    run_bodies_.push_back(&body);
  }
  run_.resize(run_bodies_.size());
}

bool ChainState::has_invalid_signature(const BlockInput& input, const CheckedBatch::Request& request) {
  const std::vector<std::uint32_t>& invalid_indexes = input.invalid_signature_indexes;
  if (cursor_.invalid_index == invalid_indexes.size() ||
      invalid_indexes[cursor_.invalid_index] != cursor_.first_entry_index + request.entry_index) {
    return false;
  }
  ++cursor_.invalid_index;
  return true;
}

void ChainState::execute_run() {
  exchange_.execute_requests(run_bodies_, events_, event_end_offsets_);
  std::size_t begin = 0;
  for (std::size_t index = 0; index < run_.size(); ++index) {
    results_.add_receipt(*run_[index].id, std::span{events_}.subspan(begin, event_end_offsets_[index] - begin));
    begin = event_end_offsets_[index];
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

std::shared_ptr<HashingJob> ChainState::end_block() {
  exchange_.end_block(events_);
  add_system_receipts();
  return std::make_shared<HashingJob>(
      HashingJob{hasher_, store_.seal_layer(), std::make_shared<const ResultPages>(results_.take_pages())});
}

void ChainState::discard_block() {
  static_cast<void>(results_.take_pages());
  filter_.discard_block();
  store_.discard_layer();
}

void ChainState::promote_block() {
  filter_.promote_block();
  store_.promote_layer();
}

SharedState ChainState::create_view(const ExecutionHeader& header, state::SnapshotManifest manifest) const {
  const state::View view = store_.create_view();
  return make_committed_state(header, std::move(manifest), view, exchange_.create_reader(view), filter_.get_finder());
}

}  // namespace furrow::execution
