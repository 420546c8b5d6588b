#pragma once

#include <random>

#include "execution_harness/harness.h"

// This file and its implementation also compile against the release of rules version 1, which defines the expected
// results. See print_version1_digest.
namespace furrow::migration {

// Seeded blocks with every action of version 1, valid and invalid, among a few leveraged accounts. Some seeds have
// limits small enough to be reached, and some have extreme prices and quantities.
class RandomHistory {
 public:
  static constexpr std::size_t kBlockCount = 120;
  static constexpr std::uint8_t kKeyCount = 12;
  static constexpr std::uint16_t kMarketCount = 3;

  explicit RandomHistory(std::uint64_t seed) : random_{seed}, is_extreme_{seed % 4 == 3} {}

  // Keys from kKeyCount upward serve as trade keys.
  [[nodiscard]] static PublicKey make_key(std::uint64_t number) { return {{static_cast<std::uint8_t>(number), 1}}; }

  // Call it once, first. `Version1Genesis` has the members of a genesis of format_version 1.
  template <typename Version1Genesis>
  [[nodiscard]] Version1Genesis draw_genesis() {
    Version1Genesis genesis{.max_request_lifetime_ms = kLifetimeMs};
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
    const std::array<std::uint32_t, 10> small_limits{9, 25, 6, 10, 1, 15, 2, 2, 3, 3};
    for_each_member(config.limits,
                    [&, small = small_limits.begin()](const char* /*name*/, std::uint32_t& limit) mutable {
                      if (draw_chance(20)) limit = *small;
                      ++small;
                    });
    return genesis;
  }

  // Returns a version 1 child of the block that has the header `parent`.
  [[nodiscard]] FullBlock draw_block(const ExecutionHeader& parent);
  // Executes and commits kBlockCount blocks, and a discarded sibling of some.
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

  [[nodiscard]] exchange::Amount draw_amount();
  [[nodiscard]] UnixTimeMs draw_time();
  [[nodiscard]] exchange::PlaceOrder draw_order();
  [[nodiscard]] exchange::Action draw_action();
  [[nodiscard]] exchange::RequestBody draw_trader_request();
  [[nodiscard]] exchange::RequestBody draw_oracle_request(std::uint64_t key_number);
  [[nodiscard]] Bytes draw_entry(exchange::RequestBody body);

  std::mt19937_64 random_;
  bool is_extreme_;
  std::array<std::uint32_t, kMarketCount> prices_{};
  UnixTimeMs time_ms_ = 1'800'000'000'000;
  exchange::OrderId last_order_id_;
  std::vector<Bytes> entries_;
};

// Returns a digest of every header of the histories of the seeds below `seed_count`. make_chain(history) returns the
// chain of history.draw_genesis().
[[nodiscard]] Hash digest_histories(std::uint64_t seed_count, Chain (*make_chain)(RandomHistory&));

}  // namespace furrow::migration
