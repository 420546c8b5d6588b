#include "gateway/stream_frames.h"

namespace furrow::gateway {
namespace {

// A subscription without content in `block` gets a frame only if `is_last`, to report its new cursor.
void advance_catch_ups(const ProvenResults& block, bool is_last, std::span<CatchUp> catch_ups) {
  const auto has_reached_block = [&](const CatchUp& catch_up) {
    return catch_up.position.cursor <= block.header.height;
  };
  StreamFrameFactory factory;
  for (const CatchUp& catch_up : catch_ups) {
    if (has_reached_block(catch_up)) factory.add_position(catch_up.position);
  }
  factory.decode_events(block.results->pages);
  for (CatchUp& catch_up : catch_ups) {
    if (!has_reached_block(catch_up) || !(is_last || factory.has_content(catch_up.position))) continue;
    catch_up.frames.emplace_back(factory.get_committed_frame(catch_up.position, block))->get_encoding(catch_up.format);
    catch_up.position.cursor = block.header.height + 1;
  }
}

}  // namespace

void StreamFrameFactory::add_position(const StreamPosition& position) {
  if (position.key) contents_.try_emplace(*position.key);
}

const StreamContent& StreamFrameFactory::get_content(const StreamPosition& position) const {
  static const StreamContent no_content;
  return position.key ? contents_.at(*position.key) : no_content;
}

SharedFrame& StreamFrameFactory::find_frame(const StreamPosition& position) {
  CachedFrame& cached = frames_[{position.key.value_or(StreamKey{}), position.cursor, position.send_proofs}];
  // Several streams have one key: an account's owner key and its trade keys.
  if (cached.position != position) cached = {position};
  return cached.frame;
}

SharedFrame StreamFrameFactory::get_committed_frame(const StreamPosition& position, const ProvenResults& block) {
  SharedFrame& shared = find_frame(position);
  if (shared) return shared;
  const StreamContent& content = get_content(position);
  StreamFrame frame{position.stream, position.cursor, block.header.height, block.header.time_ms,
                    std::nullopt,    content.events,  content.book_changes};
  if (position.key && position.key->kind == StreamKey::Kind::account) frame.account = {position.key->id};
  if (position.send_proofs && !content.is_empty()) frame.proof = make_event_proof(block, content);
  return shared = std::make_shared<OutgoingFrame>(std::move(frame));
}

SharedFrame StreamFrameFactory::get_pending_frame(const StreamPosition& position, Height height, const Hash& block_id) {
  SharedFrame& shared = find_frame({position.stream, position.key});
  if (shared) return shared;
  const StreamContent& content = get_content(position);
  PendingStreamFrame frame{position.stream, height, block_id, content.events, content.book_changes};
  std::ranges::for_each(frame.events, exchange::clear_sequence_numbers);
  return shared = std::make_shared<OutgoingFrame>(std::move(frame));
}

void read_history_slice(ResultsReader& reader, Height first_height, Height last_height, std::span<CatchUp> catch_ups) {
  ReadBudget budget;
  for (Height height = first_height; height <= last_height && !budget.is_exhausted();) {
    const Result<ProvenResults> block = reader.read_results(height);
    if (!block) {
      for (CatchUp& catch_up : catch_ups) {
        if (catch_up.position.cursor <= height) catch_up.error = block.error();
      }
      return;
    }
    budget.charge_block(*block);
    height = block->header.height + 1;
    advance_catch_ups(*block, height > last_height || budget.is_exhausted(), catch_ups);
  }
}

}  // namespace furrow::gateway
