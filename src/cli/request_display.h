#pragma once

#include "load/cluster.h"

namespace furrow::cli {

// Sends one request and prints its statuses as they arrive: pending, then committed once the proof is verified.
// Returns the committed events. Ends the command if the request does not commit or an action is rejected.
// `print_json` prints one JSON object per status instead of text.
std::vector<exchange::Event> submit_and_display(load::Cluster& cluster, const crypto::Signer& signer,
                                                std::vector<exchange::Action> actions, bool print_json = false,
                                                const std::optional<PublicKey>& owner = {});

}  // namespace furrow::cli
