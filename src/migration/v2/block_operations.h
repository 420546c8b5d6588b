#pragma once

#include "v2/ledger.h"
#include "v4/decoded_block.h"

namespace furrow::frozen::rules {

// An action either emits its outcome and returns nothing, or returns the reason for its rejection.
using Rejection = std::optional<RejectReason>;

template <typename T, typename... Alternatives>
inline constexpr bool kIsOneOf = (std::same_as<T, Alternatives> || ...);

// Returns whether the bridge or an oracle signed `request`, and it has only their kinds of action.
[[nodiscard]] bool is_from_system_key(const auto& config, const RequestBody& request) {
  return (request.signer == config.bridge_key || std::ranges::count(config.oracle_keys, request.signer) != 0) &&
         std::ranges::all_of(request.actions, is_system_action);
}

// The aggressive side of a match.
struct Taker {
  FillParty party;  // Its account id, order ids and remaining quantity.
  MarketId market;
  Side side{};
  Price limit_price;
  FillKind kind = FillKind::trade;
  std::int32_t fee_ppm = 0;

  [[nodiscard]] std::uint64_t get_remaining_lots() const { return party.remaining_quantity.value; }
};

struct FillFees {
  Int128 maker_fee = 0;
  Int128 taker_fee = 0;
};

// The rules that versions 1 and 2 have in common. One object executes one block within one open layer. `State` is that
// version's Ledger with its other tables.
template <typename State>
class BlockOperations {
 public:
  BlockOperations(State& state, const ReceiptConsumer& add_receipt)
      : state_{state}, globals_{state.globals.mutate(0)}, add_receipt_{add_receipt} {}

 protected:
  // Each of these two empties events_.
  void add_request_receipt(const RequestId& id) {
    add_receipt_(id, events_);
    ++receipt_count_;
    events_.clear();
  }
  void add_system_receipts() {
    constexpr std::size_t kMaxEventCount = 16;
    for (std::size_t offset = 0; offset < events_.size(); offset += kMaxEventCount, ++receipt_count_)
      add_receipt_(std::nullopt, std::span{events_}.subspan(offset, std::min(kMaxEventCount, events_.size() - offset)));
    events_.clear();
  }

  [[nodiscard]] const Account& get_account(AccountId id) const { return state_.accounts.get_account(kNewestLayer, id); }
  [[nodiscard]] AccountHandle mutate_account(AccountId id) { return state_.accounts.mutate_account(id); }
  [[nodiscard]] std::optional<AccountId> find_owner(const PublicKey& key) const {
    return state_.accounts.find_by_owner_key(kNewestLayer, key);
  }
  [[nodiscard]] bool is_authorized(AccountId id, const RequestBody& request) const {
    return get_account_key(request) == request.signer ||
           state_.accounts.has_trade_key(kNewestLayer, id, request.signer);
  }
  [[nodiscard]] bool is_account_table_full() const {
    return state_.accounts.get_count(kNewestLayer) >= limits_.max_accounts;
  }
  [[nodiscard]] bool is_at_trade_key_limit() const {
    return account_->trade_key_count >= limits_.max_trade_keys_per_account ||
           state_.accounts.get_trade_key_count() >= limits_.max_accounts;
  }
  [[nodiscard]] bool is_valid_deposit(Amount amount) const {
    return amount > 0 && globals_.net_deposits + config_.initial_insurance_fund + amount <= kMaxNetDeposits;
  }
  [[nodiscard]] Int128 get_insurance_fund() const {
    return config_.initial_insurance_fund + globals_.insurance_fund_change;
  }
  void withdraw_amount(Amount amount) {
    state_.debit_account(account_, amount);
    globals_.net_deposits -= amount;
    events_.emplace_back(Withdrawn{action_index_, account_.allocate_stamp(), amount});
  }
  Rejection revoke_trade_key(const PublicKey& key) {
    if (!state_.accounts.has_trade_key(kNewestLayer, account_.id, key)) return RejectReason::unknown_trade_key;
    state_.accounts.remove_trade_key(account_, key);
    events_.emplace_back(TradeKeyChanged{action_index_, account_.allocate_stamp(), key, false});
    return std::nullopt;
  }

  [[nodiscard]] std::int64_t get_mark_price(MarketId market) const { return state_.get_lot_values(market).mark_price; }

