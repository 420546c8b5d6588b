#pragma once

#include "v4/drift.h"
#include "v4/market_set.h"
#include "v4/oracle_reports.h"
#include "v4/orders.h"
#include "v4/resource_amounts.h"
#include "v4/work_counts.h"

namespace furrow::frozen::exchange {

// The tables that rules version 4 adds to Markets. In the hashed state they follow all those of version 3.
struct MarketExtensions {
  MarketExtensions(state::Store& store, const ExchangeConfig& config)
      : report_histories{store, config.markets.size() * kMaxOracleCount},
        mark_remainders{store, config.markets.size()},
        deferred_samples{store, config.markets.size()} {}

  state::HashedTable<ReportHistory> report_histories;
  state::HashedTable<std::int64_t> mark_remainders;  // The part of a tick that the steps owe, in 2^-20 ticks.
  MarketSet deferred_samples;                        // The markets that were disputed at their turn, and still are.
};

// The part of its distance from the oracle price that each mark price covers in one step.
struct StepFraction {
  std::int64_t numerator = 1;
  std::int64_t denominator = 1;
};

// Oracle prices, mark prices and pauses (markets.cpp), and funding (funding.cpp).
class Markets {
 public:
  static constexpr std::uint32_t kStaleRampSeconds = 3'600;

  // `config` and the last three arguments outlive this object. `extensions` is constructed later.
  Markets(state::Store& store, const ExchangeConfig& config, const ResourceAmounts& amounts, WorkCounts& work,
          const BlockOptions& options, MarketExtensions& extensions);

  template <typename Source>
  [[nodiscard]] Market get_market(const Source& source, MarketId id) const {
    Market market = source.get(markets_, id.value);
    if (market.mark_price.value == 0) {
      market.mark_price = market.oracle_price = config_->markets[id.value].initial_price;
      market.is_stale = initial_status_ == MarketStatus::stale ? 1 : 0;
    }
    return market;
  }
  template <typename Source>
  [[nodiscard]] LotValues get_lot_values(const Source& source, MarketId id) const {
    return compute_lot_values(id, get_market(source, id));
  }
  template <typename Source>
  [[nodiscard]] MarketStatus get_status(const Source& source, MarketId id) const {
    const Market market = get_market(source, id);
    if (market.is_stale != 0) return MarketStatus::stale;
    const LotValues values = compute_lot_values(id, market);
    if (std::abs(values.get_distance()) > values.get_tolerance()) return MarketStatus::mark_lagging;
    return market.is_disputed != 0 ? MarketStatus::disputed : MarketStatus::active;
  }
  template <typename Source>
  [[nodiscard]] Drift get_drift(const Source& source) const {
    return drift_.get_drift(source);
  }
  Drift start_drift_measurement() { return drift_.start_measurement(); }
  [[nodiscard]] MarketInfo describe_market(const state::View& view, MarketId id) const;
  // Returns the most aggressive price up to `price` at which an incoming order on `side` may fill or rest.
  [[nodiscard]] Price clamp_to_band(MarketId id, Side side, Price price) const {
    const std::int64_t oracle_price = get_market(kNewestLayer, id).oracle_price.value;
    const std::int64_t distance =
        divide_rounding_up(oracle_price * config_->markets[id.value].price_band_ppm, kPartsPerMillion);
    const Price limit = clamp_price(oracle_price + (get_sign(side) * distance));
    return is_more_aggressive(side, price, limit) ? limit : price;
  }
  // Returns the time of the latest earlier block whose takers could trade in the market.
  [[nodiscard]] UnixTimeMs get_last_active_ms(MarketId id, UnixTimeMs previous_time_ms) const;

  void add_open_interest(MarketId id, SignedQuantity change) {
    if (change != 0) markets_.mutate(id.value).open_interest += static_cast<std::uint64_t>(change);
  }
  void record_oracle_price(std::size_t oracle_index, const OraclePrice& price, UnixTimeMs publish_time_ms,
                           UnixTimeMs time_ms);
  void update_oracle_prices(UnixTimeMs time_ms, std::vector<Event>& events);
  [[nodiscard]] StepFraction compute_step_fraction() const;
  // Returns the ticks by which a step would move the mark price of a market with open interest.
  [[nodiscard]] std::int64_t compute_step(MarketId id, StepFraction fraction) const {
    return compute_exact_step(id, fraction) / kRemainderScale;
  }
  // Moves the mark prices one step towards the oracle prices. Returns how many differed from them.
  [[nodiscard]] std::int64_t move_mark_prices(StepFraction fraction, std::vector<Event>& events);
  void report_status_changes(UnixTimeMs previous_time_ms, std::vector<Event>& events);
  // Returns the first market that has positions and has been stale for max_stale_seconds.
  [[nodiscard]] std::optional<MarketId> find_expired_market();

