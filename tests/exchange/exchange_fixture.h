#pragma once

#include <gmock/gmock.h>

#include "invariants.h"

// Every test runs once for each rules version. This starts one of a rule that only `version` has.
#define SKIP_UNLESS_RULES_VERSION(version) \
  if (get_default_rules_version() != (version)) GTEST_SKIP() << "it needs rules version " << (version)

namespace furrow::exchange {

template <typename T>
std::vector<T> select_events(const std::vector<Event>& events) {
  std::vector<T> selected;
  for (const Event& event : events) {
    if (const auto* alternative = std::get_if<T>(&event)) selected.push_back(*alternative);
  }
  return selected;
}

inline std::vector<RejectReason> list_rejections(const std::vector<Event>& events) {
  std::vector<RejectReason> reasons;
  for (const ActionRejected& rejected : select_events<ActionRejected>(events)) reasons.push_back(rejected.reason);
  return reasons;
}

inline PlaceOrder make_order(std::uint64_t client_order_id, Side side, std::uint32_t price, std::uint64_t quantity,
                             TimeInForce time_in_force = TimeInForce::good_till_cancel) {
  return {{0}, side, {price}, {quantity}, {client_order_id}, time_in_force};
}

inline PlaceOrder make_reduce_only(PlaceOrder order) {
  order.is_reduce_only = true;
  return order;
}

inline PlaceOrder set_market(std::uint16_t market, PlaceOrder order) {
  order.market = {market};
  return order;
}

template <typename T>
std::vector<CancelReason> list_cancel_reasons(const std::vector<Event>& events) {
  std::vector<CancelReason> reasons;
  for (const T& event : select_events<T>(events)) reasons.push_back(event.reason);
  return reasons;
}

// One market that trades at a mark price of 1,000, with default rates and no resource prices. Account n has the key
// make_key(n). Each block is committed at once, block_interval_ms_ after the previous one.
class ExchangeTest : public testing::Test {
 protected:
  ExchangeTest() {
    config_.markets[0].initial_price = {1'000};
    config_.is_initial_price_tradable = true;
    config_.allows_deposit_without_id = true;
    config_.resource_prices = {0, 0, 0, 0, 0};
  }

  // Starts the chain with `config_`, and gives account n the amount deposits[n].
  void start_chain(const std::vector<Amount>& deposits) {
    chain_ = std::make_unique<Chain>(config_, 1);
    for (std::size_t account = 0; account < deposits.size(); ++account) {
      block_.requests.push_back({.signer = kBridgeKey, .actions = {Deposit{make_key(account), deposits[account]}}});
    }
    ASSERT_THAT(list_rejections(execute_block()), testing::IsEmpty());
  }

  // These two add to the next block.
  void add_request(std::uint32_t account, std::vector<Action> actions) {
    block_.requests.push_back(
        {.signer = make_key(account), .expiry_ms = block_.time_ms + 10'000, .actions = std::move(actions)});
  }
  void add_oracle_prices(const std::vector<std::uint32_t>& prices, std::uint16_t market = 0) {
    for (std::size_t oracle = 0; oracle < prices.size(); ++oracle) {
      block_.system_requests.push_back(
          {.signer = config_.oracle_keys.at(oracle),
           .actions = {UpdateOraclePrices{block_.time_ms, {{{market}, {prices[oracle]}}}}}});
    }
  }

  std::vector<Event> execute_block() {
    std::vector<Event> events = chain_->execute_block(block_);
    chain_->commit_block();
    block_ = {block_.height + 1, block_.time_ms + block_interval_ms_};
    expect_invariants(*chain_->create_reader(), config_);
    return events;
  }
  std::vector<Event> execute_request(std::uint32_t account, std::vector<Action> actions) {
    add_request(account, std::move(actions));
    return execute_block();
  }
  std::vector<Event> set_oracle_price(std::uint32_t price) {
    add_oracle_prices({price, price});
    return execute_block();
  }

  // Makes the open positions old enough to be insured. A market that has had an oracle price becomes stale.
  void exceed_max_oracle_age() {
    block_.time_ms += config_.max_oracle_age_ms;
    execute_block();
  }

  [[nodiscard]] AccountInfo get_account(std::uint32_t account) const {
    return chain_->create_reader()->find_account({account}).value();
  }
  [[nodiscard]] MarketInfo get_market(std::uint16_t market = 0) const {
    return chain_->create_reader()->list_markets().at(market);
  }
  [[nodiscard]] ExchangeTotals get_totals() const { return chain_->create_reader()->get_totals(); }

  ExchangeConfig config_ = make_default_config(1, kBridgeKey, kOracleKeys);
  UnixTimeMs block_interval_ms_ = 250;
  TestBlock block_{{1}, 3'600'000};
  std::unique_ptr<Chain> chain_;
};

// Two markets with the default parameters: a lot is worth $0.10 at the mark price.
class DefaultRulesTest : public ExchangeTest {
 protected:
  static constexpr std::uint32_t kMarkPrice = 100'000;
  static constexpr std::uint64_t kLots = 1'000'000;  // $100,000.

  DefaultRulesTest() {
    config_ = make_default_config(2, kBridgeKey, kOracleKeys);
    config_.is_initial_price_tradable = true;
    config_.allows_deposit_without_id = true;
  }

  void start_with_dollars(std::vector<Amount> deposits) {
    for (Amount& deposit : deposits) deposit *= kDollar;
    start_chain(deposits);
  }

  [[nodiscard]] static PlaceOrder make_taker(Side side, std::uint32_t price, std::uint64_t lots = kLots) {
    return make_order(UINT32_MAX, side, price, lots, TimeInForce::immediate_or_cancel);
  }

  // Adds a trade at kMarkPrice to the next block.
  void add_trade(std::uint32_t buyer, std::uint32_t seller, std::uint64_t lots = kLots, std::uint16_t market = 0) {
    add_request(buyer, {set_market(market, make_order(UINT32_MAX, Side::buy, kMarkPrice, lots))});
    add_request(seller, {set_market(market, make_taker(Side::sell, kMarkPrice, lots))});
  }
  void execute_trade(std::uint32_t buyer, std::uint32_t seller, std::uint64_t lots = kLots, std::uint16_t market = 0) {
    add_trade(buyer, seller, lots, market);
    ASSERT_EQ(count_filled_lots(execute_block()), lots);
  }

  [[nodiscard]] static std::uint64_t count_filled_lots(const std::vector<Event>& events) {
    std::uint64_t lots = 0;
    for (const Fill& fill : select_events<Fill>(events)) lots += fill.quantity.value;
    return lots;
  }
};

}  // namespace furrow::exchange
