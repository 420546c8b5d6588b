#include "storage/epoch_file.h"

namespace furrow::storage {
namespace {

constexpr const char* kUnfinishedFileName = "epochs.tmp";

}  // namespace

Result<EpochHistory> read_stored_epochs(FileSystem& file_system, const Chain& genesis_chain, bool* is_complete) {
  EpochHistory epochs{genesis_chain};
  const auto names = file_system.list_files();
  if (!names) return names.error();
  const bool has_file = std::ranges::count(*names, kEpochFileName) > 0;
  if (is_complete != nullptr) *is_complete = !has_file;
  if (!has_file) return epochs;
  std::optional<Error> read_error;
  const auto reader = RecordReader::open(file_system, kEpochFileName, genesis_chain.get_id(), &read_error);
  if (!reader) return reader.error();
  if (!*reader) return epochs;
  const auto scan = (*reader)->scan_records();
  if (!scan) return scan.error();
  for (const ScannedRecord& record : scan->records) {
    if (record.type != kRecordType<EpochProof>) continue;
    const bool follows_damage =
        !scan->damaged_ranges.empty() && scan->damaged_ranges.front().begin < record.location.offset;
    auto proof = (*reader)->read_record<EpochProof>(record.location);
    if (follows_damage || !proof || !epochs.add_certified_proof(*std::move(proof))) return epochs;
  }
  if (is_complete != nullptr) *is_complete = scan->damaged_ranges.empty() && scan->used_size <= scan->intact_size;
  return epochs;
}

Result<void> EpochFileWriter::store_epochs(const EpochHistory& epochs) {
  if (epochs.get_latest_number() <= stored_count_) return {};
  const bool is_replacement = !writer_;
  if (is_replacement) {
    auto writer = directory_.create_writer(kUnfinishedFileName);
    if (!writer) return writer.error();
    writer_ = *std::move(writer);
  }
  for (EpochNumber number = is_replacement ? 0 : stored_count_; number < epochs.get_latest_number(); ++number)
    writer_->append_record(epochs.get_proof(number));
  FURROW_RETURN_IF_ERROR(writer_->sync());
  if (is_replacement) {
    FURROW_RETURN_IF_ERROR(directory_.file_system->rename_file(kUnfinishedFileName, kEpochFileName));
    FURROW_RETURN_IF_ERROR(directory_.file_system->sync_directory());
  }
  stored_count_ = epochs.get_latest_number();
  return {};
}

}  // namespace furrow::storage
