#include "exchange/liquidation.h"

#include "exchange/cancel_actions.h"
#include "exchange/matching.h"

namespace furrow::exchange {
namespace {

// Keeps deficit * mark price within 128 bits.
constexpr Int128 kMaxDeficit = Int128{1} << 96U;

// The liquidation of one account.
class Liquidation {
 public:
  Liquidation(BlockContext& block, AccountId id, std::int64_t& step_budget)
      : block_{block}, state_{block.state}, account_{state_.accounts.mutate_account(id)}, step_budget_{step_budget} {}

  void liquidate_account() {
    const std::size_t old_event_count = block_.events.size();
    const Amount equity = saturate_amount(get_equity());
    const Amount maintenance_margin = saturate_amount(get_maintenance_margin());
    --step_budget_;
    cancel_all_orders(block_, account_, CancelReason::liquidation);
    close_positions();
    const Amount insurance_payment = saturate_amount(pay_insurance());
    if (block_.events.size() != old_event_count || insurance_payment != 0) {
      block_.events.emplace_back(
          AccountLiquidated{account_.allocate_stamp(), equity, maintenance_margin, insurance_payment});
    }
  }

 private:
  [[nodiscard]] Int128 get_equity() const {
    return account_->collateral + state_.portfolios.get_exact_valuation(*account_.record).profit;
  }
  [[nodiscard]] Int128 get_maintenance_margin() const {
    return state_.portfolios.get_exact_valuation(*account_.record).maintenance_margin;
  }
  // What the account and the insurance fund together can lose; negative if they already cannot cover the loss.
  [[nodiscard]] Int128 get_loss_capacity() const { return get_equity() + state_.get_insurance_fund(block_.globals); }
  [[nodiscard]] Int128 get_exposure(const Position& position) const {
    return Int128{get_magnitude(position.size)} *
           state_.markets.get_mark_price(kNewestLayer, position.get_market()).value;
  }

  void close_positions() {
    std::vector<Position> positions;
    Int128 remaining_exposure = 0;
    state_.positions.visit_positions(kNewestLayer, account_.id, [&](const Position& position) {
      if (state_.markets.get_market(kNewestLayer, position.get_market()).is_fresh == 0) return;
      positions.push_back(position);
      remaining_exposure += get_exposure(position);
    });
    for (const Position& position : positions) {
      const std::size_t old_event_count = block_.events.size();
      remaining_exposure -= get_exposure(position);
      close_position(position, remaining_exposure);
      step_budget_ -= std::max<std::int64_t>(block_.events.size() - old_event_count, 1);
      if (step_budget_ <= 0 || get_equity() >= get_maintenance_margin()) return;
    }
  }

  // `later_exposure` is that of the positions that will be closed after this one.
  void close_position(const Position& position, Int128 later_exposure) {
    const LotValues values = state_.markets.get_lot_values(kNewestLayer, position.get_market());
    Taker taker{.account = account_,
                .market = position.get_market(),
                .side = get_opposite_side(position.get_side()),
                .remaining_quantity = Quantity{get_magnitude(position.size)},
                .kind = FillKind::liquidation};
    if (const Int128 loss_capacity = get_loss_capacity(); loss_capacity >= 0) {
      const Int128 slippage =
          std::min<Int128>(values.maintenance_margin, loss_capacity / taker.remaining_quantity.value);
      taker.limit_price = clamp_price(values.mark_price + (get_sign(taker.side) * slippage));
      match_taker(block_, taker);
    }
    if (taker.remaining_quantity.value == 0 || get_equity() >= 0) return;

    // Each remaining position absorbs the deficit in proportion to its exposure.
    const Int128 deficit = std::clamp<Int128>(-get_loss_capacity(), 0, kMaxDeficit);
    const Int128 exposure = later_exposure + (Int128{taker.remaining_quantity.value} * values.mark_price);
    const Int128 deficit_per_lot = divide_rounding_up(deficit * values.mark_price, exposure);
    deleverage_counterparties(taker, clamp_price(values.mark_price - (get_sign(taker.side) * deficit_per_lot)));
  }

  void deleverage_counterparties(Taker& taker, Price price) {
    taker.kind = FillKind::deleverage;
    for (std::uint32_t count = 0; count < block_.limits.max_matches_per_order && taker.remaining_quantity.value != 0;
         ++count) {
      const Position& counterparty = state_.positions.get_first_ranked_position(taker.market, taker.side);
      const Quantity quantity = std::min(taker.remaining_quantity, Quantity{get_magnitude(counterparty.size)});
      settle_fill(block_, taker, {.account = {counterparty.account}}, price, quantity);
    }
  }

  [[nodiscard]] Int128 pay_insurance() {
    if (state_.portfolios.get_portfolio(kNewestLayer, account_->portfolio).position_count != 0) return 0;
    const Int128 payment = std::clamp<Int128>(-account_->collateral, 0, state_.get_insurance_fund(block_.globals));
    account_->collateral += payment;
    block_.globals.insurance_fund_change -= payment;
    return payment;
  }

  BlockContext& block_;
  State& state_;
  AccountHandle account_;
  std::int64_t& step_budget_;
};

}  // namespace

void run_liquidations(BlockContext& block) {
  Portfolios& portfolios = block.state.portfolios;
  const std::uint32_t portfolio_count = portfolios.get_count();
  auto cursor = static_cast<std::uint32_t>(block.globals.margin_check_cursor);
  std::uint32_t check_budget = std::min(block.limits.margin_checks_per_block, portfolio_count);
  std::int64_t step_budget = block.limits.max_liquidation_steps_per_block;
  Slot end_slot = kNoSlot;  // Of the prefetched range.
  while (check_budget != 0 && step_budget > 0) {
    if (cursor == 0 || cursor + 1 >= end_slot) {
      end_slot = portfolios.prefetch_margin_checks(block.state.accounts, cursor + 1,
                                                   std::min(cursor + check_budget, portfolio_count) + 1);
    }
    const Slot slot = portfolios.find_undercollateralized(block.state.accounts, cursor + 1, end_slot);
    const Slot last_checked_slot = std::min(slot, end_slot - 1);
    check_budget -= last_checked_slot - cursor;
    cursor = last_checked_slot % portfolio_count;
    if (slot != end_slot) {
      Liquidation{block, portfolios.get_portfolio(kNewestLayer, slot).account, step_budget}.liquidate_account();
    }
  }
  block.globals.margin_check_cursor = cursor;
}

}  // namespace furrow::exchange
