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
  for (std::size_t previous_index = 0; previous_index < previous.chunks_.size(); ++previous_index) {
    Chunk& previous_chunk = previous.chunks_[previous_index];
    if (!previous_chunk.is_verified) continue;
    const state::ChunkDescriptor& chunk = previous.manifest_.chunks[previous_index];
    const auto found =
        std::ranges::lower_bound(manifest_.chunks, chunk.position, {}, &state::ChunkDescriptor::position);
    if (found != manifest_.chunks.end() && *found == chunk) {
      indexes.push_back(static_cast<std::uint32_t>(found - manifest_.chunks.begin()));
      chunks_[indexes.back()] = std::move(previous_chunk);
    } else {
      store_->hasher->clear_chunk(chunk.position);
      if (previous_chunk.deferred_bytes.empty()) state::clear_chunk(store_->store, chunk.position);
    }
  }
  return indexes;
}

Result<void> SnapshotRestorer::restore_chunk(std::uint32_t index, ByteView encoded_chunk) {
  if (index >= chunks_.size()) return make_error("index={} exceeds chunk_count={}", index, chunks_.size());
  Chunk& chunk = chunks_[index];
  if (chunk.is_verified) return {};
  const state::ChunkDescriptor& descriptor = manifest_.chunks[index];
  const Result<state::VerifiedChunk> verified = state::verify_chunk(descriptor, encoded_chunk);
  FURROW_RETURN_IF_ERROR(verified);
  store_->hasher->load_chunk(descriptor.position, verified->digests);
  if (defers_writes_) {
    chunk.deferred_bytes.assign(encoded_chunk.begin(), encoded_chunk.end());
  } else {
    store_->store.write_chunk(descriptor.position, verified->get_pages());
  }
  chunk.is_verified = true;
  return {};
}

std::unique_ptr<HashedStore> SnapshotRestorer::take_store(TaskRunner& runner) {
  runner.run_tasks(chunks_.size(), [this](std::size_t index) {
    const Bytes bytes = std::move(chunks_[index].deferred_bytes);
    if (!bytes.empty()) state::write_verified_chunk(store_->store, manifest_.chunks[index].position, bytes);
  });
  return std::move(store_);
}

}  // namespace furrow::execution
