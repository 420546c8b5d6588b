#include "migration/released_genesis.h"

#include "migration/copy_members.h"
#include "protocol/domain.h"

namespace furrow::migration {
namespace {

// Of the default block interval, for which the default budgets were sized.
constexpr std::uint32_t kNominalBlocksPerSecond = 4;
constexpr std::string_view kLocalnetChainName = "furrow-test";

std::uint32_t convert_block_budget(std::uint32_t budget_per_block) {
  return std::min(kNominalBlocksPerSecond * std::min(budget_per_block, frozen::exchange::kMaxLimit),
                  frozen::exchange::kMaxLimit);
}

v2::Genesis convert_to_version2(const v1::Genesis& genesis, Defaults defaults) {
  auto converted = convert_record<v2::Genesis>(genesis, defaults);
  const v1::ExchangeLimits& old_limits = genesis.exchange.limits;
  v2::ExchangeLimits& limits = converted.exchange.limits;
  // Version 1 did not count cancels.
  limits.max_actions_per_second = 2 * std::min(old_limits.max_actions_per_second, frozen::exchange::kMaxLimit / 2);
  limits.max_bulk_cancels_per_second = convert_block_budget(old_limits.max_bulk_cancels_per_block);
  limits.max_liquidation_steps_per_second = convert_block_budget(old_limits.max_liquidation_steps_per_block);
  converted.exchange.is_initial_price_tradable = genesis.chain_name == kLocalnetChainName;
  return converted;
}

// Sets each new parameter whose default is not right for an upgraded chain.
v3::Genesis convert_to_version3(const v2::Genesis& genesis, Defaults defaults) {
  auto converted = convert_record<v3::Genesis>(genesis, defaults);
  // A chain with the former default takes the present one, unless that gave it a fixed cadence.
  if (genesis.min_block_interval_ms == v2::Genesis{}.min_block_interval_ms &&
      genesis.min_block_interval_ms < genesis.block_interval_ms)
    converted.min_block_interval_ms = v3::Genesis{}.min_block_interval_ms;
  const bool is_test_network = genesis.exchange.is_initial_price_tradable;
  converted.exchange.allows_deposit_without_id = is_test_network;
  converted.exchange.resource_prices.min_notional_micros =
      is_test_network ? 0 : genesis.exchange.resource_prices.dust_notional_micros;
  return converted;
}

Genesis convert_to_current(const v3::Genesis& genesis, Defaults defaults) {
  auto converted = convert_record<Genesis>(genesis, defaults);
  converted.format_version = kMinGenesisFormatVersion;
  return converted;
}

Genesis convert_to_current(const v2::Genesis& genesis, Defaults defaults) {
  return convert_to_current(convert_to_version3(genesis, defaults), defaults);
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

Chain upgrade_chain(const v3::Genesis& genesis) {
  const std::string document = json::format_record(genesis);
  return {convert_to_current(genesis, Defaults::keep_old), compute_chain_id(v3::kVersion, document), document,
          v3::kVersion};
}

Result<Chain> parse_genesis_document(const json::Object& document) {
  if (const json::Value* const version = document.if_contains("format_version")) {
    if (*version == v1::kVersion) return parse_released_document<v1::Genesis>(document);
    if (*version == v2::kVersion) return parse_released_document<v2::Genesis>(document);
    if (*version == v3::kVersion) return parse_released_document<v3::Genesis>(document);
  }
  auto genesis = json::from_json<Genesis>(document);
  if (!genesis) return genesis.error();
  FURROW_RETURN_IF_ERROR(validate_genesis(*genesis));
  return Chain{*std::move(genesis)};
}

v1::Genesis get_version1_genesis(const Chain& chain) { return *json::parse_record<v1::Genesis>(chain.get_document()); }

v2::Genesis get_version2_genesis(const Chain& chain) { return read_as_version2(chain, Defaults::keep_old); }

v3::Genesis get_version3_genesis(const Chain& chain) {
  if (chain.get_initial_rules_version() == v3::kVersion) return *json::parse_record<v3::Genesis>(chain.get_document());
  return convert_to_version3(get_version2_genesis(chain), Defaults::keep_old);
}

bool has_same_options(const Chain& existing, const Chain& requested) {
  Genesis requested_genesis = requested.get_genesis();
  requested_genesis.format_version = existing.get_genesis().format_version;
  if (existing.get_initial_rules_version() > v3::kVersion)
    return existing.get_id() == Chain{requested_genesis}.get_id();
  const auto convert_existing = [&](Defaults defaults) {
    if (existing.get_initial_rules_version() == v3::kVersion)
      return json::to_json(convert_to_current(get_version3_genesis(existing), defaults));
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
  return matches_either(json::to_json(requested_genesis), convert_existing(Defaults::use_current),
                        convert_existing(Defaults::keep_old));
}

}  // namespace furrow::migration
