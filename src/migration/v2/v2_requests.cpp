#include <set>

#include "v2/v2_exchange.h"

namespace furrow::frozen::rules::v2 {
namespace {

// Returns whether `action` only reduces risk, and so executes even when the allowance is not positive.
bool can_use_reserve(const Action& action) {
  if (const auto* order = std::get_if<PlaceOrder>(&action))
    return order->is_reduce_only && order->time_in_force == TimeInForce::immediate_or_cancel;
  return is_cancel(action) || std::holds_alternative<RevokeTradeKey>(action);
}

bool is_passive(const Action& action) {
  if (const auto* order = std::get_if<PlaceOrder>(&action)) return order->time_in_force == TimeInForce::post_only;
  return is_cancel(action) || is_system_action(action) || std::holds_alternative<ReplaceOrder>(action) ||
         std::holds_alternative<RevokeTradeKey>(action);
}

}  // namespace

void BlockExecution::execute_block(const DecodedBlock& block) {
  constexpr std::int64_t kEventsPerBlockAction = 4;
  begin_block(block);
  const auto requests_by_phase = order_requests(block);
  std::int64_t event_budget = kEventsPerBlockAction * state_.max_block_actions;
  const auto execute_phase = [&](Phase phase) {
    add_system_receipts();
    for (const Request* request : requests_by_phase[phase]) {
      if (event_budget > 0 && state_.request_log.can_execute(request->id, block.time_ms))
        execute_request(request->body);
      if (events_.empty()) continue;
      event_budget -= std::ssize(events_);
      state_.request_log.add_request({request->id, block.height});
      add_request_receipt(request->id);
    }
  };
  execute_phase(system);
  update_mark_prices();
  execute_phase(cancel);
  execute_phase(passive);
  if (globals_.has_liquidation_backlog == 0) apply_due_funding();
  if (std::exchange(globals_.needs_liquidation_pass, 0) != 0) run_liquidations();
  execute_phase(taking);
  if (globals_.pending_deficit <= get_insurance_fund()) globals_.covered_height = block.height;
  sample_premiums();
}

void BlockExecution::begin_block(const DecodedBlock& block) {
  constexpr std::uint64_t kLogCapacity = decltype(State::request_log)::kCapacity;
  state_.version.mutate(0).rules_version = kVersion;
  globals_.elapsed_ms = globals_.height == Height{} ? 0 : block.time_ms - std::min(block.time_ms, globals_.time_ms);
  globals_.previous_block_order_id = globals_.last_order_id;
  globals_.is_request_log_congested = kLogCapacity - state_.request_log.count_free_entries() > kLogCapacity / 4 ? 1 : 0;
  globals_.height = block.height;
  globals_.time_ms = block.time_ms;
  globals_.block_step = 2;
  if (const std::uint64_t period = block.time_ms / kPeriodMs; period >= globals_.next_period) {
    globals_.next_period = period + 1;
    globals_.bulk_cancel_budget = divide_rounding_up(limits_.max_bulk_cancels_per_second, kPeriodsPerSecond);
    globals_.record_removal_budget = globals_.bulk_cancel_budget;
    globals_.liquidation_budget = divide_rounding_up(limits_.max_liquidation_steps_per_second, kPeriodsPerSecond);
    globals_.needs_liquidation_pass = 1;
  }
  run_timed_cancels();
}

// The end of the request log is reserved for cancels, and the end of that for oracle prices and deposits. A request
// never precedes an earlier authorized one of its account.
auto BlockExecution::order_requests(const DecodedBlock& block) const
    -> std::array<std::vector<const Request*>, taking + 1> {
  constexpr std::uint64_t kLogCapacity = decltype(State::request_log)::kCapacity;
  constexpr std::array<std::uint64_t, taking + 1> kReserves{0, kLogCapacity / 64, kLogCapacity / 8, kLogCapacity / 8};
  const std::uint64_t free_count = state_.request_log.count_free_entries();
  std::array<std::vector<const Request*>, taking + 1> requests_by_phase;
  std::map<PublicKey, Phase> account_phases;
  for (const Request& request : block.requests) {
    const RequestBody& body = request.body;
    Phase phase = classify_request(body);
    if (free_count < block.requests.size() + block.invalid_signature_count + kReserves[phase]) continue;
    if (!state_.request_log.can_execute(request.id, block.time_ms)) continue;
    const std::optional<AccountId> id = find_owner(get_account_key(body));
    Phase& account_phase = account_phases[get_account_key(body)];
    phase = id && replaces_taking_order(*id, body) ? taking : std::max(phase, account_phase);
    if (id ? is_authorized(*id, body) : get_account_key(body) == body.signer) account_phase = phase;
    requests_by_phase[phase].push_back(&request);
  }
  return requests_by_phase;
}

auto BlockExecution::classify_request(const RequestBody& request) const -> Phase {
  if (get_account_key(request) == request.signer && is_from_system_key(config_, request)) return system;
  if (is_cancel_only(request)) return cancel;
  return std::ranges::all_of(request.actions, is_passive) ? passive : taking;
}

bool BlockExecution::replaces_taking_order(AccountId id, const RequestBody& request) const {
  return std::ranges::any_of(request.actions, [&](const Action& action) {
    const auto* replacement = std::get_if<ReplaceOrder>(&action);
    const Slot slot = replacement != nullptr
                          ? state_.orders.find_by_client_id(kNewestLayer, id, replacement->client_order_id)
                          : kNoSlot;
    return slot != kNoSlot && get_order(slot).is_post_only == 0;
  });
}

// Returns whether at least half of the actions remove an order or a trade key, and all others are cancels.
bool BlockExecution::releases_resources(AccountId id, const RequestBody& request) const {
  std::set<Slot> slots;
  bool cancels_all = false;
  bool revokes_key = false;
  for (const Action& action : request.actions) {
    if (const auto* by_client_id = std::get_if<CancelOrder>(&action)) {
      slots.insert(state_.orders.find_by_client_id(kNewestLayer, id, by_client_id->client_order_id));
    } else if (const auto* by_id = std::get_if<CancelOrderById>(&action)) {
      slots.insert(state_.orders.find_own_order(kNewestLayer, id, by_id->order_id));
    } else if (const auto* revocation = std::get_if<RevokeTradeKey>(&action)) {
      revokes_key |= get_account_key(request) == request.signer &&
                     state_.accounts.has_trade_key(kNewestLayer, id, revocation->trade_key);
    } else if (!is_cancel(action)) {
      return false;
    }
    cancels_all |= std::holds_alternative<CancelAll>(action) && get_account(id).order_count != 0;
  }
  slots.erase(kNoSlot);
  return request.actions.size() <= 2 * (slots.size() + std::size_t{cancels_all} + std::size_t{revokes_key});
}

// Sets account_ and refills its allowance, or returns false if the request is skipped.
bool BlockExecution::admit_request(const RequestBody& request) {
  const std::optional<AccountId> id = find_owner(get_account_key(request));
  if (!id || !is_authorized(*id, request)) return false;
  Account refilled = get_account(*id);
  state_.allowances.refill_account(refilled, globals_.time_ms);
  if (state_.allowances.is_reserve_spent(refilled) && !releases_resources(*id, request)) return false;
  account_ = mutate_account(*id);
  *account_.record = refilled;
  return true;
}

// Returns the actions that the request pays for its entry in a congested request log.
std::size_t BlockExecution::compute_lifetime_cost() const {
  constexpr UnixTimeMs kFreeLifetimeMs = 20'000;
  constexpr UnixTimeMs kLifetimeMsPerAction = 1'000;
  if (globals_.is_request_log_congested == 0 || state_.allowances.is_reserve_spent(*account_.record)) return 0;
  const UnixTimeMs lifetime_ms = std::max(request_->expiry_ms - globals_.time_ms, kFreeLifetimeMs);
  return std::min((lifetime_ms - kFreeLifetimeMs) / kLifetimeMsPerAction, kMaxActionsPerRequest);
}

void BlockExecution::execute_request(const RequestBody& request) {
  const bool needs_account = !std::ranges::all_of(request.actions, [&](const Action& action) {
    if (std::holds_alternative<UpdateOraclePrices>(action))
      return std::ranges::count(config_.oracle_keys, request.signer) != 0;
    return is_system_action(action) && request.signer == config_.bridge_key;
  });
  if (needs_account && !admit_request(request)) return;
  request_ = &request;
  action_index_ = 0;
  const std::size_t lifetime_cost = needs_account ? compute_lifetime_cost() : 0;
  const auto dispatch_action = [&]<typename T>(const T& action) -> Rejection {
    constexpr bool kNeedsOwner = kIsOneOf<T, Withdraw, Transfer, FundInsurance, AddTradeKey, RevokeTradeKey>;
    if (kNeedsOwner && get_account_key(request) != request.signer) return RejectReason::unauthorized;
    return execute_action(action);
  };
  for (const Action& action : request.actions) {
    const bool is_limited = needs_account && account_->allowance_points <= 0 && !can_use_reserve(action);
    if (needs_account) Allowances::charge_actions(*account_.record, get_action_cost(action));
    if (const Rejection rejection = is_limited ? RejectReason::rate_limited : std::visit(dispatch_action, action)) {
      ActionRejected event{action_index_, std::nullopt, *rejection};
      if (!is_system_action(action)) event.account = account_.allocate_stamp();
      events_.emplace_back(event);
    }
    ++action_index_;
  }
  if (lifetime_cost != 0) Allowances::charge_actions(*account_.record, lifetime_cost);
}

}  // namespace furrow::frozen::rules::v2
