#pragma once

#include "client/http_client.h"
#include "protocol/genesis.h"

namespace furrow::client {

struct QueryAnswer {
  Endpoint endpoint;
  json::Value document;
};

// Fails if the endpoint gives no status. Returns nothing if it serves `chain`, and otherwise names both chain ids.
[[nodiscard]] Result<std::optional<std::string>> find_chain_mismatch(const Chain& chain, const Endpoint& endpoint);

// Returns the answer of the first endpoint that has the current state of `chain` and an answer, which is that
// validator's word. Returns nothing if f + 1 endpoints, or all of them, report `not_found`. Each round asks twice as
// many endpoints concurrently. If no endpoint is current and f + 1 validators show that the chain has halted, it logs a
// warning and answers from the highest state.
[[nodiscard]] Result<std::optional<QueryAnswer>> query_state(const Chain& chain, std::span<const Endpoint> endpoints,
                                                             const std::string& path);

}  // namespace furrow::client
