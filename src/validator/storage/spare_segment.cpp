#include "storage/spare_segment.h"

#include "storage/file_names.h"

namespace furrow::storage {

Result<SpareSegmentWriter> SpareSegmentWriter::create(FileSystem& file_system, PrepareSpareSegment request) {
  auto file = file_system.create_file(kSpareSegmentFileName);
  if (!file) return file.error();
  return SpareSegmentWriter{std::move(*file), request};
}

Result<bool> SpareSegmentWriter::run_step(MonotonicTime now) {
  // Small, so that an fsync of the log never queues behind much of it.
  constexpr std::uint64_t kStepBytes = 256 * kKibibyte;
  if (written_bytes_ == size_bytes_) {
    FURROW_RETURN_IF_ERROR(file_->sync_data());
    file_->evict_from_page_cache(0, 0);
    return true;
  }
  const Bytes zeros(std::min(kStepBytes, size_bytes_ - written_bytes_));
  if (written_bytes_ > 0) file_->evict_from_page_cache(0, written_bytes_);
  FURROW_RETURN_IF_ERROR(file_->write_at(written_bytes_, std::array{ByteView{zeros}}));
  file_->start_write_back(written_bytes_, zeros.size());
  written_bytes_ += zeros.size();
  pacer_.charge_tokens(zeros.size(), now);
  return false;
}

}  // namespace furrow::storage
