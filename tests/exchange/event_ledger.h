#pragma once

#include <map>

#include "exchange_api/config.h"
#include "exchange_api/events.h"

namespace furrow::exchange {

// Returns ceil(value * ppm / 10^6).
[[nodiscard]] Amount multiply_by_rate(std::int64_t value, std::int64_t ppm);

// The balances that follow from the events by bookkeeping alone, with none of the exchange's rules. Requires that no
// amount saturates. A copy is a fork.
class EventLedger {
 public:
  explicit EventLedger(const ExchangeConfig& config);

  void apply_event(const Event& event);

  [[nodiscard]] std::uint32_t get_account_count() const { return static_cast<std::uint32_t>(accounts_.size()); }
  [[nodiscard]] Amount get_equity(AccountId id) const;
  [[nodiscard]] Amount get_maintenance_margin(AccountId id) const;
  [[nodiscard]] SignedQuantity get_position(AccountId id, MarketId market) const;
  [[nodiscard]] std::int64_t get_mark(MarketId market) const { return markets_[market.value].mark; }
  [[nodiscard]] bool is_stale(MarketId market) const { return markets_[market.value].is_stale; }
  [[nodiscard]] Amount get_net_deposits() const { return net_deposits_; }
  [[nodiscard]] Amount get_total_equity() const;
  // The account's equity, plus what it withdrew or transferred away, minus what it received.
  [[nodiscard]] Amount get_profit(AccountId id) const;

 private:
  struct Position {
    SignedQuantity size = 0;
    std::int64_t funding_index = 0;
  };
  struct Account {
    Amount cash = 0;  // A fill moves its whole notional value.
    Amount net_inflow = 0;
    std::map<MarketId, Position> positions;
  };
  struct Market {
    std::int64_t mark = 0;
    std::int32_t maintenance_margin_ppm = 0;
    std::int64_t funding_index = 0;
    bool is_stale = true;
  };

  [[nodiscard]] Account& get_or_create_account(AccountId id);
  void add_inflow(AccountId id, Amount amount);
  void settle_party(const Fill& fill, const FillParty& party, Side side);

  Amount min_position_margin_;
  std::vector<Account> accounts_;
  std::vector<Market> markets_;
  Amount net_deposits_ = 0;
};

}  // namespace furrow::exchange
