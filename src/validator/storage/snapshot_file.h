#pragma once

#include "storage/data_directory.h"

namespace furrow::storage {

// Reads the snapshot file's chunks in order.
class SnapshotFileReader {
 public:
  [[nodiscard]] static Result<SnapshotFileReader> open(const DataDirectory& directory);

  [[nodiscard]] const SnapshotHeader& get_header() const { return header_; }
  [[nodiscard]] std::uint32_t get_next_index() const { return next_index_; }
  [[nodiscard]] bool is_finished() const { return next_index_ == header_.chunk_count; }
  [[nodiscard]] Result<Bytes> read_next_chunk();
  void rewind_to_first_chunk() {
    offset_ = first_chunk_offset_;
    next_index_ = 0;
  }

 private:
  SnapshotFileReader(RecordReader reader, SnapshotHeader header, std::uint64_t first_chunk_offset)
      : reader_{std::move(reader)}, header_{std::move(header)}, first_chunk_offset_{first_chunk_offset} {}
  [[nodiscard]] Result<Bytes> read_chunk_record();

  RecordReader reader_;
  SnapshotHeader header_;
  std::uint64_t first_chunk_offset_;
  std::uint64_t offset_ = first_chunk_offset_;
  std::uint32_t next_index_ = 0;
};

}  // namespace furrow::storage
