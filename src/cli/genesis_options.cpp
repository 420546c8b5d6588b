#include "cli/genesis_options.h"

#include <boost/describe/enum_from_string.hpp>

#include "config/json_file.h"

namespace furrow::cli {

void add_genesis_options(CLI::App& command, localnet::TestNetworkOptions& options) {
  Genesis& genesis = options.genesis;
  // CLI11 applies options in the order in which they are added, so the others override this file.
  command.add_option_function<std::string>(
      "--parameters",
      [&genesis, &options](const std::string& path) {
        const std::string default_name = genesis.chain_name;
        genesis = unwrap_or_fail(config::read_json_file<Genesis>(path, json::MissingFields::keep_default),
                                 ExitCode::configuration_error);
        if (genesis.chain_name.empty()) genesis.chain_name = default_name;
        const auto parameters =
            unwrap_or_fail(config::read_json_file<json::Value>(path), ExitCode::configuration_error);
        std::error_code error;
        if (parameters.find_pointer("/exchange/is_initial_price_tradable", error) != nullptr)
          options.is_initial_price_tradable = genesis.exchange.is_initial_price_tradable;
        if (parameters.find_pointer("/exchange/resource_prices/min_notional_micros", error) != nullptr)
          options.min_notional_micros = genesis.exchange.resource_prices.min_notional_micros;
      },
      "A JSON file with any members of genesis.json; the others keep their defaults");
  command.add_option("--chain-name", genesis.chain_name, "A name that becomes part of the chain id");
  command.add_option("--block-interval-ms", genesis.block_interval_ms, "The time after which a block is due");
  command.add_option("--min-block-interval-ms", genesis.min_block_interval_ms, "The least time between blocks");
  command.add_option("--max-round-trip-ms", genesis.max_round_trip_ms, "The longest round trip between validators");
  command.add_option("--term-length", genesis.term_length, "The heights in one leader's term");
  command
      .add_option_function<std::string>(
          "--commit-rule",
          [&genesis](const std::string& name) { boost::describe::enum_from_string(name.c_str(), genesis.commit_rule); },
          "The commit rule; three_chain by default")
      ->check(CLI::IsMember({"three_chain", "two_chain"}));
  command.add_option("--markets", options.market_count, "The number of markets, unless --parameters lists them")
      ->check(CLI::Range(std::size_t{1}, exchange::kMaxMarketCount));
  command.add_option("--set", options.node_settings, "key=value for every node.toml of a test network; repeatable");
}

}  // namespace furrow::cli
