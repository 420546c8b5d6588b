#include "exchange/liquidation.h"

#include "common/assert.h"
#include "exchange/cancel_actions.h"
#include "exchange/deleveraging.h"
#include "exchange/matching.h"

namespace furrow::exchange {
namespace {

// Deleveraging leaves a part of a position only if that part needs this multiple of min_position_margin. Each further
// price move can liquidate it again, so its capital has to bound that work.
constexpr Int128 kMinRemainingMarginMultiple = 100;

// Placing a resting order took allowance, so its event costs less budget. Otherwise a few thousand small orders at the
// best price would delay all other liquidations.
constexpr std::int64_t kBookEventsPerBudgetUnit = 16;

// The liquidation of one account.
class Liquidation {
 public:
  Liquidation(BlockContext& block, Deleverager& deleverager, AccountId id)
      : block_{block}, state_{block.state}, deleverager_{deleverager}, account_{state_.accounts.mutate_account(id)} {}

  void liquidate_account() {
    const AccountRisk risk = compute_risk();
    if (risk.equity >= risk.maintenance_margin) return;
    cancel_all_orders(block_, account_, CancelReason::liquidation);
    const std::size_t first_step_index = block_.events.size();
    list_closings();
    Int128 insurance_payment = 0;
    if (risk.equity >= 0) {
      restore_margin();
    } else {
      // The account keeps a surplus from fills better than the mark price, but nothing that counterparties paid.
      const Int128 counterparty_payment = close_all_positions(-risk.equity);
      insurance_payment = -std::min(account_->collateral, counterparty_payment);
      account_->collateral += insurance_payment;
      block_.globals.insurance_fund_change -= insurance_payment;
    }
    block_.events.emplace_back(AccountLiquidated{account_.allocate_stamp(), saturate_amount(risk.equity),
                                                 saturate_amount(risk.maintenance_margin),
                                                 saturate_amount(insurance_payment)});
    block_.globals.liquidation_budget -=
        static_cast<std::int64_t>(block_.events.size() - first_step_index) - book_event_count_;
  }

 private:
  // One position, with its values at the start of the liquidation.
  struct Closing {
    Taker taker;
    LotValues values;
    Int128 maintenance_margin;
    Int128 recent_loss;  // Since the reference price.
  };

  [[nodiscard]] AccountRisk compute_risk() const { return state_.portfolios.compute_risk(*account_.record); }

  void list_closings() {
    state_.positions.visit_positions(kNewestLayer, account_.id, [&](const Position& position) {
      const Taker taker{.account = account_,
                        .market = position.get_market(),
                        .side = get_opposite_side(position.get_side()),
                        .remaining_quantity = Quantity{get_magnitude(position.size)},
                        .kind = FillKind::liquidation};
      const LotValues values = state_.markets.get_lot_values(kNewestLayer, taker.market);
      const Int128 lots = taker.remaining_quantity.value;
      closings_.push_back({taker, values, lots * values.maintenance_margin,
                           lots * state_.markets.get_recent_gain(taker.market, taker.side)});
    });
    std::ranges::stable_sort(closings_, std::greater{}, &Closing::maintenance_margin);
  }

  [[nodiscard]] std::int32_t get_liquidation_fee_ppm(const Closing& closing) const {
    return state_.config.markets[closing.taker.market.value].liquidation_fee_ppm;
  }

  void close_on_book(Closing& closing, Int128 slippage, std::int32_t fee_ppm) {
    std::int64_t& budget = block_.globals.liquidation_budget;
    Taker& taker = closing.taker;
    taker.limit_price = clamp_price(closing.values.mark_price + (get_sign(taker.side) * slippage));
    taker.fee_ppm = fee_ppm;
    // Small orders can end a match before it reaches the liquidity behind them.
    while (taker.remaining_quantity.value != 0 &&
           is_crossing(state_.orders.get_books(), taker.market, taker.side, taker.limit_price)) {
      const std::size_t first_event_index = block_.events.size();
      match_taker(block_, taker);
      review_parties(block_, taker, first_event_index);
      const auto event_count = static_cast<std::int64_t>(block_.events.size() - first_event_index);
      book_event_count_ += event_count;
      budget -= divide_rounding_up(event_count, kBookEventsPerBudgetUnit);
      if (budget <= 0) return;
    }
  }

