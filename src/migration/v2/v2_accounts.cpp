#include "v2/v2_exchange.h"

namespace furrow::frozen::rules::v2 {

// Entries in the first quarter of the account table and of the trade key table are free.
Amount BlockExecution::get_table_entry_fee(std::uint64_t entry_count) const {
  return 4 * entry_count >= limits_.max_accounts ? state_.allowances.entry_fee : 0;
}

void BlockExecution::pay_entry_fee(AccountHandle account, Amount fee) {
  if (fee == 0) return;
  state_.debit_account(account, fee);
  globals_.insurance_fund_change += fee;
  events_.emplace_back(EntryFeePaid{account.allocate_stamp(), fee});
}

AccountHandle BlockExecution::credit_account(const PublicKey& key, Amount amount) {
  const std::optional<AccountId> id = find_owner(key);
  const AccountHandle account = mutate_account(id ? *id : state_.accounts.add_account(key));
  if (!id) state_.allowances.initialize_account(*account.record, globals_.time_ms);
  state_.allowances.refill_account(*account.record, globals_.time_ms);
  account->collateral += amount;
  return account;
}

Rejection BlockExecution::check_debit(Amount amount, Amount fee) {
  if (amount <= 0) return RejectReason::invalid_amount;
  const Risk risk = state_.compute_risk(account_.id);
  const Int128 entry_count =
      std::max<std::int64_t>(account_->order_count, account_->recorded_cancel_count - kFreeRecordedCancelCount);
  const Int128 required = std::max(risk.initial_margin + account_->order_margin, entry_count * state_.equity_per_order);
  if (Int128{amount} + fee > std::min(account_->collateral, risk.equity - required))
    return RejectReason::insufficient_margin;
  return std::nullopt;
}

bool BlockExecution::are_withdrawals_suspended() const {
  return globals_.pending_deficit > get_insurance_fund() && !state_.is_idle(*account_.record);
}

Rejection BlockExecution::execute_action(const Deposit& action) {
  if (request_->signer != config_.bridge_key) return RejectReason::unauthorized;
  if (!is_valid_deposit(action.amount)) return RejectReason::invalid_amount;
  const bool is_new = !find_owner(action.recipient);
  if (is_new && action.amount < state_.allowances.entry_fee) return RejectReason::deposit_below_entry_fee;
  if (is_new && is_account_table_full()) return RejectReason::account_limit;
  const Amount fee = is_new ? get_table_entry_fee(state_.accounts.get_count(kNewestLayer)) : 0;
  const AccountHandle account = credit_account(action.recipient, action.amount);
  globals_.net_deposits += action.amount;
  pay_entry_fee(account, fee);
  state_.allowances.credit_deposit(*account.record, action.amount);
  events_.emplace_back(Deposited{action_index_, account.allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const DepositOnce& action) {
  if (request_->signer != config_.bridge_key) return RejectReason::unauthorized;
  if (state_.deposit_ids.is_duplicate(action.deposit_id)) return RejectReason::duplicate_deposit;
  const Rejection rejection = execute_action(Deposit{action.recipient, action.amount});
  if (!rejection) state_.deposit_ids.add_id(action.deposit_id);
  return rejection;
}

Rejection BlockExecution::execute_action(const Withdraw& action) {
  if (const Rejection rejection = check_debit(action.amount)) return rejection;
  if (are_withdrawals_suspended()) return RejectReason::withdrawals_suspended;
  withdraw_amount(action.amount);
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const Transfer& action) {
  const std::optional<AccountId> recipient_id = find_owner(action.recipient);
  if (recipient_id == account_.id) return RejectReason::self_transfer;
  const Amount fee = recipient_id ? 0 : state_.allowances.entry_fee;
  if (const Rejection rejection = check_debit(action.amount, fee)) return rejection;
  if (are_withdrawals_suspended() && state_.is_idle(recipient_id ? get_account(*recipient_id) : Account{}))
    return RejectReason::withdrawals_suspended;
  if (!recipient_id && is_account_table_full()) return RejectReason::account_limit;
  pay_entry_fee(account_, fee);
  state_.debit_account(account_, action.amount);
  const AccountHandle recipient = credit_account(action.recipient, action.amount);
  events_.emplace_back(
      Transferred{action_index_, account_.allocate_stamp(), recipient.allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const FundInsurance& action) {
  if (const Rejection rejection = check_debit(action.amount)) return rejection;
  state_.debit_account(account_, action.amount);
  globals_.insurance_fund_change += action.amount;
  events_.emplace_back(InsuranceFunded{action_index_, account_.allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const AddTradeKey& action) {
  Accounts& accounts = state_.accounts;
  if (accounts.has_trade_key(kNewestLayer, account_.id, action.trade_key)) return RejectReason::duplicate_trade_key;
  if (is_at_trade_key_limit()) return RejectReason::trade_key_limit;
  const Amount fee = get_table_entry_fee(accounts.get_trade_key_count());
  if (fee != 0 && check_debit(fee)) return RejectReason::insufficient_margin;
  pay_entry_fee(account_, fee);
  accounts.add_trade_key(account_, action.trade_key);
  events_.emplace_back(TradeKeyChanged{action_index_, account_.allocate_stamp(), action.trade_key, true});
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const CancelOrder& action) {
  if (const Slot slot = find_own_order(action.client_order_id); slot != kNoSlot) return cancel_own_order(slot);
  const Int128 backed_count = account_->recorded_cancel_count + 1 - kFreeRecordedCancelCount;
  if (backed_count * state_.equity_per_order > std::max<Int128>(account_->collateral, 0))
    return RejectReason::account_order_limit;
  return record_cancel(action.client_order_id);
}

Rejection BlockExecution::execute_action(const CancelAll& /*action*/) {
  if (account_->cancel_all_deadline_ms <= globals_.time_ms) state_.accounts.set_cancel_all_deadline(account_, 0);
  cancel_all_orders(account_, CancelReason::cancel_all);
  events_.emplace_back(CancelAllAccepted{action_index_, account_.allocate_stamp(), account_->order_count});
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const CancelAllInMarket& action) {
  constexpr std::uint32_t kScannedOrdersPerAction = 16;
  if (action.market >= state_.end_market) return RejectReason::unknown_market;
  if (state_.allowances.is_reserve_spent(*account_.record)) return RejectReason::rate_limited;
  Allowances::charge_actions(*account_.record, account_->order_count / kScannedOrdersPerAction);
  const std::vector<Slot> slots = state_.orders.list_market_orders(account_.id, action.market);
  const std::size_t count = std::min<std::size_t>(slots.size(), get_max_step_count());
  for (const Slot slot : std::span{slots}.first(count)) cancel_order(slot, CancelReason::cancel_all);
  events_.emplace_back(CancelAllInMarketAccepted{action_index_, account_.allocate_stamp(), action.market,
                                                 static_cast<std::uint32_t>(slots.size() - count)});
  return std::nullopt;
}

// The first max_matches_per_order cancels use no budget.
void BlockExecution::cancel_all_orders(AccountHandle account, CancelReason reason) {
  const std::uint32_t free_count = limits_.max_matches_per_order;
  const std::uint32_t count = cancel_account_orders(account, reason, free_count + globals_.bulk_cancel_budget);
  globals_.bulk_cancel_budget -= count - std::min(count, free_count);
}

void BlockExecution::run_timed_cancels() {
  constexpr std::uint32_t kCancelsPerTurn = 128;
  Accounts& accounts = state_.accounts;
  std::uint32_t& budget = globals_.bulk_cancel_budget;
  for (; budget != 0; --budget) {
    const std::optional<AccountId> id = accounts.find_due_cancel_all(globals_.time_ms);
    if (!id) break;
    accounts.set_cancel_all_deadline(mutate_account(*id), 0);
    accounts.set_unfinished_cancel_all(mutate_account(*id), true);
  }
  while (budget != 0) {
    const std::optional<AccountId> id = accounts.find_unfinished_cancel_all(globals_.cancel_all_cursor);
    if (!id) break;
    globals_.cancel_all_cursor = *id + 1;
    const std::uint32_t max_count = std::min(budget, kCancelsPerTurn);
    budget -= std::max(cancel_account_orders(mutate_account(*id), CancelReason::cancel_all, max_count), 1U);
  }
  budget -= cancel_expired_orders(budget);
  state_.orders.remove_expired_cancels(accounts, globals_.time_ms, globals_.record_removal_budget);
}

}  // namespace furrow::frozen::rules::v2
