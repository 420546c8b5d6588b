#include "exchange/proven_state.h"

#include "exchange/account_info.h"
#include "exchange/market.h"
#include "exchange/order.h"
#include "exchange/owner_keys.h"
#include "exchange/provable_tables.h"
#include "exchange/resource_amounts.h"
#include "exchange/rules_versions.h"

namespace furrow::exchange {
namespace {

// Reads records from a subset of a state's pages.
class PartialState {
 public:
  explicit PartialState(std::span<const state::StatePage> pages) : pages_{pages} {}

  template <typename T>
  [[nodiscard]] Result<T> read_record(const ProvableTable<T>& table, std::uint64_t index) const {
    const auto page = find_first_page(table.get_page(index));
    if (page == pages_.end() || page->index != table.get_page(index))
      return make_error("the state proof lacks record {} of table {}", index, table.name);
    return copy_record<T>(*page, index % table.kRecordsPerPage);
  }

  // Calls visit(slot, record) once for each record of `table` in the pages, used or not.
  template <typename T, typename Visitor>
  void visit_records(const ProvableTable<T>& table, const Visitor& visit) const {
    for (const state::StatePage& page :
         std::ranges::subrange{find_first_page(table.first_page), find_first_page(table.get_end_page())}) {
      for (Slot offset = 0; offset < table.kRecordsPerPage; ++offset)
        visit(((page.index - table.first_page) * table.kRecordsPerPage) + offset, copy_record<T>(page, offset));
    }
  }

  // Returns the account's records in `table`, of which the whole state has `expected_count`.
  template <typename T>
  [[nodiscard]] Result<std::vector<T>> read_account_records(const ProvableTable<T>& table, AccountId id,
                                                            std::uint32_t expected_count) const {
    std::vector<T> records;
    visit_records(table, [&](Slot /*slot*/, const T& record) {
      if (record.is_used() && record.account == id) records.push_back(record);
    });
    if (records.size() == expected_count) return records;
    return make_error("the state proof has {} of the {} records of account {} in table {}", records.size(),
                      expected_count, id, table.name);
  }

 private:
  [[nodiscard]] std::span<const state::StatePage>::iterator find_first_page(state::PageIndex min_index) const {
    return std::ranges::lower_bound(pages_, min_index, {}, &state::StatePage::index);
  }
  template <typename T>
  [[nodiscard]] static T copy_record(const state::StatePage& page, std::size_t offset) {
    T record;
    std::memcpy(&record, page.data.data() + (offset * sizeof(T)), sizeof(T));
    return record;
  }

  std::span<const state::StatePage> pages_;
};

class QueryEvaluator {
 public:
  QueryEvaluator(const ExchangeConfig& config, const PartialState& state, const Globals& globals)
      : config_{config}, state_{state}, globals_{globals} {}

  Result<StateAnswer> operator()(const AccountQuery& query) const {
    const std::optional<AccountId> id = find_account_id(query.key);
    if (!id) {
      if (is_key_absent(query.key)) return AccountAnswer{};
      return make_error("the state proof shows neither an account of key {} nor its absence", query.key);
    }
    Result<AccountRecords> records = read_account(*id, query.key);
    FURROW_RETURN_IF_ERROR(records);
    AccountAnswer answer;
    if (query.include_orders) {
      const auto orders = state_.read_account_records(kOrderTable, *id, records->account.order_count);
      FURROW_RETURN_IF_ERROR(orders);
      std::ranges::transform(*orders, std::back_inserter(answer.orders), describe_order);
      std::ranges::sort(answer.orders, {}, &OrderInfo::client_order_id);
    }
    answer.account = make_account_info(config_, *std::move(records), globals_);
    return answer;
  }

  Result<StateAnswer> operator()(const OrderQuery& query) const {
    return read_order([&](const Order& order) { return order.id == query.order_id; });
  }

