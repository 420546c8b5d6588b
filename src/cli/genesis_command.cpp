#include "cli/genesis_options.h"
#include "config/json_file.h"
#include "config/peers_file.h"
#include "network/address.h"

namespace furrow::cli {
namespace {

constexpr ExitCode kBadInput = ExitCode::configuration_error;

struct GenesisArguments {
  localnet::TestNetworkOptions network;
  std::vector<std::string> descriptor_files;
  std::string bridge_key;
  std::vector<std::string> oracle_keys;
  std::vector<std::string> hosts;
  std::uint16_t base_port = 7400;
};

void assemble_descriptors(const GenesisArguments& arguments) {
  config::PeersFile peers;
  for (const std::string& path : arguments.descriptor_files) {
    peers.validators.push_back(unwrap_or_fail(config::read_json_file<config::ValidatorDescriptor>(path), kBadInput));
    const auto address = network::parse_address(peers.validators.back().address);
    if (!address) fail_command(kBadInput, config::locate_error(path, address.error()));
  }
  // Every operator who assembles the same descriptors gets the same chain id, in whatever order they are listed.
  std::ranges::sort(peers.validators, {}, &config::ValidatorDescriptor::name);

  Genesis genesis = localnet::add_default_markets(arguments.network.genesis, arguments.network.market_count);
  if (!arguments.bridge_key.empty()) {
    genesis.exchange.bridge_key = parse_public_key("--bridge-key", arguments.bridge_key);
  }
  if (genesis.exchange.bridge_key == PublicKey{}) {
    fail_command(ExitCode::usage_error, make_error("--bridge-key is required: without it nobody can deposit"));
  }
  for (const std::string& text : arguments.oracle_keys) {
    genesis.exchange.oracle_keys.push_back(parse_public_key("--oracle-key", text));
  }
  const Chain chain = unwrap_or_fail(config::write_chain_files(arguments.network.directory, genesis, peers), kBadInput);
  fmt::print("Wrote genesis.json and peers.json for {} validators to {}.\nchain_id: {}\n", chain.get_validator_count(),
             arguments.network.directory.string(), chain.get_id());
}

void generate_test_network(const GenesisArguments& arguments) {
  if (std::error_code error;
      arguments.hosts.size() == 1 && std::filesystem::is_regular_file(arguments.hosts[0], error)) {
    fail_command(ExitCode::usage_error,
                 make_error("--hosts: \"{}\" is a file; expected hosts separated by commas", arguments.hosts[0]));
  }
  for (const std::string& host : arguments.hosts) {
    const bool has_port = network::parse_address(host).has_value();
    if (!has_port && network::parse_address(network::format_address({host, arguments.base_port}))) continue;
    fail_command(ExitCode::usage_error, make_error("--hosts: \"{}\" is not a DNS name or an IP address", host));
  }
  const localnet::TestNetworkOptions& options = arguments.network;
  const auto addresses = unwrap_or_fail(
      localnet::assign_addresses(options.validator_count, arguments.hosts, arguments.base_port), ExitCode::usage_error);
  const auto network = unwrap_or_fail(localnet::write_test_network(options, addresses, "0.0.0.0"), kBadInput);
  std::string endpoints;
  for (const localnet::TestValidator& validator : network.validators) endpoints += validator.api_url + "\n";
  constexpr auto kReplace = config::WriteMode::replace;
  unwrap_or_fail(config::write_text_file(options.directory / "endpoints.txt", endpoints, kReplace), ExitCode::failure);
  unwrap_or_fail(config::write_json_file(options.directory / "network.json", network, kReplace), ExitCode::failure);
  fmt::print("Wrote a test network of {} validators on {} hosts to {}; network.json lists each one's host and files.\n",
             addresses.size(), arguments.hosts.size(), options.directory.string());
}

}  // namespace

void add_genesis_command(CLI::App& app) {
  const auto arguments = std::make_shared<GenesisArguments>();
  arguments->network.genesis.chain_name = "furrow";
  CLI::App* command = app.add_subcommand("genesis", "Assemble a chain from descriptors, or generate a test network");
  command->add_option("--directory", arguments->network.directory, "The output directory")->required();
  CLI::Option* descriptors = command->add_option("descriptors", arguments->descriptor_files,
                                                 "Each operator's descriptor.json from `furrow init`");
  command->add_option("--bridge-key", arguments->bridge_key, "The public key that signs deposits")->needs(descriptors);
  command->add_option("--oracle-key", arguments->oracle_keys, "A public key that signs prices; repeatable")
      ->allow_extra_args(false)
      ->needs(descriptors);
  CLI::Option* hosts = command
                           ->add_option("--hosts", arguments->hosts,
                                        "Generate all keys and configuration for these comma-separated hosts")
                           ->delimiter(',')
                           ->excludes(descriptors);
  command->add_option("--validators", arguments->network.validator_count, "The validators to spread over --hosts")
      ->needs(hosts);
  command->add_option("--base-port", arguments->base_port, "The first of three ports for each validator")
      ->check(CLI::Range(1, 65535))
      ->needs(hosts);
  add_genesis_options(*command, arguments->network);
  command->get_option("--set")->needs(hosts);
  command->callback([arguments] {
    if (!arguments->hosts.empty()) return generate_test_network(*arguments);
    if (!arguments->descriptor_files.empty()) return assemble_descriptors(*arguments);
    fail_command(ExitCode::usage_error, make_error("genesis requires descriptor files or --hosts"));
  });
}

}  // namespace furrow::cli
