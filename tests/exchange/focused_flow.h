#pragma once

#include "chain.h"
#include "seeded_random.h"

namespace furrow::exchange {

enum class FlowFocus : std::uint8_t {
  sessions,      // Reordered requests of several keys, a full session table and overdrafts.
  work_limits,   // Exhausted pools, reduce-only makers and marked orders.
  hedges,        // Accounts that await a gain between the steps of a gap.
  disputes,      // Oracle reports around each threshold, cooldowns and move credits.
  bulk_cancels,  // Overlapping watermarks, and new orders at each limit while cancelled ones await removal.
  closes,        // Orders near the size of a position without free margin, and trade keys at their loss budget.
};

// Seeded blocks for one group of rules whose preconditions RandomFlow rarely meets. It has the same interface.
class FocusedFlow : public SeededRandom {
 public:
  FocusedFlow(std::uint64_t seed, FlowFocus focus);

  [[nodiscard]] const ExchangeConfig& get_config() const { return config_; }
  [[nodiscard]] static bool has_extreme_values() { return false; }
  [[nodiscard]] TestBlock generate_block(OrderId last_order_id);

 private:
  [[nodiscard]] PublicKey draw_owner_key() { return make_key(draw_integer(0, account_count_ - 1)); }
  [[nodiscard]] MarketId draw_market() { return {draw_element<std::uint16_t>({0, 0, 0, 1})}; }
  // A positive `offset_permille` is on the aggressive side of the market's price.
  [[nodiscard]] PlaceOrder make_order(MarketId market, Side side, int offset_permille, std::uint64_t lots);
  [[nodiscard]] Action draw_session_action();
  void add_deposit(const PublicKey& key, Amount dollars);
  void add_report(const PublicKey& oracle_key, int offset_permille);
  void add_session_request();
  void add_bulk_cancel_request();
  void add_work_request();
  void add_closing_request();
  void add_hedge();
  void move_prices_by_gap();

  FlowFocus focus_;
  std::uint64_t account_count_;
  ExchangeConfig config_ = make_default_config(2, kBridgeKey, kOracleKeys);
  std::array<std::int64_t, 2> prices_{100'000, 100'000};
  std::int64_t price_scale_ = 2'000;  // The ticks in one unit of a gap.
  std::uint64_t order_count_ = 0;
  TestBlock block_{{0}, 1'800'000'000'000};
};

}  // namespace furrow::exchange
