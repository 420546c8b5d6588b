#pragma once

#include "messages/component.h"
#include "storage/history.h"
#include "storage/options.h"

namespace furrow::storage {

[[nodiscard]] std::unique_ptr<Component<SnapshotWriterInput>> make_snapshot_writer(const ComponentContext& context,
                                                                                   const Options& options,
                                                                                   std::shared_ptr<History> history);

}  // namespace furrow::storage
