#include "v4/phase.h"

namespace furrow::frozen::rules::v4 {
namespace {

// Adding a trade key is not passive. The new key's requests in the same block are not known to be the account's when
// the block is ordered, and only in the last phase do they keep their order among the account's others.
bool is_passive(const exchange::Action& action) {
  if (const auto* order = std::get_if<exchange::PlaceOrder>(&action)) {
    return order->time_in_force == exchange::TimeInForce::post_only;
  }
  return exchange::is_cancel(action) || exchange::is_system_action(action) ||
         std::holds_alternative<exchange::ReplaceOrder>(action) ||
         std::holds_alternative<exchange::RevokeTradeKey>(action);
}

bool is_system_key(const exchange::ExchangeConfig& config, const PublicKey& key) {
  return key == config.bridge_key || std::ranges::find(config.oracle_keys, key) != config.oracle_keys.end();
}

}  // namespace

Phase classify_request(const exchange::ExchangeConfig& config, const exchange::RequestBody& request) {
  if (std::ranges::all_of(request.actions, exchange::is_system_action) &&
      exchange::get_account_key(request) == request.signer && is_system_key(config, request.signer)) {
    return Phase::system;
  }
  if (exchange::is_cancel_only(request)) return Phase::cancel;
  return std::ranges::all_of(request.actions, is_passive) ? Phase::passive : Phase::taking;
}

}  // namespace furrow::frozen::rules::v4