  // Samples the markets whose turn is after `previous_time_ms`.
  void sample_markets(const std::function<std::optional<Price>(MarketId, Side)>& find_impact_price,
                      UnixTimeMs previous_time_ms, UnixTimeMs time_ms);
  void start_funding_interval(UnixTimeMs time_ms);
  [[nodiscard]] bool is_funding_due(UnixTimeMs time_ms) const { return time_ms >= schedule_.get(0).funding_time_ms; }
  void apply_funding(UnixTimeMs time_ms, std::vector<Event>& events);

  void prefetch_markets(const PrefetchBatch<MarketId>& ids) const;
  // Follows the market's reports, and leaves its open interest at 0. An oracle price of 0 stands for none.
  void import_market(const MarketInfo& info, UnixTimeMs time_ms);
  [[nodiscard]] migration::MarketRecord export_market(MarketId id) const;

 private:
  static constexpr std::int64_t kRemainderScale = 1LL << 20U;

  struct Details {
    UnixTimeMs valid_until_ms;  // Of the oracle price; 0 until there is one.
    UnixTimeMs last_active_ms;  // While the reported status is not active.
    std::int64_t premium_sum_ppm;
    std::int64_t sample_count;
    std::int32_t funding_rate_ppm;
    std::uint32_t status_number;  // The status of the last MarketStatusChanged plus 1, or 0 for none.

    [[nodiscard]] std::int32_t compute_funding_rate(const Market& market) const {
      return market.is_stale != 0 || sample_count == 0 ? 0 : static_cast<std::int32_t>(premium_sum_ppm / sample_count);
    }
  };
  struct Schedule {
    UnixTimeMs valid_until_ms;  // At most that of each market that is not stale.
    UnixTimeMs funding_time_ms;
  };

  [[nodiscard]] LotValues compute_lot_values(MarketId id, const Market& market) const {
    const MarketConfig& config = config_->markets[id.value];
    const std::uint64_t mark_price = market.mark_price.value;
    const auto compute_margin = [&](std::uint64_t rate_ppm) {
      return static_cast<std::int64_t>(((mark_price * rate_ppm) + kPartsPerMillion - 1) / kPartsPerMillion);
    };
    const auto stale_margin =
        static_cast<std::int64_t>(mark_price * std::min(market.stale_seconds, kStaleRampSeconds) / kStaleRampSeconds);
    return {market.mark_price.value,
            market.oracle_price.value,
            compute_margin(config.initial_margin_ppm) + stale_margin,
            compute_margin(config.maintenance_margin_ppm),
            market.funding_index,
            min_position_margin_};
  }
  [[nodiscard]] MarketStatus get_reported_status(MarketId id) const;
  void store_market(MarketId id, const Market& market);
  void store_prices(MarketId id, Market market, std::vector<Event>& events);
  void count_stale_second(MarketId id);
  [[nodiscard]] std::int64_t compute_exact_step(MarketId id, StepFraction fraction) const;
  [[nodiscard]] std::int64_t clamp_funding_rate(MarketId id, std::int64_t rate_ppm) const;

  const ExchangeConfig* config_;
  WorkCounts* work_;
  const BlockOptions* options_;
  MarketExtensions* extensions_;
  Amount min_position_margin_;
  MarketStatus initial_status_;
  state::HashedTable<Market> markets_;  // The prices are 0 until their first change.
  state::HashedTable<Details> details_;
  state::HashedTable<Schedule> schedule_;
  OracleReports reports_;
  MarketSet reported_markets_;  // With a report that update_oracle_prices() has not seen.
  MarketSet changed_markets_;   // Since report_status_changes().
  MarketSet lagging_markets_;   // The mark price is not the oracle price.
  MarketSet expired_markets_;   // A superset of the results of find_expired_market().
  DriftTracker drift_;
};

}  // namespace furrow::frozen::exchange