  Result<StateAnswer> operator()(const ClientOrderQuery& query) const {
    return read_order([&, id = find_account_id(query.key)](const Order& order) {
      return order.account == id && order.client_order_id == query.client_order_id;
    });
  }

  Result<StateAnswer> operator()(const MarketQuery& query) const {
    if (query.market) FURROW_RETURN_IF_ERROR(check_market_id(*query.market));
    MarketAnswer answer;
    const MarketId end_id = query.market ? *query.market + 1 : config_.get_end_market();
    for (MarketId id = query.market.value_or(MarketId{}); id < end_id; ++id.value) {
      const Result<Market> market = read_market(id);
      FURROW_RETURN_IF_ERROR(market);
      const Result<MarketDetails> details = state_.read_record(kMarketDetailsTable, id.value);
      FURROW_RETURN_IF_ERROR(details);
      answer.markets.push_back(make_market_info(config_, id, *market, *details));
      answer.last_trade_height = std::max(answer.last_trade_height, market->last_trade_height);
      answer.last_price_height = std::max(answer.last_price_height, market->last_price_height);
    }
    return answer;
  }

  Result<StateAnswer> operator()(const BookQuery& query) const {
    FURROW_RETURN_IF_ERROR(check_market_id(query.market));
    const Result<BookHeader> header = state_.read_record(kBookHeaderTable, query.market.value);
    FURROW_RETURN_IF_ERROR(header);
    BookAnswer answer{header->height, header->time_ms, header->may_include_cancelled_orders != 0};
    for (const Side side : {Side::buy, Side::sell}) {
      std::vector<BookLevel>& levels = side == Side::buy ? answer.book.bids : answer.book.asks;
      for (std::size_t rank = 0; rank < kProvenBookDepth; ++rank) {
        const auto level = state_.read_record(kBookLevelTable, get_first_level_index(query.market, side) + rank);
        FURROW_RETURN_IF_ERROR(level);
        if (level->price == Price{}) break;
        levels.push_back({level->price, level->quantity, level->order_count});
      }
    }
    return answer;
  }

  Result<StateAnswer> operator()(const TotalsQuery& /*query*/) const {
    const Result<PoolHeader> keys = state_.read_record(kOwnerKeyPoolTable, 0);
    FURROW_RETURN_IF_ERROR(keys);
    const Result<PoolHeader> orders = state_.read_record(kOrderPoolTable, 0);
    FURROW_RETURN_IF_ERROR(orders);
    return TotalsAnswer{make_totals(config_, globals_, keys->used_count, orders->used_count)};
  }

 private:
  [[nodiscard]] Result<void> check_market_id(MarketId id) const {
    if (id < config_.get_end_market()) return {};
    return make_error("market {} does not exist: the chain has {} markets", id, config_.markets.size());
  }

  [[nodiscard]] Result<Market> read_market(MarketId id) const {
    FURROW_RETURN_IF_ERROR(check_market_id(id));
    const Result<Market> market = state_.read_record(kMarketTable, id.value);
    FURROW_RETURN_IF_ERROR(market);
    return apply_initial_price(config_, id, *market);
  }

  [[nodiscard]] std::optional<AccountId> find_account_id(const PublicKey& key) const {
    std::optional<AccountId> id;
    state_.visit_records(kOwnerKeyTable, [&](Slot slot, const OwnerKey& record) {
      if (record.is_used() && record.key == key) id = AccountId{slot - 1};
    });
    return id;
  }

  [[nodiscard]] bool is_key_absent(const PublicKey& key) const {
    const Hash digest = compute_key_digest(key);
    bool is_absent = false;
    state_.visit_records(kOwnerKeyTable, [&](Slot slot, const OwnerKey& record) {
      if (slot != 0 && (!record.is_used() || compute_key_digest(record.key) >= digest)) return;
      const Result<OwnerKey> next = state_.read_record(kOwnerKeyTable, record.next_slot);
      if (record.next_slot == kNoSlot || (next && compute_key_digest(next->key) > digest)) is_absent = true;
    });
    return is_absent;
  }

