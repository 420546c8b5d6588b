#pragma once

#include <span>

#include "v4/state.h"

namespace furrow::frozen::exchange {

// Prefetches what the first few of `requests` will touch, and returns their number, which is at least 1.
[[nodiscard]] std::size_t prefetch_requests(const State& state, std::span<const ResolvedRequest> requests);

// Prefetches what matching `takers` will touch. Each has its limit as the price.
void prefetch_fills(const State& state, std::span<const Trade> takers);

// Prefetches what cancelling the resting orders in `slots` will touch.
void prefetch_cancels(const State& state, const PrefetchBatch<Slot>& slots);

}  // namespace furrow::frozen::exchange
