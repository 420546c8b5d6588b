#pragma once

// The entry points of the rules, by the file that defines them.

#include "v4/state.h"

namespace furrow::frozen::exchange {

// request_executor.cpp

// Authorizes `request`, charges its allowance and executes its actions, or skips it. `known_account` is the account of
// the request's key, or nothing if it has to be looked up.
void execute_request(BlockContext& block, const RequestBody& request, std::optional<AccountId> known_account);

// order_actions.cpp

[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const PlaceOrder& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const ReplaceOrder& action);

// The margin and taker fee of the position that `order` can open at `price`, plus its loss against the mark price.
[[nodiscard]] std::uint32_t compute_margin_per_lot(const State& state, const Order& order, Price price);

// cancel_actions.cpp

// Records the number of an ordered request, and returns the ordered_numbers of `context`.
[[nodiscard]] OrderedNumbers update_session(BlockContext& block, const ActionContext& context,
                                            const RequestBody& request);
// Limits the barriers that `trade_key` has set in the request's session to the request's number.
void record_revocation(BlockContext& block, const ActionContext& context, const PublicKey& trade_key);

[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelOrder& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const CancelOrderById& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelAll& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const ScheduleCancelAll& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const CancelAllInMarket& action);

// Cancels up to `max_count` of the account's orders and returns their number. Any others can no longer fill, and later
// blocks cancel them.
std::uint32_t cancel_all_orders(BlockContext& block, AccountHandle account, CancelReason reason,
                                std::uint32_t max_count);

// Runs at the start of each block: due cancel-alls, unfinished cancel-alls, expired orders, expired recorded cancels.
void run_timed_cancels(BlockContext& block);

// account_actions.cpp

[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const Withdraw& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const Transfer& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const AddTradeKey& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const RevokeTradeKey& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const FundInsurance& action);

// These need no account, and check `signer` themselves.
[[nodiscard]] Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                              const DepositOnce& action);
[[nodiscard]] Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                              const Deposit& action);
[[nodiscard]] Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                              const UpdateOraclePrices& action);

// liquidation.cpp

// Alternates steps and passes while the block's budget lasts. A step applies funding or moves the mark prices, by at
// most half of the maintenance margin. A pass restores each account's maintenance margin, so no equity becomes
// negative.
void run_liquidations(BlockContext& block);

// impact_price.cpp

// Returns nothing unless the impact price is more aggressive than the oracle price.
[[nodiscard]] std::optional<Price> find_impact_price(const BlockContext& block, MarketId market, Side side);

// liquidation_price.cpp

// Returns the most adverse mark price at which an account with `risk` keeps its maintenance margin, or nothing if it
// keeps it at all valid prices or at none. `size` and `values` are those of one of its positions.
[[nodiscard]] std::optional<Price> find_liquidation_price(const MarketConfig& market, const AccountRisk& risk,
                                                          SignedQuantity size, const LotValues& values);

// reader.cpp

[[nodiscard]] std::shared_ptr<const ExchangeReader> make_reader(std::shared_ptr<const State> state, state::View view);

}  // namespace furrow::frozen::exchange
