#pragma once

#include "exchange/state.h"

namespace furrow::exchange {

// Alternates steps and passes while the block's budget lasts. A step applies funding or moves the mark prices, by at
// most half of the maintenance margin. A pass restores each account's maintenance margin, so no equity becomes
// negative.
void run_liquidations(BlockContext& block);

}  // namespace furrow::exchange
