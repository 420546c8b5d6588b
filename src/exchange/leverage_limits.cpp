#include "exchange/leverage_limits.h"

#include "exchange/provable_tables.h"

namespace furrow::exchange {

LeverageLimits::LeverageLimits(state::Store& store, const ExchangeLimits& limits)
    : limits_{store, limits.max_accounts, kLeverageLimitTable.first_page},
      index_{store, count_account_trees(limits.max_accounts), limits.max_accounts} {}

Slot LeverageLimits::find_slot(AccountId id, MarketId market) const {
  return index_.find_slot(kNewestLayer, get_account_tree(id), {id.value, market.value});
}

void LeverageLimits::set_max_leverage(AccountHandle account, MarketId market, Leverage max_leverage) {
  const TreeIndex tree = get_account_tree(account.id);
  const Slot slot = find_slot(account.id, market);
  if (slot == kNoSlot) {
    if (max_leverage == kNoLeverageLimit) return;
    const Slot new_slot = limits_.add_record({account.id, market.value, max_leverage});
    index_.insert_entry(tree, {account.id.value, market.value, new_slot});
    ++account->leverage_limit_count;
  } else if (max_leverage == kNoLeverageLimit) {
    index_.erase_entry(tree, {account.id.value, market.value});
    limits_.release_slot(slot);
    --account->leverage_limit_count;
  } else {
    limits_.mutate(slot).max_leverage = max_leverage;
  }
  account->has_leverage_limit = account->leverage_limit_count != 0 ? 1 : 0;
}

void LeverageLimits::rebuild_index() {
  index_.load_account_entries(limits_, [](const LeverageLimit& limit, Slot slot) {
    return TreeEntry{limit.account.value, limit.market_index, slot};
  });
}

}  // namespace furrow::exchange