  // Executes `action`, and calls note_report(market) for each report that is newer than the oracle's last one.
  template <typename Callback>
  Rejection record_oracle_prices(const UpdateOraclePrices& action, const Callback& note_report) {
    const std::vector<PublicKey>& oracle_keys = config_.oracle_keys;
    const std::size_t oracle_index = std::ranges::find(oracle_keys, request_->signer) - oracle_keys.begin();
    if (oracle_index == oracle_keys.size()) return RejectReason::unauthorized;
    if (action.publish_time_ms > globals_.time_ms + config_.max_oracle_age_ms) return RejectReason::invalid_time;
    if (action.prices.size() > config_.markets.size()) return RejectReason::too_many_prices;
    for (const auto& [market, price] : action.prices) {
      if (market >= state_.end_market) return RejectReason::unknown_market;
      if (!is_valid_price(price)) return RejectReason::invalid_price;
    }
    for (const auto& [market, price] : action.prices) {
      OracleReport& report = state_.reports.mutate((market.value * oracle_keys.size()) + oracle_index);
      if (action.publish_time_ms <= report.publish_time_ms) continue;
      report = {action.publish_time_ms, price.value};
      note_report(market);
    }
    events_.emplace_back(OraclePricesAccepted{action_index_});
    return std::nullopt;
  }

  // By price.
  [[nodiscard]] std::vector<OracleReport> list_current_reports(MarketId id) const {
    std::vector<OracleReport> reports;
    for (std::size_t index = 0, count = config_.oracle_keys.size(); index < count; ++index) {
      const OracleReport& report = state_.reports.get((id.value * count) + index);
      if (report.is_current(globals_.time_ms, config_.max_oracle_age_ms)) reports.push_back(report);
    }
    std::ranges::sort(reports, {}, &OracleReport::price);
    return reports;
  }
  [[nodiscard]] static Price compute_median(std::span<const OracleReport> reports) {
    return clamp_price((reports[(reports.size() - 1) / 2].price + reports[reports.size() / 2].price) / 2);
  }
  void add_funding(MarketId id, std::int32_t rate_ppm) {
    std::int64_t& index = state_.markets.mutate(id.value).funding_index;
    index = std::clamp(index + (rate_ppm * get_mark_price(id)), -kMaxFundingIndex, kMaxFundingIndex);
    events_.emplace_back(FundingApplied{id, rate_ppm, index});
  }

  [[nodiscard]] const Order& get_order(Slot slot) const { return state_.orders.get_order(kNewestLayer, slot); }
  [[nodiscard]] Slot find_own_order(ClientOrderId id) const {
    return state_.orders.find_by_client_id(kNewestLayer, account_.id, id);
  }
  // Returns why no taker can fill `order` any more.
  [[nodiscard]] std::optional<CancelReason> find_due_cancel(const Order& order) const {
    if (get_account(order.account).is_cancelling_all(globals_.time_ms)) return CancelReason::cancel_all;
    if (order.is_expired(globals_.time_ms)) return CancelReason::expired;
    return std::nullopt;
  }

  [[nodiscard]] static bool can_rest(const PlaceOrder& action) {
    return action.time_in_force == TimeInForce::good_till_cancel || action.time_in_force == TimeInForce::post_only;
  }
  [[nodiscard]] static Rejection check_price_and_quantity(Price price, Quantity quantity) {
    if (!is_valid_price(price)) return RejectReason::invalid_price;
    if (quantity == Quantity{} || quantity > kMaxOrderQuantity) return RejectReason::invalid_quantity;
    return std::nullopt;
  }
  [[nodiscard]] Rejection check_new_order(const PlaceOrder& action) const {
    if (action.market >= state_.end_market) return RejectReason::unknown_market;
    if (const Rejection rejection = check_price_and_quantity(action.price, action.quantity)) return rejection;
    if (!is_valid_deadline(action.good_till_ms, globals_.time_ms)) return RejectReason::invalid_time;
    if (account_->is_cancelling_all(globals_.time_ms)) return RejectReason::cancel_all_in_progress;
    if (find_own_order(action.client_order_id) != kNoSlot) return RejectReason::duplicate_client_order_id;
    if (state_.orders.has_recorded_cancel(account_.id, action.client_order_id)) return RejectReason::already_cancelled;
    if (!can_rest(action)) return std::nullopt;
    if (account_->order_count >= limits_.max_orders_per_account) return RejectReason::account_order_limit;
    if (state_.orders.get_count(kNewestLayer) >= limits_.max_orders) return RejectReason::exchange_order_limit;
    return std::nullopt;
  }
  [[nodiscard]] Rejection check_exposure_limits(const Order& order) const {
    if (state_.markets.get(order.market_index).open_interest + order.resting_lots > kMaxOpenInterest)
      return RejectReason::open_interest_limit;
    if (state_.positions.get_used_count() >= limits_.max_positions &&
        !state_.get_position(order.account, order.get_market()).is_used()) {
      return RejectReason::position_limit;
    }
    return std::nullopt;
  }
  void emit_placement(const Order& order) {
    events_.emplace_back(OrderPlaced{action_index_, account_.allocate_stamp(), order.id, order.client_order_id,
                                     order.get_market(), order.get_side(), order.price, Quantity{order.filled_lots},
                                     order.get_resting_quantity()});
  }

