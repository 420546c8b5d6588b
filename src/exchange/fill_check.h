#pragma once

// The margin rule that each party of a fill has to meet.

#include "exchange/portfolios.h"

namespace furrow::exchange {

// A fill as one party sees it.
struct FillTerms {
  Side side{};
  Quantity quantity;
  Int128 loss = 0;             // The decrease of its equity: the fee plus the loss against the mark price.
  Amount reserved_margin = 0;  // Equity that only a reducing fill may use.
};

// An account's equity and margins, and its position in the fill's market.
struct PartyRisk {
  AccountRisk risk;
  SignedQuantity size = 0;

  [[nodiscard]] PartyRisk compute_risk_after(const FillTerms& terms, const LotValues& values) const {
    const SignedQuantity new_size = size + (get_sign(terms.side) * static_cast<SignedQuantity>(terms.quantity.value));
    return {{risk.equity - terms.loss,
             risk.initial_margin + values.compute_initial_margin(new_size) - values.compute_initial_margin(size),
             risk.maintenance_margin + values.compute_maintenance_margin(new_size) -
                 values.compute_maintenance_margin(size)},
            new_size};
  }

  // Returns why the party cannot make this fill, or nothing if it can.
  [[nodiscard]] std::optional<CancelReason> check_fill(const FillTerms& terms, const LotValues& values) const {
    const bool is_reducing = terms.quantity <= compute_reducible_quantity(size, terms.side);
    if (values.is_stale && !is_reducing) return CancelReason::market_stale;
    if (risk.equity < 0) return CancelReason::insufficient_margin;
    const AccountRisk new_risk = compute_risk_after(terms, values).risk;
    if (new_risk.equity >= new_risk.initial_margin + (is_reducing ? 0 : terms.reserved_margin)) return std::nullopt;
    // The closed lots may lose their share of the equity, which leaves the leverage of the others as it was.
    const Int128 released_margin = Int128{terms.quantity.value} * values.maintenance_margin;
    if (is_reducing && terms.loss <= compute_share(risk.equity, released_margin, risk.maintenance_margin))
      return std::nullopt;
    return CancelReason::insufficient_margin;
  }
};

}  // namespace furrow::exchange
