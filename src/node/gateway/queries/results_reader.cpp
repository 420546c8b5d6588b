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

}  // namespace

void RecentHistory::add_block(const ProvenResults& block) {
  const std::lock_guard lock{mutex_};
  size_bytes_ += estimate_memory_bytes(blocks_.emplace_back(block));
  for (; blocks_.size() > 1 &&
         (size_bytes_ > kCapacityBytes || blocks_.front().header.time_ms + kMaxAgeMs < block.header.time_ms);
       blocks_.pop_front()) {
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
  if (auto block = history_.find_block(height)) return *std::move(block);
  std::unique_lock lock{mutex_};
  if (const auto cached = cached_blocks_.find(height); cached != cached_blocks_.end()) return cached->second;
  lock.unlock();

  Result<ProvenResults> block = history_.read_results(height);
  if (!block || get_height(*block) != height) return block;
  lock.lock();
  const auto [entry, is_new] = cached_blocks_.try_emplace(height, *block);
  if (!is_new) return block;
  entry->second.decoded_archive_bytes = 0;
  cached_bytes_ += estimate_memory_bytes(*block);
  eviction_order_.push_back(height);
  for (; cached_bytes_ > kCapacityBytes && eviction_order_.size() > 1; eviction_order_.pop_front()) {
    cached_bytes_ -= estimate_memory_bytes(cached_blocks_.extract(eviction_order_.front()).mapped());
  }
  return block;
}

}  // namespace furrow::gateway
