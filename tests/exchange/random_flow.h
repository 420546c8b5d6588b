#pragma once

#include "chain.h"
#include "seeded_random.h"

namespace furrow::exchange {

// Seeded blocks with every kind of action, valid and invalid, among a few leveraged accounts. The seed also chooses the
// parameters, often with limits small enough to be reached.
class RandomFlow : public SeededRandom {
 public:
  // With `has_extreme_values`, prices, quantities and deposits span their whole ranges.
  // `has_trigger_orders` adds those, bracket orders and withdrawals with a destination.
  // `has_subaccounts` adds those and leverage limits.
  RandomFlow(std::uint64_t seed, bool has_extreme_values, bool has_trigger_orders = false,
             bool has_subaccounts = false);

  [[nodiscard]] const ExchangeConfig& get_config() const { return config_; }
  [[nodiscard]] bool has_extreme_values() const { return has_extreme_values_; }
  // Heights and times increase from call to call, so a block can follow any earlier one.
  [[nodiscard]] TestBlock generate_block(OrderId last_order_id);

 protected:
  // A flow with trigger orders signs many requests of every account with it.
  [[nodiscard]] PublicKey get_common_trade_key() const { return make_key(key_count_); }
  void advance_time(UnixTimeMs duration_ms) { time_ms_ += duration_ms; }

 private:
  void draw_config();
  [[nodiscard]] PublicKey draw_owner_key() { return make_key(draw_integer(0, key_count_ - 1)); }
  [[nodiscard]] PublicKey draw_trade_key() { return make_key(key_count_ + draw_integer(0, key_count_)); }
  [[nodiscard]] MarketId draw_market();
  [[nodiscard]] Price draw_price(MarketId market, std::int64_t offset_ppm);
  [[nodiscard]] Quantity draw_quantity();
  [[nodiscard]] Amount draw_amount();
  [[nodiscard]] UnixTimeMs draw_deadline();
  [[nodiscard]] ClientOrderId draw_client_order_id();
  [[nodiscard]] PlaceOrder draw_order();
  [[nodiscard]] Action draw_action(OrderId last_order_id);
  [[nodiscard]] ExitOrder draw_exit(MarketId market, Side side, TriggerKind kind);
  [[nodiscard]] Action draw_trigger_action();
  [[nodiscard]] Action draw_deposit();
  [[nodiscard]] RequestBody draw_request(OrderId last_order_id);
  void add_subaccounts(RequestBody& request);
  [[nodiscard]] RequestBody draw_oracle_request(const PublicKey& oracle_key);
  void move_prices();

  bool has_extreme_values_;
  bool has_trigger_orders_;
  bool has_subaccounts_;
  std::uint64_t key_count_ = 0;
  std::uint64_t client_order_id_count_ = 0;
  std::int64_t volatility_permille_ = 0;
  std::uint64_t deposit_count_ = 0;
  std::uint64_t request_count_ = 0;
  ExchangeConfig config_;
  std::vector<std::int64_t> prices_;
  Height height_;
  UnixTimeMs time_ms_ = 1'800'000'000'000;
};

}  // namespace furrow::exchange
