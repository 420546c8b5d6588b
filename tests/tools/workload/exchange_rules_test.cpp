#include <gtest/gtest.h>

#include <boost/describe/enum_to_string.hpp>

#include "exchange/exchange.h"
#include "test_keys/test_keys.h"
#include "workload/generator.h"

namespace furrow::workload {
namespace {

constexpr std::size_t kActionsPerRequest = 100;
constexpr std::size_t kRequestsPerMs = 20;
constexpr UnixTimeMs kBlockIntervalMs = 50;
constexpr UnixTimeMs kDurationMs = 2'000;

class DefaultRulesTest : public testing::Test {
 protected:
  static exchange::ExchangeConfig make_config() {
    exchange::ExchangeConfig config = exchange::make_default_config(400, {}, {});
    config.is_initial_price_tradable = true;
    config.allows_deposit_without_id = true;
    config.resource_prices.min_notional_micros = 0;
    return config;
  }

  void add_request(PlannedRequest request, UnixTimeMs time_ms) {
    requests_.push_back({.signer = make_test_key(request.account),
                         .expiry_ms = time_ms + 10'000,
                         .actions = std::move(request.actions)});
  }

  void execute_block(UnixTimeMs time_ms) {
    std::vector<exchange::ResolvedRequest> requests(requests_.size());
    for (std::size_t index = 0; index < requests.size(); ++index) requests[index].body = &requests_[index];
    std::vector<exchange::Event> events;
    std::vector<std::uint32_t> offsets;
    height_ = height_ + 1;
    store_.open_layer();
    exchange_.begin_block(height_, time_ms, events);
    exchange_.execute_requests(requests, events, offsets);
    exchange_.end_block(events);
    static_cast<void>(store_.seal_layer());
    store_.promote_layer();
    if (std::ranges::adjacent_find(offsets) != offsets.end()) ++failure_counts_["skipped"];
    for (const exchange::Event& event : events) {
      if (const auto* rejected = std::get_if<exchange::ActionRejected>(&event)) {
        ++failure_counts_[boost::describe::enum_to_string(rejected->reason, "")];
      }
    }
    requests_.clear();
  }

  exchange::ExchangeConfig config_ = make_config();
  state::Store store_;
  exchange::Exchange exchange_{config_, store_, 1};
  Height height_;
  std::vector<exchange::RequestBody> requests_;
  std::map<std::string, std::size_t> failure_counts_;
};

// The smallest population gives each account the highest rate.
TEST_F(DefaultRulesTest, AcceptTwoMillionOrdersPerSecondOfBlockTime) {
  Population population{{.account_count = 1'000, .resting_order_count = 100'000}, config_};
  Generator generator{population, {.actions_per_request = kActionsPerRequest}};
  for (const AccountIndex account : population.list_accounts()) {
    requests_.push_back(
        {.actions = {exchange::Deposit{make_test_key(account), population.get_deposit_amount(account)}}});
  }
  for (PlannedRequest& request : generator.generate_preload()) add_request(std::move(request), 1);
  for (UnixTimeMs time_ms = 1; time_ms <= kDurationMs; ++time_ms) {
    for (std::size_t count = 0; count < kRequestsPerMs; ++count)
      add_request(generator.generate_request(time_ms), time_ms);
    if (time_ms % kBlockIntervalMs == 0) execute_block(time_ms);
  }
  // So few slots are reused before their previous follow-up is due.
  failure_counts_.erase("already_cancelled");
  failure_counts_.erase("unknown_order");
  failure_counts_.erase("duplicate_client_order_id");
  EXPECT_EQ(failure_counts_, decltype(failure_counts_){});
}

// An allowance holds a minute's earnings, which a short run cannot exhaust.
TEST_F(DefaultRulesTest, DepositsEarnEachAccountsRateAtTwoMillionOrdersPerSecond) {
  Population population{{.account_count = 1'000}, config_};
  Random random{1};
  std::vector<exchange::Amount> rates(population.get_options().account_count);
  for (int count = 0; count < 2'000'000; ++count) ++rates[population.draw_account(random)];
  const exchange::Amount price = convert_micros(config_, config_.resource_prices.collateral_per_action_rate_micros);
  for (const AccountIndex account : population.list_accounts()) {
    ASSERT_LT(rates[account], config_.limits.max_actions_per_second);
    ASSERT_LT(rates[account] * price, population.get_deposit_amount(account)) << "account " << account;
  }
}

}  // namespace
}  // namespace furrow::workload
