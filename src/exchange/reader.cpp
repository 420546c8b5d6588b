#include "exchange/reader.h"

#include "exchange/request_rules.h"

namespace furrow::exchange {
namespace {

class ViewReader final : public ExchangeReader {
 public:
  ViewReader(std::shared_ptr<const State> state, state::View view)
      : state_{std::move(state)}, view_{std::move(view)}, globals_{view_.get(state_->globals, 0)} {}

  [[nodiscard]] RequestAdmission check_request(const RequestBody& request, UnixTimeMs time_ms,
                                               std::uint32_t pending_cost) const override {
    if (request.actions.size() > kMaxActionsPerRequest) return {RejectReason::too_many_actions};
    if (is_system_request(state_->config, request)) return {};
    const std::optional<AccountId> id = find_account_id(get_account_key(request));
    if (!id) return {RejectReason::unknown_account};
    if (!is_authorized(*state_, view_, *id, request)) return {RejectReason::unauthorized};
    const std::uint32_t wait_ms =
        compute_allowance_wait_ms(*id, request, std::max(time_ms, globals_.time_ms), pending_cost);
    return {wait_ms == 0 ? Rejection{} : RejectReason::rate_limited, id, wait_ms};
  }

  [[nodiscard]] std::optional<AccountId> find_account_id(const PublicKey& key) const override {
    return state_->accounts.find_by_owner_key(view_, key);
  }

  [[nodiscard]] std::optional<AccountInfo> find_account(AccountId id) const override {
    if (!has_account(id)) return std::nullopt;
    const Account& account = state_->accounts.get_account(view_, id);
    const AccountRisk risk = compute_risk(id, account);
    const Allowance allowance{state_->amounts, account, risk.equity, globals_.time_ms};
    std::vector<PositionInfo> positions;
    state_->positions.visit_positions(
        view_, id, [&](const Position& position) { positions.push_back(describe_position(position, risk)); });
    return AccountInfo{.id = id,
                       .owner = state_->accounts.get_owner_key(view_, id),
                       .collateral = saturate_amount(account.collateral),
                       .equity = saturate_amount(risk.equity),
                       .initial_margin = saturate_amount(risk.initial_margin),
                       .maintenance_margin = saturate_amount(risk.maintenance_margin),
                       .order_margin = account.order_margin,
                       .open_order_count = account.order_count,
                       .cancel_all_deadline_ms = account.cancel_all_deadline_ms,
                       .last_sequence = AccountSequence{account.last_sequence},
                       .last_fill_height = state_->portfolios.get_portfolio(view_, account.portfolio).last_fill_height,
                       .positions = std::move(positions),
                       .trade_keys = state_->accounts.list_trade_keys(view_, id),
                       .remaining_allowance = allowance.count_available_actions(),
                       .allowance_capacity = allowance.count_capacity_actions(),
                       .allowance_per_minute = allowance.count_actions_per_minute()};
  }

  [[nodiscard]] OrderPage list_open_orders(AccountId account, ClientOrderId cursor, std::size_t limit) const override {
    OrderPage page;
    if (!has_account(account)) return page;
    state_->orders.visit_account_orders(view_, account, cursor, [&](Slot slot) {
      const OrderInfo order = *describe_order(slot);
      if (page.orders.size() == limit) {
        page.next_cursor = order.client_order_id;
        return false;
      }
      page.orders.push_back(order);
      return true;
    });
    return page;
  }

  [[nodiscard]] std::optional<OrderInfo> find_order(OrderId order_id) const override {
    return describe_order(state_->orders.find_by_id(view_, order_id));
  }

  [[nodiscard]] std::optional<OrderInfo> find_client_order(AccountId account, ClientOrderId id) const override {
    if (!has_account(account)) return std::nullopt;
    return describe_order(state_->orders.find_by_client_id(view_, account, id));
  }

  [[nodiscard]] std::optional<BookInfo> find_book(MarketId market, std::size_t depth) const override {
    if (market.value >= state_->config.markets.size()) return std::nullopt;
    const Books& books = state_->orders.get_books();
    return BookInfo{books.list_levels(view_, market, Side::buy, depth),
                    books.list_levels(view_, market, Side::sell, depth)};
  }

  [[nodiscard]] std::vector<MarketInfo> list_markets() const override {
    std::vector<MarketInfo> markets;
    for (MarketId id{0}; id < state_->config.get_end_market(); ++id.value)
      markets.push_back(state_->markets.describe_market(view_, id));
    return markets;
  }

