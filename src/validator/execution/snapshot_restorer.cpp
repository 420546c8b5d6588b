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
  const state::LayerDelta previous_layer = previous.store_->store.seal_layer();
  const std::vector<state::ChunkDescriptor>& previous_chunks = previous.manifest_.chunks;
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < manifest_.chunks.size(); ++index) {
    const state::ChunkDescriptor& chunk = manifest_.chunks[index];
    const auto found = std::ranges::lower_bound(previous_chunks, chunk.position, {}, &state::ChunkDescriptor::position);
    if (found != previous_chunks.end() && *found == chunk &&
        previous.chunk_states_[found - previous_chunks.begin()] == ChunkState::restored &&
        restore_chunk(index, state::read_chunk(*previous_layer.pin, chunk.position))) {
      indexes.push_back(index);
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
