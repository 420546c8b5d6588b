#include "v4/request_rules.h"
#include "v4/rules.h"

namespace furrow::frozen::exchange {
namespace {

template <typename T, typename... Alternatives>
concept OneOf = (std::same_as<T, Alternatives> || ...);

// Returns the request's account with its allowance charged, or nothing if the request is skipped.
std::optional<AccountHandle> admit_request(BlockContext& block, const RequestBody& request,
                                           std::optional<AccountId> id) {
  State& state = block.state;
  if (!id) id = state.accounts.find_by_owner_key(kNewestLayer, get_account_key(request));
  if (!id || !is_authorized(state, kNewestLayer, *id, request)) return std::nullopt;
  if (releases_resources(state, kNewestLayer, *id, request, block.is_version3()))
    return state.accounts.mutate_account(*id);
  const UnixTimeMs time_ms = block.globals.time_ms;
  const std::size_t cost = compute_allowance_cost(request, time_ms, block.globals.is_request_log_congested != 0);
  const Account& record = state.accounts.get_account(kNewestLayer, *id);
  Allowance allowance{state.amounts, record, state.portfolios.estimate_surplus(kNewestLayer, record, MarginLevel::none),
                      time_ms};
  if (!allowance.holds_for_higher_equity() || cost > allowance.count_available_actions())
    allowance = block.compute_allowance(record);
  if (cost > allowance.count_available_actions()) return std::nullopt;
  const AccountHandle account = state.accounts.mutate_account(*id);
  allowance.charge_actions(*account.record, cost);
  return account;
}

Rejection dispatch_action(BlockContext& block, const RequestBody& request, const ActionContext& context,
                          const Action& action) {
  return std::visit(
      [&]<typename T>(const T& alternative) -> Rejection {
        if constexpr (OneOf<T, Deposit, DepositOnce, UpdateOraclePrices>) {
          return execute_system_action(block, request.signer, context.index, alternative);
        } else {
          constexpr bool kNeedsOwner = OneOf<T, Withdraw, Transfer, FundInsurance, AddTradeKey, RevokeTradeKey>;
          if (kNeedsOwner && context.trade_key != nullptr) return RejectReason::unauthorized;
          if (context.is_late() && !is_cancel(action) && !OneOf<T, RevokeTradeKey>)
            return RejectReason::already_cancelled;
          return execute_action(block, context, alternative);
        }
      },
      action);
}

}  // namespace

void execute_request(BlockContext& block, const RequestBody& request, std::optional<AccountId> known_account) {
  if (request.actions.size() > kMaxActionsPerRequest) return;
  ActionContext context{.request_expiry_ms = request.expiry_ms,
                        .trade_key = is_signed_by_owner(request) ? nullptr : &request.signer};
  if (!block.is_version3()) context.session_nonce = parse_session_nonce(request.nonce);
  block.state.work_budget.begin_request();
  if (!is_system_request(block.state.config, request)) {
    const std::optional<AccountHandle> account = admit_request(block, request, known_account);
    if (!account) return;
    context.account = *account;
    context.ordered_numbers = update_session(block, context, request);
  }
  for (const Action& action : request.actions) {
    const Rejection rejection = dispatch_action(block, request, context, action);
    if (std::holds_alternative<ScheduleCancelAll>(action)) context.schedule_rejection = rejection;
    if (rejection) {
      ActionRejected event{context.index, std::nullopt, *rejection};
      if (!is_system_action(action)) event.account = context.account.allocate_stamp();
      block.events.emplace_back(event);
    }
    ++context.index;
  }
}

}  // namespace furrow::frozen::exchange
