#include "execution/snapshot_restorer.h"

#include <map>

namespace furrow::execution {

std::vector<Result<void>> SnapshotRestorer::restore_chunks(std::span<const RestoreSnapshotChunk> chunks,
                                                           TaskRunner& runner) {
  // The copies of one chunk write the same pages, so one task takes them in order.
  std::map<std::uint32_t, std::vector<std::size_t>> offsets_by_index;
  for (std::size_t offset = 0; offset < chunks.size(); ++offset)
    offsets_by_index[chunks[offset].index].push_back(offset);
  const std::vector tasks(offsets_by_index.begin(), offsets_by_index.end());
  std::vector<Result<void>> results(chunks.size());
  runner.run_tasks(tasks.size(), [&](std::size_t task_index) {
    const auto& [index, offsets] = tasks[task_index];
    for (const std::size_t offset : offsets) results[offset] = restore_chunk(index, chunks[offset].chunk);
  });
  return results;
}

std::vector<std::uint32_t> SnapshotRestorer::reuse_chunks(SnapshotRestorer previous) {
  store_ = std::move(previous.store_);
  std::vector<std::uint32_t> indexes;
  for (std::size_t previous_index = 0; previous_index < previous.chunk_states_.size(); ++previous_index) {
    if (previous.chunk_states_[previous_index] == ChunkState::missing) continue;
    const state::ChunkDescriptor& chunk = previous.manifest_.chunks[previous_index];
    const auto found =
        std::ranges::lower_bound(manifest_.chunks, chunk.position, {}, &state::ChunkDescriptor::position);
    if (found != manifest_.chunks.end() && *found == chunk) {
      indexes.push_back(static_cast<std::uint32_t>(found - manifest_.chunks.begin()));
      chunk_states_[indexes.back()] = ChunkState::restored;
    } else {
      state::clear_chunk(store_->store, chunk.position);
    }
  }
  return indexes;
}

Result<void> SnapshotRestorer::restore_chunk(std::uint32_t index, ByteView encoded_chunk) {
  if (index >= chunk_states_.size()) return make_error("index={} exceeds chunk_count={}", index, chunk_states_.size());
  if (chunk_states_[index] == ChunkState::restored) return {};
  FURROW_RETURN_IF_ERROR(state::restore_chunk(store_->store, manifest_.chunks[index], encoded_chunk));
  chunk_states_[index] = ChunkState::restored;
  return {};
}

}  // namespace furrow::execution
