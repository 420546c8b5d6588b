#include "gateway/queries/results_reader.h"

namespace furrow::gateway {
namespace {

Height get_height(const ProvenResults& block) { return block.header.height; }

std::size_t estimate_memory_bytes(const ProvenResults& block) {
  // A certificate of 100 validators. As a minimum, it also bounds the number of cached blocks.
  constexpr std::size_t kProofBytes = 8 * kKibibyte;
  return kProofBytes + std::span{block.finality.headers}.size_bytes() + block.results->pages.bytes.size() +
         2 * sizeof(Hash) * block.results->pages.get_page_count();
}

// Evicts the blocks that were added first, but never the one just added.
void add_cached_block(const ProvenResults& block, std::size_t capacity_bytes, std::deque<ProvenResults>& blocks,
                      std::size_t& size_bytes) {
  size_bytes += estimate_memory_bytes(blocks.emplace_back(block));
  blocks.back().decoded_archive_bytes = 0;
  for (; size_bytes > capacity_bytes && blocks.size() > 1; blocks.pop_front()) {
    size_bytes -= estimate_memory_bytes(blocks.front());
  }
}

}  // namespace

void RecentHistory::add_block(const ProvenResults& block) {
  const std::lock_guard lock{mutex_};
  add_cached_block(block, kCapacityBytes, blocks_, size_bytes_);
  for (; blocks_.front().header.time_ms + kMaxAgeMs < block.header.time_ms; blocks_.pop_front()) {
    size_bytes_ -= estimate_memory_bytes(blocks_.front());
  }
}

std::optional<ProvenResults> RecentHistory::find_block(Height height) const {
  const std::lock_guard lock{mutex_};
  const auto block = std::ranges::lower_bound(blocks_, height, {}, get_height);
  return block != blocks_.end() && get_height(*block) == height ? std::optional{*block} : std::nullopt;
}

Result<ExecutionHeader> RecentHistory::read_header(Height height) const {
  if (const auto block = find_block(height)) return block->header;
  return history_->read_header(height);
}

Result<FinalityProof> RecentHistory::read_finality(Height height) const {
  if (auto block = find_block(height)) return std::move(block->finality);
  return history_->read_finality(height);
}

Result<ProvenResults> RecentHistory::read_results(Height height) const {
  if (auto block = find_block(height)) return *std::move(block);
  return history_->read_results(height);
}

Result<ProvenResults> ResultsReader::read_results(Height height) {
  std::unique_lock lock{mutex_};
  const auto cached = std::ranges::find(cached_blocks_, height, get_height);
  if (cached != cached_blocks_.end()) return *cached;
  lock.unlock();

  Result<ProvenResults> block = history_.read_results(height);
  if (!block || get_height(*block) != height) return block;
  lock.lock();
  add_cached_block(*block, kCapacityBytes, cached_blocks_, cached_bytes_);
  return block;
}

}  // namespace furrow::gateway
