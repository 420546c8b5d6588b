#include "migration/v1_exchange.h"

namespace furrow::migration::v1 {
namespace {

using namespace exchange;

constexpr UnixTimeMs kRateWindowMs = 1000;
constexpr Amount kDepositLimit = 9'000'000'000'000'000'000;

template <typename T, typename... Alternatives>
constexpr bool kIsOneOf = (std::same_as<T, Alternatives> || ...);

}  // namespace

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
    if (kNeedsOwner && request_->owner.value_or(request_->signer) != request_->signer)
      return RejectReason::unauthorized;
    if (!kIsRateExempt && !consume_rate_limit()) return RejectReason::rate_limited;
    return execute_action(action);
  }();
  if (rejection) events_.emplace_back(ActionRejected{action_index_, allocate_stamp(account_id_), *rejection});
}

std::span<const Event> BlockExecution::execute_request(const Request& request) {
  const PublicKey owner = request.owner.value_or(request.signer);
  const std::optional<AccountId> id = tables_.find_owner(kNewestLayer, owner);
  Rejection signer_rejection;
  if (!id) {
    signer_rejection = RejectReason::unknown_account;
  } else if (owner != request.signer && tables_.find_trade_key_account(kNewestLayer, request.signer) != id) {
    signer_rejection = RejectReason::unauthorized;
  }
  events_.clear();
  request_ = &request;
  account_id_ = id.value_or(AccountId{});
  action_index_ = 0;
  for (const Action& action : request.actions) {
    std::visit([&](const auto& alternative) { dispatch_action(alternative, signer_rejection); }, action);
    ++action_index_;
  }
  return events_;
}

bool BlockExecution::consume_rate_limit() {
  Account& account = mutate_account(account_id_);
  const auto window = static_cast<std::uint32_t>(globals_.time_ms / kRateWindowMs);
  if (account.rate_window != window) account.rate_usage = 0;
  account.rate_window = window;
  if (account.rate_usage >= limits_.max_actions_per_second) return false;
  ++account.rate_usage;
  return true;
}

std::optional<AccountId> BlockExecution::find_or_add_account(const PublicKey& key) {
  const std::optional<AccountId> id = tables_.find_owner(kNewestLayer, key);
  if (id || tables_.owner_keys.get_count() >= limits_.max_accounts) return id;
  return AccountId{tables_.add_record(tables_.owner_keys, key) - 1};
}

auto BlockExecution::check_debit(Amount amount) -> Rejection {
  if (amount <= 0) return RejectReason::invalid_amount;
  const Account& account = get_account(account_id_);
  const Int128 free_equity =
      get_equity(account_id_) - tables_.get_valuation(account_id_).initial_margin - account.order_margin;
  if (amount > std::min(account.collateral, free_equity)) return RejectReason::insufficient_margin;
  return std::nullopt;
}

auto BlockExecution::execute_action(const Deposit& action) -> Rejection {
  if (request_->signer != config_.bridge_key) return RejectReason::unauthorized;
  if (action.amount <= 0 || globals_.net_deposits + config_.initial_insurance_fund + action.amount > kDepositLimit) {
    return RejectReason::invalid_amount;
  }
  const std::optional<AccountId> recipient = find_or_add_account(action.recipient);
  if (!recipient) return RejectReason::account_limit;
  mutate_account(*recipient).collateral += action.amount;
  globals_.net_deposits += action.amount;
  events_.emplace_back(Deposited{action_index_, allocate_stamp(*recipient), action.amount});
  return std::nullopt;
}

auto BlockExecution::execute_action(const Withdraw& action) -> Rejection {
  if (const Rejection rejection = check_debit(action.amount)) return rejection;
  mutate_account(account_id_).collateral -= action.amount;
  globals_.net_deposits -= action.amount;
  events_.emplace_back(Withdrawn{action_index_, allocate_stamp(account_id_), action.amount});
  return std::nullopt;
}

auto BlockExecution::execute_action(const Transfer& action) -> Rejection {
  if (action.recipient == tables_.owner_keys[account_id_.value + 1]) return RejectReason::self_transfer;
  if (const Rejection rejection = check_debit(action.amount)) return rejection;
  const std::optional<AccountId> recipient = find_or_add_account(action.recipient);
  if (!recipient) return RejectReason::account_limit;
  mutate_account(account_id_).collateral -= action.amount;
  mutate_account(*recipient).collateral += action.amount;
  events_.emplace_back(
      Transferred{action_index_, allocate_stamp(account_id_), allocate_stamp(*recipient), action.amount});
  return std::nullopt;
}

auto BlockExecution::execute_action(const AddTradeKey& action) -> Rejection {
  Account& account = mutate_account(account_id_);
  if (tables_.find_trade_key(kNewestLayer, action.trade_key) != kNoSlot) return RejectReason::duplicate_trade_key;
  if (account.trade_key_count >= limits_.max_trade_keys_per_account ||
      tables_.trade_keys.get_count() >= limits_.max_accounts) {
    return RejectReason::trade_key_limit;
  }
  tables_.add_record(tables_.trade_keys, {action.trade_key, account_id_, 1});
  ++account.trade_key_count;
  events_.emplace_back(TradeKeyChanged{action_index_, allocate_stamp(account_id_), action.trade_key, true});
  return std::nullopt;
}

auto BlockExecution::execute_action(const RevokeTradeKey& action) -> Rejection {
  const Slot slot = tables_.find_trade_key(kNewestLayer, action.trade_key);
  if (slot == kNoSlot || tables_.trade_keys[slot].account != account_id_) return RejectReason::unknown_trade_key;
  tables_.remove_record(tables_.trade_keys, slot);
  --mutate_account(account_id_).trade_key_count;
  events_.emplace_back(TradeKeyChanged{action_index_, allocate_stamp(account_id_), action.trade_key, false});
  return std::nullopt;
}

auto BlockExecution::execute_action(const UpdateOraclePrices& action) -> Rejection {
  const std::vector<PublicKey>& oracle_keys = config_.oracle_keys;
  const std::size_t oracle_index = std::ranges::find(oracle_keys, request_->signer) - oracle_keys.begin();
  if (oracle_index == oracle_keys.size()) return RejectReason::unauthorized;
  if (action.publish_time_ms > globals_.time_ms + config_.max_oracle_age_ms) return RejectReason::invalid_time;
  if (action.prices.size() > config_.markets.size()) return RejectReason::too_many_prices;
  for (const auto& [market, price] : action.prices) {
    if (market.value >= config_.markets.size()) return RejectReason::unknown_market;
    if (!is_valid_price(price)) return RejectReason::invalid_price;
  }
  for (const auto& [market, price] : action.prices) {
    OracleReport& report = tables_.reports.mutate((market.value * oracle_keys.size()) + oracle_index);
    if (action.publish_time_ms > report.publish_time_ms) report = {action.publish_time_ms, price.value};
  }
  events_.emplace_back(OraclePricesAccepted{action_index_});
  return std::nullopt;
}

}  // namespace furrow::migration::v1
