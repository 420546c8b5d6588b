#pragma once

#include "messages/component.h"

namespace furrow::sync {

// Feeds the stored snapshot from the history reader to execution, with a bounded number of chunks between them.
// The last chunk, which makes execution rebuild its indexes and replace its state, waits for allow_completion().
class StoredSnapshotRestore {
 public:
  StoredSnapshotRestore(Outbox& outbox, BeginSnapshotRestore snapshot, std::size_t chunk_window)
      : outbox_{outbox}, height_{snapshot.certificate->get_committed_height()}, chunk_window_{chunk_window} {
    outbox_.send<ExecutionInput>(std::move(snapshot));
  }

  void handle_chunk(StoredSnapshotChunkRead read) {
    if (!read.chunk) return fail_restore();
    read_bytes_ += read.chunk->size();
    if (!has_failed_) outbox_.send<ExecutionInput>(RestoreSnapshotChunk{height_, read.index, std::move(*read.chunk)});
  }

  void handle_check(const SnapshotManifestChecked& check, MonotonicTime /*now*/) {
    if (!check.chunk_count) return fail_restore();
    chunk_count_ = *check.chunk_count;
    read_chunks();
  }

  void handle_check(const SnapshotChunkChecked& check, MonotonicTime /*now*/) {
    if (!check.is_valid) return fail_restore();
    ++restored_count_;
    read_chunks();
  }

  void allow_completion() {
    is_completion_allowed_ = true;
    read_chunks();
  }

  [[nodiscard]] bool is_finished(Height committed_height) const { return has_failed_ || committed_height >= height_; }
  [[nodiscard]] std::uint64_t get_restored_bytes() const { return has_failed_ ? 0 : read_bytes_; }
  [[nodiscard]] std::string describe_progress() const {
    return fmt::format("stored snapshot: {} of {} chunks", restored_count_, chunk_count_);
  }

 private:
  void read_chunks() {
    const std::size_t allowed_count = is_completion_allowed_ || chunk_count_ == 0 ? chunk_count_ : chunk_count_ - 1;
    for (; !has_failed_ && read_count_ < std::min(allowed_count, restored_count_ + chunk_window_); ++read_count_) {
      outbox_.send<HistoryReaderInput>(ReadStoredSnapshotChunk{read_count_});
    }
  }

  void fail_restore() {
    if (!has_failed_) outbox_.send<StorageInput>(DiscardStoredSnapshot{});
    has_failed_ = true;
  }

  Outbox& outbox_;
  Height height_;
  std::size_t chunk_window_;
  std::size_t chunk_count_ = 0;
  std::uint32_t read_count_ = 0;
  std::size_t restored_count_ = 0;
  std::uint64_t read_bytes_ = 0;
  bool is_completion_allowed_ = false;
  bool has_failed_ = false;
};

}  // namespace furrow::sync
