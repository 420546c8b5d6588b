#pragma once

// The entry points of the rules, by the file that defines them.

#include "exchange/state.h"
#include "exchange/trigger_rules.h"

namespace furrow::exchange {

// request_executor.cpp

// Authorizes `request`, advances its session, charges its allowance and executes its actions, or skips it.
// `known_account` is the account of the request's key, or nothing if it has to be looked up.
void execute_request(BlockContext& block, const RequestBody& request, std::optional<AccountId> known_account);

// order_actions.cpp

// `exits` have passed their checks, and are placed if `action` is.
[[nodiscard]] Rejection place_order(BlockContext& block, const ActionContext& context, const PlaceOrder& action,
                                    std::span<const TriggerOrder> exits = {});
[[nodiscard]] inline Rejection execute_action(BlockContext& block, const ActionContext& context,
                                              const PlaceOrder& action) {
  return place_order(block, context, action);
}
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const ReplaceOrder& action);

// The margin and taker fee of the position that `order` can open at `price`, plus its loss against the mark price.
[[nodiscard]] std::uint32_t compute_margin_per_lot(const State& state, const Order& order, Price price);

// cancel_actions.cpp

[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelOrder& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const CancelOrderById& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelAll& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const ScheduleCancelAll& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const CancelAllInMarket& action);

// Removes up to `max_count` of the orders under the account's first watermark, and returns their number.
std::uint32_t remove_cancelled_orders(BlockContext& block, AccountId account, CancelReason reason,
                                      std::uint32_t max_count);

// If the account's cancel-all deadline has passed, replaces it with a watermark. Returns the number of trigger orders
// that this visited.
std::uint32_t apply_due_schedule(BlockContext& block, AccountHandle account);

// Runs at the start of each block: expired sessions, due schedules, expired orders, cancelled orders.
void run_timed_cancels(BlockContext& block);

// account_actions.cpp

[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const Withdraw& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const WithdrawTo& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const Transfer& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const AddTradeKey& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const RevokeTradeKey& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const FundInsurance& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const SetTradeKeyLossLimit& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const TransferToExistingAccount& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const SetLeverageLimit& action);

// These need no account, and check `signer` themselves.
[[nodiscard]] Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                              const DepositOnce& action);
[[nodiscard]] Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                              const Deposit& action);
[[nodiscard]] Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                              const UpdateOraclePrices& action);

// config_changes.cpp

void schedule_update(State& state, const UpdateExchange& update);
// Runs first in each block. It also restores State::config after a rollback or a snapshot.
void apply_scheduled_update(State& state);
// The last of the timed cancels.
void cancel_delisted_orders(BlockContext& block);

// liquidation.cpp

// Alternates steps and passes while the block's budget lasts. A step applies funding or moves the mark prices, by at
// most half of the maintenance margin. A pass restores each account's maintenance margin, so no equity becomes
// negative.
void run_liquidations(BlockContext& block);

// impact_price.cpp

// Returns nothing unless the impact price is more aggressive than the oracle price.
[[nodiscard]] std::optional<Price> find_impact_price(const BlockContext& block, MarketId market, Side side);

// book_copies.cpp

// Copies the best levels of the markets whose turn it is into the hashed state.
void copy_books(const BlockContext& block);

// proof_pages.cpp

// Returns the ascending pages that prove the answer to `query`, or nothing for ProofRefusal::not_found.
[[nodiscard]] std::optional<std::vector<state::PageIndex>> select_proof_pages(const State& state,
                                                                              const ExchangeConfig& config,
                                                                              const state::View& view,
                                                                              const StateQuery& query);

// reader.cpp

[[nodiscard]] std::shared_ptr<const ExchangeReader> make_reader(std::shared_ptr<const State> state, state::View view);

}  // namespace furrow::exchange
