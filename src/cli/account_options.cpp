#include "cli/account_options.h"

#include "config/key_file.h"

namespace furrow::cli {

void add_account_options(CLI::App& command, AccountOptions& options, bool is_signing) {
  CLI::App& group = *command.add_option_group("Account");
  group.add_option("--key", options.key_file, "The key file of the account's owner, or of a trade key")
      ->required(is_signing);
  group.add_option("--owner", options.owner, "The owner's public key in hexadecimal; required with a trade key");
  add_subaccount_option(group, "--subaccount", options.subaccount, "Use the owner's subaccount with this index");
}

void add_owner_options(CLI::App& command, AccountOptions& options) {
  command.add_option("--key", options.key_file, "The key file of the account's owner")->required();
  add_subaccount_option(command, "--subaccount", options.subaccount, "Use the owner's subaccount with this index");
}

CLI::Option* add_subaccount_option(CLI::App& command, const std::string& name,
                                   std::optional<exchange::SubaccountIndex>& index, const std::string& description) {
  return command.add_option(name, index, description)->check(CLI::Range(0, exchange::kMaxSubaccountCount - 1));
}

crypto::Ed25519Signer read_signer(const AccountOptions& options) {
  return crypto::Ed25519Signer{unwrap_or_fail(config::read_key_file(options.key_file), ExitCode::configuration_error)};
}

PublicKey read_parent_key(const AccountOptions& options) {
  if (options.key_file.empty() && options.owner.empty()) {
    fail_command(ExitCode::usage_error, make_error("--key or --owner is required"));
  }
  return options.owner.empty() ? read_signer(options).get_public_key() : parse_public_key("--owner", options.owner);
}

PublicKey read_account_key(const AccountOptions& options) {
  const PublicKey key = read_parent_key(options);
  return options.subaccount ? exchange::derive_subaccount_key(key, *options.subaccount) : key;
}

}  // namespace furrow::cli
