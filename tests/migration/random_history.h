#pragma once

#include <random>

#include "execution_harness/harness.h"

// This file and its implementation also compile against releases 0.1.0 to 0.5.0, which define the expected
// results. See print_released_digest.
namespace furrow::migration {

// Seeded blocks with every action of their rules version, valid and invalid, among a few leveraged accounts. Some seeds
// have limits small enough to be reached, and some have extreme prices and quantities.
class RandomHistory {
 public:
  static constexpr std::size_t kBlockCount = 120;
  static constexpr std::uint8_t kKeyCount = 12;
  static constexpr std::uint16_t kMarketCount = 3;

  RandomHistory(std::uint64_t seed, std::uint32_t last_version)
      : random_{seed}, is_extreme_{seed % 4 == 3}, last_version_{last_version} {}

  // Keys from kKeyCount upward serve as trade keys.
  [[nodiscard]] static PublicKey make_key(std::uint64_t number) { return {{static_cast<std::uint8_t>(number), 1}}; }

  // Call it once, first. `ReleasedGenesis` is the genesis record of any format_version.
  template <typename ReleasedGenesis>
  [[nodiscard]] ReleasedGenesis draw_genesis(ReleasedGenesis genesis = {}) {
    genesis.max_request_lifetime_ms = kLifetimeMs;
    auto& config = genesis.exchange;
    config.bridge_key = make_key(kBridgeNumber);
    config.oracle_keys = {make_key(kBridgeNumber + 1), make_key(kBridgeNumber + 2), make_key(kBridgeNumber + 3)};
    config.max_oracle_age_ms = 1'500;
    config.funding_interval_ms = 1'000;
    config.initial_insurance_fund = draw_one_of({0, 50'000, 500'000'000});
    for (std::uint32_t& price : prices_) {
      price = draw_one_of({50U, 2'000U});
      config.markets.push_back({.symbol = std::to_string(config.markets.size()),
                                .initial_price = {price},
                                .maker_fee_ppm = draw_one_of({-300, 100}),
                                .max_funding_rate_ppm = 50'000});
    }
    const std::array<std::uint32_t, 11> small_limits{9, 25, 6, 10, 1, 15, 2, 2, 3, 3, 4};
    for_each_member(config.limits,
                    [&, small = small_limits.begin()](const char* /*name*/, std::uint32_t& limit) mutable {
                      if (draw_chance(20)) limit = *small;
                      ++small;
                    });
    version_ = genesis.format_version < 4 ? genesis.format_version : genesis.format_version + 1;
    // It scales the resource prices of version 2.
    if (last_version_ > 1) config.collateral_decimals = draw_one_of<std::uint8_t>({0, 1, 2, 3});
    if constexpr (requires { config.resource_prices; }) draw_version2_parameters(genesis);
    if constexpr (requires { config.max_stale_seconds; }) {
      config.allows_deposit_without_id = true;
      config.max_stale_seconds = draw_one_of({2U, 86'400U});
    }
    return genesis;
  }

  // Returns a child of the block that has the header `parent`, in the version that commit_blocks() used last.
  [[nodiscard]] FullBlock draw_block(const ExecutionHeader& parent);
  // Executes and commits kBlockCount blocks of each version from the genesis's to `last_version`, and a discarded
  // sibling of some.
  void commit_blocks(execution::Harness& validator);

 private:
  static constexpr std::uint32_t kLifetimeMs = 5'000;
  static constexpr std::uint64_t kBridgeNumber = 100;

  // Unlike the standard distributions, these are the same in every standard library.
  [[nodiscard]] std::uint64_t draw_below(std::uint64_t bound) { return random_() % bound; }
  [[nodiscard]] bool draw_chance(std::uint64_t percent) { return draw_below(100) < percent; }
  template <typename T>
  [[nodiscard]] T draw_one_of(std::initializer_list<T> values) {
    return std::data(values)[draw_below(values.size())];
  }

  void draw_version2_parameters(auto& genesis) {
    genesis.max_block_actions = draw_one_of({15U, 600'000U, 600'000U});
    genesis.exchange.is_initial_price_tradable = draw_chance(50);
    genesis.exchange.resource_prices.collateral_per_action_rate_micros *= draw_one_of({0, 1, 1, 10});
    for (auto& market : genesis.exchange.markets) {
      market.price_band_ppm = draw_one_of({10'000, 100'000});
      market.impact_notional_micros = draw_one_of({1'000'000, 1'000'000'000});
    }
  }

  [[nodiscard]] exchange::Amount draw_amount();
  [[nodiscard]] UnixTimeMs draw_time();
  [[nodiscard]] exchange::PlaceOrder draw_order();
  [[nodiscard]] exchange::Action draw_action();
  [[nodiscard]] exchange::RequestBody draw_trader_request();
  // Rewrites some of `body` with the actions that version 5 added.
  void add_version5_actions(exchange::RequestBody& body);
  [[nodiscard]] exchange::RequestBody draw_oracle_request(std::uint64_t key_number);
  [[nodiscard]] Bytes draw_entry(exchange::RequestBody body);

  std::mt19937_64 random_;
  bool is_extreme_;
  std::uint32_t last_version_;
  std::uint32_t version_ = 0;
  std::array<std::uint32_t, kMarketCount> prices_{};
  UnixTimeMs time_ms_ = 1'800'000'000'000;
  exchange::OrderId last_order_id_;
  std::vector<Bytes> entries_;
};

// Returns a digest of every header of the histories of the seeds below `seed_count`. make_chain(history) returns the
// chain of history.draw_genesis().
[[nodiscard]] Hash digest_histories(std::uint64_t seed_count, std::uint32_t last_version,
                                    Chain (*make_chain)(RandomHistory&));

}  // namespace furrow::migration
