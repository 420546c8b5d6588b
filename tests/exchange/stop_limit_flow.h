#pragma once

#include "chain.h"
#include "seeded_random.h"

namespace furrow::exchange {

// Two traders and their trade keys change long positions and protect them with stop-limits, in a thin book. Their loss
// limits change, and a third account quotes and takes.
class StopLimitFlow : public SeededRandom {
 public:
  explicit StopLimitFlow(std::uint64_t seed) : SeededRandom{seed} { config_.is_initial_price_tradable = true; }

  [[nodiscard]] const ExchangeConfig& get_config() const { return config_; }
  [[nodiscard]] static bool has_extreme_values() { return false; }

  [[nodiscard]] TestBlock generate_block(OrderId /*last_order_id*/) {
    height_ = height_ + 1;
    TestBlock block{height_, 1'800'000'000'000 + (250 * height_.value)};
    block.detach_pool_count = draw_element({0U, 20U, 20U, 20U});
    price_ = draw_price(-3, 3).value;
    for (const PublicKey& key : kOracleKeys)
      block.system_requests.push_back(
          {.signer = key, .actions = {UpdateOraclePrices{block.time_ms, {{{0}, {price_}}}}}});
    // The first blocks can be discarded.
    for (std::uint64_t account = 0; account <= kMaker && height_.value < 10; ++account) {
      block.system_requests.push_back(
          {.signer = kBridgeKey, .actions = {DepositOnce{make_key(account), 100'000 * kDollar, account + 1}}});
      block.requests.push_back({.signer = make_key(account), .actions = {AddTradeKey{make_key(kTradeKey)}}});
    }
    for (int count = 0; count < 3; ++count) add_requests(block);
    return block;
  }

 private:
  static constexpr std::uint64_t kMaker = 2;
  static constexpr std::uint64_t kTradeKey = 100;

  [[nodiscard]] Price draw_price(int min_permille, int max_permille) {
    return {static_cast<std::uint32_t>(price_ * draw_integer(1'000 + min_permille, 1'000 + max_permille) / 1'000)};
  }
  [[nodiscard]] Quantity draw_quantity() { return {draw_integer(1, 2'000)}; }

  void add_requests(TestBlock& block) {
    using enum TimeInForce;
    const PublicKey owner = make_key(draw_integer(0, 1));
    const auto add_trader_action = [&](const Action& action) {
      block.requests.push_back(
          {.signer = draw_flag(0.6) ? owner : make_key(kTradeKey), .owner = owner, .actions = {action}});
    };
    const auto add_maker_action = [&](const Action& action) {
      block.requests.push_back({.signer = make_key(kMaker), .actions = {action}});
    };
    const ClientOrderId id{draw_integer(1, 3)};
    const std::uint64_t choice = draw_integer(0, 12);
    if (choice < 3) {
      const Quantity quantity = draw_quantity();
      add_maker_action(PlaceOrder{{0}, Side::sell, {price_}, quantity, {0}});
      if (choice == 0) {
        const ExitOrder stop{TriggerKind::stop_loss, draw_price(-4, -1), id, draw_price(-20, -1)};
        add_trader_action(PlaceBracketOrder{{0}, Side::buy, immediate_or_cancel, {price_}, quantity, {0}, 0, {stop}});
      } else {
        add_trader_action(PlaceOrder{{0}, Side::buy, {price_}, quantity, {0}, immediate_or_cancel});
      }
      add_maker_action(CancelOrder{{0}});
    } else if (choice < 6) {
      const bool is_stop = draw_flag(0.8);
      add_trader_action(PlaceTriggerOrder{{0},
                                          Side::sell,
                                          is_stop ? TriggerKind::stop_loss : TriggerKind::take_profit,
                                          is_stop ? draw_price(-3, -1) : draw_price(1, 3),
                                          id,
                                          draw_flag(0.5) ? std::optional{draw_quantity()} : std::nullopt,
                                          draw_price(-20, 2)});
    } else if (choice < 9) {
      add_maker_action(PlaceOrder{{0},
                                  Side::buy,
                                  draw_price(-20, 2),
                                  draw_quantity(),
                                  id,
                                  draw_element({good_till_cancel, immediate_or_cancel, fill_or_kill, post_only}),
                                  false,
                                  block.time_ms + 500});
    } else if (choice == 9) {
      block.requests.push_back(
          {.signer = owner, .actions = {SetTradeKeyLossLimit{draw_element({0U, 10U, 100'000U, 100'000U})}}});
    } else if (choice == 10) {
      add_trader_action(ReplaceOrder{id, draw_price(-20, 2), draw_quantity()});
    } else if (choice == 11) {
      const Price price = draw_price(-25, -21);
      add_maker_action(PlaceOrder{{0}, Side::buy, price, draw_quantity(), {0}});
      add_trader_action(PlaceOrder{{0}, Side::sell, price, draw_quantity(), {0}, immediate_or_cancel, true});
      add_maker_action(CancelOrder{{0}});
    } else {
      add_trader_action(CancelTriggerOrder{id});
    }
  }

  ExchangeConfig config_ = make_default_config(1, kBridgeKey, kOracleKeys);
  Height height_;
  std::uint32_t price_ = 100'000;
};

}  // namespace furrow::exchange
