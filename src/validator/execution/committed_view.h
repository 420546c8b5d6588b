#pragma once

#include <functional>

#include "messages/committed_state.h"
#include "state/state_tree.h"

namespace furrow::execution {

// Implements CommittedState::find_request_height() on any thread.
using RequestLookup = std::function<std::optional<Height>(const state::View&, const RequestId&)>;

// All arguments describe the same committed block.
[[nodiscard]] SharedState make_committed_state(const ExecutionHeader& header, state::StateTree tree, state::View view,
                                               std::shared_ptr<const exchange::ExchangeReader> exchange,
                                               RequestLookup find_request);

}  // namespace furrow::execution
