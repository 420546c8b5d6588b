#include "storage/spare_segment.h"

#include "storage/file_names.h"
#include "storage/record_file.h"

namespace furrow::storage {

Result<SpareSegmentWriter> SpareSegmentWriter::create(FileSystem& file_system, PrepareSpareSegment request) {
  const char* const recycled_name =
      kRecycledSegmentFileNames.at(file_system.open_file(kRecycledSegmentFileNames[0]) ? 0 : 1);
  auto file = file_system.open_file(recycled_name);
  if (!file) {
    file = file_system.create_file(kSpareSegmentFileName);
    if (!file) return file.error();
    return SpareSegmentWriter{std::move(*file), request, 0};
  }
  // After a power loss, the old name must not return with new content, nor the old header under a new name.
  FURROW_RETURN_IF_ERROR(file_system.rename_file(recycled_name, kSpareSegmentFileName));
  FURROW_RETURN_IF_ERROR(file_system.sync_directory());
  const Bytes zeros(kFirstRecordOffset);
  FURROW_RETURN_IF_ERROR((*file)->write_at(0, std::array{ByteView{zeros}}));
  const auto size = (*file)->get_size();
  if (!size) return size.error();
  if (*size > request.size_bytes) FURROW_RETURN_IF_ERROR((*file)->truncate(request.size_bytes));
  return SpareSegmentWriter{std::move(*file), request, std::min(*size, request.size_bytes)};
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
