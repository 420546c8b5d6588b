#include "storage/storage.h"

#include "storage/history_reader.h"
#include "storage/log_writer.h"
#include "storage/retention.h"
#include "storage/snapshot_writer.h"

namespace furrow::storage {
namespace {

// Pruning removes whole segments, so each must be a small part of Options::retention_bytes.
Options limit_segment_size(Options options) {
  constexpr std::uint64_t kMinRetainedSegmentCount = 16;
  if (options.retention_bytes != 0) {
    options.segment_bytes = std::min(
        options.segment_bytes, std::max<std::uint64_t>(options.retention_bytes / kMinRetainedSegmentCount, kMebibyte));
  }
  return options;
}

}  // namespace

Result<StorageComponents> open_storage(const ComponentContext& context, std::shared_ptr<FileSystem> file_system,
                                       const Options& configured_options) {
  Options options = limit_segment_size(configured_options);
  FURROW_RETURN_IF_ERROR(file_system->lock_directory());
  const DataDirectory directory{std::move(file_system), context.chain.get_id(), context.random_seed};
  auto recovered = recover_directory(directory, RecoveryMode::repair);
  if (!recovered) return recovered.error();
  // The commits of an unreadable log segment may need batches that compaction would drop.
  if (recovered->has_unreadable_log_segment) options.min_compaction_gain_percent = 100;
  FURROW_RETURN_IF_ERROR(prune_full_disk(*recovered, options));
  auto log_writer = make_log_writer(context, options, *recovered);
  if (!log_writer) return log_writer.error();
  return StorageComponents{std::move(*log_writer), make_history_reader(context, options, *recovered),
                           make_snapshot_writer(context, options, *recovered)};
}

}  // namespace furrow::storage
