#pragma once

#include "common/types.h"
#include "exchange/rules_versions.h"

namespace furrow::exchange {

// The inputs of a block's execution besides its height, time and requests.
struct BlockOptions {
  bool is_request_log_congested = false;  // Long request lifetimes then cost allowance.
  // How long a session's record outlasts its last request: the longest lifetime of a request.
  UnixTimeMs session_lifetime_ms = 60'000;
  std::uint32_t rules_version = kMaxRulesVersion;
  std::uint32_t detach_pool_count = 50'000;  // See DetachBudget. It is a rule, which only tests lower.
};

}  // namespace furrow::exchange