  [[nodiscard]] Result<AccountRecords> read_account(AccountId id, const PublicKey& owner) const {
    const Result<Account> account = state_.read_record(kAccountTable, id.value);
    FURROW_RETURN_IF_ERROR(account);
    const Result<Portfolio> portfolio =
        account->portfolio == kNoSlot ? Portfolio{} : state_.read_record(kPortfolioTable, account->portfolio);
    FURROW_RETURN_IF_ERROR(portfolio);
    AccountRecords records{id, owner, *account, *portfolio};

    const auto read_key = [&](Slot slot) {
      const Result<OwnerKey> record = state_.read_record(kOwnerKeyTable, slot);
      return record ? std::optional{*record} : std::nullopt;
    };
    const auto add_subaccount = [&](Slot /*slot*/, const OwnerKey& key) { records.subaccount_keys.push_back(key.key); };
    if (!try_visit_subaccounts(id.value + 1, read_key, add_subaccount))
      return make_error("the state proof lacks a subaccount of account {}", id);

    const auto trade_keys = state_.read_account_records(kTradeKeyTable, id, account->trade_key_count);
    FURROW_RETURN_IF_ERROR(trade_keys);
    std::ranges::transform(*trade_keys, std::back_inserter(records.trade_keys), &TradeKey::key);
    std::ranges::sort(records.trade_keys);

    auto trigger_orders = state_.read_account_records(kTriggerOrderTable, id, account->trigger_order_count);
    FURROW_RETURN_IF_ERROR(trigger_orders);
    records.trigger_orders = *std::move(trigger_orders);
    std::ranges::sort(records.trigger_orders, {}, &TriggerOrder::client_order_id);

    auto leverage_limits = state_.read_account_records(kLeverageLimitTable, id, account->leverage_limit_count);
    FURROW_RETURN_IF_ERROR(leverage_limits);
    records.leverage_limits = *std::move(leverage_limits);
    std::ranges::sort(records.leverage_limits, {}, &LeverageLimit::market_index);

    auto positions = state_.read_account_records(kPositionTable, id, portfolio->position_count);
    FURROW_RETURN_IF_ERROR(positions);
    std::ranges::sort(*positions, {}, &Position::market_index);
    const Amount min_margin = ResourceAmounts{config_}.min_position_margin;
    for (const Position& position : *positions) {
      const Result<Market> market = read_market(position.get_market());
      FURROW_RETURN_IF_ERROR(market);
      records.positions.push_back(
          {position, make_lot_values(config_.markets[position.market_index], *market, min_margin)});
    }
    return records;
  }

  template <typename Predicate>
  [[nodiscard]] Result<StateAnswer> read_order(const Predicate& is_match) const {
    Result<StateAnswer> answer = make_error("the state proof lacks the queried order");
    state_.visit_records(kOrderTable, [&](Slot /*slot*/, const Order& order) {
      if (order.is_used() && is_match(order)) answer = OrderAnswer{describe_order(order)};
    });
    return answer;
  }

  const ExchangeConfig& config_;
  const PartialState& state_;
  const Globals& globals_;
};

}  // namespace

Result<StateAnswer> evaluate_query(const ExchangeConfig& config, std::span<const state::StatePage> pages,
                                   const StateQuery& query) {
  const PartialState state{pages};
  const Result<StateVersion> version = state.read_record(kVersionTable, 0);
  FURROW_RETURN_IF_ERROR(version);
  if (version->rules_version < kMinRulesVersion || version->rules_version > kMaxRulesVersion) {
    return make_error("the proven state has rules_version={}, but this release reads only versions {} to {}",
                      version->rules_version, kMinRulesVersion, kMaxRulesVersion);
  }
  const Result<Globals> globals = state.read_record(kGlobalsTable, 0);
  FURROW_RETURN_IF_ERROR(globals);
  return std::visit(QueryEvaluator{config, state, *globals}, query);
}

}  // namespace furrow::exchange