  // For an account whose equity is not negative. It pays for its own liquidation.
  void restore_margin() {
    for (Closing& closing : closings_) {
      const AccountRisk risk = compute_risk();
      if (risk.equity >= risk.maintenance_margin) return;
      if (closing.values.is_stale) continue;
      const Int128 slippage = compute_share(risk.equity, closing.values.maintenance_margin, risk.maintenance_margin);
      close_on_book(closing, slippage, get_liquidation_fee_ppm(closing));
    }
    for (const Closing& closing : closings_) {
      const AccountRisk risk = compute_risk();
      FURROW_ASSERT(risk.equity >= 0, "liquidation left account={} with equity={}", account_.id.value, risk.equity);
      if (risk.equity >= risk.maintenance_margin) return;
      deleverage_shortfall(closing, risk.maintenance_margin - risk.equity);
    }
  }

  // Closes, at the mark price, the lots whose maintenance margin covers `shortfall`.
  void deleverage_shortfall(const Closing& closing, Int128 shortfall) {
    Taker taker = closing.taker;
    const Int128 lot_margin = closing.values.maintenance_margin;
    const Int128 lots = divide_rounding_up(shortfall, lot_margin);
    const Int128 remaining_margin = (taker.remaining_quantity.value - lots) * lot_margin;
    if (remaining_margin >= kMinRemainingMarginMultiple * closing.values.min_position_margin) {
      taker.remaining_quantity.value = static_cast<std::uint64_t>(lots);
    }
    deleverager_.close_position(taker, 0);
  }

  // For a bankrupt account. Each market gets a share of `deficit` in proportion to the loss that it caused.
  // Returns what deleveraged counterparties paid.
  [[nodiscard]] Int128 close_all_positions(Int128 deficit) {
    Int128 total_loss = 0;
    for (const Closing& closing : closings_) total_loss += closing.recent_loss;
    const Int128 fund = state_.get_insurance_fund(block_.globals);
    Int128 counterparty_payment = 0;
    Int128 available_fund = std::max<Int128>(fund, 0);
    Int128 spare_fund = std::max<Int128>(fund - deficit, 0);
    for (Closing& closing : closings_) {
      const Int128 share = compute_deficit_share(deficit, closing.recent_loss, total_loss);
      const Int128 charge = std::max<Int128>(share - available_fund, 0);
      available_fund -= share - charge;
      if (charge == 0 && !closing.values.is_stale) {
        const std::uint64_t lots = closing.taker.remaining_quantity.value;
        const Int128 slippage =
            std::min(apply_rate(closing.values.mark_price, get_liquidation_fee_ppm(closing)), spare_fund / lots);
        close_on_book(closing, slippage, 0);
        spare_fund -= slippage * (lots - closing.taker.remaining_quantity.value);
      }
      counterparty_payment += deleverager_.close_position(closing.taker, charge);
    }
    FURROW_ASSERT(compute_risk().maintenance_margin == 0, "bankrupt account={} still has positions", account_.id.value);
    return counterparty_payment;
  }

  // Rounds up, so that the shares cover the deficit.
  [[nodiscard]] static Int128 compute_deficit_share(Int128 deficit, Int128 loss, Int128 total_loss) {
    return loss == 0 ? 0 : std::min(loss, deficit - compute_share(deficit, total_loss - loss, total_loss));
  }

  BlockContext& block_;
  State& state_;
  Deleverager& deleverager_;
  AccountHandle account_;
  std::vector<Closing> closings_;
  std::int64_t book_event_count_ = 0;  // Already charged to the budget.
};

}  // namespace

void run_liquidations(BlockContext& block) {
  State& state = block.state;
  std::vector<Shortfall> shortfalls = state.portfolios.list_shortfalls(state.accounts);
  std::ranges::sort(shortfalls, {}, [](const Shortfall& shortfall) {
    return std::pair{-shortfall.amount_per_position, shortfall.account};
  });
  Deleverager deleverager{block};
  block.globals.pending_deficit = 0;
  block.globals.has_liquidation_backlog = 0;
  for (const Shortfall& shortfall : shortfalls) {
    if (block.globals.liquidation_budget > 0) {
      Liquidation{block, deleverager, shortfall.account}.liquidate_account();
    } else {
      block.globals.pending_deficit += std::max<Int128>(-shortfall.equity, 0);
      block.globals.has_liquidation_backlog = 1;
    }
  }
  if (block.globals.has_liquidation_backlog == 0) state.markets.update_reference_prices();
}

}  // namespace furrow::exchange
