#pragma once

// Which requests execute. Execution applies these rules to the newest layer, and a gateway to a committed view.

#include <boost/container/static_vector.hpp>

#include "v4/state.h"

namespace furrow::frozen::exchange {

// Returns whether each action is a deposit by the bridge or a price update by an oracle.
[[nodiscard]] inline bool is_system_request(const ExchangeConfig& config, const RequestBody& request) {
  return std::ranges::all_of(request.actions, [&](const Action& action) {
    if (!is_system_action(action)) return false;
    if (!std::holds_alternative<UpdateOraclePrices>(action)) return request.signer == config.bridge_key;
    return std::ranges::find(config.oracle_keys, request.signer) != config.oracle_keys.end();
  });
}

[[nodiscard]] inline bool is_signed_by_owner(const RequestBody& request) {
  return !request.owner || *request.owner == request.signer;
}

template <typename Source>
[[nodiscard]] bool is_authorized(const State& state, const Source& source, AccountId id, const RequestBody& request) {
  return is_signed_by_owner(request) || state.accounts.has_trade_key(source, id, request.signer);
}

// Returns the actions that `request` takes from the allowance, with those for its entry in a congested request log.
[[nodiscard]] inline std::size_t compute_allowance_cost(const RequestBody& request, UnixTimeMs time_ms,
                                                        bool is_request_log_congested) {
  constexpr UnixTimeMs kFreeLifetimeMs = 20'000;
  constexpr UnixTimeMs kMaxLifetimeCost = 256;
  const UnixTimeMs paid_lifetime_ms = request.expiry_ms - std::min(request.expiry_ms, time_ms + kFreeLifetimeMs);
  return get_request_cost(request) +
         (is_request_log_congested ? std::min(paid_lifetime_ms / kSecondMs, kMaxLifetimeCost) : 0);
}

template <typename Source>
[[nodiscard]] std::optional<LateCancel> find_late_cancel(const State& state, const Source& source, AccountId id,
                                                         const RequestBody& request) {
  const SessionNonce nonce = parse_session_nonce(request.nonce).value_or(SessionNonce{});
  if (!nonce.is_ordered || std::ranges::none_of(request.actions, is_cancel)) return std::nullopt;
  const PublicKey* trade_key = is_signed_by_owner(request) ? nullptr : &request.signer;
  const OrderedNumbers numbers = state.cancel_barriers.get_ordered_numbers(source, id, nonce.session_id, trade_key);
  return make_late_cancel(nonce, numbers.request_number, trade_key == nullptr);
}

// Returns whether a cancel-all would only visit a few exempt orders, none of which can pay for it.
template <typename Source>
[[nodiscard]] bool is_redundant_cancel(const State& state, const Source& source, AccountId id,
                                       const std::optional<LateCancel>& late_cancel, std::optional<MarketId> market) {
  if (!late_cancel) return false;
  bool is_redundant = false;
  std::uint32_t visit_count = 0;
  state.orders.visit_cancel_scope(source, id, market, 0, [&](Slot slot) {
    const OrderOrigin origin = state.order_origins.get_origin(source, slot);
    is_redundant =
        ++visit_count < kVisitsPerAction && origin.has_paid_cancel != 0 && late_cancel->exempts_order(origin);
    return is_redundant;
  });
  return is_redundant;
}

// Returns whether at least half of the actions remove an order or a trade key. Adding those took allowance, so the
// request needs none. It has at most kMaxActionsPerRequest actions.
template <typename Source>
[[nodiscard]] bool releases_resources(const State& state, const Source& source, AccountId id,
                                      const RequestBody& request, bool is_version3 = false) {
  boost::container::static_vector<Slot, kMaxActionsPerRequest> slots;
  bool cancels_all = false;
  bool revokes_key = false;
  const std::optional<LateCancel> late_cancel = find_late_cancel(state, source, id, request);
  for (const Action& action : request.actions) {
    Slot slot = kNoSlot;
    if (const auto* cancel = std::get_if<CancelOrder>(&action)) {
      slot = state.orders.find_by_client_id(source, id, cancel->client_order_id);
    } else if (const auto* cancel_by_id = std::get_if<CancelOrderById>(&action)) {
      slot = state.orders.find_own_order(source, id, cancel_by_id->order_id);
    } else if (const auto* in_market = std::get_if<CancelAllInMarket>(&action)) {
      if (!is_version3 && in_market->market < state.config.get_end_market() &&
          !is_redundant_cancel(state, source, id, late_cancel, in_market->market))
        slot = state.orders.find_oldest_market_order(source, id, in_market->market);
    } else if (const auto* revocation = std::get_if<RevokeTradeKey>(&action)) {
      revokes_key |= is_signed_by_owner(request) && state.accounts.has_trade_key(source, id, revocation->trade_key);
    } else if (std::holds_alternative<CancelAll>(action)) {
      cancels_all = state.accounts.get_account(source, id).order_count != 0 &&
                    !is_redundant_cancel(state, source, id, late_cancel, {});
    } else if (!is_cancel(action)) {
      return false;
    }
    if (slot != kNoSlot && std::find(slots.begin(), slots.end(), slot) == slots.end()) slots.push_back(slot);
  }
  return request.actions.size() <= 2 * (slots.size() + std::size_t{cancels_all} + std::size_t{revokes_key});
}

}  // namespace furrow::frozen::exchange
