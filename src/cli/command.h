#pragma once

#include <CLI/CLI.hpp>

#include "common/bytes.h"
#include "common/result.h"

namespace furrow::cli {

// docs/cli.md lists the exit codes. Scripts and service managers rely on the values.
enum class ExitCode : std::uint8_t {
  success = 0,
  failure = 1,
  usage_error = 2,
  configuration_error = 3,
  resource_unavailable = 4,  // A port or a data directory is in use, or a server cannot be reached.
  storage_failure = 5,
  state_divergence = 6,
  verification_failure = 7,  // A proof, a state hash or stored data is wrong.
  request_rejected = 8,
  unconfirmed_answer = 9,  // A proof is too old, or too few endpoints agree on an answer that has none.
  partial_fill = 10,       // A market order filled only a part of its quantity.
  unsupported_rules = 11,  // The chain has activated a rules version that this program lacks.
};

// Prepares the process, parses the arguments, runs the chosen subcommand and returns the exit code.
[[nodiscard]] int run_command(CLI::App& app, int argc, char** argv);

// Writes one line to standard error. A failure to write it does not affect the command.
void print_diagnostic(std::string_view message);

// Prints the error and ends the command with `exit_code`, by throwing an exception that run_command catches.
[[noreturn]] void fail_command(ExitCode exit_code, const Error& error);

template <typename T>
T unwrap_or_fail(Result<T> result, ExitCode exit_code) {
  if (!result) fail_command(exit_code, result.error());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

// Ends the command unless `text` is a public key.
[[nodiscard]] PublicKey parse_public_key(std::string_view option_name, const std::string& text);

// Like CLI::Range, but also rejects NaN.
[[nodiscard]] CLI::Validator make_real_range(double minimum, double maximum);

// Each function adds one subcommand, with a callback that runs it, and is defined in <name>_command.cpp.
void add_keygen_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_genesis_command(CLI::App& app);
void add_node_command(CLI::App& app);
void add_inspect_command(CLI::App& app);
void add_localnet_command(CLI::App& app);
void add_demo_command(CLI::App& app);
void add_order_command(CLI::App& app);
void add_account_command(CLI::App& app);
void add_markets_command(CLI::App& app);
void add_history_commands(CLI::App& app);
void add_governance_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_bench_report_command(CLI::App& app);
void add_replay_command(CLI::App& app);

}  // namespace furrow::cli
