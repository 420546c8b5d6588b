#pragma once

#include "messages/component.h"
#include "storage/options.h"
#include "storage/recovery.h"

namespace furrow::storage {

// Starts a new log segment and a new results segment, which can fail.
[[nodiscard]] Result<std::unique_ptr<Component<StorageInput>>> make_log_writer(const ComponentContext& context,
                                                                               const Options& options,
                                                                               const RecoveredDirectory& recovered);

}  // namespace furrow::storage
