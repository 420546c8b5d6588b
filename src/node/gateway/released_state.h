#pragma once

#include "messages/committed_state.h"

namespace furrow::gateway {

// Stands in for a state that was dropped to make room for a downloaded one. It has the header and the totals of that
// state, and nothing else: every other read throws std::logic_error, so its users check is_released() first.
//
// check_request() is the exception, because no refusal rests on a stale state. It asks `successor`, which is the
// downloaded state before it is durable, or null.
[[nodiscard]] SharedState make_released_state(const CommittedState& state, SharedState successor = nullptr);

[[nodiscard]] bool is_released(const CommittedState& state);

}  // namespace furrow::gateway
