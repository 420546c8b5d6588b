#include "storage/storage.h"

#include "storage/history_reader.h"
#include "storage/log_writer.h"
#include "storage/retention.h"
#include "storage/snapshot_writer.h"

namespace furrow::storage {

Result<StorageComponents> open_storage(const ComponentContext& context, std::shared_ptr<FileSystem> file_system,
                                       const Options& options) {
  FURROW_RETURN_IF_ERROR(file_system->lock_directory());
  const DataDirectory directory{std::move(file_system), context.chain.get_id(), context.random_seed};
  auto recovered = recover_directory(directory, RecoveryMode::repair);
  if (!recovered) return recovered.error();
  FURROW_RETURN_IF_ERROR(prune_full_disk(*recovered, options));
  auto log_writer = make_log_writer(context, options, *recovered);
  if (!log_writer) return log_writer.error();
  return StorageComponents{std::move(*log_writer), make_history_reader(context, options, *recovered),
                           make_snapshot_writer(context, options, *recovered)};
}

}  // namespace furrow::storage
