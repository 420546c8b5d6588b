#pragma once

#include <span>

#include "exchange/state.h"

namespace furrow::exchange {

// Prefetches what the first few of `requests` will touch. Returns one element for each of those, and at least one: its
// account, if that was found. An account keeps its key and id forever, so the caller need not look it up again.
[[nodiscard]] PrefetchBatch<std::optional<AccountId>> prefetch_requests(const State& state,
                                                                        std::span<const RequestBody* const> requests);

// Prefetches what cancelling the resting orders in `slots` will touch.
void prefetch_cancels(const State& state, const PrefetchBatch<Slot>& slots);

}  // namespace furrow::exchange
