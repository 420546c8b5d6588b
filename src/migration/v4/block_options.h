#pragma once

#include "common/types.h"

namespace furrow::frozen::exchange {

// The inputs of a block's execution besides its height, time and requests.
struct BlockOptions {
  bool is_request_log_congested = false;  // Long request lifetimes then cost allowance.
  bool is_version3 = false;               // Selects the rules of release 0.3.0, for the blocks that it certified.
  // How long a cancel barrier lasts. It outlasts each request that a validator could accept before the cancel.
  UnixTimeMs barrier_lifetime_ms = 64'000;
};

}  // namespace furrow::frozen::exchange
