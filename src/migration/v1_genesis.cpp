#include "migration/v1_genesis.h"

#include "json/json.h"
#include "protocol/domain.h"

namespace furrow::migration::v1 {
namespace {

// Of the default block interval, for which the default budgets were sized.
constexpr std::uint32_t kNominalBlocksPerSecond = 4;
constexpr std::string_view kLocalnetChainName = "furrow-test";

// What a parameter that has its version 1 default becomes.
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

furrow::Genesis convert_genesis(const Genesis& genesis, Defaults defaults) {
  furrow::Genesis converted;
  copy_parameters(genesis, converted, defaults);
  converted.format_version = furrow::kGenesisFormatVersion;
  const ExchangeLimits& old_limits = genesis.exchange.limits;
  exchange::ExchangeLimits& limits = converted.exchange.limits;
  // Version 1 did not count cancels.
  limits.max_actions_per_second = 2 * std::min(old_limits.max_actions_per_second, exchange::kMaxLimit / 2);
  limits.max_bulk_cancels_per_second = convert_block_budget(old_limits.max_bulk_cancels_per_block);
  limits.max_liquidation_steps_per_second = convert_block_budget(old_limits.max_liquidation_steps_per_block);
  converted.exchange.is_initial_price_tradable = genesis.chain_name == kLocalnetChainName;
  return converted;
}

}  // namespace

Result<Genesis> parse_genesis(std::string_view document) { return json::parse_record<Genesis>(document); }

Chain upgrade_chain(const Genesis& genesis) {
  return {convert_genesis(genesis, Defaults::keep_old), hash_values(Domain::genesis, genesis),
          json::format_record(genesis), kFirstRulesVersion};
}

bool has_same_options(const Genesis& genesis, const Chain& new_chain) {
  return std::ranges::any_of(std::array{Defaults::use_current, Defaults::keep_old}, [&](Defaults defaults) {
    furrow::Genesis converted = convert_genesis(genesis, defaults);
    // The command sets it, and not an option.
    converted.exchange.is_initial_price_tradable = new_chain.get_genesis().exchange.is_initial_price_tradable;
    return Chain{std::move(converted)}.get_id() == new_chain.get_id();
  });
}

}  // namespace furrow::migration::v1
