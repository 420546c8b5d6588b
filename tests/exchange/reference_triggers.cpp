#include "reference_model.h"

namespace furrow::exchange {
namespace {

bool is_in_range(Price price) { return price.value >= 1 && price <= kMaxPrice; }

int get_key_tag(const PublicKey& key) { return (key.bytes[0] + (256 * key.bytes[1])) % 65'535; }

// Returns by how many ticks `price` has passed the trigger price.
std::int64_t get_overshoot(const TriggerOrderInfo& order, std::int64_t price) {
  const bool fires_on_fall = (order.side == Side::sell) == (order.kind == TriggerKind::stop_loss);
  return fires_on_fall ? order.trigger_price.value - price : price - order.trigger_price.value;
}

}  // namespace

std::vector<TriggerId> ReferenceModel::list_triggers(AccountId id, std::optional<MarketId> market) const {
  std::vector<TriggerId> ids;
  for (const auto& [trigger_id, order] : triggers_) {
    if (order.account == id && market.value_or(order.market) == order.market) ids.push_back(trigger_id);
  }
  return ids;
}

std::map<ClientOrderId, TriggerId> ReferenceModel::list_triggers_by_client_id(AccountId id) const {
  std::map<ClientOrderId, TriggerId> ids;
  for (const TriggerId trigger_id : list_triggers(id)) ids[triggers_.at(trigger_id).client_order_id] = trigger_id;
  return ids;
}

ReferenceModel::Outcome ReferenceModel::check_trigger_terms(const ModelTrigger& order) const {
  if (!is_in_range(order.trigger_price) || !is_in_range(order.limit_price.value_or(Price{1})))
    return RejectReason::invalid_price;
  if (order.max_slippage_ppm >= 1'000'000) return RejectReason::invalid_slippage;
  const auto open_orders = list_account_orders(order.account);
  if ((open_orders.contains(order.client_order_id) && orders_.at(open_orders.at(order.client_order_id)).is_live()) ||
      list_triggers_by_client_id(order.account).contains(order.client_order_id))
    return RejectReason::duplicate_client_order_id;
  return {};
}

ReferenceModel::Outcome ReferenceModel::check_trigger_limits(AccountId id, MarketId market, std::size_t count,
                                                             bool are_opening) const {
  if (are_opening && count_opening_triggers(id) + count > 128) return RejectReason::trigger_order_limit;
  if (list_triggers(id).size() + count > 1'024 || list_triggers(id, market).size() + count > 32)
    return RejectReason::trigger_order_limit;
  if (triggers_.size() + count > config_.limits.max_orders) return RejectReason::exchange_order_limit;
  if (get_equity(id) < (count_live_orders(id) + list_triggers(id).size() + count) * get_equity_per_order())
    return RejectReason::insufficient_margin;
  return {};
}

std::uint32_t ReferenceModel::count_opening_triggers(AccountId id) const {
  return std::ranges::count_if(list_triggers(id), [&](TriggerId trigger_id) {
    return !triggers_.at(trigger_id).is_reduce_only || find_entry(triggers_.at(trigger_id).bracket_number);
  });
}

void ReferenceModel::cancel_opening_triggers(AccountId id, std::optional<MarketId> market, CancelReason reason) {
  for (const TriggerId trigger_id : list_triggers(id, market)) {
    const ModelTrigger& order = triggers_[trigger_id];
    if (const std::optional<OrderId> entry = find_entry(order.bracket_number)) orders_[*entry].bracket_number = 0;
    if (!order.is_reduce_only || order.quantity == Quantity{}) cancel_trigger(trigger_id, reason);
  }
}

void ReferenceModel::cancel_revoked_triggers(AccountId id) {
  for (const auto& ids : list_triggers_by_client_id(id)) {
    const ModelTrigger& order = triggers_[ids.second];
    const auto revokes_key = [&](const Action& action) {
      const auto* revocation = std::get_if<RevokeTradeKey>(&action);
      return revocation != nullptr && (!order.key_tag || order.key_tag == get_key_tag(revocation->trade_key));
    };
    if (order.is_from_trade_key && std::ranges::any_of(request_->actions, revokes_key))
      cancel_trigger(ids.second, CancelReason::cancel_all);
  }
}

bool ReferenceModel::is_reached_by_entry(const ModelTrigger& exit, Price entry_price) const {
  const std::int64_t sign = -get_sign(exit.side);
  return get_overshoot(exit, sign * std::min(sign * entry_price.value, sign * get_mark(exit.market))) >= 0;
}

void ReferenceModel::add_trigger(ModelTrigger order, std::optional<ActionIndex> index) {
  evict_marked_order(order.account, order.client_order_id, false);
  const bool is_new = order.trigger_id == TriggerId{};
  if (is_new && rules_version_ >= 6 && is_signed_by_trade_key()) order.key_tag = get_key_tag(request_->signer);
  order.trigger_id = last_trigger_id_ = last_trigger_id_ + 1;
  if (is_new) order.is_from_trade_key = is_signed_by_trade_key();
  triggers_[order.trigger_id] = order;
  events_.emplace_back(TriggerOrderPlaced{stamp_account(order.account), index, order});
}

ReferenceModel::Outcome ReferenceModel::apply_action(AccountId id, const PlaceTriggerOrder& action) {
  if (action.market.value >= markets_.size()) return RejectReason::unknown_market;
  if (const Outcome outcome = check_market(action.market, action.is_reduce_only)) return outcome;
  if (action.quantity == Quantity{} || action.quantity > kMaxOrderQuantity ||
      (!action.quantity && !action.is_reduce_only))
    return RejectReason::invalid_quantity;
  if (rules_version_ >= 6 && !action.is_reduce_only && schedule_outcome_) return schedule_outcome_;
  const ModelTrigger order{{{},
                            action.client_order_id,
                            action.market,
                            action.side,
                            action.kind,
                            action.trigger_price,
                            action.quantity,
                            action.limit_price,
                            action.max_slippage_ppm,
                            action.is_reduce_only},
                           id};
  if (const Outcome outcome = check_trigger_terms(order)) return outcome;
  if (get_overshoot(order, get_mark(order.market)) >= 0) return RejectReason::trigger_price_reached;
  if (order.is_reduce_only && get_reducible_lots(id, order.market, order.side) == 0)
    return RejectReason::reduce_only_would_increase;
  if (const Outcome outcome = check_trigger_limits(id, order.market, 1, !order.is_reduce_only)) return outcome;
  add_trigger(order, action_index_);
  return {};
}

ReferenceModel::Outcome ReferenceModel::apply_action(AccountId id, const PlaceBracketOrder& action) {
  if (action.market.value >= markets_.size()) return RejectReason::unknown_market;
  std::set<TriggerKind> kinds;
  for (const ExitOrder& exit : action.exits) kinds.insert(exit.kind);
  if (kinds.empty() || kinds.size() != action.exits.size()) return RejectReason::invalid_exits;
  if (!is_in_range(action.price)) return RejectReason::invalid_price;
  std::set<ClientOrderId> ids{action.client_order_id};
  std::vector<ModelTrigger> exits;
  for (const ExitOrder& exit : action.exits) {
    exits.push_back({{{},
                      exit.client_order_id,
                      action.market,
                      get_opposite_side(action.side),
                      exit.kind,
                      exit.trigger_price,
                      Quantity{},
                      exit.limit_price,
                      exit.max_slippage_ppm,
                      true,
                      action.client_order_id},
                     id,
                     ++bracket_count_});
    exits.back().bracket_number = exits.front().bracket_number;
    if (const Outcome outcome = check_trigger_terms(exits.back())) return outcome;
    if (!ids.insert(exit.client_order_id).second) return RejectReason::duplicate_client_order_id;
    if (is_reached_by_entry(exits.back(), action.price)) return RejectReason::trigger_price_reached;
  }
  if (const Outcome outcome = check_trigger_limits(id, action.market, exits.size(), true)) return outcome;
  return place_order(id,
                     {action.market, action.side, action.price, action.quantity, action.client_order_id,
                      action.time_in_force, false, action.good_till_ms},
                     exits);
}

ReferenceModel::Outcome ReferenceModel::apply_action(AccountId id, const CancelTriggerOrder& action) {
  const auto triggers = list_triggers_by_client_id(id);
  if (!triggers.contains(action.client_order_id)) return apply_action(id, CancelOrder{action.client_order_id});
  cancel_trigger(triggers.at(action.client_order_id), CancelReason::requested, action_index_);
  return {};
}

void ReferenceModel::cancel_trigger(TriggerId id, CancelReason reason, std::optional<ActionIndex> index) {
  const ModelTrigger order = triggers_.extract(id).mapped();
  events_.emplace_back(TriggerOrderCancelled{stamp_account(order.account), index, order, reason});
}

void ReferenceModel::resize_exit(TriggerId id, Quantity quantity) {
  ModelTrigger& order = triggers_.at(id);
  if (std::exchange(order.quantity, quantity) != quantity)
    events_.emplace_back(TriggerOrderResized{stamp_account(order.account), order});
}

std::vector<TriggerId> ReferenceModel::list_exits(std::uint64_t bracket_number) const {
  std::vector<TriggerId> ids;
  for (const auto& [id, order] : triggers_) {
    if (bracket_number != 0 && order.bracket_number == bracket_number) ids.push_back(id);
  }
  return ids;
}

std::optional<OrderId> ReferenceModel::find_entry(std::uint64_t bracket_number) const {
  for (const auto& [id, order] : orders_) {
    if (bracket_number != 0 && order.bracket_number == bracket_number) return id;
  }
  return std::nullopt;
}

void ReferenceModel::update_exempt_lots(ModelTrigger& trigger, const ModelOrder& order, std::uint64_t lots) const {
  if (!trigger.is_reduce_only || trigger.is_from_trade_key) return;
  const Integer position = get_reducible_lots(order.account, order.market, trigger.side);
  const Integer growth = order.side == trigger.side ? -Integer{lots} : Integer{lots};
  const bool is_entry = order.bracket_number != 0 && trigger.bracket_number == order.bracket_number;
  const Integer max_lots = kMaxOrderQuantity.value;
  const bool is_limited = trigger.exempt_lots.has_value();
  if (order.is_from_trade_key) {
    trigger.exempt_lots = std::clamp<Integer>(trigger.exempt_lots.value_or(position - growth), 0,
                                              is_entry ? Integer{trigger.quantity.value().value} : max_lots);
    trigger.owner_lots = std::min(is_limited ? trigger.owner_lots : max_lots, *trigger.exempt_lots);
    trigger.has_enlarged_entry = trigger.has_enlarged_entry || is_entry;
  } else if (is_limited && (growth < 0 || is_entry || !trigger.has_enlarged_entry)) {
    follow_owner_fill(trigger, growth);
    trigger.exempt_lots =
        std::max(trigger.owner_lots, growth < 0 ? std::min(*trigger.exempt_lots, position) : *trigger.exempt_lots);
  }
}

void ReferenceModel::follow_owner_fill(ModelTrigger& trigger, const Integer& growth) const {
  const Integer position =
      std::min(get_reducible_lots(trigger.account, trigger.market, trigger.side), kMaxOrderQuantity.value);
  trigger.owner_lots = std::clamp<Integer>(trigger.owner_lots + growth, 0, std::max(trigger.owner_lots, position));
}

void ReferenceModel::change_resting_exempt_lots(const OrderInfo& filled_order, std::uint64_t lots,
                                                bool is_exempt_fill) {
  for (const ModelOrder& other : list_closing_orders(filled_order.account, filled_order.market)) {
    if (other.order_id == filled_order.order_id || !other.trigger || !other.trigger->exempt_lots) continue;
    ModelTrigger trigger = *other.trigger;
    const std::uint64_t filled_lots = other.filled_quantity.value;
    const bool is_close = other.side == filled_order.side;
    const Integer exempt_lots = *trigger.exempt_lots - filled_lots - (is_exempt_fill && is_close ? lots : 0);
    trigger.owner_lots = std::max<Integer>(trigger.owner_lots - filled_lots, 0);
    if (!is_exempt_fill) follow_owner_fill(trigger, is_close ? -Integer{lots} : Integer{lots});
    trigger.exempt_lots = std::max(exempt_lots, trigger.owner_lots) + filled_lots;
    trigger.owner_lots += filled_lots;
    orders_.at(other.order_id).trigger = std::make_shared<const ModelTrigger>(trigger);
  }
}

void ReferenceModel::limit_waiting_exempt_lots(const OrderInfo& filled_order, const Integer& remaining_lots) {
  for (const TriggerId id : list_triggers(filled_order.account, filled_order.market)) {
    ModelTrigger& trigger = triggers_[id];
    if (trigger.exempt_lots && trigger.side == filled_order.side)
      trigger.exempt_lots = std::max(trigger.owner_lots, std::min(*trigger.exempt_lots, remaining_lots));
  }
}

void ReferenceModel::add_exit_lots(const ModelOrder& entry, std::uint64_t lots) {
  if (rules_version_ >= 6 && lots > 0) {
    for (const TriggerId id : list_triggers(entry.account, entry.market))
      update_exempt_lots(triggers_[id], entry, lots);
    if (!entry.is_from_trade_key) change_resting_exempt_lots(entry, lots, false);
    for (const ModelOrder& other : list_closing_orders(entry.account, entry.market)) {
      if (!entry.is_from_trade_key || other.is_from_trade_key || !other.trigger || other.side == entry.side) continue;
      ModelTrigger trigger = *other.trigger;
      const Integer position = Integer{get_reducible_lots(other.account, other.market, other.side)} - lots;
      trigger.exempt_lots = trigger.owner_lots = std::max<Integer>(
          trigger.owner_lots, std::clamp<Integer>(position, 0, kMaxOrderQuantity.value) + other.filled_quantity.value);
      orders_.at(other.order_id).trigger = std::make_shared<const ModelTrigger>(trigger);
      orders_.at(other.order_id).is_from_trade_key = true;
    }
  }
  for (const TriggerId id : list_exits(entry.bracket_number)) resize_exit(id, triggers_[id].quantity.value() + lots);
}

void ReferenceModel::cancel_inactive_exits(const ModelOrder& entry) {
  for (const TriggerId id : list_exits(entry.bracket_number)) {
    if (triggers_[id].quantity == Quantity{}) cancel_trigger(id, CancelReason::entry_ended);
  }
}

void ReferenceModel::review_triggers(AccountId id, MarketId market) {
  for (const TriggerId trigger_id : list_triggers(id, market)) {
    const ModelTrigger& order = triggers_[trigger_id];
    if (!order.is_reduce_only || get_reducible_lots(id, market, order.side) > 0) continue;
    if (find_entry(order.bracket_number) ||
        (order.bracket_number != 0 && order.bracket_number == incoming_bracket_number_)) {
      resize_exit(trigger_id, {});
    } else {
      cancel_trigger(trigger_id, CancelReason::reduce_only);
    }
  }
}

bool ReferenceModel::fire_trigger(TriggerId trigger_id) {
  apply_due_schedule(triggers_[trigger_id].account);
  if (!triggers_.contains(trigger_id)) return true;
  ModelTrigger order = triggers_.extract(trigger_id).mapped();
  const std::int64_t mark = get_mark(order.market);
  const std::size_t event_index = events_.size();
  events_.emplace_back(TriggerOrderFired{stamp_account(order.account), order, offset_mark(order.market, 0)});
  if (const std::optional<OrderId> entry = find_entry(order.bracket_number))
    cancel_order(*entry, CancelReason::exit_fired);
  Quantity quantity = order.quantity.value_or(kMaxOrderQuantity);
  if (order.is_reduce_only)
    quantity.value = std::min(quantity.value, get_reducible_lots(order.account, order.market, order.side));
  const Price bound = offset_mark(order.market, get_sign(order.side) * (mark * order.max_slippage_ppm / 1'000'000));
  const OrderInfo terms{.market = order.market, .side = order.side, .price = order.limit_price.value_or(bound)};
  const bool exceeds_exempt_lots = order.exempt_lots && order.exempt_lots < quantity.value;
  const bool is_split = exceeds_exempt_lots && order.exempt_lots > 0 && (!order.limit_price || find_first_order(terms));
  const bool is_budgeted = order.is_from_trade_key || (exceeds_exempt_lots && !is_split);
  // It executes like a request of its own in an otherwise empty block.
  const PublicKey owner = accounts_[order.account.value].owner;
  const RequestBody request{.signer = is_budgeted ? PublicKey{} : owner, .owner = owner};
  request_ = &request;
  request_work_ = get_max_request_work();
  const WorkPool taker_pool = std::exchange(matching_pool_, {request_work_, {}});
  action_index_ = 65'535;
  schedule_outcome_.reset();
  const Outcome outcome = apply_action(
      order.account,
      PlaceOrder{order.market, order.side, terms.price,
                 is_split ? Quantity{static_cast<std::uint64_t>(*order.exempt_lots)} : quantity, order.client_order_id,
                 order.limit_price && !is_split ? TimeInForce::good_till_cancel : TimeInForce::immediate_or_cancel,
                 order.is_reduce_only});
  matching_pool_ = taker_pool;
  std::get<TriggerOrderFired>(events_[event_index]).rejection = outcome;
  const OrderPlaced placed = outcome ? OrderPlaced{} : std::get<OrderPlaced>(events_.back());
  quantity.value -= placed.filled_quantity.value + placed.resting_quantity.value;
  if (order.exempt_lots && !is_budgeted && placed.filled_quantity.value > 0) {
    OrderInfo filled_order = terms;
    filled_order.account = order.account;
    filled_order.order_id = placed.order_id;
    change_resting_exempt_lots(filled_order, placed.filled_quantity.value, true);
    limit_waiting_exempt_lots(filled_order, *order.exempt_lots - placed.filled_quantity.value);
  }
  for (const TriggerId id : list_exits(order.bracket_number))
    quantity.value == 0 ? cancel_trigger(id, CancelReason::exit_fired) : resize_exit(id, quantity);
  const bool exceeds_budget =
      std::any_of(events_.begin() + static_cast<std::ptrdiff_t>(event_index), events_.end(), [](const Event& event) {
        const auto* remainder = std::get_if<RemainderCancelled>(&event);
        return remainder != nullptr && remainder->reason == CancelReason::trade_key_loss_limit;
      });
  request_ = nullptr;
  if (rules_version_ >= 6 && order.is_reduce_only && placed.resting_quantity.value > 0) {
    orders_.at(placed.order_id).is_from_trade_key = is_budgeted || order.exempt_lots;
    orders_.at(placed.order_id).is_placed_by_trade_key = order.is_from_trade_key;
    if (!orders_.at(placed.order_id).is_from_trade_key) {
      const std::uint64_t position =
          get_reducible_lots(order.account, order.market, order.side) + placed.filled_quantity.value;
      order.exempt_lots = order.owner_lots = std::min(position, kMaxOrderQuantity.value);
    }
    orders_.at(placed.order_id).trigger = std::make_shared<const ModelTrigger>(order);
  }
  if (rules_version_ >= 6 ? quantity.value == 0 || placed.resting_quantity.value > 0 : !exceeds_budget) return true;
  if (order.exempt_lots) order.exempt_lots = std::max<Integer>(*order.exempt_lots - placed.filled_quantity.value, 0);
  order.owner_lots = std::max<Integer>(order.owner_lots - placed.filled_quantity.value, 0);
  const bool must_wait = rules_version_ >= 6 && is_blocked(terms);
  const bool continues_split = is_split && (order.exempt_lots == 0 || (order.limit_price && !find_first_order(terms)));
  if (!must_wait && !continues_split && !try_move_trigger_price(order)) return true;
  if (order.quantity) order.quantity = quantity;
  add_trigger(order, std::nullopt);
  return !must_wait;
}

bool ReferenceModel::try_move_trigger_price(ModelTrigger& order) {
  const std::int64_t mark = get_mark(order.market);
  order.trigger_price = offset_mark(order.market, 0);
  const std::int64_t direction = get_overshoot(order, mark + 1);
  if (!order.is_reduce_only || offset_mark(order.market, direction) == order.trigger_price) return false;
  const bool is_paid = try_pay(order.account, 1, rules_version_ >= 6);
  order.trigger_price = offset_mark(order.market, direction * (is_paid ? 1 : 1 + (mark / 200)));
  return is_paid || rules_version_ >= 6;
}

void ReferenceModel::rearm_trigger(const ModelOrder& order) {
  if (!order.trigger || triggers_.size() + 3 > config_.limits.max_orders ||
      list_triggers(order.account).size() >= 1'024 || list_triggers(order.account, order.market).size() >= 32)
    return;
  ModelTrigger trigger = *order.trigger;
  trigger.quantity = order.resting_quantity;
  trigger.entry_client_order_id.reset();
  trigger.bracket_number = 0;
  trigger.has_enlarged_entry = false;
  if (trigger.exempt_lots) trigger.exempt_lots = trigger.owner_lots = 0;
  if (try_move_trigger_price(trigger)) add_trigger(trigger, std::nullopt);
}

void ReferenceModel::run_trigger_stage() {
  std::int64_t end = std::ssize(events_) + get_budget(4ULL * config_.limits.max_liquidation_steps_per_second);
  std::set<MarketId> blocked_markets;
  while (std::ssize(events_) < end) {
    std::set<std::tuple<bool, MarketId, std::int64_t, TriggerId>> due_orders;
    for (const auto& [id, order] : triggers_) {
      if (blocked_markets.contains(order.market)) continue;
      const std::int64_t overshoot = get_overshoot(order, get_mark(order.market));
      if (overshoot >= 0 && order.quantity != Quantity{} && get_status(order.market) == MarketStatus::active)
        due_orders.emplace(order.market < trigger_market_cursor_, order.market, -overshoot, id);
    }
    if (due_orders.empty()) break;
    trigger_market_cursor_ = std::get<MarketId>(*due_orders.begin()) + 1;
    if (!fire_trigger(std::get<TriggerId>(*due_orders.begin())))
      blocked_markets.insert(std::get<MarketId>(*due_orders.begin()));
  }
  if (4 * triggers_.size() < config_.limits.max_orders) return;
  while (std::ssize(events_) < end) {
    AccountId id = std::exchange(trigger_account_cursor_, {});
    while (id.value < accounts_.size() && list_triggers(id).empty()) ++id.value;
    if (id.value == accounts_.size()) return;
    trigger_account_cursor_ = id + 1;
    end -= 1 + (std::ssize(accounts_[id.value].positions) / 32);
    if (2 * get_equity(id) >= list_triggers(id).size() * get_equity_per_order()) continue;
    for (const auto& ids : list_triggers_by_client_id(id))
      cancel_trigger(ids.second, CancelReason::insufficient_margin);
  }
}

}  // namespace furrow::exchange
