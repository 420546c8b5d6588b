#pragma once

#include "execution/replay_filter.h"
#include "messages/committed_state.h"
#include "state/snapshot.h"

namespace furrow::execution {

// All arguments describe the same committed block.
[[nodiscard]] SharedState make_committed_state(const ExecutionHeader& header, state::SnapshotManifest manifest,
                                               state::View view,
                                               std::shared_ptr<const exchange::ExchangeReader> exchange,
                                               RequestFinder finder);

}  // namespace furrow::execution
