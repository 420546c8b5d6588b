#pragma once

#include "chain.h"
#include "event_ledger.h"
#include "seeded_random.h"

namespace furrow::exchange {

enum class OracleFault : std::uint8_t {
  none,
  retraction,     // The last oracle confirms the first report for one block.
  earlier_spike,  // The first oracle has reported a false gap for one block.
  fast_clocks,    // Of the slower oracles.
};

// What the colluding accounts cannot control.
struct MarketConditions {
  bool has_price_drift = false;
  bool has_price_gaps = false;
  bool has_oracle_outages = false;  // The price moves while a market is stale.
  bool has_outside_trades = false;  // Other accounts quote, and the group holds a trade key of one of them.
  // All markets gap once, soon after the group's first trade. The other positions are older, and there is no funding.
  bool has_foreseen_gap = false;
  // All markets gap once, and one oracle reports that several blocks early. The group acts from that report on. The
  // other positions are older and leveraged, and there is no funding.
  bool has_staggered_gap = false;
  OracleFault oracle_fault = OracleFault::none;  // In a staggered gap.
  bool has_hedges = false;          // Market 1 has the price of market 0, and the group trades one against the other.
  bool has_trigger_orders = false;  // Of the group, and stop-losses of the other accounts.
  // The first member is the parent of the others. The account whose trade key the group holds has a subaccount too.
  bool has_subaccounts = false;
  bool has_leverage_limits = false;  // The group sets and removes them between its trades.
  bool has_replaces = false;         // The group, or its stolen trade key, enlarges small entries that have exits.
  bool has_cheap_market = false;     // A tick is 0.5% of the last market's initial price.

  [[nodiscard]] bool has_constant_prices() const {
    return !has_price_drift && !has_price_gaps && !has_oracle_outages && !has_single_gap();
  }
  [[nodiscard]] bool has_single_gap() const { return has_foreseen_gap || has_staggered_gap; }
};

// Seeded blocks in which a group of accounts cooperates, beside other accounts that hold positions.
//
// The group knows no margin rule. It sends each order, withdrawal and transfer as a series of halving sizes, of which
// the exchange accepts about the largest total that its rules allow.
class CollusionFlow : public SeededRandom {
 public:
  // The group has the account ids below kMemberCount.
  static constexpr std::uint32_t kMemberCount = 3;
  static constexpr std::uint32_t kAccountCount = kMemberCount + 4;

  CollusionFlow(std::uint64_t seed, const MarketConditions& conditions);

  [[nodiscard]] const ExchangeConfig& get_config() const { return config_; }
  [[nodiscard]] RequestBody make_request(std::uint32_t account, std::vector<Action> actions) const;
  // Funds all accounts and opens the positions of those outside the group.
  [[nodiscard]] std::vector<TestBlock> generate_initial_blocks();
  // Advances the time and the prices. Returns a block with the requests of the oracles and the other accounts.
  [[nodiscard]] TestBlock generate_block(const EventLedger& ledger);
  // Appends a random plan of the group.
  void add_group_requests(const EventLedger& ledger, TestBlock& block);
  // Returns a successor of the last generated block in which every account withdraws all that it can.
  [[nodiscard]] TestBlock generate_withdrawal_block();
  // Returns a block 10 s later in which all oracles work and no price moves.
  [[nodiscard]] TestBlock generate_quiet_block();
  // Returns a quiet block in which each account closes its position in `market` at the mark price, against a new maker.
  [[nodiscard]] TestBlock generate_closing_block(const EventLedger& ledger, MarketId market);

 private:
  void draw_config();
  [[nodiscard]] bool is_gap_unconfirmed() const;
  [[nodiscard]] std::uint32_t draw_member() { return draw_integer(0, kMemberCount - 1); }
  [[nodiscard]] std::uint32_t draw_outsider() { return draw_integer(kMemberCount, kAccountCount - 1); }
  [[nodiscard]] Price draw_report(const PublicKey& key, MarketId id);
  [[nodiscard]] MarketId draw_market();
  [[nodiscard]] RequestBody draw_deposit(std::uint32_t account);
  [[nodiscard]] std::optional<std::uint32_t> find_parent(std::uint32_t account) const;
  [[nodiscard]] PublicKey get_owner_key(std::uint32_t account) const;
  void add_theft_attempt(TestBlock& block);
  // Returns copies of `order` whose quantities halve from order.quantity.
  [[nodiscard]] std::vector<Action> make_order_series(PlaceOrder order);
  void add_trade(std::uint32_t maker, std::uint32_t taker, PlaceOrder order, TestBlock& block);
  void add_hedge(const EventLedger& ledger, std::uint32_t maker, std::uint32_t taker, TestBlock& block);
  void add_group_step(const EventLedger& ledger, TestBlock& block);
  void add_group_triggers(const EventLedger& ledger, std::uint32_t member, std::uint32_t partner, TestBlock& block);
  void add_replaced_entry(const EventLedger& ledger, std::uint32_t member, std::uint32_t partner, TestBlock& block);
  void add_outside_stop_loss(const EventLedger& ledger, TestBlock& block);
  void add_outside_quotes(TestBlock& block);
  void move_prices(const EventLedger& ledger);
  [[nodiscard]] TestBlock start_block() { return start_block(draw_element({10U, 250U, 500U, 1'000U, 1'000U, 1'000U})); }
  [[nodiscard]] TestBlock start_block(UnixTimeMs elapsed_ms);

  struct Market {
    std::int64_t price = 0;
    std::int64_t drift_ppm = 0;  // Per block.
    bool has_outage = false;
    std::int64_t delayed_price = 0;  // What the slower oracles report.
  };

  MarketConditions conditions_;
  ExchangeConfig config_;
  std::vector<Market> markets_;
  Height height_;
  UnixTimeMs time_ms_ = 1'800'000'000'000;
  std::uint64_t last_id_ = 0;  // Of orders and deposits.
};

}  // namespace furrow::exchange
