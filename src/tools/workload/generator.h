#pragma once

#include <map>

#include "workload/price_path.h"

namespace furrow::workload {

struct PlannedRequest {
  AccountIndex account = 0;
  // Without a session, requests with equal keys must go through the same validator, in order.
  std::uint32_t route_key = 0;
  std::vector<exchange::Action> actions;
};

struct GeneratorOptions {
  static constexpr std::uint32_t kMinLargeActionCount = 2;
  static constexpr std::uint32_t kMaxLargeActionCount = 100;

  std::uint64_t seed = 1;
  std::size_t actions_per_request = 1;
  // Ids of transient orders count up from here. Generators that run within a minute of each other on one shard need
  // disjoint ranges above the slots.
  std::uint64_t first_transient_order_id = 1ULL << 32U;
  // This share of the requests has kMinLargeActionCount to kMaxLargeActionCount actions instead.
  double large_request_share = 0;
  PriceOptions prices;

  [[nodiscard]] double get_mean_action_count() const {
    return (1 - large_request_share) * static_cast<double>(actions_per_request) +
           large_request_share * (kMinLargeActionCount + kMaxLargeActionCount) / 2;
  }
};

// Produces one stream of requests. Deterministic while it is the only user of its population. Not thread-safe; several
// generators can share a population.
//
// Requests come in pairs from one account: an opening request and, within 250 ms, its follow-up.
class Generator {
 public:
  Generator(Population& population, const GeneratorOptions& options);

  // Returns a follow-up that is due at `now_ms`, or else an opening request.
  [[nodiscard]] PlannedRequest generate_request(UnixTimeMs now_ms);
  [[nodiscard]] std::size_t get_follow_up_count() const { return follow_ups_.size(); }
  // Returns the earliest follow-up, due or not. Requires get_follow_up_count() > 0.
  [[nodiscard]] PlannedRequest take_follow_up();

  // The requests that place the shard's standing and idle orders, in random order. Executing them again places only
  // those that are missing.
  [[nodiscard]] std::vector<PlannedRequest> generate_preload();
  // Prices for every market, a few ticks off the mid price, so that mark prices move and funding is not zero.
  [[nodiscard]] exchange::UpdateOraclePrices generate_oracle_update(UnixTimeMs now_ms);
  // Multiplies the prices of later orders and oracle updates by `ratio`, in place of any earlier ratio.
  void set_price_ratio(double ratio) { prices_.set_ratio(ratio); }

 private:
  [[nodiscard]] std::uint32_t draw_integer(std::uint32_t minimum, std::uint32_t maximum);
  // A positive `distance` is in ticks behind the mid price; a negative one crosses it.
  [[nodiscard]] exchange::PlaceOrder make_order(exchange::ClientOrderId id, std::int32_t distance);
  [[nodiscard]] exchange::PlaceOrder make_order(exchange::ClientOrderId id, std::int32_t distance,
                                                exchange::MarketId market, exchange::Side side);
  [[nodiscard]] exchange::Action make_replacement(AccountIndex account);
  [[nodiscard]] exchange::PlaceOrder make_standing_order(exchange::ClientOrderId slot);
  [[nodiscard]] exchange::PlaceOrder make_idle_order(exchange::ClientOrderId id);
  [[nodiscard]] exchange::PlaceOrder make_transient_order(UnixTimeMs now_ms);
  [[nodiscard]] exchange::PlaceOrder make_uncancelled_order(UnixTimeMs now_ms);
  void fill_request_pair(PlannedRequest& opening, PlannedRequest& follow_up, UnixTimeMs now_ms);

  Population& population_;
  GeneratorOptions options_;
  Random random_;
  PricePath prices_;
  std::uint64_t next_transient_order_id_;
  std::multimap<UnixTimeMs, PlannedRequest> follow_ups_;  // By due time.
  // Pairs that open in the same millisecond share a route and a delay, so a client can send them in one frame.
  UnixTimeMs burst_time_ms_ = 0;
  std::uint32_t burst_route_key_ = 0;
  std::uint32_t burst_delay_ms_ = 0;
};

}  // namespace furrow::workload
