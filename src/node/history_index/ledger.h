#pragma once

#include "exchange_api/events.h"

namespace furrow::history_index {

BOOST_DEFINE_FIXED_ENUM_CLASS(LedgerKind, std::uint8_t, deposit, withdrawal, transfer, realized_profit, trading_fee,
                              funding, liquidation_fee, insurance_payment, entry_fee, insurance_contribution)

// Calls visit(const AccountStamp&, LedgerKind, Amount) for each non-zero change that `event` makes to a collateral.
template <typename Visitor>
void for_each_collateral_change(const exchange::Event& event, Visitor&& visit) {
  using enum LedgerKind;
  const auto add_credit = [&](const exchange::AccountStamp& account, LedgerKind kind, exchange::Amount amount) {
    if (amount != 0) visit(account, kind, amount);
  };
  const auto add_debit = [&](const exchange::AccountStamp& account, LedgerKind kind, exchange::Amount amount) {
    add_credit(account, kind, -std::max(amount, -INT64_MAX));
  };
  const auto add_party = [&](const exchange::FillParty& party, LedgerKind fee_kind) {
    add_debit(party.account, funding, party.funding_payment);
    add_credit(party.account, realized_profit, party.realized_profit);
    add_debit(party.account, fee_kind, party.fee);
  };
  std::visit(
      Overloaded{
          [&](const exchange::Fill& fill) {
            add_party(fill.maker, trading_fee);
            add_party(fill.taker, fill.kind == exchange::FillKind::trade ? trading_fee : liquidation_fee);
          },
          [&](const exchange::Deposited& paid) { add_credit(paid.account, deposit, paid.amount); },
          [&](const exchange::Withdrawn& paid) { add_debit(paid.account, withdrawal, paid.amount); },
          [&](const exchange::Transferred& paid) {
            add_debit(paid.account, transfer, paid.amount);
            add_credit(paid.recipient, transfer, paid.amount);
          },
          [&](const exchange::AccountLiquidated& liquidated) {
            // Before rules version 5, a negative payment was the liquidation fee.
            const exchange::Amount amount = liquidated.insurance_payment;
            add_credit(liquidated.account, amount < 0 ? liquidation_fee : insurance_payment, amount);
          },
          [&](const exchange::EntryFeePaid& paid) { add_debit(paid.account, entry_fee, paid.amount); },
          [&](const exchange::InsuranceFunded& paid) { add_debit(paid.account, insurance_contribution, paid.amount); },
          // These two repeat the amount of a Withdrawn or Deposited.
          [](const exchange::WithdrawalRecorded& /*record*/) {}, [](const exchange::DepositRecorded& /*record*/) {},
          []<typename Other>(const Other& /*other*/) {
            static_assert(!requires { &Other::amount; }, "an event with an amount needs a ledger entry");
          }},
      event);
}

}  // namespace furrow::history_index
