#pragma once

#include "exchange_api/actions.h"

namespace furrow::exchange {

// An account keeps its key and id forever, so a request's account can be looked up long before it executes.
struct ResolvedRequest {
  const RequestBody* body = nullptr;
  std::optional<AccountId> account;  // If absent, it is looked up again when the request executes.
};

}  // namespace furrow::exchange
