#pragma once

#include "exchange_api/actions.h"

namespace furrow::exchange {

// An account keeps its key and id forever, so a request's account can be looked up long before it executes.
struct ResolvedRequest {
  const RequestBody* body = nullptr;
  // If absent, it is looked up again when the request executes. Resolve all requests of one key at the same time.
  std::optional<AccountId> account;
};

struct ClientOrderKey {
  AccountId account;
  ClientOrderId client_order_id;
};

}  // namespace furrow::exchange
