#pragma once

#include "exchange/accounts.h"

namespace furrow::exchange {

// The accounts' own limits on their leverage, by market. An account without one costs no lookup.
class LeverageLimits {
 public:
  LeverageLimits(state::Store& store, const ExchangeLimits& limits);

  [[nodiscard]] std::uint32_t get_count() const { return limits_.get_used_count(); }
  // `account` is the record of `id`.
  [[nodiscard]] Leverage get_max_leverage(const Account& account, AccountId id, MarketId market) const {
    return account.has_leverage_limit == 0 ? kNoLeverageLimit : limits_.get(find_slot(id, market)).max_leverage;
  }
  // Calls visit(slot, limit) by market.
  template <typename Source, typename Visitor>
  void visit_account_limits(const Source& source, AccountId id, const Visitor& visit) const {
    index_.visit_group(source, get_account_tree(id), id.value,
                       [&](Slot slot) { visit(slot, source.get(limits_, slot)); });
  }

  // The caller updates the account's valuation.
  void set_max_leverage(AccountHandle account, MarketId market, Leverage max_leverage);

  void rebuild_index();

 private:
  [[nodiscard]] Slot find_slot(AccountId id, MarketId market) const;

  HashedPool<LeverageLimit> limits_;
  Forest index_;  // By account and market.
};

}  // namespace furrow::exchange
