#pragma once

#include "v4/state.h"

namespace furrow::frozen::exchange {

// The positions of an account that is below its maintenance margin. It is valid until a price changes or a position
// changes without update_position().
class AccountExposure {
 public:
  // What the account may rely on instead of being liquidated.
  struct Outlook {
    bool survives_any_step = false;
    bool is_solvent_at_oracle_prices = false;
  };

  AccountExposure(State& state, AccountId id) : state_{&state}, id_{id} {
    state.positions.visit_positions(kNewestLayer, id, [&](const Position& position) {
      const LotValues values = state.markets.get_lot_values(kNewestLayer, position.get_market());
      entries_.push_back({position.get_market(), position.size, values});
    });
    state.work.position_count += entries_.size();
  }

  [[nodiscard]] AccountId get_account_id() const { return id_; }

  void update_position(MarketId market) {
    const auto entry = std::ranges::lower_bound(entries_, market, {}, &Entry::market);
    entry->size = state_->positions.get_size(id_, market);
    if (entry->size == 0) entries_.erase(entry);
  }

  // Returns the largest position. Those that a lagging mark price owes a gain come first, so that it pays for the lag
  // of the others.
  [[nodiscard]] Position select_position() const {
    const auto entry = std::ranges::max_element(entries_, {}, [](const Entry& other) {
      return std::pair{other.values.get_gain(other.size) > 0,
                       Int128{std::abs(other.size)} * other.values.maintenance_margin};
    });
    return state_->positions.get_position(id_, entry->market);
  }

  // Both members are false unless the account has several positions and one of them is owed a gain. A gain within the
  // tolerance counts only between the steps of one move, because ordinary price updates would postpone it forever.
  [[nodiscard]] Outlook compute_outlook(Int128 equity) const {
    const bool was_partial = state_->waiting_accounts.was_last_step_partial();
    const auto is_owed_gain = [&](const Entry& entry) {
      return entry.values.get_gain(entry.size) > (was_partial ? 0 : entry.values.get_tolerance());
    };
    if (entries_.size() == 1 || std::ranges::none_of(entries_, is_owed_gain)) return {};
    Int128 max_loss = 0;
    Int128 gain = 0;
    for (const auto& [market, size, values] : entries_) {
      max_loss += Int128{std::abs(size)} * values.get_max_step();
      gain += Int128{size} * values.get_distance();
    }
    return {equity >= max_loss, equity + gain >= 0};
  }

  [[nodiscard]] Int128 compute_step_gain(StepFraction fraction) const {
    Int128 gain = 0;
    for (const Entry& entry : entries_)
      gain += Int128{entry.size} * state_->markets.compute_step(entry.market, fraction);
    return gain;
  }

 private:
  struct Entry {
    MarketId market;
    SignedQuantity size;
    LotValues values;
  };

  const State* state_;
  AccountId id_;
  std::vector<Entry> entries_;  // By market.
};

}  // namespace furrow::frozen::exchange
