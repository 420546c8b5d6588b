#pragma once

// Which requests execute. Execution applies these rules to the newest layer, and a gateway to a committed view.

#include <boost/container/static_vector.hpp>

#include "exchange/state.h"
#include "exchange_api/subaccounts.h"

namespace furrow::exchange {

// Returns whether each action is a deposit by the bridge or a price update by an oracle.
[[nodiscard]] inline bool is_system_request(const ExchangeConfig& config, const RequestBody& request) {
  return std::ranges::all_of(request.actions, [&](const Action& action) {
    if (!is_system_action(action)) return false;
    if (!std::holds_alternative<UpdateOraclePrices>(action)) return config.is_bridge_key(request.signer);
    return std::ranges::find(config.oracle_keys, request.signer) != config.oracle_keys.end();
  });
}

template <typename Source>
[[nodiscard]] bool is_authorized(const State& state, const Source& source, AccountId id, const RequestBody& request) {
  return is_signed_by_owner(request) || state.accounts.has_trade_key(source, id, request.signer);
}

// Returns how many of the account's trade keys `request` revokes, under rules version 6.
template <typename Source>
[[nodiscard]] std::size_t count_revoked_keys(const State& state, const Source& source, AccountId id,
                                             const RequestBody& request) {
  std::size_t count = 0;
  for (auto action = request.actions.begin(); action != request.actions.end(); ++action) {
    const auto* revocation = std::get_if<RevokeTradeKey>(&*action);
    if (revocation != nullptr && is_signed_by_owner(request) && source.get(state.globals, 0).has_rules(6) &&
        state.accounts.has_trade_key(source, id, revocation->trade_key) &&
        std::find(request.actions.begin(), action, *action) == action) {
      ++count;
    }
  }
  return count;
}

// Returns the actions that `request` takes from the allowance, with those for its entries in congested tables.
template <typename Source>
[[nodiscard]] std::size_t compute_allowance_cost(const State& state, const Source& source, const RequestBody& request,
                                                 UnixTimeMs time_ms, bool needs_session_record) {
  constexpr UnixTimeMs kFreeLifetimeMs = 20'000;
  constexpr UnixTimeMs kMaxLifetimeCost = 256;
  constexpr std::size_t kSessionRecordCost = 8;
  std::size_t cost = get_request_cost(request);
  if (source.get(state.globals, 0).is_request_log_congested != 0) {
    const UnixTimeMs paid_lifetime_ms = request.expiry_ms - std::min(request.expiry_ms, time_ms + kFreeLifetimeMs);
    cost += std::min(paid_lifetime_ms / kSecondMs, kMaxLifetimeCost);
  }
  if (needs_session_record && state.sessions.is_congested(source)) cost += kSessionRecordCost;
  return cost;
}

// The later requests of a session wait for its cancels, so those can use the overdraft.
[[nodiscard]] inline Allowance::Access get_allowance_access(const RequestBody& request) {
  const std::span<const Action> actions = get_payload_actions(request);
  if (actions.empty()) return Allowance::Access::surplus_and_overdraft;
  const bool has_only_cancels = std::ranges::all_of(actions, [](const Action& action) {
    return is_cancel(action) || std::holds_alternative<RevokeTradeKey>(action);
  });
  return has_only_cancels ? Allowance::Access::bucket_and_overdraft : Allowance::Access::bucket;
}

// Returns whether at least half of the actions remove an order or a trade key. Adding those took allowance, so the
// request needs none. It has at most kMaxActionsPerRequest actions.
template <typename Source>
[[nodiscard]] bool releases_resources(const State& state, const Source& source, AccountId id,
                                      const RequestBody& request) {
  boost::container::static_vector<Slot, kMaxActionsPerRequest> slots;
  constexpr Slot kTriggerSlotFlag = 1U << 31U;
  const auto add_slot = [&](Slot slot) {
    if (slot != kNoSlot && std::find(slots.begin(), slots.end(), slot) == slots.end()) slots.push_back(slot);
  };
  boost::container::static_vector<MarketId, kMaxActionsPerRequest> markets;
  bool cancels_all = false;
  bool revokes_key = false;
  const std::span<const Action> actions = get_payload_actions(request);
  for (const Action& action : actions) {
    Slot slot = kNoSlot;
    if (const auto* cancel = std::get_if<CancelOrder>(&action)) {
      slot = state.orders.find_by_client_id(source, id, cancel->client_order_id);
    } else if (const auto* trigger = std::get_if<CancelTriggerOrder>(&action)) {
      slot = state.trigger_orders.find_by_client_id(source, id, trigger->client_order_id);
      slot = slot != kNoSlot ? slot | kTriggerSlotFlag
                             : state.orders.find_by_client_id(source, id, trigger->client_order_id);
    } else if (const auto* cancel_by_id = std::get_if<CancelOrderById>(&action)) {
      slot = state.orders.find_own_order(source, id, cancel_by_id->order_id);
    } else if (const auto* in_market = std::get_if<CancelAllInMarket>(&action)) {
      if (in_market->market.value < kMaxMarketCount) markets.push_back(in_market->market);
    } else if (const auto* revocation = std::get_if<RevokeTradeKey>(&action)) {
      revokes_key |= is_signed_by_owner(request) && state.accounts.has_trade_key(source, id, revocation->trade_key);
    } else if (std::holds_alternative<CancelAll>(action)) {
      cancels_all = state.accounts.get_account(source, id).order_count != 0 ||
                    (source.get(state.globals, 0).has_rules(6) && state.trigger_orders.has_opening_orders(source, id));
    } else if (!is_cancel(action)) {
      return false;
    }
    add_slot(slot);
  }
  // Only a gateway leaves a market undecided, and it then admits the request.
  const std::size_t undecided_count = markets.empty() ? 0
                                                      : state.orders.get_account_orders().visit_oldest_orders(
                                                            source, id, {markets.data(), markets.size()}, add_slot);
  std::size_t released_count = slots.size() + undecided_count + std::size_t{cancels_all};
  if (revokes_key) {
    // A thief decides whether the accompanying cancels have targets, so one more lets them pass without any.
    released_count += count_revoked_keys(state, source, id, request) + 1;
  }
  return !actions.empty() && actions.size() <= 2 * released_count;
}

}  // namespace furrow::exchange
