#include "exchange/request_executor.h"

#include "exchange/account_actions.h"
#include "exchange/cancel_actions.h"
#include "exchange/order_actions.h"
#include "exchange/request_rules.h"

namespace furrow::exchange {
namespace {

template <typename T, typename... Alternatives>
concept OneOf = (std::same_as<T, Alternatives> || ...);

// Returns the request's account with its allowance refilled, or nothing if the request is skipped.
std::optional<AccountHandle> admit_request(BlockContext& block, const RequestBody& request,
                                           std::optional<AccountId> id) {
  State& state = block.state;
  if (!id) id = state.accounts.find_by_owner_key(kNewestLayer, get_account_key(request));
  if (!id || !is_authorized(state, kNewestLayer, *id, request)) return std::nullopt;
  if (const Account& account = state.accounts.get_account(kNewestLayer, *id); account.allowance_points <= 0) {
    Account refilled = account;
    state.allowances.refill_account(refilled, block.globals.time_ms);
    if (refilled.allowance_points <= state.allowances.get_reserve_floor(refilled) &&
        !releases_resources(state, kNewestLayer, *id, request)) {
      return std::nullopt;
    }
  }
  const AccountHandle account = state.accounts.mutate_account(*id);
  state.allowances.refill_account(*account.record, block.globals.time_ms);
  return account;
}

// Returns the actions that the request pays for its entry in a congested request log. An account whose reserve is spent
// can only release resources, and pays nothing, which bounds its negative allowance.
std::size_t compute_lifetime_cost(const BlockContext& block, const Account& account, UnixTimeMs expiry_ms) {
  constexpr UnixTimeMs kFreeLifetimeMs = 20'000;
  constexpr UnixTimeMs kLifetimeMsPerAction = 1'000;
  constexpr std::size_t kMaxLifetimeCost = 256;
  if (block.globals.is_request_log_congested == 0) return 0;
  const UnixTimeMs free_expiry_ms = block.globals.time_ms + kFreeLifetimeMs;
  if (expiry_ms <= free_expiry_ms || account.allowance_points <= block.state.allowances.get_reserve_floor(account))
    return 0;
  return std::min<std::size_t>((expiry_ms - free_expiry_ms) / kLifetimeMsPerAction, kMaxLifetimeCost);
}

Rejection charge_allowance(Account& account, const Action& action) {
  const bool is_allowed = account.allowance_points > 0 || can_use_reserve(action);
  Allowances::charge_actions(account, get_action_cost(action));
  return is_allowed ? Rejection{} : RejectReason::rate_limited;
}

Rejection dispatch_action(BlockContext& block, const RequestBody& request, const ActionContext& context,
                          const Action& action) {
  return std::visit(
      [&]<typename T>(const T& alternative) -> Rejection {
        if constexpr (OneOf<T, Deposit, DepositOnce, UpdateOraclePrices>) {
          return execute_system_action(block, request.signer, context.index, alternative);
        } else {
          constexpr bool kNeedsOwner = OneOf<T, Withdraw, Transfer, FundInsurance, AddTradeKey, RevokeTradeKey>;
          if (kNeedsOwner && !is_signed_by_owner(request)) return RejectReason::unauthorized;
          return execute_action(block, context, alternative);
        }
      },
      action);
}

}  // namespace

void execute_request(BlockContext& block, const RequestBody& request, std::optional<AccountId> known_account) {
  if (request.actions.size() > kMaxActionsPerRequest) return;
  ActionContext context{.request_expiry_ms = request.expiry_ms};
  const bool needs_account = !is_system_request(block.state.config, request);
  std::size_t lifetime_cost = 0;
  if (needs_account) {
    const std::optional<AccountHandle> account = admit_request(block, request, known_account);
    if (!account) return;
    context.account = *account;
    lifetime_cost = compute_lifetime_cost(block, *account->record, request.expiry_ms);
  }
  for (const Action& action : request.actions) {
    Rejection rejection = needs_account ? charge_allowance(*context.account.record, action) : std::nullopt;
    if (!rejection) rejection = dispatch_action(block, request, context, action);
    if (rejection) {
      ActionRejected event{context.index, std::nullopt, *rejection};
      if (!is_system_action(action)) event.account = context.account.allocate_stamp();
      block.events.emplace_back(event);
    }
    ++context.index;
  }
  if (lifetime_cost != 0) Allowances::charge_actions(*context.account.record, lifetime_cost);
}

}  // namespace furrow::exchange
