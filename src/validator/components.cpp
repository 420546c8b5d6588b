#include "validator/components.h"

#include "consensus/consensus.h"
#include "sync/sync.h"

namespace furrow::validator {

Result<Components> make_components(const ComponentContext& context, const Options& options,
                                   std::shared_ptr<storage::FileSystem> file_system) {
  auto storage = storage::open_storage(context, std::move(file_system), options.storage);
  if (!storage) return storage.error();
  return Components{consensus::make_authenticator(context),
                    consensus::make_consensus(context, options.consensus),
                    mempool::make_mempool(context, options.mempool),
                    execution::make_executor(context, options.execution),
                    execution::make_batch_checker(context),
                    execution::make_hasher(context, options.execution),
                    execution::make_snapshot_reader(context),
                    std::move(storage->log_writer),
                    std::move(storage->history_reader),
                    std::move(storage->snapshot_writer),
                    sync::make_sync(context, options.sync),
                    nullptr,
                    execution::make_replayer(context)};
}

}  // namespace furrow::validator
