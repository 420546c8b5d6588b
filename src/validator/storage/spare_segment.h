#pragma once

#include "common/token_bucket.h"
#include "messages/storage.h"
#include "storage/file_system.h"
#include "storage/options.h"

namespace furrow::storage {

// A start reads the whole of the last log segment, and a compacted one is recycled two segments later.
[[nodiscard]] inline std::uint64_t get_max_spare_bytes(const Options& options) {
  return std::min<std::uint64_t>(options.segment_bytes, 32 * kMebibyte);
}

[[nodiscard]] inline bool is_recyclable(const Options& options, std::uint64_t log_segment_bytes) {
  return options.max_prezeroed_bytes_per_s > 0 && log_segment_bytes <= 2 * get_max_spare_bytes(options);
}

// Prepares the file that becomes the next log segment: the recycled one, extended with zeros in paced steps. An fsync
// after an append must also commit the file system's journal; one after an overwrite need not. See
// journal/log-writes.md.
class SpareSegmentWriter {
 public:
  [[nodiscard]] static Result<SpareSegmentWriter> create(FileSystem& file_system, PrepareSpareSegment request);

  [[nodiscard]] MonotonicTime get_ready_time() const { return pacer_.get_ready_time(); }
  // Returns whether the file is complete and durable.
  [[nodiscard]] Result<bool> run_step(MonotonicTime now);

 private:
  SpareSegmentWriter(std::shared_ptr<File> file, PrepareSpareSegment request, std::uint64_t written_bytes)
      : file_{std::move(file)},
        size_bytes_{request.size_bytes},
        written_bytes_{written_bytes},
        pacer_{make_pacer(request.bytes_per_s)} {}

  std::shared_ptr<File> file_;
  std::uint64_t size_bytes_;
  std::uint64_t written_bytes_;
  TokenBucket pacer_;
};

}  // namespace furrow::storage
