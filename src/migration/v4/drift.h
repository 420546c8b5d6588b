#pragma once

#include "v4/market.h"
#include "v4/pool.h"

namespace furrow::frozen::exchange {

using Drift = std::uint64_t;
inline constexpr Drift kUnitDrift = 1ULL << 32U;  // 100%.

// A derived bound on how far all markets have moved. From a call of start_measurement() to any later get_drift(), no
// lot's value minus its margin changes by more than their difference plus kMaxError, as a fraction of its mark price.
// Every change increases it.
//
// Within an epoch the drift grows only to the largest distance of any market from where it began the epoch. A random
// walk therefore adds the square root of what the sum of its steps would.
class DriftTracker {
 public:
  static constexpr Drift kEpochDrift = kUnitDrift / 512;
  static constexpr Drift kMaxError = 2 * kEpochDrift;

  DriftTracker(state::Store& store, std::size_t market_count) : epoch_{store, 1}, origins_{store, market_count} {}

  // At least kUnitDrift, so a value that was cached at drift 0 is invalid.
  template <typename Source>
  [[nodiscard]] Drift get_drift(const Source& source) const {
    const Epoch& epoch = source.get(epoch_, 0);
    return kUnitDrift + epoch.earlier_drift + epoch.drift;
  }

  void record_change(MarketId id, const LotValues& old_values, const LotValues& values) {
    Epoch& epoch = epoch_.mutate(0);
    const Drift tag = epoch.earlier_drift + 1;
    if (origins_.get(id.value).epoch_tag != tag) origins_.mutate(id.value) = {tag, old_values};
    epoch.drift = std::max(epoch.drift + 1, compute_distance(origins_.get(id.value).values, values));
  }
  // Returns get_drift(). A market can move by twice the epoch's drift without raising it, so this ends an epoch whose
  // drift exceeds half of kMaxError.
  Drift start_measurement() {
    if (const Epoch epoch = epoch_.get(0); epoch.drift > kEpochDrift) [[unlikely]]
      epoch_.mutate(0) = {epoch.earlier_drift + epoch.drift, 0};
    return get_drift(kNewestLayer);
  }

 private:
  struct Epoch {
    Drift earlier_drift;
    Drift drift;
  };
  struct Origin {
    Drift epoch_tag;
    LotValues values;
  };

  [[nodiscard]] static Drift compute_distance(const LotValues& origin, const LotValues& values) {
    const auto get_change = [&](std::int64_t LotValues::* member) {
      return get_magnitude(values.*member - origin.*member);
    };
    // A lot's value minus its lag is its value at one of the two prices.
    const Uint128 change =
        std::max(get_change(&LotValues::mark_price), get_change(&LotValues::oracle_price)) +
        std::max(get_change(&LotValues::initial_margin), get_change(&LotValues::maintenance_margin)) +
        divide_rounding_up(get_change(&LotValues::funding_index), kPartsPerMillion);
    // A drift of kUnitDrift already invalidates every cached value.
    return static_cast<Drift>(
        std::min<Uint128>(divide_rounding_up(change * kUnitDrift, origin.mark_price), kUnitDrift));
  }

  state::DerivedTable<Epoch> epoch_;
  state::DerivedTable<Origin> origins_;
};

}  // namespace furrow::frozen::exchange
