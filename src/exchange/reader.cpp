#include "exchange/reader.h"

#include "exchange/request_rules.h"

namespace furrow::exchange {
namespace {

class ViewReader final : public ExchangeReader {
 public:
  ViewReader(std::shared_ptr<const State> state, state::View view)
      : state_{std::move(state)}, view_{std::move(view)}, time_ms_{view_.get(state_->globals, 0).time_ms} {}

  [[nodiscard]] RequestAdmission check_request(const RequestBody& request, UnixTimeMs time_ms,
                                               std::uint32_t pending_cost) const override {
    if (request.actions.size() > kMaxActionsPerRequest) return {RejectReason::too_many_actions};
    if (is_system_request(state_->config, request)) return {};
    const std::optional<AccountId> id = find_account_id(get_account_key(request));
    if (!id) return {RejectReason::unknown_account};
    if (!is_authorized(*state_, view_, *id, request)) return {RejectReason::unauthorized};
    const std::uint32_t wait_ms = compute_allowance_wait_ms(*id, request, time_ms, pending_cost);
    return {wait_ms == 0 ? Rejection{} : RejectReason::rate_limited, id, wait_ms};
  }

  [[nodiscard]] std::optional<AccountId> find_account_id(const PublicKey& key) const override {
    return state_->accounts.find_by_owner_key(view_, key);
  }

  [[nodiscard]] std::optional<AccountInfo> find_account(AccountId id) const override {
    if (!has_account(id)) return std::nullopt;
    const Account& account = state_->accounts.get_account(view_, id);
    std::vector<PositionInfo> positions;
    Valuation valuation;
    state_->positions.visit_positions(view_, id, [&](const Position& position) {
      const LotValues values = state_->markets.get_lot_values(view_, position.get_market());
      valuation.add_position(position, values);
      positions.push_back({position.get_market(), position.size, saturate_amount(position.get_signed_cost()),
                           saturate_amount(position.compute_unrealized_profit(values)),
                           saturate_amount(position.compute_unsettled_funding(values))});
    });
    return AccountInfo{.id = id,
                       .owner = state_->accounts.get_owner_key(view_, id),
                       .collateral = saturate_amount(account.collateral),
                       .equity = saturate_amount(account.collateral + valuation.profit),
                       .initial_margin = saturate_amount(valuation.initial_margin),
                       .maintenance_margin = saturate_amount(valuation.maintenance_margin),
                       .order_margin = account.order_margin,
                       .open_order_count = account.order_count,
                       .cancel_all_deadline_ms = account.cancel_all_deadline_ms,
                       .last_sequence = AccountSequence{account.last_sequence},
                       .last_fill_height = state_->portfolios.get_portfolio(view_, account.portfolio).last_fill_height,
                       .positions = std::move(positions),
                       .trade_keys = state_->accounts.list_trade_keys(view_, id)};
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
    for (MarketId id{0}; id < state_->config.get_end_market(); ++id.value) {
      const Market& market = state_->markets.get_market(view_, id);
      markets.push_back({id, state_->markets.get_mark_price(view_, id), state_->markets.is_stale(market),
                         market.funding_rate_ppm, market.funding_index, Quantity{market.open_interest},
                         state_->markets.is_stale(market) ? MarketStatus::stale : MarketStatus::active,
                         state_->markets.get_mark_price(view_, id)});
    }
    return markets;
  }

  [[nodiscard]] ExchangeTotals get_totals() const override {
    const Globals& globals = view_.get(state_->globals, 0);
    return {.account_count = state_->accounts.get_count(view_),
            .resting_order_count = state_->orders.get_count(view_),
            .last_order_id = globals.last_order_id,
            .last_trade_id = globals.last_trade_id,
            .net_deposits = saturate_amount(globals.net_deposits),
            .insurance_fund = saturate_amount(std::max<Int128>(state_->get_insurance_fund(globals), 0)),
            .funding_balance = saturate_amount(globals.funding_balance),
            .uncovered_deficit = saturate_amount(state_->get_uncovered_deficit(globals))};
  }

 private:
  // Returns 0 if the allowance suffices for `request` now.
  [[nodiscard]] std::uint32_t compute_allowance_wait_ms(AccountId id, const RequestBody& request, UnixTimeMs time_ms,
                                                        std::uint32_t pending_cost) const {
    const Allowances& allowances = state_->allowances;
    Account account = state_->accounts.get_account(view_, id);
    allowances.refill_account(account, std::max(time_ms, time_ms_));
    Allowances::charge_actions(account, pending_cost);
    const auto first_limited_action = std::ranges::find_if_not(request.actions, can_use_reserve);
    const std::int64_t min_points =
        first_limited_action == request.actions.end()
            ? allowances.get_reserve_floor(account)
            : (first_limited_action - request.actions.begin()) * Allowances::kPointsPerAction;
    if (account.allowance_points > min_points) return 0;
    // Pending requests may release the same resources, so only a few can rely on this exemption at a time.
    if (pending_cost <= kMaxActionsPerRequest && releases_resources(*state_, view_, id, request)) return 0;
    // Once the pending requests are decided, the exemption may apply.
    const std::uint32_t wait_ms = allowances.compute_wait_ms(account, min_points);
    return pending_cost != 0 && min_points < 0 ? std::min<std::uint32_t>(wait_ms, kPeriodMs) : wait_ms;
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
  UnixTimeMs time_ms_;
};

}  // namespace

std::shared_ptr<const ExchangeReader> make_reader(std::shared_ptr<const State> state, state::View view) {
  return std::make_shared<ViewReader>(std::move(state), std::move(view));
}

}  // namespace furrow::exchange
