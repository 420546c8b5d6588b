#pragma once

#include <set>

#include "client/http_client.h"
#include "protocol/client_frames.h"
#include "protocol/genesis.h"

namespace furrow::client {

struct QueryAnswer {
  Endpoint endpoint;
  json::Value document;
  std::set<std::string> silent_urls;  // Of the endpoints that timed out during the query.
};

// Fails if the endpoint gives no status. Returns nothing if it serves `chain`, and otherwise names both chain ids.
[[nodiscard]] Result<std::optional<std::string>> find_chain_mismatch(const Chain& chain, const Endpoint& endpoint);

// Returns the answer that f + 1 endpoints with the current state of `chain` give, or all endpoints if there are fewer.
// Returns nothing if that answer is `not_found`. If the state changes too fast or too few endpoints answer, it logs a
// warning and returns the first current answer in `endpoints` order. If no endpoint is current and the validators show
// that the chain has halted, it logs a warning and answers from the highest confirmed or proven height.
[[nodiscard]] Result<std::optional<QueryAnswer>> query_state(const Chain& chain, std::span<const Endpoint> endpoints,
                                                             const std::string& path);

// Returns a refusal code if the status of every reachable endpoint shows, within `timeout`, that it sees no commits.
[[nodiscard]] std::optional<ErrorCode> find_stall_refusal(const Chain& chain, std::span<const Endpoint> endpoints,
                                                          Duration timeout);

}  // namespace furrow::client
