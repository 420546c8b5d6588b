#pragma once

#include <map>

#include "v2/block_operations.h"
#include "v2/v2_state.h"

// The trading rules of version 2, with their faults. Certified headers fix every result, so none may change.
namespace furrow::frozen::rules::v2 {

class BlockExecution : BlockOperations<State> {
 public:
  using BlockOperations::BlockOperations;

  // The first alternatives of Action.
  static constexpr std::size_t kActionCount = 15;

  void execute_block(const DecodedBlock& block);

 private:
  using BlockOperations::execute_action;

  enum Phase : std::uint8_t { system, cancel, passive, taking };

  // A fill as one party sees it.
  struct FillTerms {
    Side side{};
    std::uint64_t lots = 0;
    Int128 loss = 0;             // The fee plus the loss against the mark price.
    Amount reserved_margin = 0;  // Equity that only a reducing fill may use.
  };
  // An account's risk, and its position in the market of a fill.
  struct Party {
    Risk risk;
    SignedQuantity size = 0;

    [[nodiscard]] Party apply_fill(const FillTerms& terms, const LotValues& values) const;
    // Returns why the party cannot make the fill.
    [[nodiscard]] std::optional<CancelReason> check_fill(const FillTerms& terms, const LotValues& values) const;
  };
  // One taker's progress through the book.
  struct Match {
    Taker& taker;
    Amount order_margin = 0;  // The taker's, before the first step.
    std::uint32_t step_count = 0;
    std::uint32_t match_count = 0;
    std::map<AccountId, Party> predicted_parties;  // After fills that are not applied to the state.
  };
  // What happens when a taker meets a resting order: a fill, unless one of the two reasons is present.
  struct MatchStep {
    std::optional<CancelReason> maker_reason;  // The resting order is cancelled.
    std::optional<CancelReason> taker_reason;  // Matching stops.
    FillFees fees;
    FillTerms maker;
    FillTerms taker;
  };

  // v2_requests.cpp: the order within a block, authorization and allowances.
  void begin_block(const DecodedBlock& block);
  [[nodiscard]] std::array<std::vector<const Request*>, taking + 1> order_requests(const DecodedBlock& block) const;
  [[nodiscard]] Phase classify_request(const RequestBody& request) const;
  [[nodiscard]] bool replaces_taking_order(AccountId id, const RequestBody& request) const;
  [[nodiscard]] bool releases_resources(AccountId id, const RequestBody& request) const;
  [[nodiscard]] bool admit_request(const RequestBody& request);
  [[nodiscard]] std::size_t compute_lifetime_cost() const;
  void execute_request(const RequestBody& request);

  // v2_accounts.cpp: funds, keys and cancels.
  [[nodiscard]] Amount get_table_entry_fee(std::uint64_t entry_count) const;
  AccountHandle credit_account(const PublicKey& key, Amount amount);
  [[nodiscard]] Rejection check_debit(Amount amount, Amount fee = 0);
  [[nodiscard]] bool are_withdrawals_suspended() const;
  void pay_entry_fee(AccountHandle account, Amount fee);
  Rejection execute_action(const Deposit& action);
  Rejection execute_action(const DepositOnce& action);
  Rejection execute_action(const Withdraw& action);
  Rejection execute_action(const Transfer& action);
  Rejection execute_action(const FundInsurance& action);
  Rejection execute_action(const AddTradeKey& action);
  Rejection execute_action(const RevokeTradeKey& action) { return revoke_trade_key(action.trade_key); }
  Rejection execute_action(const CancelOrder& action);
  Rejection execute_action(const CancelAll& action);
  Rejection execute_action(const CancelAllInMarket& action);
  void cancel_all_orders(AccountHandle account, CancelReason reason);
  void run_timed_cancels();

  // v2_orders.cpp: placing and replacing.
  Rejection execute_action(const PlaceOrder& action);
  Rejection execute_action(const ReplaceOrder& action);
  [[nodiscard]] bool is_crossing(const Order& order, Price price) const {
    return find_crossing_order(make_taker(order, price)) != kNoSlot;
  }
  [[nodiscard]] Rejection limit_to_position(Order& order, bool may_rest, Slot replaced_slot) const;
  [[nodiscard]] Rejection admit_order(Order& order, bool may_rest, Slot replaced_slot);
  [[nodiscard]] Rejection check_fill_or_kill(Taker taker);
  void submit_order(Order& order, bool may_rest);
  void place_remainder(Order& order, bool may_rest, std::optional<CancelReason> reason);

  // v2_matching.cpp.
  [[nodiscard]] std::uint32_t get_max_step_count() const { return 16 * limits_.max_matches_per_order; }
  [[nodiscard]] Match start_match(Taker& taker) const {
    return {taker, get_account(taker.party.account.id).order_margin};
  }
  [[nodiscard]] bool can_continue(const Match& match) const;
  [[nodiscard]] Party get_party(const Match& match, AccountId id);
  [[nodiscard]] MatchStep plan_step(Match& match, const Order& order);
  std::optional<CancelReason> match_taker(Taker& taker);
  [[nodiscard]] std::uint32_t predict_match(Taker& taker, std::uint32_t max_step_count);
  void cancel_unfillable_orders(Taker taker);
  void review_account(AccountId id, MarketId market);
  void review_parties(const Taker& taker, std::size_t first_event_index);

  // v2_prices.cpp: mark prices and funding.
  Rejection execute_action(const UpdateOraclePrices& action);
  [[nodiscard]] Price evaluate_reports(MarketId id);
  void update_mark_prices();
  void apply_due_funding();
  [[nodiscard]] bool is_counted(const Order& order, const LotValues& values);
  [[nodiscard]] std::optional<Price> find_impact_price(MarketId id, Side side, std::uint32_t& order_budget);
  void sample_premiums();

  // v2_liquidation.cpp.
  void run_liquidations();
  void liquidate_account(AccountHandle account);
  [[nodiscard]] std::int64_t get_recent_gain(const Taker& taker) const;
  void close_on_book(Taker& taker, Int128 slippage);
  void restore_margin(std::span<Taker> takers);
  [[nodiscard]] Int128 close_all_positions(std::span<Taker> takers, Int128 deficit);
  [[nodiscard]] std::vector<AccountId> rank_counterparties(const Taker& taker);
  Int128 deleverage_position(Taker taker, Int128 charge);

  std::int64_t book_event_count_ = 0;  // Those of the current liquidation that are already charged to the budget.
  std::map<TreeIndex, std::vector<AccountId>> rankings_;  // By side index; the first to be deleveraged is last.
};

}  // namespace furrow::frozen::rules::v2
