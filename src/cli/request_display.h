#pragma once

#include "cli/command.h"
#include "load/cluster.h"

namespace furrow::cli {

struct RequestOptions {
  bool print_json = false;  // One JSON object per status, instead of text.
  std::optional<std::uint32_t> lifetime_ms;
  bool retry_refused_order = false;
  // Writes the id to standard error before the request is sent, so that it is known however the process ends.
  bool announces_request_id = false;
};

// Ends a command whose request may have executed, or may still execute.
struct OutcomeUnknownError : CLI::RuntimeError {
  explicit OutcomeUnknownError(ExitCode exit_code) : CLI::RuntimeError{static_cast<int>(exit_code)} {}
};

// Adds --json and --lifetime-ms.
void add_request_options(CLI::App& command, RequestOptions& options);

// Sends one request and prints its statuses as they arrive: pending, then committed once the proof is verified.
// Returns the committed events. Ends the command if the request does not commit or an action is rejected, but never
// for an unwritable standard output: the statuses then go to standard error.
std::vector<exchange::Event> submit_and_display(load::Cluster& cluster, const crypto::Signer& signer,
                                                std::vector<exchange::Action> actions,
                                                const RequestOptions& options = {},
                                                const std::optional<PublicKey>& owner = {});

}  // namespace furrow::cli
