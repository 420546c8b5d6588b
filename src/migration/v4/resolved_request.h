#pragma once

#include "v4/actions.h"

namespace furrow::frozen::exchange {

// An account keeps its key and id forever, so a request's account can be looked up long before it executes.
struct ResolvedRequest {
  const RequestBody* body = nullptr;
  // If absent, it is looked up again when the request executes. Resolve all requests of one key at the same time.
  std::optional<AccountId> account;
};

}  // namespace furrow::frozen::exchange
