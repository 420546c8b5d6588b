#pragma once

// The margin rule that each party of a fill has to meet.

#include "v4/portfolios.h"

namespace furrow::frozen::exchange {

// A fill as one party sees it.
struct FillTerms {
  Side side{};
  Quantity quantity;
  Int128 loss = 0;             // The decrease of its equity: the fee plus the loss against the mark price.
  Amount reserved_margin = 0;  // Equity that only a reducing fill may use.
  Int128 cancel_capital = 0;   // A loss must leave two thirds of it, or trades could reuse it to fill a table.

  [[nodiscard]] SignedQuantity get_size_change() const {
    return get_sign(side) * static_cast<SignedQuantity>(quantity.value);
  }
  // An account with this much equity above its initial margin passes the fill check, whatever its position is.
  [[nodiscard]] Int128 compute_max_cost(const LotValues& values) const {
    return std::max<Int128>(loss, 0) + reserved_margin + cancel_capital +
           values.compute_initial_margin(get_size_change());
  }
};

// An account's equity and margins, and its position in the fill's market.
struct PartyRisk {
  AccountRisk risk;
  SignedQuantity size = 0;

  [[nodiscard]] PartyRisk compute_risk_after(const FillTerms& terms, const LotValues& values) const {
    PartyRisk party{risk, size + terms.get_size_change()};
    party.risk.equity -= terms.loss;
    party.risk.add_margins(size, values, -1);
    party.risk.add_margins(party.size, values, 1);
    return party;
  }

  [[nodiscard]] bool can_fill(const FillTerms& terms, const LotValues& values) const {
    const AccountRisk new_risk = compute_risk_after(terms, values).risk;
    if (terms.loss > 0 && terms.cancel_capital > 0 && 3 * new_risk.equity < 2 * terms.cancel_capital) return false;
    const Int128 surplus = new_risk.equity - new_risk.initial_margin;
    if (terms.quantity > compute_reducible_quantity(size, terms.side)) return surplus >= terms.reserved_margin;
    if (surplus >= 0) return true;
    if (new_risk.equity < new_risk.maintenance_margin) return false;
    // The closed lots may lose their share of the equity that the lag leaves, which keeps the others' leverage.
    const Int128 equity = risk.equity - risk.lag;
    if (equity < 0)
      return terms.loss <= equity + compute_share(-equity, new_risk.maintenance_margin, risk.maintenance_margin);
    return terms.loss <=
           compute_share(equity, risk.maintenance_margin - new_risk.maintenance_margin, risk.maintenance_margin);
  }
};

}  // namespace furrow::frozen::exchange
