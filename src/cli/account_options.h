#pragma once

#include "cli/cluster_options.h"
#include "exchange_api/subaccounts.h"

// What the commands that act for one account, or show one, share. Each function ends the command on failure.
namespace furrow::cli {

inline constexpr std::string_view kSubaccountHint = "`order transfer --to-subaccount` creates a subaccount";

struct AccountOptions {
  std::string key_file;
  std::string owner;  // A public key in hexadecimal.
  std::optional<exchange::SubaccountIndex> subaccount;
};

// Adds --key, --owner and --subaccount. A command that signs requires --key.
void add_account_options(CLI::App& command, AccountOptions& options, bool is_signing);
// Adds --key and --subaccount, for an action that no trade key can sign.
void add_owner_options(CLI::App& command, AccountOptions& options);
CLI::Option* add_subaccount_option(CLI::App& command, const std::string& name,
                                   std::optional<exchange::SubaccountIndex>& index, const std::string& description);

[[nodiscard]] crypto::Ed25519Signer read_signer(const AccountOptions& options);
// Returns --owner, or else the public key of --key.
[[nodiscard]] PublicKey read_parent_key(const AccountOptions& options);
// Returns that key, or the one of its --subaccount.
[[nodiscard]] PublicKey read_account_key(const AccountOptions& options);

// Each adds one subcommand of `order`, and is defined in <name>_command.cpp.
void add_order_status_command(CLI::App& order_command);
void add_publish_prices_command(CLI::App& order_command);

}  // namespace furrow::cli
