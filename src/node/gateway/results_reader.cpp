#include "gateway/results_reader.h"

namespace furrow::gateway {

Result<ProvenResults> ResultsReader::read_results(Height height) {
  std::unique_lock lock{mutex_};
  const auto cached = std::ranges::find(cached_blocks_, height, [](const auto& block) { return block.header.height; });
  if (cached != cached_blocks_.end()) return *cached;
  lock.unlock();

  Result<ProvenResults> block = history_->read_results(height);
  if (!block) return block;

  lock.lock();
  cached_blocks_.push_back(*block);
  cached_bytes_ += block->results->pages.bytes.size();
  while (cached_bytes_ > kMaxCachedBytes || cached_blocks_.size() > kMaxCachedBlockCount) {
    cached_bytes_ -= cached_blocks_.front().results->pages.bytes.size();
    cached_blocks_.pop_front();
  }
  return block;
}

}  // namespace furrow::gateway
