#pragma once

#include "storage/file_names.h"
#include "storage/record_file.h"

namespace furrow::storage {

// The files of one chain in one directory.
struct DataDirectory {
  std::shared_ptr<FileSystem> file_system;
  Hash chain_id;
  std::uint64_t secret_seed = 0;

  [[nodiscard]] Result<RecordWriter> create_writer(const std::string& name) const;
  // Renames the spare segment, and overwrites its zeros.
  [[nodiscard]] Result<RecordWriter> create_writer_from_spare(const std::string& name) const;
  // Unlike RecordReader::open, it also fails for a damaged file header.
  [[nodiscard]] Result<RecordReader> open_reader(const std::string& name) const;
};

}  // namespace furrow::storage
