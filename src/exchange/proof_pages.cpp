// Selects the pages that evaluate_query() (proven_state.cpp) reads.

#include <boost/sort/spreadsort/integer_sort.hpp>

#include "exchange/provable_tables.h"
#include "exchange/rules.h"

namespace furrow::exchange {
namespace {

class PageSelector {
 public:
  PageSelector(const State& state, const ExchangeConfig& config, const state::View& view)
      : state_{state}, config_{config}, view_{view} {}

  // Each returns false if the query has no proof.
  bool try_add_pages(const AccountQuery& query) {
    const std::optional<AccountId> id = state_.accounts.find_by_owner_key(view_, query.key);
    if (!id) {
      add_neighboring_keys(query.key);
      return true;
    }
    add_account(*id);
    if (query.include_orders)
      state_.orders.visit_account_orders(view_, *id, {}, [&](Slot slot) { return try_add_order(slot); });
    return true;
  }
  bool try_add_pages(const OrderQuery& query) { return try_add_order(state_.orders.find_by_id(view_, query.order_id)); }
  bool try_add_pages(const ClientOrderQuery& query) {
    const std::optional<AccountId> id = state_.accounts.find_by_owner_key(view_, query.key);
    if (!id) return false;
    pages_.push_back(kOwnerKeyTable.get_page(id->value + 1));
    return try_add_order(state_.orders.find_by_client_id(view_, *id, query.client_order_id));
  }
  bool try_add_pages(const MarketQuery& query) {
    if (query.market >= config_.get_end_market()) return false;
    const MarketId end_id = query.market ? *query.market + 1 : config_.get_end_market();
    for (MarketId id = query.market.value_or(MarketId{}); id < end_id; ++id.value) {
      pages_.push_back(kMarketTable.get_page(id.value));
      pages_.push_back(kMarketDetailsTable.get_page(id.value));
    }
    return true;
  }
  bool try_add_pages(const BookQuery& query) {
    if (query.market >= config_.get_end_market()) return false;
    pages_.push_back(kBookHeaderTable.get_page(query.market.value));
    for (std::size_t offset = 0; offset < 2 * kProvenBookDepth; ++offset)
      pages_.push_back(kBookLevelTable.get_page(get_first_level_index(query.market, Side::buy) + offset));
    return true;
  }
  bool try_add_pages(const TotalsQuery& /*query*/) {
    pages_.push_back(kOwnerKeyPoolTable.first_page);
    pages_.push_back(kOrderPoolTable.first_page);
    return true;
  }

  [[nodiscard]] std::vector<state::PageIndex> take_pages() {
    boost::sort::spreadsort::integer_sort(pages_.begin(), pages_.end());
    pages_.erase(std::ranges::unique(pages_).begin(), pages_.end());
    return std::move(pages_);
  }

 private:
  void add_neighboring_keys(const PublicKey& key) {
    const OwnerKeys& keys = state_.accounts.get_owner_keys();
    const Slot slot = keys.find_preceding_slot(view_, compute_key_digest(key));
    pages_.push_back(kOwnerKeyTable.get_page(slot));
    if (const Slot next_slot = view_.get(keys, slot).next_slot; next_slot != kNoSlot)
      pages_.push_back(kOwnerKeyTable.get_page(next_slot));
  }

  void add_account(AccountId id) {
    pages_.push_back(kOwnerKeyTable.get_page(id.value + 1));
    state_.accounts.get_owner_keys().visit_subaccounts(view_, id.value + 1, [&](Slot slot, const OwnerKey& /*key*/) {
      pages_.push_back(kOwnerKeyTable.get_page(slot));
    });
    pages_.push_back(kAccountTable.get_page(id.value));
    if (const Slot slot = state_.accounts.get_account(view_, id).portfolio; slot != kNoSlot)
      pages_.push_back(kPortfolioTable.get_page(slot));
    state_.accounts.visit_trade_key_slots(view_, id,
                                          [&](Slot slot) { pages_.push_back(kTradeKeyTable.get_page(slot)); });
    state_.trigger_orders.visit_account_orders(view_, id,
                                               [&](Slot slot) { pages_.push_back(kTriggerOrderTable.get_page(slot)); });
    state_.leverage_limits.visit_account_limits(view_, id, [&](Slot slot, const LeverageLimit& /*limit*/) {
      pages_.push_back(kLeverageLimitTable.get_page(slot));
    });
    state_.positions.visit_position_slots(view_, id, [&](Slot slot, const Position& position) {
      pages_.push_back(kPositionTable.get_page(slot));
      pages_.push_back(kMarketTable.get_page(position.market_index));
    });
  }

  bool try_add_order(Slot slot) {
    if (slot != kNoSlot) pages_.push_back(kOrderTable.get_page(slot));
    return slot != kNoSlot;
  }

  const State& state_;
  const ExchangeConfig& config_;
  const state::View& view_;
  std::vector<state::PageIndex> pages_{kVersionTable.first_page, kGlobalsTable.first_page};
};

}  // namespace

std::optional<std::vector<state::PageIndex>> select_proof_pages(const State& state, const ExchangeConfig& config,
                                                                const state::View& view, const StateQuery& query) {
  PageSelector selector{state, config, view};
  if (!std::visit([&](const auto& alternative) { return selector.try_add_pages(alternative); }, query))
    return std::nullopt;
  return selector.take_pages();
}

}  // namespace furrow::exchange
