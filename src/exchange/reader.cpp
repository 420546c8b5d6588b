#include "exchange/account_info.h"
#include "exchange/request_rules.h"
#include "exchange/rules.h"

namespace furrow::exchange {
namespace {

class ViewReader final : public ExchangeReader {
 public:
  ViewReader(std::shared_ptr<const State> state, state::View view)
      : state_{std::move(state)},
        view_{std::move(view)},
        globals_{view_.get(state_->globals, 0)},
        contents_{state_->stored_config.read_contents(view_)},
        config_{contents_->config} {}

  [[nodiscard]] RequestAdmission check_request(const RequestBody& request, UnixTimeMs time_ms,
                                               std::uint32_t pending_cost) const override {
    if (get_payload_actions(request).size() > kMaxActionsPerRequest) return {RejectReason::too_many_actions};
    time_ms = std::max(time_ms, globals_.time_ms);
    if (is_system_request(config_, request)) {
      const UnixTimeMs wait_ms = request.actions.empty() ? 0
                                                         : state_->system_allowances.compute_wait_ms(
                                                               view_, config_, request, time_ms, pending_cost);
      if (wait_ms == 0) return {.funded_action_count = UINT32_MAX};
      return {.refusal = RejectReason::rate_limited, .retry_after_ms = static_cast<std::uint32_t>(wait_ms)};
    }
    const std::optional<AccountId> id = find_account_id(get_account_key(request));
    if (!id) return {RejectReason::unknown_account};
    if (!is_authorized(*state_, view_, *id, request)) return {RejectReason::unauthorized};
    bool needs_session_record = false;
    if (const Sequence* const sequence = find_sequence(request)) {
      const Sessions::Session session = state_->sessions.find_session(view_, {*id, request.signer, request.nonce});
      if (session.current_number >= sequence->number) return {.account = id, .is_superseded = true};
      needs_session_record = !session.has_record();
    }
    const auto count_saved_actions = [&] {
      const Account& record = state_->accounts.get_account(view_, *id);
      return Allowance{state_->amounts, record, compute_risk(*id, record).equity, globals_}.count_saved_actions();
    };
    const bool is_revocation = needs_session_record && count_revoked_keys(*state_, view_, *id, request) != 0;
    if (needs_session_record &&
        !state_->sessions.can_add_record(view_, globals_, *id, state_->accounts.get_count(view_), is_revocation,
                                         count_saved_actions))
      return {.account = id, .is_session_table_full = true};
    const bool is_free = releases_resources(*state_, view_, *id, request);
    const Account& account = state_->accounts.get_account(view_, *id);
    Int128 min_equity = state_->portfolios.estimate_surplus(view_, account, MarginLevel::none);
    // The cache gives no useful bound after a restore or a large move of prices.
    if (min_equity < std::max<Int128>(account.collateral / 2, 0)) min_equity = compute_risk(*id, account).equity;
    Allowance allowance{state_->amounts, account, min_equity, globals_, time_ms};
    const Payment payment{compute_allowance_cost(*state_, view_, request, time_ms, needs_session_record),
                          get_allowance_access(request), is_free};
    const std::uint32_t wait_ms = compute_allowance_wait_ms(*id, payment, time_ms, pending_cost, allowance);
    return {wait_ms == 0 ? Rejection{} : RejectReason::rate_limited, id, wait_ms, is_free,
            allowance.count_funded_actions()};
  }

  [[nodiscard]] std::optional<AccountId> find_account_id(const PublicKey& key) const override {
    return state_->accounts.find_by_owner_key(view_, key);
  }

  [[nodiscard]] std::optional<AccountInfo> find_account(AccountId id) const override {
    if (!has_account(id)) return std::nullopt;
    const Account account = state_->accounts.get_account(view_, id);
    AccountRecords records{id, state_->accounts.get_owner_key(view_, id), account,
                           state_->portfolios.get_portfolio(view_, account.portfolio),
                           state_->accounts.list_trade_keys(view_, id)};
    state_->positions.visit_positions(view_, id, [&](const Position& position) {
      records.positions.push_back({position, state_->markets.get_lot_values(view_, config_, position.get_market())});
    });
    state_->trigger_orders.visit_account_orders(
        view_, id, [&](Slot slot) { records.trigger_orders.push_back(state_->trigger_orders.get_order(view_, slot)); });
    state_->accounts.get_owner_keys().visit_subaccounts(
        view_, id.value + 1, [&](Slot /*slot*/, const OwnerKey& key) { records.subaccount_keys.push_back(key.key); });
    state_->leverage_limits.visit_account_limits(
        view_, id, [&](Slot /*slot*/, const LeverageLimit& limit) { records.leverage_limits.push_back(limit); });
    return make_account_info(config_, std::move(records), globals_);
  }

