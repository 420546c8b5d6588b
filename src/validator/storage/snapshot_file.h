#pragma once

#include "storage/data_directory.h"

// The snapshot file holds a full snapshot and then deltas, each of which turns it into a later one.
namespace furrow::storage {

// Reads the chunks of the latest complete snapshot. Thread-safe.
class SnapshotFileReader {
 public:
  [[nodiscard]] static Result<SnapshotFileReader> open(const DataDirectory& directory);

  [[nodiscard]] const SnapshotHeader& get_header() const { return header_; }
  [[nodiscard]] Result<Bytes> read_chunk(std::uint32_t index) const;

 private:
  // A chunk is the concatenation of its records' content.
  using ChunkRecords = std::vector<ScannedRecord>;

  SnapshotFileReader(RecordReader reader, SnapshotHeader header)
      : reader_{std::move(reader)}, header_{std::move(header)} {}
  // Applies the delta at `offset` and advances `offset` past it. Returns false if there is no complete one.
  bool apply_next_delta(std::uint64_t& offset);
  [[nodiscard]] Result<Bytes> read_content(ScannedRecord record) const;

  RecordReader reader_;
  SnapshotHeader header_;
  std::vector<ChunkRecords> chunks_;
};

// Writes a full snapshot under a temporary name, renames it, and then appends deltas.
class SnapshotFileWriter {
 public:
  // A start reads every delta, so they are limited to this count, and to the size of the full snapshot.
  static constexpr std::size_t kMaxDeltaCount = 128;

  [[nodiscard]] static Result<SnapshotFileWriter> create(const DataDirectory& directory, const SnapshotHeader& header);

  // Returns the bytes written. It starts their write-back, so that dirty pages never accumulate in front of the log's
  // fsync.
  [[nodiscard]] Result<std::uint64_t> append_chunk(ByteView bytes, std::optional<std::uint32_t> base_index);
  // Makes the chunks since the last call the durable snapshot, which `header` describes. Returns their bytes.
  [[nodiscard]] Result<std::uint64_t> finish_snapshot(const SnapshotHeader& header);
  // Frees the space of the chunks since the last finish_snapshot(). No other call may follow.
  [[nodiscard]] Result<void> abandon_snapshot();

  [[nodiscard]] bool is_truncated() const { return records_.is_truncated(); }
  [[nodiscard]] bool accepts_delta() const { return delta_count_ < kMaxDeltaCount && finished_size_ < 2 * full_size_; }

 private:
  SnapshotFileWriter(std::shared_ptr<FileSystem> file_system, RecordWriter records)
      : file_system_{std::move(file_system)}, records_{std::move(records)} {}

  std::shared_ptr<FileSystem> file_system_;
  RecordWriter records_;
  std::vector<std::optional<std::uint32_t>> base_indexes_;
  // The size of the file after the first and the last finish_snapshot(), or 0.
  std::uint64_t full_size_ = 0;
  std::uint64_t finished_size_ = 0;
  std::size_t delta_count_ = 0;
};

}  // namespace furrow::storage
