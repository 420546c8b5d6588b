#include "exchange/account_actions.h"

namespace furrow::exchange {
namespace {

// Deposits create accounts, and owners add trade keys, without a fee in the first quarter of each table.
Amount get_table_entry_fee(const BlockContext& block, std::uint64_t entry_count) {
  return 4 * entry_count >= block.limits.max_accounts ? block.state.amounts.entry_fee : 0;
}

bool is_account_table_full(const BlockContext& block) {
  return block.state.accounts.get_count(kNewestLayer) >= block.limits.max_accounts;
}

// `id` is the account of `key`, or nothing to create one.
AccountHandle credit_account(BlockContext& block, const PublicKey& key, std::optional<AccountId> id, Amount amount) {
  State& state = block.state;
  const AccountHandle account = state.accounts.mutate_account(id ? *id : state.accounts.add_account(key));
  if (!id) state.allowances.initialize_account(*account.record, block.globals.time_ms);
  // The amount earns no allowance for the time before it arrived.
  state.allowances.refill_account(*account.record, block.globals.time_ms);
  account->collateral += amount;
  return account;
}

bool can_debit(BlockContext& block, const Account& account, Int128 amount) {
  Portfolios& portfolios = block.state.portfolios;
  const Int128 entry_count =
      std::max<std::int64_t>(account.order_count, account.recorded_cancel_count - kFreeRecordedCancelCount);
  return amount <= account.collateral &&
         portfolios.has_free_equity(account, MarginLevel::initial, amount + account.order_margin) &&
         portfolios.has_free_equity(account, MarginLevel::none,
                                    amount + (entry_count * block.state.amounts.equity_per_order));
}

Rejection check_debit(BlockContext& block, AccountHandle account, Amount amount, Amount fee = 0) {
  if (amount <= 0) return RejectReason::invalid_amount;
  if (!can_debit(block, *account.record, Int128{amount} + fee)) return RejectReason::insufficient_margin;
  return std::nullopt;
}

bool are_withdrawals_suspended(const BlockContext& block) {
  // Between new mark prices and their liquidation pass, the deficit is unknown.
  const bool is_pass_due =
      block.globals.block_step == BlockStep::mark_prices && block.globals.needs_liquidation_pass != 0;
  return is_pass_due || block.state.get_uncovered_deficit(block.globals) != 0;
}

// Returns whether the account has had no position since covered_height, when the exchange could pay every account.
bool is_idle(const BlockContext& block, const Account& account) {
  const Height covered_height = block.globals.covered_height;
  if (covered_height.value == 0 || account.has_position != 0) return false;
  return account.portfolio == kNoSlot ||
         block.state.portfolios.get_portfolio(kNewestLayer, account.portfolio).last_fill_height <= covered_height;
}

void debit_account(BlockContext& block, AccountHandle account, Amount amount) {
  account->collateral -= amount;
  block.state.portfolios.request_margin_check(*account.record);
}

void pay_entry_fee(BlockContext& block, AccountHandle account, Amount fee) {
  if (fee == 0) return;
  debit_account(block, account, fee);
  block.globals.insurance_fund_change += fee;
  block.events.emplace_back(EntryFeePaid{account.allocate_stamp(), fee});
}

}  // namespace

Rejection execute_action(BlockContext& block, const ActionContext& context, const Withdraw& action) {
  if (const Rejection rejection = check_debit(block, context.account, action.amount)) return rejection;
  if (are_withdrawals_suspended(block) && !is_idle(block, *context.account.record)) {
    return RejectReason::withdrawals_suspended;
  }
  debit_account(block, context.account, action.amount);
  block.globals.net_deposits -= action.amount;
  block.events.emplace_back(Withdrawn{context.index, context.account.allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const Transfer& action) {
  const AccountHandle account = context.account;
  const std::optional<AccountId> recipient_id = block.state.accounts.find_by_owner_key(kNewestLayer, action.recipient);
  if (recipient_id == account.id) return RejectReason::self_transfer;
  const Amount fee = recipient_id ? 0 : block.state.amounts.entry_fee;
  if (const Rejection rejection = check_debit(block, account, action.amount, fee)) return rejection;
  // An idle recipient could withdraw the amount. A new account is idle.
  if (are_withdrawals_suspended(block) && !is_idle(block, *account.record) &&
      is_idle(block, recipient_id ? block.state.accounts.get_account(kNewestLayer, *recipient_id) : Account{})) {
    return RejectReason::withdrawals_suspended;
  }
  if (!recipient_id && is_account_table_full(block)) return RejectReason::account_limit;
  pay_entry_fee(block, account, fee);
  debit_account(block, account, action.amount);
  const AccountHandle recipient = credit_account(block, action.recipient, recipient_id, action.amount);
  block.events.emplace_back(
      Transferred{context.index, account.allocate_stamp(), recipient.allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const FundInsurance& action) {
  if (const Rejection rejection = check_debit(block, context.account, action.amount)) return rejection;
  debit_account(block, context.account, action.amount);
  block.globals.insurance_fund_change += action.amount;
  block.events.emplace_back(InsuranceFunded{context.index, context.account.allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const AddTradeKey& action) {
  Accounts& accounts = block.state.accounts;
  const AccountHandle account = context.account;
  if (accounts.has_trade_key(kNewestLayer, account.id, action.trade_key)) return RejectReason::duplicate_trade_key;
  if (account->trade_key_count >= block.limits.max_trade_keys_per_account ||
      accounts.get_trade_key_count() >= block.limits.max_accounts) {
    return RejectReason::trade_key_limit;
  }
  const Amount fee = get_table_entry_fee(block, accounts.get_trade_key_count());
  if (fee != 0 && !can_debit(block, *account.record, fee)) return RejectReason::insufficient_margin;
  pay_entry_fee(block, account, fee);
  accounts.add_trade_key(account, action.trade_key);
  block.events.emplace_back(TradeKeyChanged{context.index, account.allocate_stamp(), action.trade_key, true});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const RevokeTradeKey& action) {
  Accounts& accounts = block.state.accounts;
  if (!accounts.has_trade_key(kNewestLayer, context.account.id, action.trade_key))
    return RejectReason::unknown_trade_key;
  accounts.remove_trade_key(context.account, action.trade_key);
  block.events.emplace_back(TradeKeyChanged{context.index, context.account.allocate_stamp(), action.trade_key, false});
  return std::nullopt;
}

Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                const Deposit& action) {
  State& state = block.state;
  if (signer != state.config.bridge_key) return RejectReason::unauthorized;
  if (action.amount <= 0 ||
      block.globals.net_deposits + state.config.initial_insurance_fund + action.amount > kMaxNetDeposits) {
    return RejectReason::invalid_amount;
  }
  const std::optional<AccountId> id = state.accounts.find_by_owner_key(kNewestLayer, action.recipient);
  if (!id && action.amount < state.amounts.entry_fee) return RejectReason::deposit_below_entry_fee;
  if (!id && is_account_table_full(block)) return RejectReason::account_limit;
  const Amount fee = id ? 0 : get_table_entry_fee(block, state.accounts.get_count(kNewestLayer));
  const AccountHandle account = credit_account(block, action.recipient, id, action.amount);
  block.globals.net_deposits += action.amount;
  pay_entry_fee(block, account, fee);
  state.allowances.credit_deposit(*account.record, action.amount);
  block.events.emplace_back(Deposited{index, account.allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                const DepositOnce& action) {
  if (signer != block.state.config.bridge_key) return RejectReason::unauthorized;
  if (block.state.deposit_ids.is_duplicate(action.deposit_id)) return RejectReason::duplicate_deposit;
  const Rejection rejection = execute_system_action(block, signer, index, Deposit{action.recipient, action.amount});
  if (!rejection) block.state.deposit_ids.add_id(action.deposit_id);
  return rejection;
}

Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                const UpdateOraclePrices& action) {
  const ExchangeConfig& config = block.state.config;
  const auto oracle = std::ranges::find(config.oracle_keys, signer);
  if (oracle == config.oracle_keys.end()) return RejectReason::unauthorized;
  if (action.publish_time_ms > block.globals.time_ms + config.max_oracle_age_ms) return RejectReason::invalid_time;
  if (action.prices.size() > config.markets.size()) return RejectReason::too_many_prices;
  for (const OraclePrice& price : action.prices) {
    if (price.market.value >= config.markets.size()) return RejectReason::unknown_market;
    if (!is_valid_price(price.price)) return RejectReason::invalid_price;
  }
  for (const OraclePrice& price : action.prices) {
    block.state.markets.record_oracle_price(oracle - config.oracle_keys.begin(), price, action.publish_time_ms);
  }
  block.events.emplace_back(OraclePricesAccepted{index});
  return std::nullopt;
}

}  // namespace furrow::exchange
