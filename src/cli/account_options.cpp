#include "cli/account_options.h"

#include "config/key_file.h"

namespace furrow::cli {

void add_account_options(CLI::App& command, AccountOptions& options, bool is_signing) {
  CLI::App& group = *command.add_option_group("Account");
  group.add_option("--key", options.key_file, "The key file of the account's owner, or of a trade key")
      ->required(is_signing);
  group.add_option("--owner", options.owner, "The owner's public key in hexadecimal; required with a trade key");
}

crypto::Ed25519Signer read_signer(const AccountOptions& options) {
  return crypto::Ed25519Signer{unwrap_or_fail(config::read_key_file(options.key_file), ExitCode::configuration_error)};
}

std::optional<PublicKey> parse_owner(const AccountOptions& options) {
  return options.owner.empty() ? std::nullopt : std::optional{parse_public_key("--owner", options.owner)};
}

PublicKey read_account_key(const AccountOptions& options) {
  if (options.key_file.empty() && options.owner.empty()) {
    fail_command(ExitCode::usage_error, make_error("--key or --owner is required"));
  }
  const std::optional<PublicKey> owner = parse_owner(options);
  return owner ? *owner : read_signer(options).get_public_key();
}

}  // namespace furrow::cli
