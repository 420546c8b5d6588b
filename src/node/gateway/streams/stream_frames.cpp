#include "gateway/streams/stream_frames.h"

#include "gateway/committed_frames.h"

namespace furrow::gateway {
namespace {

// The proofs in the cached frames of a block hold at most this many times its result pages, and this much more.
constexpr std::size_t kMaxCachedCopyCount = 4;
constexpr std::size_t kExtraCachedBytes = 32 * kKibibyte;
// Each slice costs every receiver a turn of the I/O thread, and a sum grows far less than its blocks.
constexpr std::size_t kSummedSliceBytes = 8 * ReadBudget::kSliceBytes;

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

// Gives each summed catch-up one frame up to the last of `blocks`. Equal positions share it.
void advance_summed_catch_ups(const std::map<Height, StreamContents>& blocks, StreamBlock& last_block,
                              std::span<CatchUp> catch_ups, ReadBudget& shared_budget) {
  const ExecutionHeader& header = last_block.get_header();
  boost::unordered_flat_map<std::pair<StreamKey, std::uint64_t>, SharedFrame> sums;
  for (CatchUp& catch_up : catch_ups) {
    StreamPosition& position = catch_up.position;
    if (!catch_up.is_summed || position.cursor > header.height) continue;
    SharedFrame& sum = sums[{position.key, position.cursor.value}];
    if (!sum) {
      if (&catch_up != &catch_ups.front() && shared_budget.is_exhausted()) continue;
      StreamFrame frame{position.stream, position.cursor, header.height, header.time_ms};
      for (const auto& [height, contents] : blocks) {
        const auto content = contents.find(position.key);
        if (height < position.cursor || content == contents.end()) continue;
        std::ranges::copy(content->second.book_changes, std::back_inserter(frame.book_changes));
      }
      shared_budget.charge_bytes(std::span{frame.book_changes}.size_bytes());
      frame.book_changes = sum_by_level(std::move(frame.book_changes));
      sum = std::make_shared<OutgoingFrame>(std::move(frame));
    }
    catch_up.frames.emplace_back(sum)->get_encoding(catch_up.format);
    catch_up.first_finality = catch_up.last_finality = last_block.get_finality_frame();
    position.cursor = header.height + 1;
  }
}

// The pages prove the events, so a frame has only one of the two.
void add_whole_block(const ProvenResults& block, bool send_proofs, StreamFrame& frame) {
  const ResultPages& pages = block.results->pages;
  if (!send_proofs) {
    return for_each_event(
        pages, [&](const exchange::Event& event, std::uint32_t /*page_index*/) { frame.events.push_back(event); });
  }
  StreamContent content;
  for (std::uint32_t index = 0; index < pages.get_page_count(); ++index) content.add_page(index);
  frame.proof = make_event_proof(block, content);
}

std::optional<history_index::Key> find_index_key(const StreamKey& key) {
  if (key.kind == StreamKey::Kind::account) return history_index::make_account_key({key.id});
  if (key.kind == StreamKey::Kind::withdrawals) return history_index::make_withdrawal_key();
  return std::nullopt;
}

// The lowest height from `height` on that may have content for one of `keys`, or else `last_height`.
Height find_next_height(const history_index::Index& index, const StreamKeySet& keys, Height height, Height last_height,
                        ReadBudget& budget) {
  // An index lookup costs about as much as filtering this many bytes.
  constexpr std::size_t kLookupCostBytes = 2 * kKibibyte;
  if (!std::ranges::all_of(keys, [](const StreamKey& key) { return find_index_key(key).has_value(); })) return height;
  for (const StreamKey& key : keys) {
    last_height = index.find_first_candidate(find_index_key(key).value(), height, last_height).value_or(last_height);
    if (last_height == height) break;
    budget.charge_bytes(kLookupCostBytes);
    // Reading so few blocks takes less time than the other lookups.
    if (last_height.value - height.value < keys.size() / 4) return height;
  }
  return last_height;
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
  if (position.key.kind == StreamKey::Kind::blocks) {
    add_whole_block(block_, position.send_proofs, frame);
  } else if (const auto content = contents_.find(position.key); content != contents_.end()) {
    frame.events = content->second.events;
    frame.book_changes = content->second.book_changes;
    if (position.send_proofs) frame.proof = make_event_proof(block_, content->second);
  }
  std::size_t proof_bytes = 0;
  if (frame.proof && &shared != &uncached) {
    proof_bytes = std::span{frame.proof->finality.certificate.signatures}.size_bytes();
    for (const PageProof& proof : frame.proof->pages) proof_bytes += proof.page.size();
  }
  auto outgoing = std::make_shared<OutgoingFrame>(std::move(frame));
  // One page can concern every market.
  if (cached_proof_bytes_ + proof_bytes > kMaxCachedCopyCount * block_.results->pages.bytes.size() + kExtraCachedBytes)
    return outgoing;
  cached_proof_bytes_ += proof_bytes;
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
  ReadBudget budget{owner.is_summed ? kSummedSliceBytes : ReadBudget::kSliceBytes};
  ReadBudget shared_budget;
  boost::unordered_flat_map<const void*, std::size_t> connection_bytes;
  const bool has_sums = std::ranges::any_of(catch_ups, &CatchUp::is_summed);
  std::map<Height, StreamContents> summed_blocks;
  std::optional<StreamBlock> last_block;
  bool has_receiver = true;
  for (Height height = owner.position.cursor; height <= last_height && !budget.is_exhausted() && has_receiver;) {
    height = find_next_height(reader.get_index(), keys, height, last_height, budget);
    const Result<ProvenResults> results = reader.read_results(height);
    if (!results) {
      if (connection_bytes[owner.connection_id] < owner.max_frame_bytes) owner.error = results.error();
      break;
    }
    budget.charge_block(*results);
    height = results->header.height + 1;
    const bool is_last = height > last_height || budget.is_exhausted();
    StreamBlock& block = last_block.emplace(*results, filter_events(results->results->pages, keys));
    has_receiver = has_sums;
    for (CatchUp& catch_up : catch_ups) {
      if (catch_up.is_summed) continue;
      std::size_t& frame_bytes = connection_bytes[catch_up.connection_id];
      if (frame_bytes >= catch_up.max_frame_bytes || (&catch_up != &owner && shared_budget.is_exhausted())) continue;
      const std::size_t size_bytes = advance_catch_up(block, is_last, catch_up);
      frame_bytes += size_bytes;
      if (&catch_up != &owner) shared_budget.charge_bytes(size_bytes);
      has_receiver = has_receiver || frame_bytes < catch_up.max_frame_bytes;
    }
    if (has_sums) summed_blocks.emplace(block.get_header().height, block.get_contents());
  }
  if (last_block) advance_summed_catch_ups(summed_blocks, *last_block, catch_ups, shared_budget);
}

}  // namespace furrow::gateway
