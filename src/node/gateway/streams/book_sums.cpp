#include "gateway/streams/book_sums.h"

namespace furrow::gateway {
namespace {

// Bounds the duration of a step, and the size of a cached sum.
constexpr std::size_t kMaxChangeCount = 2'048;
constexpr std::size_t kMaxCachedSumCount = 256;
// If each subscriber that is far behind needed a sum of its own, they would never catch up. So a sum of this many
// blocks is reused while it covers half of the lag, and one that reaches the size limit ends at a multiple of this
// sequence.
constexpr std::uint64_t kLongSumBlockCount = 32;

const std::vector<BookChange>* find_changes(const StreamBlock& block, const StreamKey& key) {
  const auto content = block.get_contents().find(key);
  return block.is_committed() && content != block.get_contents().end() ? &content->second.book_changes : nullptr;
}

std::uint64_t find_end_sequence(BlockLog& log, std::uint64_t first_sequence, const StreamKey& key) {
  std::size_t change_count = 0;
  for (std::uint64_t sequence = first_sequence; sequence < log.get_end_sequence(); ++sequence) {
    if (const auto* changes = find_changes(log.get_block(sequence), key)) change_count += changes->size();
    if (sequence == first_sequence || change_count <= kMaxChangeCount) continue;
    const std::uint64_t aligned_sequence = sequence - (sequence % kLongSumBlockCount);
    return aligned_sequence > first_sequence ? aligned_sequence : sequence;
  }
  return log.get_end_sequence();
}

}  // namespace

BookSums::CachedSum BookSums::build_sum(BlockLog& log, std::uint64_t sequence, const StreamPosition& position) {
  Sum sum{.end_sequence = find_end_sequence(log, sequence, position.key)};
  const std::uint64_t block_count = sum.end_sequence - sequence;
  StreamBlock& first_block = log.get_block(sequence);
  StreamFrame frame{position.stream, position.cursor};
  for (; sequence < sum.end_sequence; ++sequence) {
    const StreamBlock& block = log.get_block(sequence);
    const auto* const changes = find_changes(block, position.key);
    if (changes == nullptr) continue;
    frame.book_changes.insert(frame.book_changes.end(), changes->begin(), changes->end());
    frame.height = block.get_header().height;
    frame.time_ms = block.get_header().time_ms;
  }
  if (frame.height == first_block.get_header().height) {
    sum.frame = first_block.get_committed_frame(position);
  } else {
    frame.book_changes = sum_by_level(std::move(frame.book_changes));
    sum.frame = std::make_shared<OutgoingFrame>(std::move(frame));
  }
  if (sum.end_sequence < log.get_end_sequence()) return {sum, sum.end_sequence + BlockLog::kMaxBlockCount};
  return {sum, sum.end_sequence + (block_count >= kLongSumBlockCount ? block_count : 0)};
}

BookSums::Sum BookSums::get_sum(BlockLog& log, std::uint64_t sequence, const StreamPosition& position) {
  if (std::exchange(log_end_sequence_, log.get_end_sequence()) != log.get_end_sequence()) {
    boost::unordered::erase_if(
        sums_, [&](const auto& entry) { return entry.second.max_log_end_sequence < log_end_sequence_; });
  }
  const std::pair key{position.key, position.cursor.value};
  if (const auto cached = sums_.find(key); cached != sums_.end()) return cached->second.sum;
  if (sums_.size() == kMaxCachedSumCount) sums_.clear();
  return sums_.emplace(key, build_sum(log, sequence, position)).first->second.sum;
}

}  // namespace furrow::gateway