  // Executes `action`. Unless the order only shrinks, resubmit(new order, old slot) replaces it or returns a rejection.
  template <typename Callback>
  Rejection replace_order(const ReplaceOrder& action, const Callback& resubmit) {
    if (const Rejection rejection = check_price_and_quantity(action.price, action.quantity)) return rejection;
    if (account_->is_cancelling_all(globals_.time_ms)) return RejectReason::cancel_all_in_progress;
    const Slot slot = find_own_order(action.client_order_id);
    const Order old_order = get_order(slot);
    if (slot == kNoSlot || old_order.is_expired(globals_.time_ms)) return RejectReason::unknown_order;
    if (action.quantity.value <= old_order.filled_lots) return cancel_own_order(slot, CancelReason::replaced);
    Order order = old_order;
    order.resting_lots = action.quantity.value - old_order.filled_lots;
    order.price = action.price;
    if (order.price == old_order.price && order.resting_lots <= old_order.resting_lots) {
      state_.orders.reduce_order(account_, slot, old_order.get_resting_quantity() - order.resting_lots, false);
    } else if (const Rejection rejection = resubmit(order, slot)) {
      return rejection;
    }
    events_.emplace_back(OrderReplaced{action_index_, account_.allocate_stamp(), order.id, order.client_order_id,
                                       order.get_market(), order.get_side(), order.price, Quantity{order.filled_lots},
                                       order.get_resting_quantity(), old_order.id, old_order.price,
                                       old_order.get_resting_quantity()});
    return std::nullopt;
  }

  void cancel_order(Slot slot, CancelReason reason, std::optional<ActionIndex> action_index = std::nullopt) {
    const Order& order = get_order(slot);
    const AccountHandle account = mutate_account(order.account);
    events_.emplace_back(OrderCancelled{action_index, account.allocate_stamp(), order.id, order.client_order_id,
                                        order.get_market(), order.get_side(), order.price, order.get_resting_quantity(),
                                        reason});
    state_.orders.remove_order(account, slot);
  }
  // As the outcome of the executing action.
  Rejection cancel_own_order(Slot slot, CancelReason reason = CancelReason::requested) {
    if (slot == kNoSlot) return RejectReason::unknown_order;
    cancel_order(slot, reason, action_index_);
    return std::nullopt;
  }
  Rejection record_cancel(ClientOrderId id) {
    if (account_->recorded_cancel_count >= limits_.max_orders_per_account) return RejectReason::account_order_limit;
    if (state_.orders.get_recorded_cancel_count() >= limits_.max_orders) return RejectReason::exchange_order_limit;
    const UnixTimeMs expiry_ms = state_.orders.record_cancel(account_, id, std::min(request_->expiry_ms, kMaxTimeMs),
                                                             ++globals_.recorded_cancel_number);
    events_.emplace_back(CancelRecorded{action_index_, account_.allocate_stamp(), id, expiry_ms});
    return std::nullopt;
  }
  // Cancels up to `max_count` of the account's orders and returns their number. Any others can no longer fill.
  std::uint32_t cancel_account_orders(AccountHandle account, CancelReason reason, std::uint64_t max_count) {
    std::uint32_t count = 0;
    for (Slot first_slot = kNoSlot; count < max_count && account->order_count != 0; ++count) {
      state_.orders.visit_account_orders(kNewestLayer, account.id, {}, [&](Slot slot) {
        first_slot = slot;
        return false;
      });
      cancel_order(first_slot, reason);
    }
    state_.accounts.set_unfinished_cancel_all(account, account->order_count != 0);
    return count;
  }
  // Cancels up to `max_count` and returns their number.
  std::uint32_t cancel_expired_orders(std::uint64_t max_count) {
    std::uint32_t count = 0;
    for (; count < max_count; ++count) {
      const std::vector<Slot> slots = state_.orders.list_expired_orders(globals_.time_ms, 1);
      if (slots.empty()) break;
      cancel_order(slots.front(), CancelReason::expired);
    }
    return count;
  }
  Rejection execute_action(const CancelOrderById& action) {
    return cancel_own_order(state_.orders.find_own_order(kNewestLayer, account_.id, action.order_id));
  }
  Rejection execute_action(const ScheduleCancelAll& action) {
    if (!is_valid_deadline(action.deadline_ms, globals_.time_ms)) return RejectReason::invalid_time;
    if (account_->is_cancelling_all(globals_.time_ms)) return RejectReason::cancel_all_in_progress;
    state_.accounts.set_cancel_all_deadline(account_, action.deadline_ms);
    events_.emplace_back(CancelAllScheduled{action_index_, account_.allocate_stamp(), action.deadline_ms});
    return std::nullopt;
  }

