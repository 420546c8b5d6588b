#pragma once

#include <set>
#include <string>

#include "event_ledger.h"
#include "exchange_api/queries.h"

namespace furrow::exchange {

// Checks the properties of docs/exchange.md on the events of a chain. A copy is a fork.
//
// - solvency: a withdrawal is paid only if the money that remains covers every account's positive equity.
//   For an idle account, it has to cover that of all idle accounts.
// - riskless profit: all accounts together gain only from a change of a mark price, and across an oracle outage only
//   on positions that they held before it. What deleveraging takes from a counterparty counts as a gain. The fund
//   may add the documented slippage for a bankrupt account.
// - isolation: balances change only as the events say, no incoming order passes the price band, only an account below
// its
//   maintenance margin is liquidated, and deleveraging takes no more than a deficit and leaves its counterparty
//   solvent.
class SolvencyAuditor {
 public:
  explicit SolvencyAuditor(const ExchangeConfig& config);

  void audit_block(const std::vector<Event>& events);
  // `reader` has the state after the block that was audited last.
  void audit_state(const ExchangeReader& reader);

  [[nodiscard]] const EventLedger& get_ledger() const { return ledger_; }
  // Each starts with the name of a property.
  [[nodiscard]] const std::vector<std::string>& list_violations() const { return violations_; }

 private:
  [[nodiscard]] Amount get_total_gain() const;
  [[nodiscard]] Amount get_assets() const { return ledger_.get_net_deposits() + config_->initial_insurance_fund; }
  [[nodiscard]] bool is_idle(AccountId id) const {
    return !involved_accounts_.contains(id) && ledger_.get_maintenance_margin(id) == 0;
  }
  void audit_order_price(MarketId market, Side side, Price price);
  // These apply their event to the ledger.
  void audit_fill(const Fill& fill);
  void audit_withdrawal(const Withdrawn& withdrawal);
  void audit_mark_price(const MarkPriceUpdated& update);
  void audit_funding(const FundingApplied& funding);
  // The ledger already includes `fill`.
  void audit_deleveraging(const Fill& fill, Amount previous_maker_equity);

  template <typename... Arguments>
  void check_property(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!holds) violations_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const ExchangeConfig* config_;
  EventLedger ledger_;
  // Since the last block that ended solvent, each had a fill or a transfer from an account that was not idle.
  std::set<AccountId> involved_accounts_;
  std::vector<SignedQuantity> open_interests_before_outage_;
  std::vector<std::pair<Price, Price>> mark_ranges_;
  std::optional<Amount> liquidated_equity_;  // At the start of the liquidation in progress.
  Amount chargeable_deficit_ = 0;
  Amount deleveraging_loss_ = 0;
  bool has_recent_price_loss_ = false;  // A mark price changed in this block, or the previous one charged a deficit.
  Amount max_total_gain_ = 0;           // At the end of the current block.
  std::vector<std::string> violations_;
};

}  // namespace furrow::exchange
