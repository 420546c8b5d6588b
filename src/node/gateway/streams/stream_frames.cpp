#include "gateway/streams/stream_frames.h"

namespace furrow::gateway {
namespace {

// The cached frames of a block hold at most this many times its result pages.
constexpr std::size_t kMaxCachedCopyCount = 4;

// A subscription without content in `block` gets a frame only if `is_last`, to report its new cursor.
// Returns the frame's size, or 0.
std::size_t advance_catch_up(StreamBlock& block, bool is_last, CatchUp& catch_up) {
  StreamPosition& position = catch_up.position;
  const Height height = block.get_header().height;
  if (position.cursor > height || !(is_last || block.get_contents().contains(position.key))) return 0;
  const SharedFrame& frame = catch_up.frames.emplace_back(block.get_committed_frame(position));
  catch_up.last_finality = block.get_finality_frame();
  if (!catch_up.first_finality) catch_up.first_finality = catch_up.last_finality;
  position.cursor = height + 1;
  return frame->get_encoding(catch_up.format)->get_size();
}

}  // namespace

SharedFrame& StreamBlock::find_frame(const StreamPosition& position) {
  CachedFrame& cached = frames_[{position.key, position.send_proofs}];
  if (cached.position != position) cached = {position};
  return cached.frame;
}

SharedFrame StreamBlock::get_committed_frame(const StreamPosition& position) {
  SharedFrame uncached;
  // An account's frame rarely has a second receiver.
  SharedFrame& shared = position.key.kind == StreamKey::Kind::account ? uncached : find_frame(position);
  if (shared) return shared;
  StreamFrame frame{position.stream, position.cursor, block_.header.height, block_.header.time_ms};
  if (position.key.kind == StreamKey::Kind::account) frame.account = {position.key.id};
  if (const auto content = contents_.find(position.key); content != contents_.end()) {
    frame.events = content->second.events;
    frame.book_changes = content->second.book_changes;
    if (position.send_proofs) frame.proof = make_event_proof(block_, content->second);
  }
  std::size_t page_bytes = 0;
  if (frame.proof && &shared != &uncached) {
    for (const PageProof& proof : frame.proof->pages) page_bytes += proof.page.size();
  }
  auto outgoing = std::make_shared<OutgoingFrame>(std::move(frame));
  // One page can concern every market.
  if (cached_page_bytes_ + page_bytes > kMaxCachedCopyCount * block_.results->pages.bytes.size()) return outgoing;
  cached_page_bytes_ += page_bytes;
  return shared = std::move(outgoing);
}

SharedFrame StreamBlock::get_pending_frame(const StreamPosition& position) {
  SharedFrame& shared = find_frame({position.stream, position.key});
  if (shared) return shared;
  const StreamContent& content = contents_.at(position.key);
  PendingStreamFrame frame{position.stream, block_.header.height, block_.header.block_id, content.events,
                           content.book_changes};
  std::ranges::for_each(frame.events, exchange::clear_sequence_numbers);
  return shared = std::make_shared<OutgoingFrame>(std::move(frame));
}

const SharedFrame& StreamBlock::get_finality_frame() {
  if (!finality_frame_) finality_frame_ = std::make_shared<OutgoingFrame>(FinalityFrame{block_.finality});
  return finality_frame_;
}

void read_history_slice(ResultsReader& reader, Height last_height, std::span<CatchUp> catch_ups) {
  if (catch_ups.empty()) return;
  StreamKeySet keys;
  for (const CatchUp& catch_up : catch_ups) keys.insert(catch_up.position.key);
  CatchUp& owner = catch_ups.front();
  ReadBudget budget;
  ReadBudget shared_budget;
  boost::unordered_flat_map<const void*, std::size_t> connection_bytes;
  bool has_receiver = true;
  for (Height height = owner.position.cursor; height <= last_height && !budget.is_exhausted() && has_receiver;) {
    const Result<ProvenResults> results = reader.read_results(height);
    if (!results) {
      if (connection_bytes[owner.connection_id] < owner.max_frame_bytes) owner.error = results.error();
      return;
    }
    budget.charge_block(*results);
    height = results->header.height + 1;
    const bool is_last = height > last_height || budget.is_exhausted();
    StreamBlock block{*results, filter_events(results->results->pages, keys)};
    has_receiver = false;
    for (CatchUp& catch_up : catch_ups) {
      std::size_t& frame_bytes = connection_bytes[catch_up.connection_id];
      if (frame_bytes >= catch_up.max_frame_bytes || (&catch_up != &owner && shared_budget.is_exhausted())) continue;
      const std::size_t size_bytes = advance_catch_up(block, is_last, catch_up);
      frame_bytes += size_bytes;
      if (&catch_up != &owner) shared_budget.charge_bytes(size_bytes);
      has_receiver = has_receiver || frame_bytes < catch_up.max_frame_bytes;
    }
  }
}

}  // namespace furrow::gateway
