#pragma once

#include <stop_token>

#include "client/endpoint.h"
#include "protocol/error_code.h"
#include "protocol/genesis.h"

// Diagnoses from /v1/status, which is a node's own word.
namespace furrow::client {

// Fails if the endpoint gives no status. Returns nothing if it serves `chain`, and otherwise names both chain ids.
[[nodiscard]] Result<std::optional<std::string>> find_chain_mismatch(const Chain& chain, const Endpoint& endpoint,
                                                                     const std::stop_token& stop_token = {});

// Returns a refusal code if the status of every reachable endpoint shows, within `timeout`, that it sees no commits.
[[nodiscard]] std::optional<ErrorCode> find_stall_refusal(const Chain& chain, std::span<const Endpoint> endpoints,
                                                          Duration timeout);

}  // namespace furrow::client
