#pragma once

#include "exchange/state.h"

namespace furrow::exchange {

// One liquidation pass: finds every account below its maintenance margin and liquidates them, largest risk first, while
// the liquidation budget lasts. Records the deficit of those that remain.
void run_liquidations(BlockContext& block);

}  // namespace furrow::exchange
