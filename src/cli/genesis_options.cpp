#include "cli/genesis_options.h"

#include <boost/describe/enum_from_string.hpp>

#include "cli/change_file.h"
#include "config/genesis_file.h"
#include "config/json_file.h"

namespace furrow::cli {
namespace {

// Objects of `whole` may have further members.
bool is_json_subset(const json::Value& part, const json::Value& whole) {
  if (part.is_array() && whole.is_array())
    return std::ranges::equal(part.get_array(), whole.get_array(), is_json_subset);
  if (!part.is_object() || !whole.is_object()) return part == whole;
  return std::ranges::all_of(part.get_object(), [&](const auto& member) {
    const json::Value* value = whole.get_object().if_contains(member.key());
    return value != nullptr && is_json_subset(member.value(), *value);
  });
}

// Returns the members of `whole` that `pattern` names. An object that lacks one of those is returned entirely.
json::Value select_members(const json::Value& whole, const json::Value& pattern) {
  if (!whole.is_object() || !pattern.is_object()) return whole;
  json::Object selected;
  for (const auto& member : pattern.get_object()) {
    if (!whole.get_object().contains(member.key())) return whole;
    selected[member.key()] = select_members(whole.at(member.key()), member.value());
  }
  return selected;
}

// Parameters of an earlier genesis format can have other names and units. If they are those of the chain in
// `directory`, returns them in the current format.
std::optional<Genesis> find_upgraded_parameters(const std::filesystem::path& directory, const json::Value& parameters) {
  if (directory.empty()) return std::nullopt;
  const auto chain = config::read_genesis_file(directory / "genesis.json");
  if (!chain) return std::nullopt;
  const json::Value document = json::parse_own_text(chain->get_document());
  if (chain->get_initial_rules_version() >= kLayoutRulesVersion || !is_json_subset(parameters, document))
    return std::nullopt;
  return *json::from_json<Genesis>(select_members(json::to_json(chain->get_genesis()), parameters),
                                   json::MissingFields::keep_default);
}

}  // namespace

void add_genesis_options(CLI::App& command, localnet::TestNetworkOptions& options) {
  Genesis& genesis = options.genesis;
  // CLI11 applies options in the order in which they are added, so the others override this file.
  command.add_option_function<std::string>(
      "--parameters",
      [&genesis, &options](const std::string& path) {
        const std::string default_name = genesis.chain_name;
        const auto parameters =
            unwrap_or_fail(config::read_json_file<json::Value>(path), ExitCode::configuration_error);
        const std::optional<Genesis> upgraded = find_upgraded_parameters(options.directory, parameters);
        genesis = upgraded ? *upgraded
                           : unwrap_or_fail(config::read_json_file<Genesis>(path, json::MissingFields::keep_default),
                                            ExitCode::configuration_error);
        if (genesis.chain_name.empty()) genesis.chain_name = default_name;
        std::error_code error;
        // A resumed localnet keeps its symbols.
        if (!std::filesystem::exists(options.directory / "genesis.json", error) || options.directory.empty()) {
          for (const exchange::MarketConfig& market : genesis.exchange.markets)
            unwrap_or_fail(check_new_symbol(market.symbol), ExitCode::configuration_error);
        }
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
