#pragma once

#include <stop_token>

#include "client/endpoint.h"
#include "client/proof_verifier.h"

namespace furrow::client {

// Adds the epochs that `endpoint` proves to `verifier`. Blocks, and fails at the first page that adds none. The epochs
// up to a trusted one are first downloaded from its endpoints.
[[nodiscard]] Result<void> download_epochs(ProofVerifier& verifier, const Endpoint& endpoint,
                                           const std::stop_token& stop_token = {});

// Downloads the epochs and the headers that `verifier` still needs to accept `certificate`. A failure leaves the
// certificate invalid.
void download_epochs_of_certificate(ProofVerifier& verifier, const Endpoint& endpoint,
                                    const QuorumCertificate& certificate, const std::stop_token& stop_token);

// Returns the epochs of `verifier` with authentic closing headers, for a node's `epochs_file`. One that a retired key
// has signed needs f + 1 equal answers of `endpoints`, or a hash chain to the current keys.
[[nodiscard]] Result<std::shared_ptr<const EpochHistory>> confirm_closing_headers(
    ProofVerifier& verifier, const std::vector<Endpoint>& endpoints);

}  // namespace furrow::client