  [[nodiscard]] ExchangeTotals get_totals() const override {
    const Int128 fund = state_->get_insurance_fund(globals_);
    return {.account_count = state_->accounts.get_count(view_),
            .resting_order_count = state_->orders.get_count(view_),
            .last_order_id = globals_.last_order_id,
            .last_trade_id = globals_.last_trade_id,
            .net_deposits = saturate_amount(globals_.net_deposits),
            .insurance_fund = saturate_amount(std::max<Int128>(fund, 0)),
            .funding_balance = saturate_amount(globals_.funding_balance),
            .uncovered_deficit = saturate_amount(std::max<Int128>(-fund, 0))};
  }

 private:
  // Returns 0 if the allowance suffices for `request` now.
  [[nodiscard]] std::uint32_t compute_allowance_wait_ms(AccountId id, const RequestBody& request, UnixTimeMs time_ms,
                                                        std::uint32_t pending_cost) const {
    const Account& account = state_->accounts.get_account(view_, id);
    const std::size_t cost = compute_allowance_cost(request, time_ms, globals_.is_request_log_congested != 0);
    const Int128 min_equity = state_->portfolios.estimate_surplus(view_, account, MarginLevel::none);
    if (Allowance{state_->amounts, account, min_equity, time_ms}.count_available_actions() >= cost + pending_cost)
      return 0;
    const bool is_free = releases_resources(*state_, view_, id, request);
    // Pending requests may release the same resources, so only a few can rely on this exemption at a time.
    if (is_free && pending_cost <= kMaxActionsPerRequest) return 0;
    const Allowance allowance{state_->amounts, account, compute_risk(id, account).equity, time_ms};
    const std::uint32_t wait_ms =
        cost > allowance.count_capacity_actions() ? UINT32_MAX : allowance.compute_wait_ms(cost + pending_cost);
    return is_free ? std::min<std::uint32_t>(wait_ms, kPeriodMs) : wait_ms;
  }

  [[nodiscard]] AccountRisk compute_risk(AccountId id, const Account& account) const {
    AccountRisk risk{account.collateral};
    state_->positions.visit_positions(view_, id, [&](const Position& position) {
      risk.add_position(position, state_->markets.get_lot_values(view_, position.get_market()));
    });
    return risk;
  }

  [[nodiscard]] PositionInfo describe_position(const Position& position, const AccountRisk& risk) const {
    const LotValues values = state_->markets.get_lot_values(view_, position.get_market());
    PositionInfo info{position.get_market(), position.size, saturate_amount(position.get_signed_cost()),
                      saturate_amount(position.compute_unrealized_profit(values)),
                      saturate_amount(position.compute_unsettled_funding(values))};
    const Int128 surplus_ppm_per_tick =
        (Int128{position.size} * kPartsPerMillion) -
        (Int128{get_magnitude(position.size)} * state_->config.markets[position.market_index].maintenance_margin_ppm);
    if (surplus_ppm_per_tick == 0) return info;
    const Int128 price =
        values.mark_price - ((risk.equity - risk.maintenance_margin) * kPartsPerMillion / surplus_ppm_per_tick);
    if (price == clamp_price(price).value) info.liquidation_price = clamp_price(price);
    return info;
  }

  [[nodiscard]] bool has_account(AccountId id) const { return id.value < state_->accounts.get_count(view_); }

  [[nodiscard]] std::optional<OrderInfo> describe_order(Slot slot) const {
    if (slot == kNoSlot) return std::nullopt;
    const Order& order = state_->orders.get_order(view_, slot);
    return OrderInfo{.account = order.account,
                     .order_id = order.id,
                     .client_order_id = order.client_order_id,
                     .market = order.get_market(),
                     .side = order.get_side(),
                     .price = order.price,
                     .filled_quantity = Quantity{order.filled_lots},
                     .resting_quantity = order.get_resting_quantity(),
                     .is_post_only = order.is_post_only != 0,
                     .is_reduce_only = order.is_reduce_only != 0,
                     .good_till_ms = order.get_good_till_ms()};
  }

  std::shared_ptr<const State> state_;
  state::View view_;
  Globals globals_;
};

}  // namespace

std::shared_ptr<const ExchangeReader> make_reader(std::shared_ptr<const State> state, state::View view) {
  return std::make_shared<ViewReader>(std::move(state), std::move(view));
}

}  // namespace furrow::exchange
