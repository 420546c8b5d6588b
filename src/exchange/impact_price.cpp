#include <boost/unordered/unordered_flat_map.hpp>

#include "exchange/fill_check.h"
#include "exchange/loss_budget.h"
#include "exchange/rules.h"

namespace furrow::exchange {
namespace {

constexpr std::uint32_t kMaxLevelCount = 1'000;
constexpr std::uint32_t kMaxOrderCount = 2'000;

// Visits the levels of one side of a book that are beyond the oracle price.
class ImpactPriceSearch {
 public:
  ImpactPriceSearch(const BlockContext& block, MarketId market, Side side)
      : block_{block},
        state_{block.state},
        books_{state_.orders.get_books()},
        market_{market},
        side_{side},
        missing_notional_{convert_micros(state_.config, state_.config.markets[market.value].impact_notional_micros)} {}

  [[nodiscard]] std::optional<Price> find_price() {
    const Price oracle_price = state_.markets.get_market(kNewestLayer, market_).oracle_price;
    prefetch_orders(oracle_price);
    std::uint32_t level_count = 0;
    std::optional<Price> impact_price;
    books_.visit_levels({market_, side_, books_.get_best_level(market_, side_).price}, [&](const Books::Level& level) {
      if (!is_more_aggressive(side_, level.price, oracle_price) || order_count_ == kMaxOrderCount) return false;
      const Int128 lots = count_fillable_lots(level);
      if (lots == 0) return true;
      missing_notional_ -= lots * level.price.value;
      if (++level_count == kMaxLevelCount || missing_notional_ <= 0) impact_price = level.price;
      return !impact_price;
    });
    for (const Slot slot : skipped_slots_) state_.orders.detach_order(slot);
    state_.work.level_count += level_count;
    return impact_price;
  }

 private:
  struct CountedFills {
    FillTerms terms;
    Int128 trade_key_loss = 0;
    std::uint64_t exempt_lots = 0;  // Of fired orders, which share one exemption.
  };

  // Follows the queues of the first levels together, so that their cache misses overlap.
  void prefetch_orders(Price oracle_price) const {
    constexpr std::size_t kMaxPrefetchedLevelCount = 32;
    constexpr std::size_t kMaxQueueDepth = 4;
    if (!books_.is_crossed_by(market_, get_opposite_side(side_), oracle_price)) return;
    PrefetchBatch<Slot> slots;
    Int128 notional = 0;
    books_.visit_levels({market_, side_, books_.get_best_level(market_, side_).price}, [&](const Books::Level& level) {
      if (!is_more_aggressive(side_, level.price, oracle_price)) return false;
      slots.push_back(level.first_order);
      notional += Int128{level.get_quantity().value} * level.price.value;
      return notional < missing_notional_ && slots.size() < kMaxPrefetchedLevelCount;
    });
    PrefetchBatch<AccountId> accounts;
    for (std::size_t depth = 0; depth < kMaxQueueDepth && !slots.empty(); ++depth) {
      state_.orders.prefetch_queue_entries(slots);
      for (Slot& slot : slots) accounts.push_back(get_order(std::exchange(slot, books_.get_next_order(slot))).account);
      slots.erase(std::remove(slots.begin(), slots.end(), kNoSlot), slots.end());
    }
    state_.accounts.prefetch_accounts_for_read(accounts);
    state_.portfolios.prefetch_valuations(state_.accounts, accounts);
  }

  [[nodiscard]] const Order& get_order(Slot slot) const { return state_.orders.get_order(kNewestLayer, slot); }
  // An order of this block may be cancelled before any taker can reach it, so it does not count.
  [[nodiscard]] bool is_new(Slot slot) const { return get_order(slot).id > block_.globals.previous_block_order_id; }

  [[nodiscard]] Int128 count_fillable_lots(const Books::Level& level) {
    const Int128 max_lots = divide_rounding_up(missing_notional_, level.price.value);
    Int128 lots = 0;
    for (Slot slot = level.first_order;
         slot != kNoSlot && !is_new(slot) && lots < max_lots && order_count_ < kMaxOrderCount;
         slot = books_.get_next_order(slot)) {
      if (block_.find_pending_cancel(slot)) {
        if (block_.globals.has_rules(6)) {
          ++order_count_;
        } else {
          skipped_slots_.push_back(slot);
        }
        continue;
      }
      ++order_count_;
      if (try_add_fill(slot)) lots += get_order(slot).resting_lots;
    }
    return lots;
  }

  // Returns whether the order's account could fill all of it together with its lots that count already.
  [[nodiscard]] bool try_add_fill(Slot slot) {
    const Order& order = get_order(slot);
    const Account& account = state_.accounts.get_account(kNewestLayer, order.account);
    const LotValues values = state_.get_lot_values(order.account, market_);
    auto& [counted, counted_key_loss, counted_exempt_lots] = counted_fills_[order.account.value];
    const MarketConfig& config = state_.config.markets[market_.value];
    const auto compute_terms = [&](Quantity quantity) {
      const Int128 lots = quantity.value;
      const Int128 price_loss = lots * get_sign(side_) * (order.price.value - values.mark_price);
      const Int128 fee = apply_rate(lots * order.price.value, config.maker_fee_ppm);
      return FillTerms{side_, quantity, price_loss + fee, 0, fee};
    };
    const Quantity quantity = order.get_resting_quantity();
    const FillTerms terms{side_, counted.quantity + quantity.value, counted.loss + compute_terms(quantity).loss};
    const auto get_size = [&] { return state_.positions.get_size(order.account, market_); };
    if (order.is_reduce_only != 0 && terms.quantity > compute_reducible_quantity(get_size(), side_)) return false;
    if (!state_.portfolios.has_free_equity(account, MarginLevel::initial, terms.compute_max_cost(values)) &&
        !PartyRisk{state_.portfolios.compute_risk(account), get_size()}.can_fill(terms, values)) {
      return false;
    }
    if (order.is_from_trade_key != 0 && has_loss_limit(account)) {
      const LossBudget budget{account, state_.portfolios.compute_risk(account).equity, block_.globals};
      const std::uint64_t exempt_lots =
          std::min(quantity.value, state_.fired_orders.count_exempt_lots(slot, order, counted_exempt_lots));
      const Int128 key_loss = counted_key_loss + compute_budgeted_loss(account, compute_terms(quantity - exempt_lots),
                                                                       0, config, values.mark_price);
      if (key_loss > budget.get_remaining_amount()) return false;
      counted_key_loss = key_loss;
      counted_exempt_lots += exempt_lots;
    }
    counted = terms;
    return true;
  }

  const BlockContext& block_;
  State& state_;
  const Books& books_;
  MarketId market_;
  Side side_;
  Int128 missing_notional_;
  std::uint32_t order_count_ = 0;
  std::vector<Slot> skipped_slots_;                                       // Version 5 detaches them, without a limit.
  boost::unordered_flat_map<std::uint32_t, CountedFills> counted_fills_;  // By account id.
};

}  // namespace

std::optional<Price> find_impact_price(const BlockContext& block, MarketId market, Side side) {
  return ImpactPriceSearch{block, market, side}.find_price();
}

}  // namespace furrow::exchange
