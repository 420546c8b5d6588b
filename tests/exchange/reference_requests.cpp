#include "reference_model.h"

namespace furrow::exchange {
namespace {

constexpr std::int64_t kActionPoints = 40;
constexpr std::int64_t kPeriodsPerMinute = 240;
constexpr std::int64_t kBaseCapacity = 2'000;

template <typename... Alternatives>
bool is_one_of(const Action& action) {
  return (std::holds_alternative<Alternatives>(action) || ...);
}

bool is_release(const Action& action) {
  return is_one_of<CancelOrder, CancelOrderById, CancelAll, CancelAllInMarket, ScheduleCancelAll, RevokeTradeKey>(
      action);
}

bool is_closing_order(const Action& action) {
  const auto* order = std::get_if<PlaceOrder>(&action);
  return order != nullptr && order->is_reduce_only && order->time_in_force == TimeInForce::immediate_or_cancel;
}

std::int64_t get_burst_points(std::int64_t points) { return std::clamp<std::int64_t>(4'000 * points, 0, 38'000); }

}  // namespace

void ReferenceModel::execute_request(const RequestBody& request) {
  if (request.actions.size() > kMaxActionsPerRequest) return;
  request_ = &request;
  const bool is_system_request = std::ranges::all_of(request.actions, [&](const Action& action) {
    return is_one_of<Deposit, DepositOnce>(action)
               ? request.signer == config_.bridge_key
               : is_one_of<UpdateOraclePrices>(action) && std::ranges::count(config_.oracle_keys, request.signer) > 0;
  });
  const std::optional<AccountId> id = is_system_request ? AccountId{} : admit_request(request);
  if (!id) return;
  const bool pays_for_lifetime = is_request_log_congested_ && !is_system_request &&
                                 request.expiry_ms > now_ms_ + 20'000 &&
                                 accounts_[id->value].allowance > -get_capacity(*id);
  for (const Action& action : request.actions) {
    action_index_ = static_cast<ActionIndex>(&action - request.actions.data());
    Outcome outcome = is_system_request ? Outcome{} : check_permission(*id, action);
    if (!outcome) outcome = std::visit([&](const auto& alternative) { return apply_action(*id, alternative); }, action);
    if (!outcome) continue;
    ActionRejected rejected{.action_index = action_index_, .reason = *outcome};
    if (!is_one_of<Deposit, DepositOnce, UpdateOraclePrices>(action)) rejected.account = stamp_account(*id);
    events_.emplace_back(rejected);
  }
  if (pays_for_lifetime) charge_actions(*id, std::min<std::size_t>(((request.expiry_ms - now_ms_) / 1'000) - 20, 256));
}

std::optional<AccountId> ReferenceModel::admit_request(const RequestBody& request) {
  const PublicKey owner = request.owner.value_or(request.signer);
  const std::optional<AccountId> id = find_account(owner);
  if (!id || (request.signer != owner && !trade_keys_.contains({*id, request.signer}))) return std::nullopt;
  if (get_refilled_allowance(*id) <= -get_capacity(*id) && !releases_resources(*id, request)) return std::nullopt;
  refill_allowance(*id);
  return id;
}

bool ReferenceModel::releases_resources(AccountId id, const RequestBody& request) const {
  const auto has_action = [&](const Action& action) { return std::ranges::count(request.actions, action) > 0; };
  const auto orders = list_account_orders(id);
  std::size_t count = std::ranges::count_if(orders, [&](const auto& ids) {
    return has_action(CancelOrder{ids.first}) || has_action(CancelOrderById{ids.second});
  });
  if (has_action(CancelAll{}) && !orders.empty()) ++count;
  const bool revokes_key = std::ranges::any_of(
      trade_keys_, [&](const auto& entry) { return entry.first == id && has_action(RevokeTradeKey{entry.second}); });
  if (revokes_key && request.signer == accounts_[id.value].owner) ++count;
  return std::ranges::all_of(request.actions, is_release) && request.actions.size() <= 2 * count;
}

ReferenceModel::Outcome ReferenceModel::check_permission(AccountId id, const Action& action) {
  const bool has_allowance = accounts_[id.value].allowance > 0;
  const auto* update = std::get_if<UpdateOraclePrices>(&action);
  charge_actions(id, 1 + (update != nullptr ? update->prices.size() : 0));
  if (!has_allowance && !is_release(action) && !is_closing_order(action)) return RejectReason::rate_limited;
  if (request_->signer != accounts_[id.value].owner &&
      is_one_of<Withdraw, Transfer, FundInsurance, AddTradeKey, RevokeTradeKey>(action)) {
    return RejectReason::unauthorized;
  }
  return {};
}

std::int64_t ReferenceModel::get_earned_points(const Integer& amount) const {
  const std::int64_t max_points = 10LL * config_.limits.max_actions_per_second;
  const Integer price = convert_to_units(config_.resource_prices.collateral_per_action_rate_micros);
  return price == 0 ? max_points : static_cast<std::int64_t>(std::clamp<Integer>(10 * amount / price, 0, max_points));
}

std::int64_t ReferenceModel::get_refill(AccountId id) const {
  const Integer& collateral = accounts_[id.value].collateral;
  const std::int64_t base = accounts_[id.value].positions.empty() && collateral < get_entry_fee() ? 0 : 1;
  return std::min<std::int64_t>(10LL * config_.limits.max_actions_per_second, base + get_earned_points(collateral));
}

std::int64_t ReferenceModel::get_capacity(AccountId id) const {
  return std::min(kActionPoints * config_.limits.max_actions_per_second,
                  kBaseCapacity + get_burst_points(get_refill(id) - 1) + (kPeriodsPerMinute * get_refill(id)));
}

std::int64_t ReferenceModel::get_refilled_allowance(AccountId id) const {
  const ModelAccount& account = accounts_[id.value];
  const Integer period_count = (now_ms_ / kPeriodMs) - (account.refill_time_ms / kPeriodMs);
  if (period_count == 0) return account.allowance;
  return static_cast<std::int64_t>(
      std::min<Integer>(get_capacity(id), account.allowance + (period_count * get_refill(id))));
}

void ReferenceModel::refill_allowance(AccountId id) {
  accounts_[id.value].allowance = get_refilled_allowance(id);
  accounts_[id.value].refill_time_ms = now_ms_;
}

void ReferenceModel::grant_deposit_allowance(AccountId id, Amount amount) {
  std::int64_t& allowance = accounts_[id.value].allowance;
  const std::int64_t points = get_earned_points(amount);
  allowance = std::min(get_capacity(id), allowance + get_burst_points(points) + (kPeriodsPerMinute * points));
}

void ReferenceModel::charge_actions(AccountId id, std::size_t action_count) {
  std::int64_t& allowance = accounts_[id.value].allowance;
  allowance = std::max<std::int64_t>(INT32_MIN, allowance - (kActionPoints * static_cast<std::int64_t>(action_count)));
}

std::optional<AccountId> ReferenceModel::find_account(const PublicKey& key) const {
  const auto iterator = std::ranges::find(accounts_, key, &ModelAccount::owner);
  if (iterator == accounts_.end()) return std::nullopt;
  return AccountId{static_cast<std::uint32_t>(iterator - accounts_.begin())};
}

AccountId ReferenceModel::credit_account(const PublicKey& key, Amount amount) {
  const AccountId id = find_account(key).value_or(AccountId{static_cast<std::uint32_t>(accounts_.size())});
  if (id.value == accounts_.size()) {
    accounts_.push_back({.owner = key,
                         .allowance = std::min(kActionPoints * config_.limits.max_actions_per_second, kBaseCapacity),
                         .refill_time_ms = now_ms_});
  }
  refill_allowance(id);
  accounts_[id.value].collateral += amount;
  return id;
}

}  // namespace furrow::exchange
