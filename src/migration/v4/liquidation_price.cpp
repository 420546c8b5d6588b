#include "v4/rules.h"

namespace furrow::frozen::exchange {

// The margin is rounded for each lot and has a minimum, so no linear formula is exact. The surplus is monotonic.
std::optional<Price> find_liquidation_price(const MarketConfig& market, const AccountRisk& risk, SignedQuantity size,
                                            const LotValues& values) {
  const Int128 available = risk.equity - risk.maintenance_margin + values.compute_maintenance_margin(size);
  const auto has_margin_at = [&](std::int64_t price) {
    LotValues new_values = values;
    new_values.maintenance_margin = static_cast<std::int64_t>(apply_rate(price, market.maintenance_margin_ppm));
    return available + (Int128{size} * (price - values.mark_price)) >= new_values.compute_maintenance_margin(size);
  };
  std::int64_t safe_price = size > 0 ? kMaxPrice.value : 1;
  std::int64_t unsafe_price = size > 0 ? 1 : kMaxPrice.value;
  if (!has_margin_at(safe_price) || has_margin_at(unsafe_price)) return std::nullopt;
  while (std::abs(safe_price - unsafe_price) > 1) {
    const std::int64_t price = (safe_price + unsafe_price) / 2;
    (has_margin_at(price) ? safe_price : unsafe_price) = price;
  }
  return clamp_price(safe_price);
}

}  // namespace furrow::frozen::exchange
