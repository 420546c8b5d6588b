#pragma once

#include "messages/component.h"
#include "sync/options.h"

namespace furrow::sync {

// If `context.self` is not a validator's index, the component follows the chain by subscribing to its peers' commits.
[[nodiscard]] std::unique_ptr<Component<SyncInput>> make_sync(const ComponentContext& context, const Options& options);

}  // namespace furrow::sync
