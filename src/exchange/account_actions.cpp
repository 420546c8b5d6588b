#include "crypto/key_validation.h"
#include "exchange/rules.h"

namespace furrow::exchange {
namespace {

// A deposit's account, a trade key and a leverage limit need no fee in the first quarter of their tables.
Amount get_table_entry_fee(const BlockContext& block, std::uint64_t entry_count) {
  return 4 * entry_count >= block.limits.max_accounts ? block.state.amounts.entry_fee : 0;
}

bool is_creatable_subaccount(const PublicKey& sender_key, const PublicKey& key) {
  return is_parent_key(sender_key, key) && get_subaccount_index(key) < kMaxSubaccountCount;
}

// Only the parent's transfer creates a subaccount, so nobody else can enlarge its state proof.
Rejection check_new_account(const BlockContext& block, const PublicKey& owner_key, bool is_from_parent = false) {
  if (block.state.accounts.get_count(kNewestLayer) >= block.limits.max_accounts) return RejectReason::account_limit;
  if (!is_from_parent && (is_subaccount_key(owner_key) || !crypto::can_sign_requests(owner_key)))
    return RejectReason::invalid_recipient;
  return std::nullopt;
}

enum class CreditKind { deposit, transfer };

// `id` is the account of `key`, or nothing to create one.
AccountHandle credit_account(BlockContext& block, const PublicKey& key, std::optional<AccountId> id, Amount amount,
                             CreditKind kind) {
  State& state = block.state;
  const AccountHandle account = state.accounts.mutate_account(id ? *id : state.accounts.add_account(key));
  // The amount earns no allowance for the time before it arrived, so moving collateral around gains nothing.
  const auto old_allowance = id ? std::optional{block.compute_allowance(*account.record)} : std::nullopt;
  account->collateral += amount;
  block.compute_allowance(*account.record)
      .apply_credit(state.amounts, *account.record, old_allowance, kind == CreditKind::deposit ? amount : 0);
  return account;
}

bool can_debit(BlockContext& block, AccountHandle handle, Int128 amount) {
  Portfolios& portfolios = block.state.portfolios;
  const Account& account = *handle.record;
  const Int128 capital = Int128{account.count_funded_orders()} * block.state.amounts.equity_per_order;
  return portfolios.has_free_equity(account, MarginLevel::initial, amount + account.order_margin) &&
         portfolios.has_free_equity(account, MarginLevel::none, amount + capital);
}

Rejection check_debit(BlockContext& block, AccountHandle account, Amount amount, Amount fee = 0) {
  if (amount <= 0) return RejectReason::invalid_amount;
  if (!can_debit(block, account, Int128{amount} + fee)) return RejectReason::insufficient_margin;
  return std::nullopt;
}

void debit_account(BlockContext& block, AccountHandle account, Amount amount) {
  // The account keeps the points that it has earned, as far as its new capacity holds them.
  const auto old_allowance =
      block.globals.has_rules(6) ? std::optional{block.compute_allowance(*account.record)} : std::nullopt;
  account->collateral -= amount;
  if (old_allowance)
    block.compute_allowance(*account.record).apply_credit(block.state.amounts, *account.record, old_allowance, 0);
  block.state.portfolios.request_margin_check(*account.record);
}

void pay_entry_fee(BlockContext& block, AccountHandle account, Amount fee) {
  if (fee == 0) return;
  debit_account(block, account, fee);
  block.globals.insurance_fund_change += fee;
  block.events.emplace_back(EntryFeePaid{account.allocate_stamp(), fee});
}

Rejection credit_deposit(BlockContext& block, ActionIndex index, const Deposit& action) {
  State& state = block.state;
  if (action.amount <= 0 ||
      block.globals.net_deposits + state.config.initial_insurance_fund + action.amount > kMaxNetDeposits) {
    return RejectReason::invalid_amount;
  }
  const std::optional<AccountId> id = state.accounts.find_by_owner_key(kNewestLayer, action.recipient);
  if (!id && action.amount < state.amounts.entry_fee) return RejectReason::deposit_below_entry_fee;
  if (const Rejection rejection = id ? Rejection{} : check_new_account(block, action.recipient)) return rejection;
  const Amount fee = id ? 0 : get_table_entry_fee(block, state.accounts.get_count(kNewestLayer));
  const AccountHandle account = credit_account(block, action.recipient, id, action.amount, CreditKind::deposit);
  block.globals.net_deposits += action.amount;
  pay_entry_fee(block, account, fee);
  block.events.emplace_back(Deposited{index, account.allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection withdraw_collateral(BlockContext& block, const ActionContext& context, Amount amount, ByteView destination) {
  const AccountHandle account = context.account;
  WithdrawalRecorded record{.owner = block.state.accounts.get_owner_key(kNewestLayer, account.id),
                            .amount = amount,
                            .account_id = account.id};
  if (!record.destination.try_assign(destination) || destination.empty()) return RejectReason::invalid_destination;
  if (const Rejection rejection = check_debit(block, account, amount)) return rejection;
  debit_account(block, account, amount);
  block.globals.net_deposits -= amount;
  const AccountStamp stamp = account.allocate_stamp();
  block.events.emplace_back(Withdrawn{context.index, stamp, amount});
  record.withdrawal_id = WithdrawalId{++block.globals.last_withdrawal_id.value};
  record.account_sequence = stamp.sequence;
  block.state.bridge_records.add_record(record);
  return std::nullopt;
}

// Includes the orders that await their removal.
bool has_market_orders(Orders& orders, AccountId id, MarketId market) {
  bool has_orders = false;
  orders.sort_account_orders(id);
  orders.get_account_orders().visit_oldest_orders(kNewestLayer, id, {&market, 1}, [&](Slot) { has_orders = true; });
  return has_orders;
}

}  // namespace

Rejection execute_action(BlockContext& block, const ActionContext& context, const Withdraw& action) {
  // No bridge could pay the key of a subaccount.
  return withdraw_collateral(block, context, action.amount, context.signer->get_view());
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const WithdrawTo& action) {
  return withdraw_collateral(block, context, action.amount, action.destination);
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const Transfer& action) {
  const AccountHandle account = context.account;
  const std::optional<AccountId> recipient_id = block.state.accounts.find_by_owner_key(kNewestLayer, action.recipient);
  if (recipient_id == account.id) return RejectReason::self_transfer;
  const Amount fee = recipient_id ? 0 : block.state.amounts.entry_fee;
  if (const Rejection rejection = check_debit(block, account, action.amount, fee)) return rejection;
  const bool is_from_parent =
      is_creatable_subaccount(block.state.accounts.get_owner_key(kNewestLayer, account.id), action.recipient);
  if (const Rejection rejection =
          recipient_id ? Rejection{} : check_new_account(block, action.recipient, is_from_parent))
    return rejection;
  pay_entry_fee(block, account, fee);
  debit_account(block, account, action.amount);
  const AccountHandle recipient =
      credit_account(block, action.recipient, recipient_id, action.amount, CreditKind::transfer);
  if (is_from_parent) {
    // Earlier rules let anyone create an account with such a key, so an existing one may be unlisted.
    block.state.accounts.link_subaccount(account.id, recipient.id);
    // An emptied subaccount earns no allowance, and its next order could not wait for a refill.
    block.compute_allowance(*account.record)
        .share_actions(*account.record, block.compute_allowance(*recipient.record), *recipient.record);
  }
  block.events.emplace_back(
      Transferred{context.index, account.allocate_stamp(), recipient.allocate_stamp(), action.amount});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const TransferToExistingAccount& action) {
  if (!block.state.accounts.find_by_owner_key(kNewestLayer, action.recipient)) return RejectReason::unknown_recipient;
  return execute_action(block, context, Transfer{action.recipient, action.amount});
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
  if (fee != 0 && !can_debit(block, account, fee)) return RejectReason::insufficient_margin;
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

Rejection execute_action(BlockContext& block, const ActionContext& context, const SetTradeKeyLossLimit& action) {
  if (action.loss_limit_ppm > kNoLossLimitPpm) return RejectReason::invalid_amount;
  context.account->trade_key_loss_limit_ppm = action.loss_limit_ppm;
  context.account->trade_key_loss = context.account->earlier_key_loss = 0;
  block.events.emplace_back(
      TradeKeyLossLimitSet{context.account.allocate_stamp(), context.index, action.loss_limit_ppm});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const SetLeverageLimit& action) {
  State& state = block.state;
  const AccountHandle account = context.account;
  const auto [market, limit] = action;
  if (market >= state.config.get_end_market()) return RejectReason::unknown_market;
  const Leverage old_limit = state.get_max_leverage(account.id, market);
  const bool is_new = limit != kNoLeverageLimit && old_limit == kNoLeverageLimit;
  const bool is_lower = is_new || (limit != kNoLeverageLimit && limit < old_limit);
  const Amount fee = is_new ? get_table_entry_fee(block, state.leverage_limits.get_count()) : 0;
  if (context.trade_key != nullptr && (fee != 0 || (!is_lower && limit != old_limit)))
    return RejectReason::unauthorized;
  // Those orders have reserved less margin than their fills would need, so they could show a depth that is not there.
  if (is_lower && has_market_orders(state.orders, account.id, market)) return RejectReason::has_open_orders;
  if (is_new && state.leverage_limits.get_count() >= block.limits.max_accounts) return RejectReason::account_limit;
  const Position& position = state.positions.get_position(account.id, market);
  const LotValues values = state.markets.get_lot_values(kNewestLayer, market);
  const Int128 amount = values.limit_leverage(limit).compute_initial_margin(position.size) -
                        values.limit_leverage(old_limit).compute_initial_margin(position.size) + fee;
  if (amount > 0 && !can_debit(block, account, amount)) return RejectReason::insufficient_margin;
  pay_entry_fee(block, account, fee);
  if (position.is_used()) state.portfolios.record_leverage_change(account, position, values, limit);
  state.leverage_limits.set_max_leverage(account, market, limit);
  block.events.emplace_back(LeverageLimitSet{account.allocate_stamp(), context.index, market, limit});
  return std::nullopt;
}

Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                const Deposit& action) {
  const ExchangeConfig& config = block.state.config;
  if (!config.is_bridge_key(signer) || !config.allows_deposit_without_id || config.get_bridge_threshold() > 1)
    return RejectReason::unauthorized;
  return credit_deposit(block, index, action);
}

Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                const DepositOnce& action) {
  const std::span<const PublicKey> keys = block.state.config.get_bridge_keys();
  const auto key_index = static_cast<std::size_t>(std::ranges::find(keys, signer) - keys.begin());
  if (key_index == keys.size()) return RejectReason::unauthorized;
  if (block.state.deposit_ids.is_duplicate(action.deposit_id)) return RejectReason::duplicate_deposit;
  DepositApprovals& approvals = block.state.deposit_approvals;
  if (const std::uint8_t count = approvals.count_approvals(key_index, keys.size(), action);
      count < block.state.config.get_bridge_threshold()) {
    approvals.add_approval(key_index, action);
    block.events.emplace_back(DepositApproved{index, action.deposit_id, count});
    return std::nullopt;
  }
  if (const Rejection rejection = credit_deposit(block, index, {action.recipient, action.amount})) return rejection;
  block.state.deposit_ids.add_id(action.deposit_id);
  const AccountStamp stamp = std::get<Deposited>(block.events.back()).account;
  block.state.bridge_records.add_record(
      DepositRecorded{action.deposit_id, action.recipient, action.amount, stamp.id, stamp.sequence});
  return std::nullopt;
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
    block.state.markets.record_oracle_price(oracle - config.oracle_keys.begin(), price, action.publish_time_ms,
                                            block.globals);
  }
  block.events.emplace_back(OraclePricesAccepted{index});
  return std::nullopt;
}

}  // namespace furrow::exchange
