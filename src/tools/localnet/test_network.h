#pragma once

#include <filesystem>

#include "protocol/genesis.h"

// A test network's keys are all generated on one machine. Its directory holds:
//   genesis.json, peers.json, keys/bridge.key, keys/oracle-<i>.key, keys/operator-<i>.key,
//   validator-<i>/{node.toml, node.generated.toml, validator.key, data/}
namespace furrow::localnet {

struct TestNetworkOptions {
  std::filesystem::path directory;
  std::size_t validator_count = 4;
  std::size_t market_count = 400;
  std::size_t oracle_count = 3;
  // `validators` and the exchange's `bridge_key` and `oracle_keys` are replaced; `markets` is filled in if empty.
  Genesis genesis{.chain_name = "furrow-test"};
  // These two replace the exchange parameters of their names. Nothing publishes prices on a new test network. The first
  // also enables allows_deposit_without_id.
  bool is_initial_price_tradable = true;
  exchange::Micros min_notional_micros = 0;
  // Entries such as "log_level=debug" or "storage.segment_bytes=65536", applied to every node.toml.
  std::vector<std::string> node_settings;
  // The same, but node_settings and the edits of an existing node.toml override them.
  std::vector<std::string> default_node_settings;
};

struct ValidatorAddress {
  std::string host;
  std::uint16_t api_port = 0;
  std::uint16_t peer_port = 0;
  std::uint16_t admin_port = 0;
};

// Validator i runs on hosts[i % hosts.size()]. With N validators, its API port is base_port + i, its peer port is N
// higher and its admin port 2 N higher. With base_port 0, every port is 0.
[[nodiscard]] Result<std::vector<ValidatorAddress>> assign_addresses(std::size_t validator_count,
                                                                     const std::vector<std::string>& hosts,
                                                                     std::uint16_t base_port);

struct TestValidator {
  std::string host;
  std::string api_url;
  std::string admin_url;  // On the loopback interface of `host`.
  std::string config_file;
  std::string data_directory;
  std::string operator_key_file;
  FURROW_RECORD(TestValidator, host, api_url, admin_url, config_file, data_directory, operator_key_file)
};

// Paths are absolute.
struct TestNetwork {
  std::string genesis_file;
  std::string bridge_key_file;
  std::vector<std::string> oracle_key_files;
  std::vector<TestValidator> validators;
  FURROW_RECORD(TestNetwork, genesis_file, bridge_key_file, oracle_key_files, validators)
};

// Does nothing if `genesis` has markets.
[[nodiscard]] Genesis add_default_markets(Genesis genesis, std::size_t market_count);

// Writes the files, with one validator per entry of `addresses`, each listening on `listen_host`. Existing keys, data
// and edited settings are kept, so equal options give the same chain again; options that give another chain are an
// error.
[[nodiscard]] Result<TestNetwork> write_test_network(const TestNetworkOptions& options,
                                                     const std::vector<ValidatorAddress>& addresses,
                                                     const std::string& listen_host);

}  // namespace furrow::localnet
