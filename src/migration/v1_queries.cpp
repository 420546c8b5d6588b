#include "migration/v1_queries.h"

namespace furrow::migration::v1 {
namespace {

using exchange::AccountInfo, exchange::BookLevel, exchange::OrderInfo;

OrderInfo describe_order(const Order& order) {
  return {order.account,
          order.id,
          order.client_order_id,
          get_market_id(order),
          order.get_side(),
          order.price,
          Quantity{order.filled_lots},
          Quantity{order.resting_lots},
          order.is_post_only != 0,
          order.is_reduce_only != 0,
          order.get_good_till_ms()};
}

template <typename Source>
std::vector<PublicKey> list_trade_keys(const Tables& tables, const Source& source, AccountId id) {
  std::vector<PublicKey> keys;
  for (const TradeKey& record :
       tables.list_account_records(source, tables.trade_keys, {tree::trade_keys_by_account, id.value})) {
    keys.push_back(record.key);
  }
  std::ranges::sort(keys);
  return keys;
}

class ViewReader final : public exchange::ExchangeReader {
 public:
  ViewReader(std::shared_ptr<const Tables> tables, state::View view)
      : tables_{std::move(tables)}, view_{std::move(view)} {}

  // The request will execute under the current rules, and every account has an allowance after the conversion.
  [[nodiscard]] exchange::RequestAdmission check_request(const exchange::RequestBody& request, UnixTimeMs /*time_ms*/,
                                                         std::uint32_t /*pending_cost*/) const override {
    const ExchangeConfig& config = tables_->config;
    const PublicKey& signer = request.signer;
    const bool is_system_key = signer == config.bridge_key || std::ranges::count(config.oracle_keys, signer) != 0;
    if (is_system_key && std::ranges::all_of(request.actions, exchange::is_system_action)) return {};
    const std::optional<AccountId> id = find_account_id(get_account_key(request));
    if (!id) return {.refusal = exchange::RejectReason::unknown_account};
    if (get_account_key(request) != signer && tables_->find_trade_key_account(view_, signer) != id) {
      return {.refusal = exchange::RejectReason::unauthorized};
    }
    return {.account = id};
  }

  [[nodiscard]] std::optional<AccountId> find_account_id(const PublicKey& key) const override {
    return tables_->find_owner(view_, key);
  }

  [[nodiscard]] std::optional<AccountInfo> find_account(AccountId id) const override {
    if (id.value >= view_.get(tables_->owner_keys.header, 0).used_count) return std::nullopt;
    const Account account = view_.get(tables_->accounts, id.value);
    const Valuation valuation = tables_->compute_valuation(view_, id);
    AccountInfo info{id, view_.get(tables_->owner_keys.records, id.value + 1)};
    info.collateral = saturate_amount(account.collateral);
    info.equity = saturate_amount(valuation.get_equity(account));
    info.initial_margin = saturate_amount(valuation.initial_margin);
    info.maintenance_margin = saturate_amount(valuation.maintenance_margin);
    info.order_margin = account.order_margin;
    info.open_order_count = account.order_count;
    info.cancel_all_deadline_ms = account.cancel_all_deadline_ms;
    info.last_sequence = {account.last_sequence};
    info.last_fill_height = view_.get(tables_->portfolios.records, account.portfolio).last_fill_height;
    info.trade_keys = list_trade_keys(*tables_, view_, id);
    for (const Position& position : tables_->list_positions(view_, id)) {
      Valuation value;
      tables_->add_valuation(view_, position, value);
      info.positions.push_back({get_market_id(position), position.size,
                                saturate_amount(get_sign(position.get_side()) * position.cost),
                                saturate_amount(value.unrealized_profit), saturate_amount(value.unsettled_funding)});
    }
    return info;
  }

  [[nodiscard]] exchange::OrderPage list_open_orders(AccountId account, ClientOrderId cursor,
                                                     std::size_t limit) const override {
    exchange::OrderPage page;
    if (account.value >= tables_->config.limits.max_accounts) return page;
    const IndexKey lower_bound{tree::orders_by_account, account.value, cursor.value};
    for (const Order& order :
         tables_->list_account_records(view_, tables_->orders, lower_bound, std::max(limit, limit + 1))) {
      if (page.orders.size() < limit) {
        page.orders.push_back(describe_order(order));
      } else {
        page.next_cursor = order.client_order_id;
      }
    }
    return page;
  }

  [[nodiscard]] std::optional<OrderInfo> find_order(OrderId order_id) const override {
    return find_indexed_order({tree::orders_by_id, 0, order_id.value});
  }

  [[nodiscard]] std::optional<OrderInfo> find_client_order(AccountId account, ClientOrderId id) const override {
    if (account.value >= tables_->config.limits.max_accounts) return std::nullopt;
    return find_indexed_order({tree::orders_by_account, account.value, id.value});
  }

  [[nodiscard]] std::optional<exchange::BookInfo> find_book(MarketId market, std::size_t depth) const override {
    if (market.value >= tables_->config.markets.size()) return std::nullopt;
    return exchange::BookInfo{list_levels(market, Side::buy, depth), list_levels(market, Side::sell, depth)};
  }

  [[nodiscard]] std::vector<exchange::MarketInfo> list_markets() const override {
    std::vector<exchange::MarketInfo> markets;
    for (MarketId id; id < tables_->get_end_market(); ++id.value) {
      const Market market = view_.get(tables_->markets, id.value);
      markets.push_back({.market = id,
                         .mark_price = tables_->get_mark_price(view_, id),
                         .is_stale = market.is_fresh == 0,
                         .funding_rate_ppm = market.funding_rate_ppm,
                         .funding_index = market.funding_index,
                         .open_interest = {market.open_interest}});
    }
    return markets;
  }

