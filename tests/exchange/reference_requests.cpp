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
  request_work_ = get_max_request_work();
  const bool is_system_request = std::ranges::all_of(request.actions, [&](const Action& action) {
    return is_one_of<Deposit, DepositOnce>(action)
               ? request.signer == config_.bridge_key
               : is_one_of<UpdateOraclePrices>(action) && std::ranges::count(config_.oracle_keys, request.signer) > 0;
  });
  const std::optional<AccountId> id = is_system_request ? AccountId{} : admit_request(request);
  if (!id) return;
  schedule_outcome_.reset();
  if (!is_system_request) update_session(*id, true);
  for (const Action& action : request.actions) {
    action_index_ = static_cast<ActionIndex>(&action - request.actions.data());
    const bool is_unauthorized = request.signer != request.owner.value_or(request.signer) &&
                                 is_one_of<Withdraw, Transfer, FundInsurance, AddTradeKey, RevokeTradeKey>(action);
    Outcome outcome;
    if (is_late() && is_one_of<PlaceOrder, ReplaceOrder, Withdraw, Transfer, FundInsurance, AddTradeKey>(action))
      outcome = RejectReason::already_cancelled;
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
  if (!id || (request.signer != owner && !trade_keys_.contains({*id, request.signer}))) return std::nullopt;
  update_session(*id, false);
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
    const MarketId market = orders_.at(ids.second).market;
    const auto is_older = [&](const auto& other) {
      return other.second < ids.second && orders_.at(other.second).market == market;
    };
    return has_action(CancelOrder{ids.first}) || has_action(CancelOrderById{ids.second}) ||
           (has_action(CancelAllInMarket{market}) && std::ranges::none_of(orders, is_older) &&
            !is_redundant_cancel(id, market));
  });
  if (has_action(CancelAll{}) && !is_redundant_cancel(id, {})) ++count;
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

