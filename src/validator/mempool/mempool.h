#pragma once

#include "mempool/options.h"
#include "messages/component.h"

// Spreads clients' requests in batches ahead of consensus. docs/mempool.md states the rules.
namespace furrow::mempool {

[[nodiscard]] std::unique_ptr<Component<MempoolInput>> make_mempool(const ComponentContext& context,
                                                                    const Options& options = {});

}  // namespace furrow::mempool
