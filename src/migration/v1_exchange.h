#pragma once

#include "exchange_api/actions.h"
#include "migration/v1_tables.h"

// The trading rules of version 1, with their faults. Certified headers fix every result, so nothing here may change.
namespace furrow::migration::v1 {

using exchange::CancelReason, exchange::FillKind, exchange::RejectReason;

using Action =
    std::variant<exchange::PlaceOrder, exchange::CancelOrder, exchange::ReplaceOrder, exchange::CancelOrderById,
                 exchange::CancelAll, exchange::ScheduleCancelAll, exchange::Deposit, exchange::Withdraw,
                 exchange::Transfer, exchange::AddTradeKey, exchange::RevokeTradeKey, exchange::UpdateOraclePrices>;

struct Request {
  PublicKey signer;
  std::optional<PublicKey> owner;
  std::uint64_t nonce = 0;
  UnixTimeMs expiry_ms = 0;
  std::vector<Action> actions;
  FURROW_RECORD(Request, signer, owner, nonce, expiry_ms, actions)
};

// Executes one block within one open layer. Each public method returns its events, which the next call overwrites.
class BlockExecution {
 public:
  explicit BlockExecution(Tables& tables)
      : tables_{tables}, config_{tables.config}, limits_{config_.limits}, globals_{tables.globals.mutate(0)} {}

  [[nodiscard]] std::span<const Event> begin_block(Height height, UnixTimeMs time_ms);
  [[nodiscard]] std::span<const Event> execute_request(const Request& request);
  [[nodiscard]] std::span<const Event> end_block();

 private:
  using Rejection = std::optional<RejectReason>;
  static constexpr UnixTimeMs kMaxTimeMs = 1ULL << 47U;

  struct Taker {
    exchange::FillParty party;  // Its account id, order ids and remaining quantity.
    MarketId market;
    Side side{};
    Price limit_price;
    FillKind kind = FillKind::trade;
  };

  [[nodiscard]] const Account& get_account(AccountId id) const { return tables_.accounts.get(id.value); }
  [[nodiscard]] Account& mutate_account(AccountId id) { return tables_.accounts.mutate(id.value); }
  [[nodiscard]] exchange::AccountStamp allocate_stamp(AccountId id) {
    return {id, {++mutate_account(id).last_sequence}};
  }
  [[nodiscard]] std::int64_t get_mark_price(MarketId market) const {
    return tables_.get_mark_price(kNewestLayer, market).value;
  }
  [[nodiscard]] Int128 get_equity(AccountId id) { return tables_.get_valuation(id).get_equity(get_account(id)); }
  [[nodiscard]] Int128 get_insurance_fund() const {
    return config_.initial_insurance_fund + globals_.insurance_fund_change;
  }
  [[nodiscard]] Slot find_own_slot(exchange::TreeIndex tree, ClientOrderId id) const {
    return tables_.index.find_slot(kNewestLayer, {tree, account_id_.value, id.value});
  }
  [[nodiscard]] bool is_valid_deadline(UnixTimeMs deadline_ms) const {
    return deadline_ms == 0 || (deadline_ms > globals_.time_ms && deadline_ms <= kMaxTimeMs);
  }

  // v1_requests.cpp: authorization, funds, keys and oracle reports.
  template <typename T>
  void dispatch_action(const T& action, Rejection signer_rejection);
  [[nodiscard]] bool consume_rate_limit();
  [[nodiscard]] std::optional<AccountId> find_or_add_account(const PublicKey& key);
  [[nodiscard]] Rejection check_debit(Amount amount);
  Rejection execute_action(const exchange::Deposit& action);
  Rejection execute_action(const exchange::Withdraw& action);
  Rejection execute_action(const exchange::Transfer& action);
  Rejection execute_action(const exchange::AddTradeKey& action);
  Rejection execute_action(const exchange::RevokeTradeKey& action);
  Rejection execute_action(const exchange::UpdateOraclePrices& action);

  // v1_orders.cpp: placing, replacing and cancelling.
  Rejection execute_action(const exchange::PlaceOrder& action);
  Rejection execute_action(const exchange::ReplaceOrder& action);
  Rejection execute_action(const exchange::CancelOrder& action);
  Rejection execute_action(const exchange::CancelOrderById& action);
  Rejection execute_action(const exchange::CancelAll& action);
  Rejection execute_action(const exchange::ScheduleCancelAll& action);
  [[nodiscard]] Rejection admit_order(Order& order, Int128 released_margin);
  void submit_order(Order& order, bool may_rest);
  void reduce_order(Slot slot, std::uint64_t lots);
  void remove_order(Slot slot);
  void cancel_order(Slot slot, CancelReason reason, std::optional<exchange::ActionIndex> action_index = std::nullopt);
  void cancel_all_orders(AccountId id, CancelReason reason);
  [[nodiscard]] bool is_cancelling_all(AccountId id) const;
  void remove_recorded_cancel(Slot slot);

  // v1_matching.cpp: matching and settlement.
  [[nodiscard]] static Taker make_taker(const Order& order);
  [[nodiscard]] Slot find_crossing_order(const Taker& taker) const;
  [[nodiscard]] std::uint32_t get_match_limit(const Taker& taker) const;
  [[nodiscard]] std::optional<CancelReason> find_cancel_reason(const Order& order, const Taker& taker) const;
  [[nodiscard]] Slot find_position(AccountId id, MarketId market) const;
  [[nodiscard]] std::uint64_t get_reducible_lots(const Order& order) const;
  [[nodiscard]] bool check_complete_fill(const Taker& taker);
  void match_taker(Taker& taker);
  void match_order(Taker& taker, Slot slot);
  void settle_fill(Taker& taker, const exchange::FillParty& maker, Price price, std::uint64_t lots);
  void settle_party(const exchange::Fill& fill, exchange::FillParty& party, Side side, std::int32_t fee_ppm);
  Height store_position(Slot slot, const Position& position);

  // v1_end_block.cpp: mark prices, funding and liquidation.
  [[nodiscard]] std::optional<Price> compute_median_price(MarketId id) const;
  void update_market(MarketId id);
  void apply_funding(MarketId id, std::int64_t sample_count);
  [[nodiscard]] bool is_undercollateralized(AccountId id);
  [[nodiscard]] Int128 get_exposure(const Position& position) const;
  void liquidate_account(AccountId id, std::int64_t& step_budget);
  void close_position(const Position& position, Int128 later_exposure);

  Tables& tables_;
  const ExchangeConfig& config_;
  const ExchangeLimits& limits_;
  Globals& globals_;
  std::vector<Event> events_;

  // The action that is executing.
  const Request* request_ = nullptr;
  AccountId account_id_;
  exchange::ActionIndex action_index_ = 0;
};

}  // namespace furrow::migration::v1
