#include "gateway/streams/book_sums.h"

namespace furrow::gateway {
namespace {

// Bounds the duration of a step, and the size of a cached sum.
constexpr std::size_t kMaxChangeCount = 2'048;
constexpr std::size_t kMaxCachedSumCount = 256;

}  // namespace

BookSums::Sum BookSums::get_sum(BlockLog& log, std::uint64_t sequence, const StreamPosition& position) {
  if (std::exchange(log_end_sequence_, log.get_end_sequence()) != log.get_end_sequence()) sums_.clear();
  const std::pair key{position.key, position.cursor.value};
  if (const auto cached = sums_.find(key); cached != sums_.end()) return cached->second;

  StreamBlock& first_block = log.get_block(sequence);
  StreamFrame frame{position.stream, position.cursor};
  for (; sequence < log.get_end_sequence(); ++sequence) {
    const StreamBlock& block = log.get_block(sequence);
    const auto content = block.get_contents().find(position.key);
    if (!block.is_committed() || content == block.get_contents().end()) continue;
    const std::vector<BookChange>& changes = content->second.book_changes;
    if (&block != &first_block && frame.book_changes.size() + changes.size() > kMaxChangeCount) break;
    frame.book_changes.insert(frame.book_changes.end(), changes.begin(), changes.end());
    frame.height = block.get_header().height;
    frame.time_ms = block.get_header().time_ms;
  }
  Sum sum{.end_sequence = sequence};
  if (frame.height == first_block.get_header().height) {
    sum.frame = first_block.get_committed_frame(position);
  } else {
    frame.book_changes = sum_by_level(std::move(frame.book_changes));
    sum.frame = std::make_shared<OutgoingFrame>(std::move(frame));
  }
  if (sums_.size() < kMaxCachedSumCount) sums_.emplace(key, sum);
  return sum;
}

}  // namespace furrow::gateway
