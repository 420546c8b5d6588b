#include "cli/change_file.h"

#include <fmt/chrono.h>

#include "cli/peer_address.h"
#include "config/json_file.h"
#include "protocol/change_rules.h"

namespace furrow::cli {
namespace {

// Every member is optional. The file can also have those of UpdateExchange.
struct ChangeFile {
  std::optional<PeerIndex> sole_operator;
  std::optional<std::vector<UpdateValidator>> update_validators;
  std::optional<RulesVersion> rules_version;
  std::optional<std::uint16_t> min_signal_count;
  FURROW_RECORD(ChangeFile, sole_operator, update_validators, rules_version, min_signal_count)
};

// Removes the members of UpdateExchange from `members`. An added market's omitted parameters have their defaults.
Result<exchange::UpdateExchange> take_exchange_update(json::Object& members, const exchange::ExchangeConfig& config) {
  json::Object exchange_members;
  const exchange::UpdateExchange empty_update;
  for_each_member(empty_update, [&](const char* name, const auto& /*member*/) {
    if (members.contains(name)) exchange_members[name] = members[name];
    members.erase(name);
  });
  auto update = json::from_json<exchange::UpdateExchange>(exchange_members, json::MissingFields::keep_default);
  for (std::size_t index = 0; update && index < update->add_markets.size(); ++index) {
    exchange::MarketConfig& market = update->add_markets[index];
    if (!exchange_members["add_markets"].at(index).get_object().contains("quantity_decimals"))
      market.quantity_decimals =
          config.collateral_decimals - std::min(market.price_decimals, config.collateral_decimals);
  }
  // A time in seconds would delist the market at once.
  constexpr UnixTimeMs kMinTimeMs = 1'000'000'000'000;
  for (std::size_t index = 0; update && index < update->update_markets.size(); ++index) {
    if (const UnixTimeMs time_ms = update->update_markets[index].delisting_time_ms.value_or(0);
        time_ms > 0 && time_ms < kMinTimeMs)
      return make_error("delisting_time_ms is {}; expected 0, or a Unix time in milliseconds", time_ms);
    if (update->update_markets[index].max_open_interest == exchange::Quantity{} && !config.is_initial_price_tradable)
      return make_error("max_open_interest is 0, which removes the limit; set 1 to stop the open interest's growth");
  }
  return update;
}

// Removes the members that set nothing, at every depth.
void remove_absent_members(json::Value& value) {
  if (value.is_array()) std::ranges::for_each(value.get_array(), remove_absent_members);
  if (!value.is_object()) return;
  json::Object members;
  for (auto& member : value.get_object()) {
    remove_absent_members(member.value());
    if (!member.value().is_null() && member.value() != json::Array{}) members.insert(std::move(member));
  }
  value = std::move(members);
}

// JSON with ASCII characters only, so that a proposal's text cannot control the terminal.
std::string describe_operation(const ChangeOperation& operation) {
  json::Value members = json::to_json(operation);
  remove_absent_members(members);
  std::string text;
  for (const unsigned char byte : json::format_compact(members))
    text += byte <= '~' ? std::string(1, static_cast<char>(byte)) : fmt::format("\\x{:02x}", byte);
  return text;
}

}  // namespace

Result<Change> read_change_file(const std::filesystem::path& path, const Chain& chain) {
  auto document = config::read_json_file<json::Value>(path);
  if (!document) return document.error();
  Result<exchange::UpdateExchange> update = exchange::UpdateExchange{};
  if (document->is_object()) update = take_exchange_update(document->get_object(), chain.get_genesis().exchange);
  if (!update) return config::locate_error(path, update.error());
  const auto file = json::from_json<ChangeFile>(*document);
  if (!file) return config::locate_error(path, file.error());
  Change change{.sole_operator = file->sole_operator};
  if (file->update_validators)
    change.operations.assign(file->update_validators->begin(), file->update_validators->end());
  if (*update != exchange::UpdateExchange{}) change.operations.emplace_back(*std::move(update));
  if (file->rules_version) {
    // The validators that stop at the activation use at most half of the tolerated faults.
    const auto default_count =
        static_cast<std::uint16_t>(chain.get_validator_count() - chain.get_max_faulty_count() / 2);
    change.operations.emplace_back(ActivateRules{*file->rules_version, file->min_signal_count.value_or(default_count)});
  } else if (file->min_signal_count) {
    return config::locate_error(path, make_error("min_signal_count needs rules_version"));
  }
  return change;
}

Result<void> check_new_symbol(const std::string& symbol) {
  if (symbol.empty() || symbol.find_first_not_of("0123456789") != std::string::npos) return {};
  return make_error("the symbol {} is a number, which commands take for a market's index", symbol);
}

Result<void> check_proposed_configuration(const Chain& chain, const Chain& next) {
  const auto& old_addresses = chain.get_epoch().addresses;
  for (const auto& [index, address] : next.get_epoch().addresses) {
    if (old_addresses.contains(index) && old_addresses.at(index) == address) continue;
    FURROW_RETURN_IF_ERROR(parse_peer_address(address));
    for (const auto& [other_index, other_address] : next.get_epoch().addresses) {
      if (other_index != index && other_address == address)
        return make_error("validators {} and {} would both have the address {}", index, other_index, address);
    }
  }
  const exchange::ExchangeConfig& config = next.get_genesis().exchange;
  for (const auto& market : std::span{config.markets}.subspan(chain.get_genesis().exchange.markets.size())) {
    FURROW_RETURN_IF_ERROR(check_new_symbol(market.symbol));
    if (market.max_open_interest.value == 0 && !config.is_initial_price_tradable)
      return make_error("market {} has no max_open_interest, so nothing bounds the loss from a price gap",
                        market.symbol);
  }
  return {};
}

std::string describe_proposal(const ChangeProposal& proposal) {
  constexpr UnixTimeMs kMaxPrintableTimeMs = 253'402'300'799'000;  // The end of the year 9999.
  const Change& change = proposal.change;
  const auto deadline_s = static_cast<std::time_t>(std::min(change.deadline_ms, kMaxPrintableTimeMs) / 1000);
  std::string text =
      fmt::format("change_id: {}\nchain_id: {}\nauthority: {}\nsequence: {}\ndeadline: {:%Y-%m-%d %H:%M:%S} UTC\n",
                  hash_change(proposal.chain_id, change), proposal.chain_id,
                  change.sole_operator ? fmt::format("the operator of validator {}", *change.sole_operator)
                                       : "a quorum of operators",
                  change.sequence, fmt::gmtime(deadline_s));
  for (const ChangeOperation& operation : change.operations)
    text += fmt::format("operation: {}\n", describe_operation(operation));
  return text;
}

}  // namespace furrow::cli
