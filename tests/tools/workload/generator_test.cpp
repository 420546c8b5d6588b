#include "workload/generator.h"

#include <gtest/gtest.h>

#include <set>

#include "workload/session_numbers.h"

namespace furrow::workload {
namespace {

using exchange::CancelOrder;
using exchange::PlaceOrder;

constexpr WorkloadOptions kOptions{.account_count = 10'000, .resting_order_count = 20'000};
constexpr std::size_t kActionCount = 200'000;

Population make_population(const WorkloadOptions& options = kOptions) {
  return Population{options, exchange::make_default_config(400, {}, {})};
}

// Returns complete request pairs, at 10 actions per millisecond.
std::vector<PlannedRequest> generate_flow(Population& population, const GeneratorOptions& options) {
  Generator generator{population, options};
  std::vector<PlannedRequest> requests;
  for (std::size_t count = 0; count < kActionCount; count += options.actions_per_request) {
    requests.push_back(generator.generate_request(1 + count / 10));
  }
  while (generator.get_follow_up_count() > 0) requests.push_back(generator.take_follow_up());
  return requests;
}

template <typename Predicate>
double get_action_share(const std::vector<PlannedRequest>& requests, Predicate matches) {
  double match_count = 0;
  for (const PlannedRequest& request : requests) match_count += std::ranges::count_if(request.actions, matches);
  return match_count / static_cast<double>(requests.size() * requests.front().actions.size());
}

template <typename Predicate>
double get_order_share(const std::vector<PlannedRequest>& requests, Predicate matches) {
  return get_action_share(requests, [&](const exchange::Action& action) {
    return std::holds_alternative<PlaceOrder>(action) && matches(std::get<PlaceOrder>(action));
  });
}

bool is_taker(const PlaceOrder& order) { return order.time_in_force == exchange::TimeInForce::immediate_or_cancel; }

class FlowTest : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(ActionsPerRequest, FlowTest, testing::Values(1, 3, 10));

TEST_P(FlowTest, FollowsActionMixAndPriceDistribution) {
  Population population = make_population();
  const auto requests = generate_flow(population, {.actions_per_request = GetParam()});
  EXPECT_NEAR(get_action_share(requests, exchange::is_cancel), 0.45, 0.01);
  EXPECT_NEAR(get_order_share(requests, is_taker), 0.07, 0.01);
  const auto get_add_share = [&](std::int64_t min_distance, std::int64_t max_distance) {
    const auto is_in_range = [&](const PlaceOrder& order) {
      const std::int64_t distance_from_best = std::abs(std::int64_t{order.price.value} - 100'000) - 1;
      return !is_taker(order) && distance_from_best >= min_distance && distance_from_best <= max_distance;
    };
    return get_order_share(requests, is_in_range) / 0.48;
  };
  EXPECT_NEAR(get_add_share(0, 0), 0.26, 0.02);
  EXPECT_NEAR(get_add_share(1, 10), 0.23, 0.02);
  EXPECT_NEAR(get_add_share(11, 50), 0.38, 0.02);
  EXPECT_NEAR(get_add_share(51, 100'000), 0.12, 0.02);
}

TEST_P(FlowTest, CancelsOnlyOpenOrdersAndKeepsSlotsFilled) {
  Population population = make_population({.account_count = 10'000, .resting_order_count = 200'000});
  auto requests = Generator{population, {}}.generate_preload();
  std::ranges::move(generate_flow(population, {.actions_per_request = GetParam()}), std::back_inserter(requests));
  std::set<std::pair<std::uint64_t, AccountIndex>> open_orders;
  std::size_t conflict_count = 0;
  for (const PlannedRequest& request : requests) {
    for (const exchange::Action& action : request.actions) {
      if (const auto* cancel = std::get_if<CancelOrder>(&action)) {
        conflict_count += 1 - open_orders.erase({cancel->client_order_id.value, request.account});
      } else if (!open_orders.emplace(std::get<PlaceOrder>(action).client_order_id.value, request.account).second) {
        ++conflict_count;
      }
    }
  }
  EXPECT_LT(conflict_count, kActionCount / 1'000);
  EXPECT_EQ(std::distance(open_orders.begin(), open_orders.lower_bound({200'001, 0})), 200'000);
}

TEST(GeneratorTest, EqualSeedsGiveEqualRequests) {
  const auto get_last_actions = [](std::uint64_t seed) {
    Population population = make_population();
    return generate_flow(population, {.seed = seed, .actions_per_request = 10}).back().actions;
  };
  EXPECT_EQ(get_last_actions(1), get_last_actions(1));
  EXPECT_NE(get_last_actions(1), get_last_actions(2));
}

TEST(GeneratorTest, HotMarketTakesItsShare) {
  WorkloadOptions options = kOptions;
  options.hot_market_share = 0.8;
  Population population = make_population(options);
  const auto is_hot = [](const PlaceOrder& order) { return order.market.value == 0; };
  EXPECT_NEAR(get_order_share(generate_flow(population, {}), is_hot) / 0.55, 0.8, 0.02);
}

TEST(GeneratorTest, OmitsCancelOfVacantSlot) {
  Population population = make_population({.account_count = 1, .resting_order_count = 1});
  population.record_failed_action(PlaceOrder{.client_order_id = {1}});
  const auto actions = Generator{population, {.actions_per_request = 50}}.generate_request(1).actions;
  const auto first_use = std::ranges::find_if(actions, [](const exchange::Action& action) {
    const auto* order = std::get_if<PlaceOrder>(&action);
    return (order != nullptr ? order->client_order_id : std::get<CancelOrder>(action).client_order_id).value == 1;
  });
  ASSERT_NE(first_use, actions.end());
  EXPECT_TRUE(std::holds_alternative<PlaceOrder>(*first_use));
}

TEST(GeneratorTest, SlotChangesItsIdOnceWhenARecordedCancelBlocksIt) {
  Population population = make_population({.account_count = 1, .resting_order_count = 1});
  const PlaceOrder blocked_order{.client_order_id = population.take_next_slot(0)};
  population.record_failed_action(blocked_order, exchange::RejectReason::already_cancelled);
  const exchange::ClientOrderId new_id = population.take_next_slot(0);
  EXPECT_NE(new_id, blocked_order.client_order_id);
  EXPECT_TRUE(population.take_vacancy(new_id));

  population.record_failed_action(blocked_order, exchange::RejectReason::already_cancelled);
  EXPECT_EQ(population.take_next_slot(0), new_id);
  EXPECT_FALSE(population.take_vacancy(new_id));
}

TEST(GeneratorTest, IdleOrdersCompleteTheBookAndAreNeverCancelled) {
  Population population = make_population(make_realistic(kOptions));
  std::set<std::pair<AccountIndex, exchange::ClientOrderId>> orders;
  for (const PlannedRequest& request : Generator{population, {}}.generate_preload()) {
    for (const auto& action : request.actions)
      orders.emplace(request.account, std::get<PlaceOrder>(action).client_order_id);
  }
  EXPECT_EQ(orders.size(), 20'000);
  for (const PlannedRequest& request : generate_flow(population, {})) {
    if (const auto* cancel = std::get_if<CancelOrder>(request.actions.data())) {
      orders.erase({request.account, cancel->client_order_id});
    }
  }
  EXPECT_EQ(orders.size(), 18'000);
}

TEST(GeneratorTest, ClientFlowReplacesOrdersOnTheSideOfAnotherRunsPreload) {
  WorkloadOptions options = kOptions;
  options.is_client_flow = true;
  Population preloaded_population = make_population(options);
  std::map<exchange::ClientOrderId, exchange::Side> sides;
  for (const PlannedRequest& request : Generator{preloaded_population, {.seed = 2}}.generate_preload()) {
    for (const auto& action : request.actions)
      sides[std::get<PlaceOrder>(action).client_order_id] = std::get<PlaceOrder>(action).side;
  }
  Population population = make_population(options);
  const auto requests = generate_flow(population, {});
  const auto is_passive_replace = [&](const exchange::Action& action) {
    const auto* replace = std::get_if<exchange::ReplaceOrder>(&action);
    return replace != nullptr &&
           (replace->price.value < 100'000) == (sides.at(replace->client_order_id) == exchange::Side::buy);
  };
  const auto is_post_only = [](const PlaceOrder& order) {
    return order.time_in_force == exchange::TimeInForce::post_only;
  };
  EXPECT_NEAR(get_action_share(requests, is_passive_replace), 0.12, 0.01);
  EXPECT_NEAR(get_action_share(requests, exchange::is_cancel), 0.39, 0.01);
  EXPECT_NEAR(get_order_share(requests, is_post_only), 0.18, 0.01);
}

TEST(SessionNumbersTest, NamesTheLatestRecentCancelOfTheAccount) {
  SessionNumbers numbers{1};
  const auto get_sequence = [&](AccountIndex account, UnixTimeMs time_ms, const exchange::Action& action) {
    exchange::RequestBody body{.actions = {action}};
    numbers.add_sequence(account, time_ms, body);
    return *exchange::find_sequence(body);
  };
  EXPECT_EQ(get_sequence(0, 0, CancelOrder{}), (exchange::Sequence{1, 0}));
  EXPECT_EQ(get_sequence(1, 0, PlaceOrder{}), (exchange::Sequence{2, 0}));
  EXPECT_EQ(get_sequence(0, SessionNumbers::kCancelPeriodMs, PlaceOrder{}), (exchange::Sequence{3, 1}));
  EXPECT_EQ(get_sequence(0, 2 * SessionNumbers::kCancelPeriodMs, PlaceOrder{}), (exchange::Sequence{4, 0}));
}

TEST(PopulationTest, ShardsPartitionAccountsAndFlow) {
  double share_total = 0;
  for (std::uint32_t shard_index = 0; shard_index < 3; ++shard_index) {
    Population population = make_population({.shard_index = shard_index, .shard_count = 3});
    share_total += population.get_shard_share();
    for (const PlannedRequest& request : generate_flow(population, {.actions_per_request = 100})) {
      ASSERT_EQ(request.account % 3, shard_index);
    }
  }
  EXPECT_NEAR(share_total, 1, 1e-9);
}

TEST(PopulationTest, RejectsInvalidOptions) {
  EXPECT_TRUE(validate_options(kOptions));
  EXPECT_FALSE(validate_options({.shard_index = 2, .shard_count = 2}));
  EXPECT_FALSE(validate_options({.account_count = 1, .shard_count = 2}));
  EXPECT_FALSE(validate_options({.hot_market_share = 1.5}));
  EXPECT_FALSE(validate_options({.idle_order_share = -0.1}));
}

}  // namespace
}  // namespace furrow::workload
