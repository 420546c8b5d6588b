#include "v2/v1_exchange.h"

namespace furrow::frozen::rules::v1 {

void BlockExecution::execute_block(const DecodedBlock& block) {
  globals_.height = block.height;
  globals_.time_ms = block.time_ms;
  globals_.match_step_count = 0;
  run_timed_cancels();
  add_system_receipts();
  for (const auto& [id, body] : block.requests) {
    if (!state_.request_log.can_execute(id, block.time_ms) || !state_.request_log.add_request({id, block.height}))
      continue;
    execute_request(body);
    add_request_receipt(id);
  }
  end_block();
  add_system_receipts();
}

template <typename T>
void BlockExecution::dispatch_action(const T& action, Rejection signer_rejection) {
  constexpr bool kIsSystemAction = kIsOneOf<T, Deposit, UpdateOraclePrices>;
  constexpr bool kNeedsOwner = kIsOneOf<T, Withdraw, Transfer, AddTradeKey, RevokeTradeKey>;
  constexpr bool kIsRateExempt =
      kIsOneOf<T, CancelOrder, CancelOrderById, CancelAll, ScheduleCancelAll, RevokeTradeKey>;
  if (kIsSystemAction || signer_rejection) {
    if (const Rejection rejection = kIsSystemAction ? execute_action(action) : signer_rejection) {
      events_.emplace_back(ActionRejected{action_index_, std::nullopt, *rejection});
    }
    return;
  }
  const Rejection rejection = [&]() -> Rejection {
    if (kNeedsOwner && get_account_key(*request_) != request_->signer) return RejectReason::unauthorized;
    if (!kIsRateExempt && !consume_rate_limit()) return RejectReason::rate_limited;
    return execute_action(action);
  }();
  if (rejection) events_.emplace_back(ActionRejected{action_index_, account_.allocate_stamp(), *rejection});
}

void BlockExecution::execute_request(const RequestBody& request) {
  const std::optional<AccountId> id = find_owner(get_account_key(request));
  Rejection signer_rejection;
  if (!id) {
    signer_rejection = RejectReason::unknown_account;
  } else if (!is_authorized(*id, request)) {
    signer_rejection = RejectReason::unauthorized;
  } else {
    account_ = mutate_account(*id);
  }
  request_ = &request;
  action_index_ = 0;
  for (const Action& action : request.actions) {
    boost::mp11::mp_with_index<kActionCount>(
        action.index(), [&](auto index) { dispatch_action(std::get<index>(action), signer_rejection); });
    ++action_index_;
  }
}

bool BlockExecution::consume_rate_limit() {
  const auto second = static_cast<std::uint32_t>(globals_.time_ms / 1'000);
  if (std::exchange(account_->allowance_period, second) != second) account_->allowance_points = 0;
  if (static_cast<std::uint32_t>(account_->allowance_points) >= limits_.max_actions_per_second) return false;
  ++account_->allowance_points;
  return true;
}

// Returns nothing if `key` has no account and the table is full.
std::optional<AccountHandle> BlockExecution::credit_account(const PublicKey& key, Amount amount) {
  const std::optional<AccountId> id = find_owner(key);
  if (!id && is_account_table_full()) return std::nullopt;
  const AccountHandle account = mutate_account(id ? *id : state_.accounts.add_account(key));
  account->collateral += amount;
  return account;
}

Rejection BlockExecution::check_debit(Amount amount) {
  if (amount <= 0) return RejectReason::invalid_amount;
  const Risk risk = state_.compute_risk(account_.id);
  if (amount > std::min(account_->collateral, risk.equity - risk.initial_margin - account_->order_margin))
    return RejectReason::insufficient_margin;
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const Deposit& action) {
  if (request_->signer != config_.bridge_key) return RejectReason::unauthorized;
  if (!is_valid_deposit(action.amount)) return RejectReason::invalid_amount;
  const std::optional<AccountHandle> recipient = credit_account(action.recipient, action.amount);
  if (!recipient) return RejectReason::account_limit;
  globals_.net_deposits += action.amount;
  events_.emplace_back(Deposited{action_index_, recipient->allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const Withdraw& action) {
  const Rejection rejection = check_debit(action.amount);
  if (!rejection) withdraw_amount(action.amount);
  return rejection;
}

Rejection BlockExecution::execute_action(const Transfer& action) {
  if (action.recipient == request_->signer) return RejectReason::self_transfer;
  if (const Rejection rejection = check_debit(action.amount)) return rejection;
  const std::optional<AccountHandle> recipient = credit_account(action.recipient, action.amount);
  if (!recipient) return RejectReason::account_limit;
  state_.debit_account(account_, action.amount);
  events_.emplace_back(
      Transferred{action_index_, account_.allocate_stamp(), recipient->allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const AddTradeKey& action) {
  const TreeEntry entry = state_.make_trade_key_entry(action.trade_key);
  if (state_.used_trade_keys.find_slot(kNewestLayer, 0, entry) != kNoSlot) return RejectReason::duplicate_trade_key;
  if (is_at_trade_key_limit()) return RejectReason::trade_key_limit;
  state_.used_trade_keys.insert_entry(0, entry);
  state_.accounts.add_trade_key(account_, action.trade_key);
  events_.emplace_back(TradeKeyChanged{action_index_, account_.allocate_stamp(), action.trade_key, true});
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const RevokeTradeKey& action) {
  const Rejection rejection = revoke_trade_key(action.trade_key);
  if (!rejection) state_.used_trade_keys.erase_entry(0, state_.make_trade_key_entry(action.trade_key));
  return rejection;
}

Rejection BlockExecution::execute_action(const UpdateOraclePrices& action) {
  return record_oracle_prices(action, [](MarketId) {});
}

}  // namespace furrow::frozen::rules::v1
