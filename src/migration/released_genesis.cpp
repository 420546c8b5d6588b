#include "migration/released_genesis.h"

#include "protocol/domain.h"

namespace furrow::migration {
namespace {

// Of the default block interval, for which the default budgets were sized.
constexpr std::uint32_t kNominalBlocksPerSecond = 4;
constexpr std::string_view kLocalnetChainName = "furrow-test";

// What a parameter that has the default of its version becomes.
enum class Defaults : std::uint8_t { keep_old, use_current };

template <typename Old, typename New>
void copy_parameters(const Old& old_value, New& new_value, Defaults defaults) {
  if constexpr (Record<Old>) {
    using boost::describe::describe_members;
    using boost::describe::mod_public;
    const Old old_defaults{};
    boost::mp11::mp_for_each<describe_members<Old, mod_public>>([&]<typename From>(From) {
      boost::mp11::mp_for_each<describe_members<New, mod_public>>([&]<typename To>(To) {
        if constexpr (std::string_view{From::name} == To::name) {
          if (defaults == Defaults::use_current && old_value.*From::pointer == old_defaults.*From::pointer) return;
          copy_parameters(old_value.*From::pointer, new_value.*To::pointer, defaults);
        }
      });
    });
  } else if constexpr (json::detail::kIsInstance<Old, std::vector>) {
    for (const auto& element : old_value) copy_parameters(element, new_value.emplace_back(), defaults);
  } else {
    new_value = old_value;
  }
}

std::uint32_t convert_block_budget(std::uint32_t budget_per_block) {
  return std::min(kNominalBlocksPerSecond * std::min(budget_per_block, exchange::kMaxLimit), exchange::kMaxLimit);
}

v2::Genesis convert_to_version2(const v1::Genesis& genesis, Defaults defaults) {
  v2::Genesis converted;
  copy_parameters(genesis, converted, defaults);
  const v1::ExchangeLimits& old_limits = genesis.exchange.limits;
  v2::ExchangeLimits& limits = converted.exchange.limits;
  // Version 1 did not count cancels.
  limits.max_actions_per_second = 2 * std::min(old_limits.max_actions_per_second, exchange::kMaxLimit / 2);
  limits.max_bulk_cancels_per_second = convert_block_budget(old_limits.max_bulk_cancels_per_block);
  limits.max_liquidation_steps_per_second = convert_block_budget(old_limits.max_liquidation_steps_per_block);
  converted.exchange.is_initial_price_tradable = genesis.chain_name == kLocalnetChainName;
  return converted;
}

// Sets each new parameter whose default is not right for an upgraded chain.
Genesis convert_to_current(const v2::Genesis& genesis, Defaults defaults) {
  Genesis converted;
  copy_parameters(genesis, converted, defaults);
  converted.format_version = kGenesisFormatVersion;
  // A chain with the former default takes the present one, unless that gave it a fixed cadence.
  if (genesis.min_block_interval_ms == v2::Genesis{}.min_block_interval_ms &&
      genesis.min_block_interval_ms < genesis.block_interval_ms)
    converted.min_block_interval_ms = kDefaultMinBlockIntervalMs;
  const bool is_test_network = genesis.exchange.is_initial_price_tradable;
  converted.exchange.allows_deposit_without_id = is_test_network;
  converted.exchange.resource_prices.min_notional_micros =
      is_test_network ? 0 : genesis.exchange.resource_prices.dust_notional_micros;
  return converted;
}

v2::Genesis read_as_version2(const Chain& chain, Defaults defaults) {
  if (chain.get_initial_rules_version() == v1::kVersion)
    return convert_to_version2(get_version1_genesis(chain), defaults);
  return *json::parse_record<v2::Genesis>(chain.get_document());
}

template <typename ReleasedGenesis>
Result<Chain> parse_released_document(const json::Object& document) {
  const auto genesis = json::from_json<ReleasedGenesis>(document);
  if (!genesis) return genesis.error();
  Chain chain = upgrade_chain(*genesis);
  FURROW_RETURN_IF_ERROR(validate_genesis(chain.get_genesis()));
  return chain;
}

// Whether each scalar of `value` equals its counterpart in `first` or `second`, which have the same structure.
bool matches_either(const json::Value& value, const json::Value& first, const json::Value& second) {
  if (value.is_object()) {
    return std::ranges::all_of(value.get_object(), [&](const auto& member) {
      return matches_either(member.value(), first.at(member.key()), second.at(member.key()));
    });
  }
  if (!value.is_array()) return value == first || value == second;
  if (value.get_array().size() != first.get_array().size()) return false;
  for (std::size_t index = 0; index < value.get_array().size(); ++index) {
    if (!matches_either(value.at(index), first.at(index), second.at(index))) return false;
  }
  return true;
}

}  // namespace

Chain upgrade_chain(const v1::Genesis& genesis) {
  return {convert_to_current(convert_to_version2(genesis, Defaults::keep_old), Defaults::keep_old),
          hash_values(Domain::genesis, genesis), json::format_record(genesis), v1::kVersion};
}

Chain upgrade_chain(const v2::Genesis& genesis) {
  const std::string document = json::format_record(genesis);
  return {convert_to_current(genesis, Defaults::keep_old), compute_chain_id(v2::kVersion, document), document,
          v2::kVersion};
}

Result<Chain> parse_genesis_document(const json::Object& document) {
  if (const json::Value* const version = document.if_contains("format_version")) {
    if (*version == v1::kVersion) return parse_released_document<v1::Genesis>(document);
    if (*version == v2::kVersion) return parse_released_document<v2::Genesis>(document);
  }
  auto genesis = json::from_json<Genesis>(document);
  if (!genesis) return genesis.error();
  FURROW_RETURN_IF_ERROR(validate_genesis(*genesis));
  return Chain{*std::move(genesis)};
}

v1::Genesis get_version1_genesis(const Chain& chain) { return *json::parse_record<v1::Genesis>(chain.get_document()); }

v2::Genesis get_version2_genesis(const Chain& chain) { return read_as_version2(chain, Defaults::keep_old); }

bool has_same_options(const Chain& existing, const Chain& requested) {
  if (existing.get_initial_rules_version() == kStateLayoutRulesVersion) return existing.get_id() == requested.get_id();
  const auto convert_existing = [&](Defaults defaults) {
    v2::Genesis genesis = read_as_version2(existing, defaults);
    // The command implies the parameters that the old version lacks.
    const exchange::ExchangeConfig& implied = requested.get_genesis().exchange;
    if (existing.get_initial_rules_version() == v1::kVersion)
      genesis.exchange.is_initial_price_tradable = implied.is_initial_price_tradable;
    Genesis converted = convert_to_current(genesis, defaults);
    if (defaults == Defaults::keep_old) converted.min_block_interval_ms = genesis.min_block_interval_ms;
    converted.exchange.resource_prices.min_notional_micros = implied.resource_prices.min_notional_micros;
    return json::to_json(Chain{std::move(converted)}.get_genesis());
  };
  // A parameter with its former default was either omitted or given.
  return matches_either(json::to_json(requested.get_genesis()), convert_existing(Defaults::use_current),
                        convert_existing(Defaults::keep_old));
}

}  // namespace furrow::migration
