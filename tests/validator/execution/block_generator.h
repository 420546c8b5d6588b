#pragma once

#include <random>

#include "protocol/block.h"
#include "protocol/execution_header.h"
#include "protocol/request.h"
#include "test_keys/test_keys.h"

namespace furrow::exchange {

// Draws a genesis and blocks with every kind of action, moving prices, extreme values and defective entries.
class BlockGenerator {
 public:
  explicit BlockGenerator(std::uint64_t seed) : random_{seed} {}

  std::uint64_t draw_below(std::uint64_t bound) { return random_() % bound; }
  bool draw_chance(std::uint64_t percent) { return draw_below(100) < percent; }
  template <typename T>
  T draw_one_of(std::initializer_list<T> values) {
    return std::data(values)[draw_below(values.size())];
  }

  Chain draw_chain() {
    Genesis genesis = draw_genesis();
    genesis.exchange.is_initial_price_tradable = draw_chance(50);
    genesis.exchange.allows_deposit_without_id = true;
    genesis.exchange.max_stale_seconds = draw_one_of({2, 86'400});
    if (draw_chance(20)) genesis.max_block_actions = 64;
    for (MarketConfig& market : genesis.exchange.markets) {
      market.price_band_ppm = draw_one_of({20'000, 100'000, 1'000'000});
      market.impact_notional_micros = draw_one_of<Micros>({1, 1'000'000, 1'000'000'000});
    }
    for_each_member(genesis.exchange.resource_prices,
                    [&](const char* /*name*/, Micros& price) { price = draw_one_of<Micros>({0, 100, price}); });
    return Chain{genesis};
  }

  FullBlock draw_block(const ExecutionHeader& parent) {
    time_ms_ = std::max<UnixTimeMs>(parent.time_ms, 1'800'000'000'000) +
               (draw_chance(1) ? 4'000 : draw_one_of({1, 10, 10, 50, 100, 300}));
    std::array<Writer, 3> entries;
    const auto add_request = [&](RequestBody body) {
      write_value(entries[draw_below(3)], draw_entry(std::move(body)));
    };
    if (parent.height.value == 0) {
      for (std::uint64_t index = 0; index < account_count_ * 9 / 10; ++index)
        add_request({.signer = make_key(kBridgeNumber), .actions = {Deposit{make_key(index), draw_amount()}}});
    }
    if (draw_chance(15)) is_idle_ = !is_idle_;
    if (draw_chance(is_idle_ ? 15 : 50)) {
      const UpdateOraclePrices update = draw_oracle_update();
      for (std::uint64_t index = 1; index <= oracle_count_; ++index) {
        if (draw_chance(90)) add_request({.signer = make_key(kBridgeNumber + index), .actions = {update}});
      }
    }
    for (auto count = is_idle_ ? 0 : draw_below(draw_one_of({4, 40, 250})); count > 0; --count)
      add_request(draw_trader_request());
    BlockContent content{parent.height + 1 + draw_below(2), time_ms_, 0, parent.height, parent.block_id};
    std::vector<Batch> batches;
    for (Writer& writer : entries) {
      content.batches.push_back(
          make_batch_reference(batches.emplace_back(BatchContent{.requests = writer.take_bytes()})));
    }
    return {Block{std::move(content)}, std::move(batches)};
  }

  OrderId last_order_id;

 private:
  static constexpr std::uint64_t kBridgeNumber = 10'000;
  static constexpr std::uint32_t kLifetimeMs = 5'000;

  static PublicKey make_key(std::uint64_t number) { return make_test_key(number); }

  Genesis draw_genesis() {
    Genesis genesis{.max_request_lifetime_ms = kLifetimeMs};
    auto& config = genesis.exchange;
    config.bridge_key = make_key(kBridgeNumber);
    for (std::uint64_t index = 1; index <= oracle_count_; ++index)
      config.oracle_keys.push_back(make_key(kBridgeNumber + index));
    config.max_oracle_age_ms = draw_one_of({1'500, 60'000, 60'000});
    config.funding_interval_ms = draw_one_of({7, 500, 3'000});
    config.initial_insurance_fund = draw_one_of<Amount>({0, 50'000, 5'000'000'000});
    for (std::uint32_t& price : prices_) {
      price = draw_one_of({3U, 50U, 2'000U, 100'000U, is_extreme_ ? kMaxPrice.value : 777U});
      const std::int32_t initial_margin_ppm = draw_one_of({10'000, 100'000, 100'000, 1'000'000});
      config.markets.push_back({.symbol = std::to_string(config.markets.size()),
                                .initial_price = {price},
                                .initial_margin_ppm = initial_margin_ppm,
                                .maintenance_margin_ppm = initial_margin_ppm / draw_one_of({1, 2, 2, 100}),
                                .maker_fee_ppm = draw_one_of({-400, 100}),
                                .liquidation_fee_ppm = draw_one_of({400, 5'000, 100'000}),
                                .max_funding_rate_ppm = 100'000});
    }
    for_each_member(config.limits, [&](const char* /*name*/, std::uint32_t& limit) {
      limit = draw_chance(15) ? draw_one_of({1, 4, 12, 50, 200}) : std::min(limit, 100'000U);
    });
    config.limits.max_accounts = std::max(config.limits.max_accounts, 12U);
    return genesis;
  }

  UpdateOraclePrices draw_oracle_update() {
    UpdateOraclePrices update{time_ms_};
    const bool moves_all_markets = draw_chance(30);
    const std::uint64_t moved_market = draw_below(prices_.size());
    for (std::size_t market = 0; market < prices_.size(); ++market) {
      std::uint32_t& price = prices_[market];
      if (moves_all_markets || market == moved_market) {
        const std::uint64_t range = draw_one_of({2, 2, 20, 20, 60, 300});
        price = static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
            ((price * (1'000 - range + draw_below((2 * range) + 1))) + draw_below(1'000)) / 1'000, 1, kMaxPrice.value));
        if (is_extreme_ && draw_chance(4)) price = draw_one_of({1U, 3'000U, kMaxPrice.value});
      }
      update.prices.push_back({{static_cast<std::uint16_t>(market)}, {price}});
    }
    return update;
  }

  Amount draw_amount() {
    if (draw_chance(3)) return draw_one_of<Amount>({0, -5, 1, INT64_MAX});
    return static_cast<Amount>(1 + draw_below(amount_scale_));
  }

  UnixTimeMs draw_time() {
    if (draw_chance(3)) return draw_one_of<UnixTimeMs>({0, time_ms_ - 1, time_ms_, 1ULL << 47U, UINT64_MAX});
    return time_ms_ + draw_below(draw_one_of({50U, 600U, kLifetimeMs + 50}));
  }

  PlaceOrder draw_order() {
    PlaceOrder order{.market = {static_cast<std::uint16_t>(draw_below(prices_.size()))},
                     .side = draw_one_of({Side::buy, Side::sell})};
    const std::uint64_t price = prices_[order.market.value];
    const std::uint64_t permille =
        (order.side == Side::buy ? 940 : 970) + draw_below(70) + (order.market.value % 2 * 25);
    order.price = {static_cast<std::uint32_t>(((price * permille) + draw_below(1'000)) / 1'000)};
    const std::uint64_t max_lots = (amount_scale_ / price * 4 >> draw_one_of({0, 2, 4, 6, 12})) + 1;
    order.quantity = {std::min(1 + draw_below(max_lots), kMaxOrderQuantity.value)};
    order.client_order_id = {draw_below(client_id_count_) - 2};
    if (draw_chance(50)) order.time_in_force = static_cast<TimeInForce>(1 + draw_below(3));
    order.is_reduce_only = draw_chance(15);
    if (draw_chance(30)) order.good_till_ms = draw_time();
    if (draw_chance(2)) order.price = draw_one_of<Price>({{0}, {1}, kMaxPrice, {UINT32_MAX}});
    if (draw_chance(1)) order.quantity = draw_one_of<Quantity>({{0}, kMaxOrderQuantity, {UINT64_MAX}, {1ULL << 63U}});
    if (draw_chance(1)) order.market = {draw_one_of<std::uint16_t>({12, UINT16_MAX})};
    return order;
  }

  Action draw_action() {
    const PlaceOrder order = draw_order();
    if (draw_chance(60)) return order;
    if (draw_chance(50)) return ReplaceOrder{order.client_order_id, order.price, order.quantity};
    if (draw_chance(35)) return CancelOrder{order.client_order_id};
    if (draw_chance(55)) return CancelOrderById{last_order_id + 40 - draw_below(80)};
    const PublicKey recipient = make_key(draw_below(account_count_));
    const PublicKey trade_key = make_key(draw_below(3));
    if (draw_chance(20))
      return draw_one_of<Action>({CancelAllInMarket{order.market}, FundInsurance{draw_amount() / 8}});
    return draw_one_of<Action>({CancelAll{}, ScheduleCancelAll{draw_time()}, Withdraw{draw_amount() / 2},
                                Transfer{recipient, draw_amount() / 2}, AddTradeKey{trade_key},
                                RevokeTradeKey{trade_key}, Deposit{recipient, 1}, UpdateOraclePrices{}});
  }

  RequestBody draw_trader_request() {
    RequestBody body{.signer = make_key(draw_chance(1) ? kBridgeNumber + draw_below(2) : draw_below(account_count_))};
    if (draw_chance(4)) {
      const DepositOnce deposit{body.signer, draw_amount(), draw_below(300)};
      return {.signer = make_key(kBridgeNumber), .actions = {deposit}};
    }
    if (draw_chance(10)) body.owner = std::exchange(body.signer, make_key(draw_below(3)));
    for (std::uint64_t count = draw_below(300) == 0 ? 256 + draw_below(2) : draw_below(6); count > 0; --count)
      body.actions.push_back(draw_action());
    // The numbers ascend with the time, but not within 100 ms.
    if (draw_chance(40))
      body.actions.emplace_back(Sequence{time_ms_ + draw_below(100), draw_chance(20) ? time_ms_ - 200 : 0});
    return body;
  }

  // Sometimes returns a repeated, a forged or a truncated entry.
  Bytes draw_entry(RequestBody body) {
    if (entries_.size() > 100 && draw_chance(5)) return entries_[entries_.size() - 1 - draw_below(100)];
    body.expiry_ms = draw_time();
    body.nonce = find_sequence(body) != nullptr ? draw_below(2) : entries_.size();
    Bytes& entry = entries_.emplace_back(encode(body, draw_chance(1) ? Signature{} : Signature{{1}}));
    if (draw_chance(1)) entry.pop_back();
    return entry;
  }

  std::mt19937_64 random_;
  bool is_extreme_ = draw_chance(25);
  std::uint64_t account_count_ = draw_one_of({4, 12, 80, 200});
  std::uint64_t amount_scale_ = is_extreme_ ? (1ULL << 61U) / account_count_
                                            : draw_one_of({20'000'000ULL, 100'000'000'000ULL, 100'000'000'000ULL});
  std::uint64_t client_id_count_ = draw_one_of({5, 40, 2'000});
  std::uint64_t oracle_count_ = draw_one_of({1, 3});
  std::vector<std::uint32_t> prices_ = std::vector<std::uint32_t>(draw_one_of({1, 3, 12}));
  bool is_idle_ = false;
  UnixTimeMs time_ms_ = 0;
  std::vector<Bytes> entries_;
};

}  // namespace furrow::exchange