std::size_t ReferenceModel::get_work_limit(WorkPool& pool, AccountId id) const {
  const std::int64_t share = std::max<std::int64_t>(0, (get_available_actions(id) / 32) - pool.used_shares[id]);
  return 8 + std::min(request_work_, pool.remaining_work + share);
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

std::pair<std::int64_t, std::size_t> ReferenceModel::count_barriers(AccountId id, bool is_for_all_orders) const {
  std::map<AccountId, std::int64_t> counts;
  std::size_t shared_count = 0;
  for (const ModelBarrier& barrier : barriers_) {
    if ((barrier.scope == Scope{}) == is_for_all_orders && ++counts[barrier.account] > (is_for_all_orders ? 2 : 0))
      ++shared_count;
  }
  return {counts[id], shared_count};
}

std::uint64_t ReferenceModel::get_session_nonce() const {
  const std::uint64_t tag = request_->nonce >> 56U;
  return tag == 0xC5 || tag == 0xC6 ? request_->nonce - ((tag - 0xC5) << 56U) : 0;
}

void ReferenceModel::update_session(AccountId id, bool is_admitted) {
  const std::uint64_t nonce = get_session_nonce();
  const std::uint64_t barrier_nonce = std::ranges::all_of(request_->actions, is_cancel) ? nonce >> 32U << 32U : nonce;
  const bool is_recorded = is_admitted && request_->nonce >> 56U == 0xC6 && try_set_barrier(id, {}, barrier_nonce);
  ordered_nonce_ = schedule_nonce_ = 0;
  for (ModelBarrier& barrier : barriers_) {
    if (barrier.account != id || barrier.scope != Scope{} || barrier.nonce >> 32U != nonce >> 32U) continue;
    auto& nonces = barrier.ordered_nonces;
    if (is_recorded && !is_signed_by_owner() &&
        std::exchange(barrier.ordered_trade_key, request_->signer) != request_->signer)
      nonces[{false, false}] = nonces[{false, true}] = 0;
    for (const Action& action : request_->actions) {
      const bool is_schedule = is_one_of<ScheduleCancelAll>(action);
      if (!is_recorded || (is_cancel(action) && !is_schedule)) continue;
      std::uint64_t& stored_nonce = nonces[{is_signed_by_owner(), is_schedule}];
      stored_nonce = std::max(stored_nonce, nonce);
    }
    const bool is_other_key = is_signed_by_owner() || barrier.ordered_trade_key != request_->signer;
    ordered_nonce_ = std::max(nonces[{true, false}], nonces[{is_other_key, false}]);
    schedule_nonce_ = std::max(nonces[{true, true}], nonces[{is_other_key, true}]);
  }
}

bool ReferenceModel::covers_nonce(const ModelBarrier& barrier, std::uint64_t nonce) const {
  return barrier.signer != PublicKey{} && nonce < barrier.nonce && now_ms_ <= barrier.trade_key_expiry_ms &&
         std::ranges::none_of(
             barriers_,
             [&](const ModelBarrier& other) {
               return other.account == barrier.account && other.scope == Scope{barrier.signer} &&
                      other.nonce >> 32U == nonce >> 32U && other.owner_nonce <= nonce;
             });
}

void ReferenceModel::renew_barrier(const std::deque<ModelBarrier>::iterator& barrier) {
  if (std::exchange(barrier->expiry_ms, get_barrier_expiry()) != get_barrier_expiry())
    std::rotate(barrier, barrier + 1, barriers_.end());
}

bool ReferenceModel::try_set_barrier(AccountId id, Scope scope, std::uint64_t nonce) {
  const ModelBarrier barrier{id,    scope,
                             nonce, get_barrier_expiry(),
                             {},    is_signed_by_owner() ? PublicKey{} : request_->signer,
                             {},    is_signed_by_owner() ? nonce : 0};
  const auto find_barrier = [&](const Scope& other_scope) {
    return std::ranges::find_if(barriers_, [&](const ModelBarrier& other) {
      return other.account == id && other.scope == other_scope && other.nonce >> 32U == nonce >> 32U;
    });
  };
  if (const auto revocation = find_barrier(request_->signer); revocation != barriers_.end() && !is_signed_by_owner()) {
    revocation->owner_nonce = std::max(revocation->owner_nonce, nonce);
    renew_barrier(revocation);
  }
  const auto old_barrier = find_barrier(scope);
  if (old_barrier != barriers_.end()) {
    old_barrier->owner_nonce = std::max(old_barrier->owner_nonce, barrier.owner_nonce);
    if (!is_signed_by_owner() && barrier.signer != old_barrier->signer && old_barrier->signer != PublicKey{})
      old_barrier->owner_nonce = std::max(old_barrier->owner_nonce, std::min(old_barrier->nonce, nonce));
    if (!is_signed_by_owner() && !covers_nonce(*old_barrier, nonce)) {
      old_barrier->nonce = nonce;
      old_barrier->signer = barrier.signer;
      old_barrier->trade_key_expiry_ms = barrier.expiry_ms;
    }
    renew_barrier(old_barrier);
    return true;
  }
  if (const auto [own_count, shared_count] = count_barriers(id, scope == Scope{}); scope != Scope{} || own_count >= 2) {
    const Integer required = (get_free_record_count(shared_count) == 0 ? own_count + 1 : 0) * get_equity_per_order();
    if (shared_count >= config_.limits.max_orders || required > get_equity(id)) return false;
  }
  barriers_.push_back(barrier);
  return true;
}

void ReferenceModel::add_barrier(AccountId id, Scope scope) {
  const std::uint64_t nonce = get_session_nonce();
  if (auto* client_order_id = std::get_if<ClientOrderId>(&scope)) client_order_id->value %= INT32_MAX;
  if (nonce == 0 || try_set_barrier(id, scope, nonce) || try_set_barrier(id, {}, nonce)) return;
  ModelAccount& account = accounts_[id.value];
  if (account.blocked_until_ms <= now_ms_) account.blocked_sessions.clear();
  account.blocked_until_ms = get_barrier_expiry();
  account.blocked_sessions.insert((nonce >> 32U) % 64);
}

bool ReferenceModel::is_overtaken(AccountId id, MarketId market, ClientOrderId client_order_id) const {
  const std::uint64_t nonce = get_session_nonce();
  if (nonce == 0) return false;
  const ModelAccount& account = accounts_[id.value];
  if (now_ms_ < account.blocked_until_ms && account.blocked_sessions.contains((nonce >> 32U) % 64)) return true;
  const std::set<Scope> scopes{Scope{}, market, ClientOrderId{client_order_id.value % INT32_MAX}};
  return std::ranges::any_of(barriers_, [&](const ModelBarrier& barrier) {
    return barrier.account == id && scopes.contains(barrier.scope) && barrier.nonce >> 32U == nonce >> 32U &&
           (nonce < barrier.owner_nonce || covers_nonce(barrier, nonce));
  });
}

void ReferenceModel::remove_expired_barriers() {
  std::uint32_t count = get_budget(config_.limits.max_bulk_cancels_per_second);
  for (; count > 0 && !barriers_.empty() && barriers_.front().expiry_ms < now_ms_; --count) barriers_.pop_front();
}

}  // namespace furrow::exchange
