#pragma once

#include "mempool/options.h"
#include "messages/component.h"

// Gets clients' requests into blocks. The subdirectories hold a validator's three roles: entry validator, leader and
// voter. docs/mempool.md explains the design.
namespace furrow::mempool {

[[nodiscard]] std::unique_ptr<Component<MempoolInput>> make_mempool(const ComponentContext& context,
                                                                    const Options& options = {});

}  // namespace furrow::mempool
