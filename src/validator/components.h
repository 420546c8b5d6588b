#pragma once

#include <boost/mp11/algorithm.hpp>
#include <memory>
#include <tuple>

#include "consensus/options.h"
#include "execution/execution.h"
#include "mempool/mempool.h"
#include "messages/component.h"
#include "storage/storage.h"
#include "sync/options.h"

namespace furrow::validator {

template <typename Input>
using ComponentPointer = std::unique_ptr<Component<Input>>;

// One component for each alternative of Envelope, in the same order.
using Components = boost::mp11::mp_transform<ComponentPointer, boost::mp11::mp_rename<Envelope, std::tuple>>;

struct Options {
  mempool::Options mempool;
  execution::Options execution;
  storage::Options storage;
  sync::Options sync;
  consensus::Options consensus;
};

// Opens the data directory and constructs every component but the gateway, which the caller supplies. None is started.
[[nodiscard]] Result<Components> make_components(const ComponentContext& context, const Options& options,
                                                 std::shared_ptr<storage::FileSystem> file_system);

}  // namespace furrow::validator