  [[nodiscard]] exchange::ExchangeTotals get_totals() const override {
    const Globals globals = view_.get(tables_->globals, 0);
    return {.account_count = view_.get(tables_->owner_keys.header, 0).used_count,
            .resting_order_count = view_.get(tables_->orders.header, 0).used_count,
            .last_order_id = globals.last_order_id,
            .last_trade_id = globals.last_trade_id,
            .net_deposits = saturate_amount(globals.net_deposits),
            .insurance_fund = saturate_amount(tables_->config.initial_insurance_fund + globals.insurance_fund_change),
            .funding_balance = saturate_amount(globals.funding_balance)};
  }

 private:
  [[nodiscard]] std::optional<OrderInfo> find_indexed_order(const IndexKey& key) const {
    const Slot slot = tables_->index.find_slot(view_, key);
    if (slot == kNoSlot) return std::nullopt;
    return describe_order(view_.get(tables_->orders.records, slot));
  }

  [[nodiscard]] std::vector<BookLevel> list_levels(MarketId market, Side side, std::size_t depth) const {
    std::vector<BookLevel> levels;
    tables_->index.visit_slots(view_, {get_book_tree(market, side)}, [&](Slot slot) {
      const Order order = view_.get(tables_->orders.records, slot);
      if (levels.empty() || levels.back().price != order.price) {
        if (levels.size() == depth) return false;
        levels.push_back({order.price});
      }
      levels.back().quantity.value += order.resting_lots;
      ++levels.back().order_count;
      return true;
    });
    return levels;
  }

  std::shared_ptr<const Tables> tables_;
  state::View view_;
};

exchange::MarketRecord export_market(const Tables& tables, std::size_t index) {
  const Market& market = tables.markets.get(index);
  const std::int64_t sample_count = std::max<std::int64_t>(tables.funding_clock.get(0).sample_count, 1);
  exchange::MarketRecord record{.oracle_price = market.oracle_price,
                                .is_fresh = market.is_fresh != 0,
                                .funding_index = market.funding_index,
                                .funding_rate_ppm = market.funding_rate_ppm,
                                .mean_premium_ppm = static_cast<std::int32_t>(market.premium_sum_ppm / sample_count)};
  const std::size_t oracle_count = tables.config.oracle_keys.size();
  while (record.reports.size() < oracle_count) {
    const OracleReport& report = tables.reports.get((index * oracle_count) + record.reports.size());
    record.reports.push_back({report.publish_time_ms, {static_cast<std::uint32_t>(report.price)}});
  }
  return record;
}

exchange::AccountRecord export_account(const Tables& tables, AccountId id) {
  const Account& account = tables.accounts.get(id.value);
  const Portfolio& portfolio = tables.portfolios[account.portfolio];
  return {.owner = tables.owner_keys[id.value + 1],
          .collateral = account.collateral,
          .last_sequence = {account.last_sequence},
          .cancel_all_deadline_ms = account.cancel_all_deadline_ms,
          .has_unfinished_cancel_all = account.has_unfinished_cancel_all != 0,
          .last_fill_height = portfolio.last_fill_height,
          .previous_fill_height = portfolio.previous_fill_height,
          .trade_keys = list_trade_keys(tables, kNewestLayer, id)};
}

// Returns convert(record) for each record of `pool`, in the order of `tree`.
template <typename T, typename Converter>
auto export_pool(const Tables& tables, const Pool<T>& pool, exchange::TreeIndex tree, const Converter& convert) {
  std::vector<std::invoke_result_t<Converter, T>> records;
  records.reserve(pool.get_count());
  tables.index.visit_slots(kNewestLayer, {tree}, [&](Slot slot) {
    records.push_back(convert(pool[slot]));
    return true;
  });
  return records;
}

}  // namespace

std::shared_ptr<const exchange::ExchangeReader> make_reader(std::shared_ptr<const Tables> tables, state::View view) {
  return std::make_shared<ViewReader>(std::move(tables), std::move(view));
}

exchange::StateRecords export_records(const Tables& tables) {
  const Globals& globals = tables.globals.get(0);
  exchange::StateRecords records{.height = globals.height,
                                 .time_ms = globals.time_ms,
                                 .net_deposits = globals.net_deposits,
                                 .insurance_fund = tables.config.initial_insurance_fund + globals.insurance_fund_change,
                                 .funding_balance = globals.funding_balance,
                                 .last_order_id = globals.last_order_id,
                                 .last_trade_id = globals.last_trade_id};
  for (std::size_t index = 0; index < tables.config.markets.size(); ++index)
    records.markets.push_back(export_market(tables, index));
  for (AccountId id; id.value < tables.owner_keys.get_count(); ++id.value)
    records.accounts.push_back(export_account(tables, id));
  records.positions = export_pool(tables, tables.positions, tree::positions_by_account, [](const Position& position) {
    return exchange::PositionRecord{position.account, get_market_id(position), position.size, position.cost,
                                    position.funding_index};
  });
  records.orders = export_pool(tables, tables.orders, tree::orders_by_id, describe_order);
  records.cancels = export_pool(tables, tables.cancels, tree::cancels_by_expiry, [](const RecordedCancel& cancel) {
    return exchange::CancelRecord{cancel.account, cancel.client_order_id, cancel.expiry_ms};
  });
  return records;
}

}  // namespace furrow::migration::v1
