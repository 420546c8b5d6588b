#include "execution/phase.h"

#include "protocol/request.h"

namespace furrow::execution {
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

}  // namespace

Phase classify_request(const exchange::RequestBody& request) {
  if (std::ranges::all_of(request.actions, exchange::is_system_action) &&
      exchange::get_account_key(request) == request.signer) {
    return Phase::system;
  }
  if (exchange::is_cancel_only(request)) return Phase::cancel;
  return std::ranges::all_of(exchange::get_payload_actions(request), is_passive) ? Phase::passive : Phase::taking;
}

}  // namespace furrow::execution