  [[nodiscard]] OrderPage list_open_orders(AccountId account, ClientOrderId cursor, std::size_t limit) const override {
    OrderPage page;
    if (!has_account(account)) return page;
    state_->orders.visit_account_orders(view_, account, cursor, [&](Slot slot) {
      const OrderInfo order = *describe_slot(slot);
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
    return describe_slot(state_->orders.find_by_id(view_, order_id));
  }

  [[nodiscard]] std::optional<OrderInfo> find_client_order(AccountId account, ClientOrderId id) const override {
    if (!has_account(account)) return std::nullopt;
    return describe_slot(state_->orders.find_by_client_id(view_, account, id));
  }

  [[nodiscard]] std::optional<BookInfo> find_book(MarketId market, std::size_t depth) const override {
    if (market >= config_.get_end_market()) return std::nullopt;
    return BookInfo{state_->orders.list_levels(view_, market, Side::buy, depth),
                    state_->orders.list_levels(view_, market, Side::sell, depth)};
  }

  [[nodiscard]] std::vector<MarketInfo> list_markets() const override {
    std::vector<MarketInfo> markets;
    for (MarketId id{0}; id < config_.get_end_market(); ++id.value)
      markets.push_back(state_->markets.describe_market(view_, config_, id));
    return markets;
  }

  [[nodiscard]] const ExchangeConfig* find_config() const override { return &config_; }

  [[nodiscard]] ExchangeTotals get_totals() const override {
    return make_totals(config_, globals_, state_->accounts.get_count(view_), state_->orders.get_count(view_));
  }

  [[nodiscard]] Result<std::vector<state::PageIndex>, ProofRefusal> list_proof_pages(
      const StateQuery& query) const override {
    if (globals_.height == Height{}) return ProofRefusal::unsupported_rules;
    auto pages = select_proof_pages(*state_, config_, view_, query);
    if (!pages) return ProofRefusal::not_found;
    return *std::move(pages);
  }

  [[nodiscard]] Height get_book_height(MarketId market) const override {
    return market < config_.get_end_market() ? view_.get(state_->book_headers, market.value).height : Height{};
  }

 private:
  struct Payment {
    std::size_t cost;
    Allowance::Access access;
    bool is_free;
  };

  // Returns 0 if the allowance suffices for `payment` now. `allowance` is a lower bound, and becomes exact if that does
  // not suffice.
  [[nodiscard]] std::uint32_t compute_allowance_wait_ms(AccountId id, const Payment& payment, UnixTimeMs time_ms,
                                                        std::uint32_t pending_cost, Allowance& allowance) const {
    const Account& account = state_->accounts.get_account(view_, id);
    const auto [cost, access, is_free] = payment;
    if (allowance.can_pay(cost + pending_cost, access)) return 0;
    // Pending requests may release the same resources, so they may exceed the open orders only by a few actions.
    if (is_free && pending_cost <= account.order_count + account.trigger_order_count + kMaxActionsPerRequest) return 0;
    allowance = {state_->amounts, account, compute_risk(id, account).equity, globals_, time_ms};
    const std::uint32_t wait_ms = allowance.can_pay_when_full(cost, access)
                                      ? allowance.compute_wait_ms(cost + pending_cost, access)
                                      : kInfiniteWaitMs;
    return is_free ? std::min<std::uint32_t>(wait_ms, kPeriodMs) : wait_ms;
  }

  [[nodiscard]] AccountRisk compute_risk(AccountId id, const Account& account) const {
    AccountRisk risk{account.collateral};
    state_->positions.visit_positions(view_, id, [&](const Position& position) {
      risk.add_position(position, state_->markets.get_lot_values(view_, config_, position.get_market()));
    });
    return risk;
  }

  [[nodiscard]] bool has_account(AccountId id) const { return id.value < state_->accounts.get_count(view_); }

  [[nodiscard]] std::optional<OrderInfo> describe_slot(Slot slot) const {
    if (slot == kNoSlot) return std::nullopt;
    return describe_order(state_->orders.get_order(view_, slot));
  }

  std::shared_ptr<const State> state_;
  state::View view_;
  Globals globals_;
  std::shared_ptr<const StoredConfig::Contents> contents_;
  const ExchangeConfig& config_;
};

}  // namespace

std::shared_ptr<const ExchangeReader> make_reader(std::shared_ptr<const State> state, state::View view) {
  return std::make_shared<ViewReader>(std::move(state), std::move(view));
}

}  // namespace furrow::exchange
