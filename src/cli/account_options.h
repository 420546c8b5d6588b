#pragma once

#include "cli/cluster_options.h"

// What the commands that act for one account, or show one, share. Each function ends the command on failure.
namespace furrow::cli {

struct AccountOptions {
  std::string key_file;
  std::string owner;  // A public key in hexadecimal.
};

// Adds --key and --owner. A command that signs requires --key.
void add_account_options(CLI::App& command, AccountOptions& options, bool is_signing);

[[nodiscard]] crypto::Ed25519Signer read_signer(const AccountOptions& options);
[[nodiscard]] std::optional<PublicKey> parse_owner(const AccountOptions& options);
// Returns --owner, or else the public key of --key.
[[nodiscard]] PublicKey read_account_key(const AccountOptions& options);

// Each adds one subcommand of `order`, and is defined in <name>_command.cpp.
void add_order_status_command(CLI::App& order_command);
void add_publish_prices_command(CLI::App& order_command);

}  // namespace furrow::cli
