#pragma once

#include "cli/cluster_options.h"
#include "client/state_query.h"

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

// `absence_message` is the error if the validators report `not_found`.
[[nodiscard]] client::QueryAnswer query_or_fail(const load::Cluster& cluster, const std::string& path,
                                                const std::string& absence_message);

// Each adds one subcommand of `order`, and is defined in <name>_command.cpp.
void add_order_status_command(CLI::App& order_command);
void add_publish_prices_command(CLI::App& order_command);

// Decodes the members of `object` that the record T has.
template <typename T>
[[nodiscard]] T decode_answer(const json::Value& object) {
  json::Value members = json::to_json(T{});
  for (auto& member : members.get_object()) {
    const json::Value* value = object.is_object() ? object.get_object().if_contains(member.key()) : nullptr;
    member.value() = value != nullptr ? *value : json::Value{};
  }
  return unwrap_or_fail(json::from_json<T>(members), ExitCode::failure);
}

}  // namespace furrow::cli
