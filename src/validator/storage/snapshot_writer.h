#pragma once

#include "messages/component.h"
#include "storage/options.h"
#include "storage/recovery.h"

namespace furrow::storage {

[[nodiscard]] std::unique_ptr<Component<SnapshotWriterInput>> make_snapshot_writer(const ComponentContext& context,
                                                                                   const Options& options,
                                                                                   const RecoveredDirectory& recovered);

}  // namespace furrow::storage
