#include "reference_model.h"

namespace furrow::exchange {
namespace {

constexpr std::int64_t kActionPoints = 40;

template <typename... Alternatives>
bool is_one_of(const Action& action) {
  return (std::holds_alternative<Alternatives>(action) || ...);
}

bool is_release(const Action& action) {
  return is_one_of<CancelOrder, CancelOrderById, CancelAll, CancelAllInMarket, ScheduleCancelAll, RevokeTradeKey>(
      action);
}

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
  schedule_outcome_.reset();
  for (const Action& action : request.actions) {
    action_index_ = static_cast<ActionIndex>(&action - request.actions.data());
    const bool is_unauthorized = request.signer != request.owner.value_or(request.signer) &&
                                 is_one_of<Withdraw, Transfer, FundInsurance, AddTradeKey, RevokeTradeKey>(action);
    const Outcome outcome =
        is_unauthorized ? RejectReason::unauthorized
                        : std::visit([&](const auto& alternative) { return apply_action(*id, alternative); }, action);
    if (is_one_of<ScheduleCancelAll>(action)) schedule_outcome_ = outcome;
    if (!outcome) continue;
    ActionRejected rejected{.action_index = action_index_, .reason = *outcome};
    if (!is_one_of<Deposit, DepositOnce, UpdateOraclePrices>(action)) rejected.account = stamp_account(*id);
    events_.emplace_back(rejected);
  }
}

std::optional<AccountId> ReferenceModel::admit_request(const RequestBody& request) {
  const PublicKey owner = request.owner.value_or(request.signer);
  const std::optional<AccountId> id = find_account(owner);
  if (!id || (request.signer != owner && !trade_keys_.contains({*id, request.signer}))) return std::nullopt;
  if (releases_resources(*id, request)) return id;
  std::size_t cost = request.actions.size();
  for (const Action& action : request.actions) {
    if (const auto* update = std::get_if<UpdateOraclePrices>(&action)) cost += update->prices.size();
  }
  if (is_request_log_congested_ && request.expiry_ms > now_ms_ + 20'000)
    cost += std::min<std::size_t>(((request.expiry_ms - now_ms_) / 1'000) - 20, 256);
  if (cost > get_available_actions(*id)) return std::nullopt;
  charge_actions(*id, cost);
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

std::int64_t ReferenceModel::get_earned_points(const Integer& amount) const {
  const std::int64_t max_points = 10LL * config_.limits.max_actions_per_second;
  const Integer price = convert_to_units(config_.resource_prices.collateral_per_action_rate_micros);
  return price == 0 ? max_points : static_cast<std::int64_t>(std::clamp<Integer>(10 * amount / price, 0, max_points));
}

std::int64_t ReferenceModel::get_refill(AccountId id) const {
  const Integer& collateral = accounts_[id.value].collateral;
  const std::int64_t base = accounts_[id.value].positions.empty() && collateral < get_entry_fee() ? 0 : 1;
  return std::min<std::int64_t>(10LL * config_.limits.max_actions_per_second, base + get_earned_points(get_equity(id)));
}

std::int64_t ReferenceModel::get_savings(const Integer& amount) const {
  return std::min<std::int64_t>(4'000 * get_earned_points(amount), 38'000) + (240 * get_earned_points(amount));
}

std::int64_t ReferenceModel::get_capacity(AccountId id) const {
  return std::min(kActionPoints * config_.limits.max_actions_per_second,
                  std::max<std::int64_t>(10'240, 2'240 + get_savings(get_equity(id))));
}

std::int64_t ReferenceModel::get_points(AccountId id) const {
  const ModelAccount& account = accounts_[id.value];
  const auto period_count = static_cast<std::int64_t>((now_ms_ / kPeriodMs) - (account.refill_time_ms / kPeriodMs));
  const std::int64_t capacity = get_capacity(id);
  return std::min(capacity,
                  std::max<std::int64_t>(0, capacity - account.used_points) + (period_count * get_refill(id)));
}

void ReferenceModel::set_points(AccountId id, std::int64_t points) {
  accounts_[id.value].used_points = std::max<std::int64_t>(0, get_capacity(id) - points);
  accounts_[id.value].refill_time_ms = now_ms_;
}

void ReferenceModel::charge_actions(AccountId id, std::size_t action_count) {
  set_points(id, get_points(id) - (kActionPoints * static_cast<std::int64_t>(action_count)));
}

std::optional<AccountId> ReferenceModel::find_account(const PublicKey& key) const {
  const auto iterator = std::ranges::find(accounts_, key, &ModelAccount::owner);
  if (iterator == accounts_.end()) return std::nullopt;
  return AccountId{static_cast<std::uint32_t>(iterator - accounts_.begin())};
}

AccountId ReferenceModel::credit_account(const PublicKey& key, Amount amount, Amount deposit) {
  const AccountId id = find_account(key).value_or(AccountId{static_cast<std::uint32_t>(accounts_.size())});
  const std::int64_t points = id.value == accounts_.size() ? 2'000 : get_points(id);
  if (id.value == accounts_.size()) accounts_.push_back({.owner = key});
  accounts_[id.value].collateral += amount;
  set_points(id, points + (deposit > 0 ? get_savings(deposit) : 0));
  return id;
}

}  // namespace furrow::exchange
