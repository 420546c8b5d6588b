#pragma once

#include "client/http_client.h"
#include "client/proof_verifier.h"
#include "exchange/proven_state.h"
#include "protocol/execution_header.h"
#include "protocol/genesis.h"

namespace furrow::client {

struct QueryError {
  // In ascending order of precedence, if the endpoints failed in several ways.
  enum class Kind : std::uint8_t { unavailable, unconfirmed, false_answer, unsupported_rules };

  Kind kind{};
  std::string message;
};

struct VerifiedAnswer {
  Endpoint endpoint;
  ExecutionHeader header;
  exchange::StateAnswer answer;
  bool is_recent = false;  // Otherwise only f + 1 endpoints confirm that no later state exists.
};

// The age that the committed block of a current node can have on a correct clock.
[[nodiscard]] UnixTimeMs get_default_max_age_ms(const Genesis& genesis);

// Returns the first complete proof of a block that is then within `max_age_ms` of this machine's clock, and not below
// the highest height that `verifier` had proven before the call.
//
// If the chain has halted or the clock is wrong, there is none. One recent proof refutes that, so every endpoint is
// asked. The highest of at least f + 1 proofs is then returned, with a logged warning.
//
// Returns nothing if the endpoints say that the queried order is not open, which is unverified.
[[nodiscard]] Result<std::optional<VerifiedAnswer>, QueryError> query_state(ProofVerifier& verifier,
                                                                            std::span<const Endpoint> endpoints,
                                                                            const exchange::StateQuery& query,
                                                                            UnixTimeMs max_age_ms);

struct UnverifiedAnswer {
  Endpoint endpoint;
  json::Object document;
  bool is_confirmed = false;  // By f + 1 endpoints.
};

// Queries a fact that has no proof and does not change, such as a closed order. Returns the answer that f + 1 endpoints
// give, apart from its `height`; or else an unconfirmed one that no endpoint contradicts. Returns nothing if f + 1
// endpoints report `not_found`.
[[nodiscard]] Result<std::optional<UnverifiedAnswer>, QueryError> query_history(const Chain& chain,
                                                                                std::span<const Endpoint> endpoints,
                                                                                const std::string& path);

}  // namespace furrow::client
