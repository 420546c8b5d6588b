#pragma once

#include <vector>

#include "exchange/books.h"
#include "exchange_api/actions.h"
#include "exchange_api/events.h"

namespace furrow::exchange {

struct Market {
  std::int64_t funding_index;
  std::int64_t premium_sum_ppm;  // Over the blocks of the current funding interval.
  std::uint64_t open_interest;
  Price oracle_price;  // 0 until the oracles publish one.
  std::int32_t funding_rate_ppm : 31;
  std::uint32_t is_fresh : 1;
};

// What one lot of a market is worth and needs as margin at the current mark price.
struct LotValues {
  std::int64_t mark_price;
  std::int64_t initial_margin;
  std::int64_t maintenance_margin;
  std::int64_t funding_index;
};

// A derived, non-decreasing bound on how far all markets have moved. Each change of mark prices or funding indexes adds
// the largest change, over all markets, of a lot's value plus its margin, as a fraction of its mark price.
using Drift = std::uint64_t;
inline constexpr Drift kUnitDrift = 1U << 24U;  // 100%.

// Oracle prices, mark prices and funding.
class Markets {
 public:
  // `config` outlives this object.
  Markets(state::Store& store, const ExchangeConfig& config);

  template <typename Source>
  [[nodiscard]] decltype(auto) get_market(const Source& source, MarketId id) const {
    return source.get(markets_, id.value);
  }
  template <typename Source>
  [[nodiscard]] Price get_mark_price(const Source& source, MarketId id) const {
    const Price price = get_market(source, id).oracle_price;
    return price.value != 0 ? price : config_->markets[id.value].initial_price;
  }
  template <typename Source>
  [[nodiscard]] LotValues get_lot_values(const Source& source, MarketId id) const {
    const MarketConfig& config = config_->markets[id.value];
    const std::int64_t mark_price = get_mark_price(source, id).value;
    return {mark_price, divide_rounding_up(mark_price * config.initial_margin_ppm, kPartsPerMillion),
            divide_rounding_up(mark_price * config.maintenance_margin_ppm, kPartsPerMillion),
            get_market(source, id).funding_index};
  }
  [[nodiscard]] Drift get_drift() const { return drift_.get(0); }

  void add_open_interest(MarketId id, SignedQuantity change) {
    if (change != 0) markets_.mutate(id.value).open_interest += static_cast<std::uint64_t>(change);
  }
  // Ignores a price unless it is newer than the oracle's last one for that market.
  void record_oracle_price(std::size_t oracle_index, const OraclePrice& price, UnixTimeMs publish_time_ms);

  void import_market(MarketId id, const Market& market) { markets_.mutate(id.value) = market; }

  void prefetch_markets(const PrefetchBatch<MarketId>& ids) const;

  // The two steps at the end of each block.
  void update_mark_prices(UnixTimeMs time_ms, std::vector<Event>& events);
  void update_funding(const Books& books, UnixTimeMs time_ms, std::vector<Event>& events);

 private:
  struct OracleReport {
    UnixTimeMs publish_time_ms;
    std::uint64_t price;  // 0 until the first report.
  };
  struct FundingClock {
    std::uint64_t interval_number;
    std::int64_t sample_count;
  };

  [[nodiscard]] std::size_t get_report_index(MarketId id, std::size_t oracle_index) const {
    return (id.value * config_->oracle_keys.size()) + oracle_index;
  }
  [[nodiscard]] std::optional<Price> compute_median_price(MarketId id, UnixTimeMs time_ms) const;
  [[nodiscard]] std::int64_t compute_premium_ppm(const Books& books, MarketId id) const;
  [[nodiscard]] Drift compute_drift(MarketId id, const LotValues& old_values) const;
  void apply_funding(std::int64_t sample_count, std::vector<Event>& events);

  const ExchangeConfig* config_;
  state::HashedTable<Market> markets_;
  state::HashedTable<OracleReport> reports_;
  state::HashedTable<FundingClock> funding_clock_;
  state::DerivedTable<Drift> drift_;
};

}  // namespace furrow::exchange
