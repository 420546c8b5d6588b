#include "workload/generator.h"

#include <boost/random/uniform_int_distribution.hpp>
#include <cmath>

namespace furrow::workload {
namespace {

using exchange::PlaceOrder;

// Of 50 pairs of actions, 24 cancel a standing order and place another, 21 place an order and cancel it within 250 ms,
// and 5 are two orders that are never cancelled, 70% of them takers. That is 48% adds, 45% cancels and 7% takers.
constexpr double kRequotePairShare = 24.0 / 50;
constexpr double kMaxMakerRequoteShare = 0.9;
constexpr std::uint32_t kShortLivedPairWeight = 21;
constexpr std::uint32_t kUncancelledPairWeight = 5;
constexpr std::uint32_t kTakerPercent = 70;
// In the client flow, this share of the 24 pairs replaces two standing orders instead, which is 12% of the actions.
constexpr std::uint32_t kReplacePercent = 25;
constexpr std::uint32_t kMaxFollowUpDelayMs = 249;

// Distances from the mid price in ticks. Transient orders rest at the best price or within 10 ticks of it, and takers
// reach no further, so standing orders are never filled while the mid price stays.
constexpr std::uint32_t kBestDistance = 1;
constexpr std::uint32_t kNearDistance = kBestDistance + 10;
constexpr std::uint32_t kMiddleDistance = kBestDistance + 50;
constexpr std::uint32_t kFarDistance = 2'000;
// An idle order's distance is the square of a uniform number, so the book is densest near the mid price.
constexpr std::uint32_t kMaxIdleDistance = 9'000;
constexpr std::uint32_t kBestWeight = 26;
constexpr std::uint32_t kNearWeight = 23;
constexpr std::uint32_t kMiddleWeight = 38;
constexpr std::uint32_t kFarWeight = 12;

constexpr std::uint32_t kMakerQuantityCount = 100;
constexpr std::uint32_t kTakerQuantityCount = 40;
// A transient order expires by itself, so a lost cancel cannot grow the book.
constexpr UnixTimeMs kTransientLifetimeMs = 20'000;
constexpr std::uint32_t kMaxOracleOffset = 5;

exchange::Price clamp_price(std::int64_t price) {
  return {static_cast<std::uint32_t>(std::clamp<std::int64_t>(price, 1, exchange::kMaxPrice.value))};
}

}  // namespace

Generator::Generator(Population& population, const GeneratorOptions& options)
    : population_{population},
      options_{options},
      random_{options.seed},
      prices_{population.get_initial_prices(), options.prices},
      next_transient_order_id_{options.first_transient_order_id} {}

PlannedRequest Generator::generate_request(UnixTimeMs now_ms) {
  if (!follow_ups_.empty() && follow_ups_.begin()->first <= now_ms) return take_follow_up();
  if (now_ms != burst_time_ms_) {
    burst_time_ms_ = now_ms;
    prices_.advance_to(now_ms);
    burst_route_key_ = static_cast<std::uint32_t>(random_());
    burst_delay_ms_ = draw_integer(1, kMaxFollowUpDelayMs);
  }
  PlannedRequest opening{.account = population_.draw_account(random_), .route_key = burst_route_key_};
  PlannedRequest follow_up = opening;
  fill_request_pair(opening, follow_up, now_ms);
  follow_ups_.emplace(now_ms + burst_delay_ms_, std::move(follow_up));
  return opening;
}

PlannedRequest Generator::take_follow_up() { return std::move(follow_ups_.extract(follow_ups_.begin()).mapped()); }

void Generator::fill_request_pair(PlannedRequest& opening, PlannedRequest& follow_up, UnixTimeMs now_ms) {
  const bool is_large =
      options_.large_request_share > 0 && static_cast<double>(random_()) < std::ldexp(options_.large_request_share, 64);
  const std::size_t action_count =
      is_large ? draw_integer(GeneratorOptions::kMinLargeActionCount, GeneratorOptions::kMaxLargeActionCount)
               : options_.actions_per_request;
  const bool is_client_flow = population_.get_options().is_client_flow;
  opening.actions.reserve(action_count + 1);  // With room for a `sequence`.
  follow_up.actions.reserve(action_count + 1);
  // Only makers requote, so they do it more often than the overall share.
  const double requote_share = population_.get_slot_count(opening.account) == 0
                                   ? 0
                                   : std::min(kMaxMakerRequoteShare, kRequotePairShare / population_.get_maker_share());
  std::size_t requote_count = 0;
  for (std::size_t index = 0; index < action_count; ++index) {
    if (static_cast<double>(random_()) < std::ldexp(requote_share, 64)) {
      ++requote_count;
    } else if (draw_integer(1, kShortLivedPairWeight + kUncancelledPairWeight) <= kShortLivedPairWeight) {
      const PlaceOrder order = make_transient_order(now_ms);
      opening.actions.emplace_back(order);
      follow_up.actions.emplace_back(exchange::CancelOrder{order.client_order_id});
    } else {
      opening.actions.emplace_back(make_uncancelled_order(now_ms));
      follow_up.actions.emplace_back(make_uncancelled_order(now_ms));
    }
  }
  const auto append_action = [&](exchange::Action action) {
    (opening.actions.size() < action_count ? opening : follow_up).actions.push_back(std::move(action));
  };
  for (std::size_t index = 0; index < requote_count; ++index) {
    if (is_client_flow && draw_integer(1, 100) <= kReplacePercent) {
      append_action(make_replacement(opening.account));
      append_action(make_replacement(opening.account));
      continue;
    }
    const exchange::ClientOrderId slot = population_.take_next_slot(opening.account);
    if (population_.take_vacancy(slot)) {
      append_action(make_uncancelled_order(now_ms));
    } else {
      append_action(exchange::CancelOrder{slot});
    }
    append_action(make_standing_order(slot));
  }
}

std::vector<PlannedRequest> Generator::generate_preload() {
  std::vector<PlannedRequest> requests;
  for (const AccountIndex account : population_.list_accounts()) {
    const std::uint32_t slot_count = population_.get_slot_count(account);
    for (std::uint32_t index = 0; index < slot_count + population_.get_idle_order_count(account); ++index) {
      if (index % exchange::kMaxActionsPerRequest == 0) {
        requests.push_back({.account = account, .route_key = static_cast<std::uint32_t>(random_())});
      }
      requests.back().actions.emplace_back(index < slot_count
                                               ? make_standing_order(population_.get_slot(account, index))
                                               : make_idle_order(population_.get_idle_order_id(index - slot_count)));
    }
  }
  // Spreading each account's requests keeps the busiest maker within its rate limit.
  std::ranges::stable_sort(requests, {}, &PlannedRequest::route_key);
  return requests;
}

exchange::UpdateOraclePrices Generator::generate_oracle_update(UnixTimeMs now_ms) {
  exchange::UpdateOraclePrices update{.publish_time_ms = now_ms};
  prices_.advance_to(now_ms);
  for (std::size_t market = 0; market < population_.get_initial_prices().size(); ++market) {
    const std::int64_t offset = std::int64_t{draw_integer(0, 2 * kMaxOracleOffset)} - kMaxOracleOffset;
    update.prices.push_back(
        {{static_cast<std::uint16_t>(market)}, clamp_price(prices_.get_mid_price(market) + offset)});
  }
  return update;
}

std::uint32_t Generator::draw_integer(std::uint32_t minimum, std::uint32_t maximum) {
  return boost::random::uniform_int_distribution<std::uint32_t>{minimum, maximum}(random_);
}

PlaceOrder Generator::make_order(exchange::ClientOrderId id, std::int32_t distance) {
  const exchange::MarketId market = population_.draw_market(random_);
  return make_order(id, distance, market, (random_() & 1U) == 0 ? exchange::Side::buy : exchange::Side::sell);
}

PlaceOrder Generator::make_order(exchange::ClientOrderId id, std::int32_t distance, exchange::MarketId market,
                                 exchange::Side side) {
  PlaceOrder order{.market = market, .side = side, .client_order_id = id};
  const std::int64_t mid_price = prices_.get_mid_price(order.market.value);
  order.price = clamp_price(order.side == exchange::Side::buy ? mid_price - distance : mid_price + distance);
  order.quantity = {std::uint64_t{population_.get_options().quantity_step} *
                    draw_integer(1, distance < 0 ? kTakerQuantityCount : kMakerQuantityCount)};
  return order;
}

PlaceOrder Generator::make_standing_order(exchange::ClientOrderId slot) {
  const bool is_far = draw_integer(1, kMiddleWeight + kFarWeight) > kMiddleWeight;
  const std::uint32_t distance =
      is_far ? draw_integer(kMiddleDistance + 1, kFarDistance) : draw_integer(kNearDistance + 1, kMiddleDistance);
  const auto scaled_distance = static_cast<std::int32_t>(distance * population_.get_options().standing_distance_factor);
  if (!population_.get_options().is_client_flow) return make_order(slot, scaled_distance);
  const auto [market, side] = population_.get_slot_book(slot);
  PlaceOrder order = make_order(slot, scaled_distance, market, side);
  order.time_in_force = exchange::TimeInForce::post_only;
  return order;
}

exchange::Action Generator::make_replacement(AccountIndex account) {
  const PlaceOrder order = make_standing_order(population_.take_next_slot(account));
  if (population_.take_vacancy(order.client_order_id)) return order;
  return exchange::ReplaceOrder{order.client_order_id, order.price, order.quantity};
}

PlaceOrder Generator::make_idle_order(exchange::ClientOrderId id) {
  const std::uint32_t root = draw_integer(0, kMaxIdleDistance);
  return make_order(id, kNearDistance + 1 + root * root / kMaxIdleDistance);
}

PlaceOrder Generator::make_transient_order(UnixTimeMs now_ms) {
  const bool is_best = draw_integer(1, kBestWeight + kNearWeight) <= kBestWeight;
  PlaceOrder order = make_order({next_transient_order_id_++},
                                is_best ? kBestDistance : draw_integer(kBestDistance + 1, kNearDistance));
  order.good_till_ms = now_ms + kTransientLifetimeMs;
  return order;
}

PlaceOrder Generator::make_uncancelled_order(UnixTimeMs now_ms) {
  if (draw_integer(1, 100) > kTakerPercent) return make_transient_order(now_ms);
  PlaceOrder order = make_order({next_transient_order_id_++}, -static_cast<std::int32_t>(kNearDistance));
  order.time_in_force = exchange::TimeInForce::immediate_or_cancel;
  return order;
}

}  // namespace furrow::workload
