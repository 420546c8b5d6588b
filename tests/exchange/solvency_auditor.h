#pragma once

#include <string>

#include "chain.h"
#include "event_ledger.h"

namespace furrow::exchange {

// Checks these properties of docs/exchange-rules.md after each event of a chain. A copy is a fork.
//
// - solvency: no equity is negative, the assets cover all equity, and with the default budget each block ends with
//   every account at its maintenance margin.
// - riskless profit: all accounts together gain only what the fund pays.
// - isolation: balances change only as the events say, and no incoming order passes the price band. No action causes a
//   liquidation or increases the deficit at the oracle prices, nor a trade that at the first oracle's prices. Only an
//   account below its maintenance margin is liquidated, within the tolerance of the oracle price. Deleveraging causes
//   no liquidation, and withholds a gain only if the counterparty cannot pay it, and never from a solvent hedge.
class SolvencyAuditor {
 public:
  explicit SolvencyAuditor(const ExchangeConfig& config);

  // The first of the block's system requests has the true prices, and the medians of the three become the oracle
  // prices.
  void audit_block(const TestBlock& block, const std::vector<Event>& events);
  // `reader` has the state after the block that was audited last.
  void audit_state(const ExchangeReader& reader);

  [[nodiscard]] const EventLedger& get_ledger() const { return ledger_; }
  [[nodiscard]] Price get_oracle_price(MarketId market) const {
    return {static_cast<std::uint32_t>(oracle_prices_[market.value])};
  }
  [[nodiscard]] Amount get_oracle_profit(AccountId id) const {
    return ledger_.get_profit(id) + get_pending_gain(id, oracle_prices_);
  }
  // Returns whether a mark price lags or an account awaits its liquidation.
  [[nodiscard]] bool has_backlog() const;
  // Each starts with the name of a property.
  [[nodiscard]] const std::vector<std::string>& list_violations() const { return violations_; }

 private:
  [[nodiscard]] Amount get_surplus(AccountId id) const {
    return ledger_.get_equity(id) - ledger_.get_maintenance_margin(id);
  }
  [[nodiscard]] bool has_shortfall(AccountId id) const { return get_surplus(id) < 0; }
  [[nodiscard]] Amount get_pending_gain(AccountId id, const std::vector<std::int64_t>& prices) const;
  [[nodiscard]] Amount get_deficit(AccountId id, const std::vector<std::int64_t>& prices) const {
    return std::max<Amount>(0, -ledger_.get_equity(id) - get_pending_gain(id, prices));
  }
  void audit_order_price(MarketId market, Side side, Price price);
  // At the oracle prices, with one unit for each lot to cover the rounding of mark prices.
  [[nodiscard]] bool are_all_accounts_solvent() const;
  void audit_equities();
  void audit_counterparty(const Fill& fill, Amount old_surplus);
  // These apply their event to the ledger.
  void audit_event(const Event& event);
  void audit_action(const Event& event, const std::vector<std::int64_t>& prices);
  void audit_forced_fill(const Fill& fill);

  template <typename... Arguments>
  void check_property(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!holds) violations_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const ExchangeConfig* config_;
  EventLedger ledger_;
  std::vector<std::int64_t> oracle_prices_;
  std::vector<std::int64_t> true_prices_;
  std::optional<AccountId> liquidated_account_;  // From its first fill until its AccountLiquidated.
  std::vector<std::string> violations_;
};

}  // namespace furrow::exchange
