#pragma once

#include "common/token_bucket.h"
#include "messages/storage.h"
#include "storage/file_system.h"

namespace furrow::storage {

// Fills the file that becomes the next log segment with zeros, in paced steps. An fsync after an append must also
// commit the file system's journal; one after an overwrite need not. See journal/log-writes.md.
class SpareSegmentWriter {
 public:
  [[nodiscard]] static Result<SpareSegmentWriter> create(FileSystem& file_system, PrepareSpareSegment request);

  [[nodiscard]] MonotonicTime get_ready_time() const { return pacer_.get_ready_time(); }
  // Returns whether the file is complete and durable.
  [[nodiscard]] Result<bool> run_step(MonotonicTime now);

 private:
  SpareSegmentWriter(std::shared_ptr<File> file, PrepareSpareSegment request)
      : file_{std::move(file)}, size_bytes_{request.size_bytes}, pacer_{make_pacer(request.bytes_per_s)} {}

  std::shared_ptr<File> file_;
  std::uint64_t size_bytes_;
  std::uint64_t written_bytes_ = 0;
  TokenBucket pacer_;
};

}  // namespace furrow::storage
