#include <map>

#include "cli/genesis_options.h"
#include "cli/peer_address.h"
#include "client/decimal.h"
#include "config/json_file.h"
#include "config/peers_file.h"
#include "network/address.h"
#include "protocol/change_rules.h"

namespace furrow::cli {
namespace {

constexpr ExitCode kBadInput = ExitCode::configuration_error;

struct GenesisArguments {
  localnet::TestNetworkOptions network;
  std::vector<std::string> descriptor_files;
  std::vector<std::string> bridge_keys;
  std::optional<std::uint16_t> bridge_threshold;
  std::vector<std::string> oracle_keys;
  std::optional<std::string> max_open_interest;
  std::vector<std::string> hosts;
  std::uint16_t base_port = 7400;
};

config::PeersFile read_descriptors(const std::vector<std::string>& paths) {
  config::PeersFile peers;
  std::map<std::string, std::string> paths_by_address;
  for (const std::string& path : paths) {
    peers.validators.push_back(unwrap_or_fail(config::read_json_file<config::ValidatorDescriptor>(path), kBadInput));
    if (const auto validity = validate_validator_name(peers.validators.back().name); !validity)
      fail_command(kBadInput, config::locate_error(path, validity.error()));
    const auto address = parse_peer_address(peers.validators.back().address);
    if (!address) fail_command(kBadInput, config::locate_error(path, address.error()));
    if (const auto [entry, is_new] = paths_by_address.emplace(network::format_address(*address), path); !is_new) {
      fail_command(kBadInput, make_error("{} and {} both have the address {}", entry->second, path, entry->first));
    }
  }
  // Every operator who assembles the same descriptors gets the same chain id, in whatever order they are listed.
  std::ranges::sort(peers.validators, {}, &config::ValidatorDescriptor::name);
  return peers;
}

// Each option replaces the value of --parameters.
void apply_exchange_options(const GenesisArguments& arguments, exchange::ExchangeConfig& config) {
  if (!arguments.bridge_keys.empty()) {
    if (arguments.bridge_keys.size() > 1 && !arguments.bridge_threshold)
      fail_command(ExitCode::usage_error, make_error("several --bridge-key options require --bridge-threshold"));
    config.bridge = {{}, static_cast<std::uint8_t>(arguments.bridge_threshold.value_or(1))};
    for (const std::string& text : arguments.bridge_keys)
      config.bridge->keys.push_back(parse_public_key("--bridge-key", text));
    config.bridge_key = config.bridge->keys.front();
    if (config.bridge == exchange::Bridge{{config.bridge_key}}) config.bridge.reset();
  }
  if (config.bridge_key == PublicKey{} && !config.bridge) {
    fail_command(ExitCode::usage_error, make_error("--bridge-key is required: without it nobody can deposit"));
  }
  if (!arguments.oracle_keys.empty()) config.oracle_keys.clear();
  for (const std::string& text : arguments.oracle_keys) {
    config.oracle_keys.push_back(parse_public_key("--oracle-key", text));
  }
  if (!arguments.max_open_interest) return;
  for (exchange::MarketConfig& market : config.markets) {
    const auto lots =
        client::parse_decimal(*arguments.max_open_interest, market.quantity_decimals, exchange::kMaxOpenInterest);
    if (!lots) {
      fail_command(ExitCode::usage_error,
                   make_error("--max-open-interest for market {}: {}", market.symbol, lots.error().message));
    }
    market.max_open_interest = {*lots};
  }
}

void assemble_descriptors(const GenesisArguments& arguments) {
  const config::PeersFile peers = read_descriptors(arguments.descriptor_files);
  Genesis genesis = localnet::add_default_markets(arguments.network.genesis, arguments.network.market_count);
  apply_exchange_options(arguments, genesis.exchange);
  const Chain chain = unwrap_or_fail(
      config::write_chain_files(arguments.network.directory, genesis, peers, config::ChainKind::production), kBadInput);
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
    if (!has_port && parse_peer_address(network::format_address({host, arguments.base_port}))) continue;
    fail_command(ExitCode::usage_error,
                 make_error("--hosts: \"{}\" is not a DNS name or an IP address to which peers can connect", host));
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

// --markets cannot take precedence without dropping or inventing markets.
void check_market_count(const localnet::TestNetworkOptions& options) {
  const std::size_t listed_count = options.genesis.exchange.markets.size();
  if (listed_count == 0 || listed_count == options.market_count) return;
  fail_command(ExitCode::usage_error, make_error("--markets is {}, but --parameters lists {} markets; omit one of them",
                                                 options.market_count, listed_count));
}

}  // namespace

void add_genesis_command(CLI::App& app) {
  const auto arguments = std::make_shared<GenesisArguments>();
  arguments->network.genesis.chain_name = "furrow";
  CLI::App* command = app.add_subcommand("genesis", "Assemble a chain from descriptors, or generate a test network");
  command->add_option("--directory", arguments->network.directory, "The output directory")->required();
  CLI::Option* descriptors = command->add_option("descriptors", arguments->descriptor_files,
                                                 "Each operator's descriptor.json from `furrow init`");
  CLI::Option* bridge_keys =
      command->add_option("--bridge-key", arguments->bridge_keys, "A public key that signs deposits; repeatable")
          ->allow_extra_args(false)
          ->needs(descriptors);
  command->add_option("--bridge-threshold", arguments->bridge_threshold, "How many bridge keys must sign a deposit")
      ->check(CLI::Range(std::size_t{1}, exchange::kMaxBridgeKeyCount))
      ->needs(bridge_keys);
  command->add_option("--oracle-key", arguments->oracle_keys, "A public key that signs prices; repeatable")
      ->allow_extra_args(false)
      ->needs(descriptors);
  command
      ->add_option("--max-open-interest", arguments->max_open_interest,
                   "Each market's limit on the sum of long positions, as a decimal quantity")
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
  command->callback([arguments, command] {
    if (command->count("--markets") != 0) check_market_count(arguments->network);
    if (!arguments->hosts.empty()) return generate_test_network(*arguments);
    if (!arguments->descriptor_files.empty()) return assemble_descriptors(*arguments);
    fail_command(ExitCode::usage_error, make_error("genesis requires descriptor files or --hosts"));
  });
}

}  // namespace furrow::cli
