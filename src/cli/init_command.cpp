#include "cli/command.h"
#include "config/json_file.h"
#include "config/key_file.h"
#include "config/peers_file.h"
#include "node/node_config.h"

namespace furrow::cli {
namespace {

struct InitArguments {
  std::filesystem::path directory;
  std::string name;
  std::string address;
  std::optional<std::string> operator_key;
  std::vector<std::string> upstream_keys;
  std::vector<std::string> upstream_followers;
  std::vector<std::string> settings;
};

network::Address choose_listen_address(const InitArguments& arguments) {
  const network::Address address = unwrap_or_fail(network::parse_address(arguments.address), ExitCode::usage_error);
  if (address.port == 0) fail_command(ExitCode::usage_error, make_error("--address needs a port from 1 to 65535"));
  return {address.host.find(':') == std::string::npos ? "0.0.0.0" : "::", address.port};
}

void initialize_node(const InitArguments& arguments) {
  const bool is_follower = arguments.upstream_keys.size() + arguments.upstream_followers.size() > 0;
  node::NodeConfig config;
  if (!is_follower) config.network.listen_address = choose_listen_address(arguments);
  for (const std::string& text : arguments.upstream_keys) {
    config.follower.upstream_keys.push_back(parse_public_key("--upstream-key", text));
  }
  for (const std::string& text : arguments.upstream_followers) {
    const auto upstream = network::UpstreamFollower::parse_text(text);
    if (!upstream)
      fail_command(ExitCode::usage_error, make_error("--upstream-follower is {}; expected PUBLIC_KEY@host:port", text));
    config.upstream_followers.push_back(*upstream);
  }
  for (const std::string& assignment : arguments.settings) {
    unwrap_or_fail(node::apply_setting(config, assignment), ExitCode::configuration_error);
  }

  std::optional<PublicKey> operator_key;
  if (arguments.operator_key) operator_key = parse_public_key("--operator-key", *arguments.operator_key);

  const std::filesystem::path config_file = arguments.directory / "node.toml";
  const std::filesystem::path descriptor_file = arguments.directory / "descriptor.json";
  const auto private_key = unwrap_or_fail(config::read_or_create_key_file(arguments.directory / config.key_file),
                                          ExitCode::configuration_error);
  const config::ValidatorDescriptor descriptor{arguments.name, crypto::Ed25519Signer{private_key}.get_public_key(),
                                               arguments.address, operator_key};
  unwrap_or_fail(config::write_text_file(config_file, node::format_node_config(config), config::WriteMode::create),
                 ExitCode::failure);
  fmt::print("public_key: {}\n", descriptor.public_key);
  if (is_follower) {
    fmt::print("Ask each upstream's operator to add that key to network.follower_keys.\n");
  } else {
    unwrap_or_fail(config::write_json_file(descriptor_file, descriptor, config::WriteMode::replace), ExitCode::failure);
    fmt::print("Publish {}; it holds no secret.\n", descriptor_file.string());
  }
  fmt::print("Copy genesis.json and peers.json from `furrow genesis` to {}, then run: furrow node --config {}\n",
             arguments.directory.string(), config_file.string());
}

}  // namespace

void add_init_command(CLI::App& app) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App* command = app.add_subcommand("init", "Write an operator's key, configuration and public descriptor");
  command->add_option("--directory", arguments->directory, "The output directory")->required();
  CLI::App* role = command->add_option_group("Role", "A validator or a follower")->require_option(1);
  CLI::Option* name = command->add_option("--name", arguments->name, "The validator's name, unique in the chain");
  CLI::Option* address =
      role->add_option("--address", arguments->address, "host:port at which peers reach this validator");
  address->needs(name);
  command
      ->add_option("--operator-key", arguments->operator_key,
                   "The public key that signs changes of the chain; the validator's key by default")
      ->needs(address);
  role->add_option("--upstream-key", arguments->upstream_keys,
                   "Makes a follower of the validator with this public key; repeatable")
      ->excludes(name);
  role->add_option("--upstream-follower", arguments->upstream_followers,
                   "Makes a follower of the follower PUBLIC_KEY@host:port; repeatable")
      ->excludes(name);
  command->add_option("--set", arguments->settings, "key=value for node.toml; repeatable");
  command->callback([arguments] { initialize_node(*arguments); });
}

}  // namespace furrow::cli