  [[nodiscard]] Taker make_taker(const Order& order, Price limit_price) const {
    return {.party = {{order.account}, order.id, order.client_order_id, order.get_resting_quantity()},
            .market = order.get_market(),
            .side = order.get_side(),
            .limit_price = limit_price,
            .fee_ppm = config_.markets[order.market_index].taker_fee_ppm};
  }
  [[nodiscard]] Taker make_liquidation_taker(const Position& position) const {
    return {.party = {.account = {position.account}, .remaining_quantity = {get_magnitude(position.size)}},
            .market = position.get_market(),
            .side = get_opposite_side(position.get_side()),
            .kind = FillKind::liquidation,
            .fee_ppm = config_.markets[position.market_index].liquidation_fee_ppm};
  }
  // Returns the first resting order within the taker's limit price, or kNoSlot.
  [[nodiscard]] Slot find_crossing_order(const Taker& taker) const {
    const Books::Level& level = state_.orders.get_books().get_best_level(taker.market, get_opposite_side(taker.side));
    return is_more_aggressive(taker.side, level.price, taker.limit_price) ? kNoSlot : level.first_order;
  }
  [[nodiscard]] FillFees compute_trade_fees(const Taker& taker, Price price, std::uint64_t lots) const {
    const Int128 notional = Int128{lots} * price.value;
    return {apply_rate(notional, config_.markets[taker.market.value].maker_fee_ppm),
            apply_rate(notional, taker.fee_ppm)};
  }
  void fill_order(Taker& taker, Slot slot, std::uint64_t lots, const FillFees& fees) {
    const Order order = get_order(slot);
    if (lots == order.resting_lots) {
      state_.orders.remove_order(mutate_account(order.account), slot);
    } else {
      state_.orders.reduce_order(mutate_account(order.account), slot, {lots}, true);
    }
    const FillParty maker{{order.account}, order.id, order.client_order_id, order.get_resting_quantity() - lots};
    settle_fill(taker, maker, order.price, lots, fees);
  }
  // Trades `lots` between `taker` and `maker`, and emits the Fill. The book is not changed.
  void settle_fill(Taker& taker, const FillParty& maker, Price price, std::uint64_t lots, const FillFees& fees = {}) {
    taker.party.remaining_quantity.value -= lots;
    Fill fill{
        {++globals_.last_trade_id.value}, taker.kind, taker.market, taker.side, price, {lots}, maker, taker.party};
    settle_party(fill, fill.maker, get_opposite_side(taker.side), fees.maker_fee);
    settle_party(fill, fill.taker, taker.side, fees.taker_fee);
    events_.emplace_back(fill);
  }

  State& state_;
  const decltype(State::config)& config_ = state_.config;
  const decltype(config_.limits)& limits_ = config_.limits;
  typename decltype(State::globals)::Record& globals_;
  std::vector<Event> events_;  // Those that have no receipt yet.
  std::size_t receipt_count_ = 0;

  // The action that is executing.
  const RequestBody* request_ = nullptr;
  AccountHandle account_;
  ActionIndex action_index_ = 0;

 private:
  void settle_party(const Fill& fill, FillParty& party, Side side, Int128 fee) {
    const AccountHandle account = mutate_account(party.account.id);
    const LotValues& values = state_.get_lot_values(fill.market);
    const Position old_position = state_.get_position(account.id, fill.market);
    Position position{old_position.cost, old_position.size, values.funding_index, account.id, fill.market.value};
    const Int128 funding = old_position.compute_funding(values);
    const Int128 profit =
        position.apply_trade(get_sign(side) * static_cast<SignedQuantity>(fill.quantity.value), fill.price);
    state_.store_position(account, position);
    account->collateral += profit - fee - funding;
    globals_.insurance_fund_change += fee;
    globals_.funding_balance += funding;
    state_.markets.mutate(fill.market.value).open_interest +=
        count_reducible_lots(position.size, Side::sell) - count_reducible_lots(old_position.size, Side::sell);

    Portfolio& portfolio = state_.mutate_portfolio(account);
    if (portfolio.last_fill_height != globals_.height)
      portfolio.previous_fill_height = std::exchange(portfolio.last_fill_height, globals_.height);
    party.account = account.allocate_stamp();
    party.position = position.size;
    party.fee = saturate_amount(fee);
    party.realized_profit = saturate_amount(profit);
    party.funding_payment = saturate_amount(funding);
    party.previous_fill_height = portfolio.previous_fill_height;
  }

  const ReceiptConsumer& add_receipt_;
};

}  // namespace furrow::frozen::rules
