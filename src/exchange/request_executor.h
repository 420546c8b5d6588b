#pragma once

#include "exchange/state.h"

namespace furrow::exchange {

// Authorizes `request`, charges its allowance and executes its actions, or skips it. `known_account` is the account of
// the request's key, or nothing if it has to be looked up.
void execute_request(BlockContext& block, const RequestBody& request, std::optional<AccountId> known_account);

}  // namespace furrow::exchange
