#include "reference_model.h"

namespace furrow::exchange {
namespace {

constexpr std::int64_t kActionPoints = 40;

template <typename... Alternatives>
bool is_one_of(const Action& action) {
  return (std::holds_alternative<Alternatives>(action) || ...);
}

bool is_release(const Action& action) {
  return is_one_of<CancelOrder, CancelTriggerOrder, CancelOrderById, CancelAll, CancelAllInMarket, ScheduleCancelAll,
                   RevokeTradeKey>(action);
}

}  // namespace

void ReferenceModel::execute_request(const RequestBody& request) {
  request_ = &request;
  if (list_payload().size() > kMaxActionsPerRequest) return;
  for (const Action& action : request.actions) {
    const auto* sequence = std::get_if<Sequence>(&action);
    if (sequence != nullptr && (&action != &request.actions.back() || sequence->number <= sequence->after)) return;
    const auto* withdrawal = std::get_if<WithdrawTo>(&action);
    if (rules_version_ >= 6 && withdrawal != nullptr && withdrawal->destination.size() > 128) return;
  }
  request_work_ = get_max_request_work();
  const bool is_system_request = std::ranges::all_of(request.actions, [&](const Action& action) {
    return is_one_of<Deposit, DepositOnce>(action)
               ? config_.is_bridge_key(request.signer)
               : is_one_of<UpdateOraclePrices>(action) && std::ranges::count(config_.oracle_keys, request.signer) > 0;
  });
  const std::optional<AccountId> id = is_system_request ? AccountId{} : admit_request(request);
  if (!id || (is_system_request && !request.actions.empty() && rules_version_ >= 6 && !try_pay_bytes(request))) return;
  schedule_outcome_.reset();
  if (!is_system_request) apply_due_schedule(*id);
  for (const Action& action : request.actions) {
    action_index_ = static_cast<ActionIndex>(&action - request.actions.data());
    const bool is_unauthorized =
        is_signed_by_trade_key() && is_one_of<Withdraw, WithdrawTo, Transfer, TransferToExistingAccount, FundInsurance,
                                              AddTradeKey, RevokeTradeKey, SetTradeKeyLossLimit>(action);
    Outcome outcome;
    if (is_unauthorized) outcome = RejectReason::unauthorized;
    if (!outcome) outcome = std::visit([&](const auto& alternative) { return apply_action(*id, alternative); }, action);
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
  if (!id || (is_signed_by_trade_key() && !trade_keys_.contains({*id, request.signer}))) return std::nullopt;
  const auto* sequence = std::get_if<Sequence>(&request.actions.back());
  const bool needs_record = sequence != nullptr && !sessions_.contains(get_session_key(*id));
  if (sequence != nullptr) {
    const std::uint64_t current = needs_record ? 0 : sessions_.at(get_session_key(*id)).current;
    if (current < sequence->after || sequence->number <= current) return std::nullopt;
  }
  const auto own_count =
      std::ranges::count_if(sessions_, [&](const auto& entry) { return std::get<AccountId>(entry.first) == *id; });
  revoked_key_count_ = std::ranges::count_if(trade_keys_, [&](const auto& entry) {
    return entry.first == *id && !is_signed_by_trade_key() &&
           std::ranges::count(request.actions, Action{RevokeTradeKey{entry.second}}) > 0;
  });
  const auto revocation_count = std::ranges::count_if(sessions_, [&](const auto& entry) {
    return std::get<AccountId>(entry.first) == *id && entry.second.is_from_revocation;
  });
  if (needs_record && sessions_.size() >= config_.limits.max_sessions + (2ULL * config_.limits.max_accounts))
    return std::nullopt;
  std::size_t claimed_count = 2 * accounts_.size();
  std::map<AccountId, int> record_counts;
  for (const auto& entry : sessions_) claimed_count += ++record_counts[std::get<AccountId>(entry.first)] > 2 ? 1 : 0;
  const bool has_revocation_record = rules_version_ >= 6 && revoked_key_count_ > 0 && revocation_count < 4 &&
                                     claimed_count < config_.limits.max_sessions + (2ULL * config_.limits.max_accounts);
  const bool needs_capacity = needs_record && !has_revocation_record;
  if (needs_capacity && sessions_.size() >= config_.limits.max_sessions && own_count >= 2) return std::nullopt;
  if (needs_capacity && rules_version_ >= 6 && 4 * sessions_.size() >= 3ULL * config_.limits.max_sessions &&
      own_count >= 2 && get_available_actions(*id) < 256 + (8 * own_count))
    return std::nullopt;
  if (releases_resources(*id, request)) return id;
  std::size_t cost = std::max<std::size_t>(list_payload().size(), 1);
  if (needs_record && 4 * sessions_.size() >= config_.limits.max_sessions) cost += 8;
  for (const Action& action : request.actions) {
    if (const auto* update = std::get_if<UpdateOraclePrices>(&action)) cost += update->prices.size();
    if (const auto* bracket = std::get_if<PlaceBracketOrder>(&action)) cost += 2 * bracket->exits.size();
    if (is_one_of<PlaceTriggerOrder>(action)) ++cost;
  }
  if (is_request_log_congested_ && request.expiry_ms > now_ms_ + 20'000)
    cost += std::min<std::size_t>(((request.expiry_ms - now_ms_) / 1'000) - 20, 256);
  const std::vector<Action> payload = list_payload();
  const bool can_overdraw = std::ranges::all_of(payload, is_release);
  return try_pay(*id, static_cast<std::int64_t>(cost), can_overdraw, payload.empty() ? 256 : 0) ? id : std::nullopt;
}

bool ReferenceModel::try_pay(AccountId id, std::int64_t cost, bool can_overdraw, std::int64_t kept_count) {
  const std::int64_t available = get_available_actions(id);
  const std::int64_t paid = std::clamp<std::int64_t>(available - kept_count, 0, cost);
  const std::int64_t overdraft_points = get_overdraft_points(id) + (kActionPoints * (cost - paid));
  if (paid < cost && (!can_overdraw || overdraft_points > 64 * kActionPoints)) return false;
  charge_actions(id, paid);
  accounts_[id.value].overdraft_points = overdraft_points;
  return true;
}

bool ReferenceModel::try_pay_bytes(const RequestBody& request) {
  const bool is_oracle = std::ranges::count(config_.oracle_keys, request.signer) > 0;
  if (!is_oracle && config_.get_bridge_threshold() == 1) return true;
  const std::span<const PublicKey> keys = is_oracle ? config_.oracle_keys : config_.get_bridge_keys();
  auto& [used_bytes, time_ms] = system_bytes_[{is_oracle, std::ranges::find(keys, request.signer) - keys.begin()}];
  std::int64_t bytes =
      std::max<std::int64_t>(0, used_bytes - (256 * static_cast<std::int64_t>(now_ms_ - time_ms))) + 128;
  for (const Action& action : request.actions) {
    const auto* update = std::get_if<UpdateOraclePrices>(&action);
    bytes += update != nullptr ? 8 + (8 * std::ssize(update->prices)) : 56;
  }
  if (bytes > 2'048'000) return false;
  used_bytes = bytes;
  time_ms = now_ms_;
  return true;
}

bool ReferenceModel::releases_resources(AccountId id, const RequestBody& request) const {
  const auto has_action = [&](const Action& action) { return std::ranges::count(request.actions, action) > 0; };
  const auto orders = list_account_orders(id);
  std::size_t count = std::ranges::count_if(orders, [&](const auto& ids) {
    const MarketId market = orders_.at(ids.second).market;
    const auto is_older = [&](const auto& other) {
      return other.second < ids.second && orders_.at(other.second).market == market;
    };
    return has_action(CancelOrder{ids.first}) || has_action(CancelTriggerOrder{ids.first}) ||
           has_action(CancelOrderById{ids.second}) ||
           (has_action(CancelAllInMarket{market}) && std::ranges::none_of(orders, is_older));
  });
  for (const auto& ids : list_triggers_by_client_id(id)) count += has_action(CancelTriggerOrder{ids.first}) ? 1 : 0;
  if (has_action(CancelAll{}) && (!orders.empty() || (rules_version_ >= 6 && count_opening_triggers(id) > 0))) ++count;
  if (revoked_key_count_ > 0) count += rules_version_ >= 6 ? revoked_key_count_ + 1 : 1;
  const std::vector<Action> payload = list_payload();
  return count > 0 && std::ranges::all_of(payload, is_release) && payload.size() <= 2 * count;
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
  const std::int64_t kept_points =
      std::max<std::int64_t>(rules_version_ >= 6 ? 10'240 : 0, capacity - account.used_points);
  return std::min(capacity, account.low_points.value_or(kept_points) + (period_count * get_refill(id)));
}

std::int64_t ReferenceModel::get_overdraft_points(AccountId id) const {
  const ModelAccount& account = accounts_[id.value];
  const auto period_count = static_cast<std::int64_t>((now_ms_ / kPeriodMs) - (account.refill_time_ms / kPeriodMs));
  return std::max<std::int64_t>(0, account.overdraft_points - (period_count * get_refill(id)));
}

void ReferenceModel::set_points(AccountId id, std::int64_t points) {
  accounts_[id.value].overdraft_points = get_overdraft_points(id);
  accounts_[id.value].used_points = std::max<std::int64_t>(0, get_capacity(id) - points);
  accounts_[id.value].low_points = rules_version_ >= 6 && points < 10'240 ? std::optional{points} : std::nullopt;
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

bool ReferenceModel::has_subaccount_tag(const PublicKey& key) {
  return std::ranges::equal(key.get_view().last(6), std::string_view{"subacc"});
}

std::optional<std::uint16_t> ReferenceModel::find_subaccount_index(const PublicKey& parent_key, const PublicKey& key) {
  if (!has_subaccount_tag(key) || has_subaccount_tag(parent_key) ||
      !std::ranges::equal(key.get_view().subspan(2, 24), parent_key.get_view().subspan(2, 24)))
    return std::nullopt;
  return key.bytes[0] + (256 * key.bytes[1]);
}

AccountId ReferenceModel::credit_account(const PublicKey& key, Amount amount, Amount deposit) {
  const AccountId id = find_account(key).value_or(AccountId{static_cast<std::uint32_t>(accounts_.size())});
  const std::int64_t points = id.value == accounts_.size() ? 2'000 : get_points(id);
  if (id.value == accounts_.size()) accounts_.push_back({.owner = key});
  accounts_[id.value].collateral += amount;
  set_points(id, points + (deposit > 0 ? get_savings(deposit) : 0));
  return id;
}

std::size_t ReferenceModel::get_work_limit(WorkPool& pool, AccountId id) const {
  const std::int64_t share = std::max<std::int64_t>(0, (get_available_actions(id) / 32) - pool.used_shares[id]);
  const bool leaves_half = &pool == &cancel_pool_ && !std::ranges::all_of(list_payload(), is_cancel);
  const std::int64_t request_work =
      std::max<std::int64_t>(0, request_work_ - (leaves_half ? get_max_request_work() / 2 : 0));
  return 8 + std::min(request_work, pool.remaining_work + share);
}

void ReferenceModel::charge_work(WorkPool& pool, AccountId id, std::size_t work) {
  for (; work > 8; --work) {
    if (request_work_ > 0) --request_work_;
    if (pool.remaining_work > 0) {
      --pool.remaining_work;
    } else {
      ++pool.used_shares[id];
    }
  }
}

std::vector<Action> ReferenceModel::list_payload() const {
  std::vector<Action> actions = request_->actions;
  std::erase_if(actions, is_one_of<Sequence>);
  return actions;
}

ReferenceModel::Outcome ReferenceModel::apply_action(AccountId id, const Sequence& action) {
  ModelSession& session = sessions_[get_session_key(id)];
  if (session.current == 0) {
    session.creation_number = ++session_count_;
    session.is_from_revocation = rules_version_ >= 6 && revoked_key_count_ > 0;
  }
  session.expiry_ms = ((now_ms_ + session_lifetime_ms_) / 1'000 * 1'000) + 1'000;
  events_.emplace_back(SessionAdvanced{std::exchange(session.current, action.number)});
  return {};
}

void ReferenceModel::remove_expired_sessions() {
  for (std::uint32_t count = cancel_budget_; count > 0 && !sessions_.empty(); --count) {
    const auto oldest = std::ranges::min_element(sessions_, {}, [](const auto& entry) {
      return std::pair{entry.second.expiry_ms, entry.second.creation_number};
    });
    if (oldest->second.expiry_ms > now_ms_) return;
    sessions_.erase(oldest);
  }
}

}  // namespace furrow::exchange
