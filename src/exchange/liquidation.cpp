#include "common/assert.h"
#include "exchange/account_exposure.h"
#include "exchange/fill_check.h"
#include "exchange/matching.h"
#include "exchange/prefetcher.h"
#include "exchange/rules.h"

namespace furrow::exchange {
namespace {

constexpr std::uint64_t kEventsPerLiquidationStep = 4;
// In the units of MarginScan::budget. Both costs are measured in journal/stepped-marks.md.
constexpr std::int64_t kEventCost = 128;
// The events that touch no book cost less. See journal/bugs/liquidation-backlog.md.
constexpr std::int64_t kDeleverageFillCost = 48;
constexpr std::int64_t kAccountLiquidatedCost = 16;
constexpr std::int64_t kCachedPositionsPerUnit = 16;
// The account's other orders can no longer fill, and the timed cancels remove them.
constexpr std::uint32_t kMaxCancelCount = 16;

// One block's steps, passes and closings of expired markets.
class Liquidator {
 public:
  explicit Liquidator(BlockContext& block)
      : block_{block},
        state_{block.state},
        scan_{block.globals.pass_cursor,
              kEventCost *
                  block.compute_budget(kEventsPerLiquidationStep * block.limits.max_liquidation_steps_per_second)},
        charged_event_count_{std::ssize(block.events)} {}

  void spend_budget() {
    Markets& markets = state_.markets;
    const UnixTimeMs time_ms = block_.globals.time_ms;
    if (scan_.cursor == kNoSlot && is_funding_due()) {
      markets.apply_funding(time_ms, block_.events);
      scan_.cursor = Portfolios::kFirstSlot;
    }
    close_expired_markets();
    // Funding precedes all fills of its block, so it waits for the next one.
    while (finish_pass() && has_budget() && !is_funding_due() && check_waiting_accounts()) {
      const StepFraction fraction = markets.compute_step_fraction();
      state_.waiting_accounts.clear_for_step(fraction.numerator != fraction.denominator);
      exposure_.reset();
      const std::int64_t market_count = markets.move_mark_prices(fraction, block_.events);
      if (market_count == 0) return;
      scan_.budget -= market_count;
      scan_.cursor = Portfolios::kFirstSlot;
    }
  }

 private:
  [[nodiscard]] const Account& get_account(AccountId id) const { return state_.accounts.get_account(kNewestLayer, id); }

  [[nodiscard]] bool has_margin(AccountId id) const {
    return state_.portfolios.has_free_equity(get_account(id), MarginLevel::maintenance, 0);
  }
  [[nodiscard]] Int128 compute_equity(AccountId id) const {
    const Int128 equity = state_.portfolios.compute_risk(get_account(id)).equity;
    FURROW_ASSERT(equity >= 0, "account={} has equity={}", id.value, equity);
    return equity;
  }
  // A waiting account may be unable to pay it.
  [[nodiscard]] bool is_funding_due() const {
    return state_.markets.is_funding_due(block_.globals.time_ms) && state_.waiting_accounts.get_count() == 0;
  }

  // has_budget() charges kEventCost for each event.
  void lower_event_cost(std::int64_t cost) { scan_.budget += kEventCost - cost; }
  // Also charges the events since the last call.
  [[nodiscard]] bool has_budget() {
    const std::int64_t event_count = std::ssize(block_.events);
    scan_.budget -= kEventCost * (event_count - std::exchange(charged_event_count_, event_count));
    return scan_.budget > 0;
  }

  // Returns false if the budget ends first.
  [[nodiscard]] bool finish_pass() {
    while (scan_.cursor != kNoSlot && scan_.cursor != state_.portfolios.get_end_slot()) {
      if (!has_budget()) return false;
      if (const std::optional<AccountId> id = state_.portfolios.find_shortfall(state_.accounts, scan_)) {
        if (try_start_waiting(*id)) {
          scan_.budget -= state_.portfolios.get_visit_cost(scan_.cursor++);
        } else {
          liquidate_account(*id);
        }
      }
    }
    scan_.cursor = kNoSlot;
    return true;
  }

  void close_expired_markets() {
    while (has_budget()) {
      const std::optional<MarketId> market = state_.markets.find_expired_market();
      if (!market) return;
      do {
        const Position& position = state_.positions.get_newest_position(*market, Side::buy);
        Taker taker = make_taker(position, Quantity{get_magnitude(position.size)});
        deleverage_counterparty(taker, state_.markets.get_market(kNewestLayer, *market).mark_price);
      } while (state_.markets.get_market(kNewestLayer, *market).open_interest != 0 && has_budget());
    }
  }

  [[nodiscard]] AccountExposure& get_exposure(AccountId id) {
    if (!exposure_ || exposure_->get_account_id() != id) exposure_.emplace(state_, id);
    return *exposure_;
  }

  // Returns whether the pass moves past an account that is below its maintenance margin.
  [[nodiscard]] bool try_start_waiting(AccountId id) {
    const auto [survives_any_step, is_solvent] = get_exposure(id).compute_outlook(compute_equity(id));
    const bool is_listed = (survives_any_step || is_solvent) &&
                           state_.waiting_accounts.try_add_account(id, state_.portfolios.get_visit_cost(scan_.cursor));
    return is_listed || survives_any_step;
  }

  // Since the pass visited them, the oracle prices may have changed, and deleveraging may have taken a position. So
  // this repeats until each one has its margin or can still wait and survives the next step. Returns false if the
  // budget ends.
  [[nodiscard]] bool check_waiting_accounts() {
    const WaitingAccounts& waiting = state_.waiting_accounts;
    for (bool needs_round = waiting.get_count() != 0; std::exchange(needs_round, false);
         scan_.budget -= waiting.get_cost()) {
      if (!has_budget()) return false;
      const StepFraction fraction = state_.markets.compute_step_fraction();
      for (std::uint32_t index = 0; index < waiting.get_count(); ++index) {
        for (const AccountId id = waiting.get_id(index); !has_margin(id) && !can_wait_through_step(id, fraction);) {
          if (!has_budget()) return false;
          liquidate_account(id);
          needs_round = true;
        }
      }
    }
    return true;
  }

  [[nodiscard]] bool can_wait_through_step(AccountId id, StepFraction fraction) {
    const AccountExposure& exposure = get_exposure(id);
    const Int128 equity = compute_equity(id);
    const auto [survives_any_step, is_solvent] = exposure.compute_outlook(equity);
    return survives_any_step || (is_solvent && equity + exposure.compute_step_gain(fraction) >= 0);
  }

  // Reduces one position.
  void liquidate_account(AccountId id) {
    AccountExposure& exposure = get_exposure(id);
    const Position position = exposure.select_position();
    liquidate_position(position);
    exposure.update_position(position.get_market());
    const std::int64_t cost = state_.portfolios.get_visit_cost(get_account(id).portfolio);
    scan_.budget -= divide_rounding_up(cost, kCachedPositionsPerUnit);
  }

  // Returns the lots whose closing covers the account's shortfall at the worst price and with the fee.
  [[nodiscard]] Quantity compute_closed_quantity(const Position& position, const LotValues& values) const {
    // Each further price move can liquidate the rest again. These two make its capital bound that work.
    constexpr Int128 kMaxPartCount = 5;
    constexpr Int128 kMinRemainingMarginMultiple = 100;
    const Quantity whole_quantity{get_magnitude(position.size)};
    const Int128 released_margin =
        values.maintenance_margin - values.get_lag(position.size) - values.get_tolerance() -
        apply_rate(values.mark_price, state_.config.markets[position.market_index].liquidation_fee_ppm);
    if (released_margin <= 0) return whole_quantity;
    const AccountRisk risk = state_.portfolios.compute_risk(get_account(position.account));
    const Int128 lots = std::max(divide_rounding_up(risk.maintenance_margin - risk.equity, released_margin),
                                 divide_rounding_up<Int128>(whole_quantity.value, kMaxPartCount));
    const Int128 remaining_margin = (whole_quantity.value - lots) * values.maintenance_margin;
    if (remaining_margin < kMinRemainingMarginMultiple * values.min_position_margin) return whole_quantity;
    return Quantity{static_cast<std::uint64_t>(lots)};
  }

  [[nodiscard]] Taker make_taker(const Position& position, Quantity quantity) const {
    return {.account = state_.accounts.mutate_account(position.account),
            .market = position.get_market(),
            .side = get_opposite_side(position.get_side()),
            .remaining_quantity = quantity,
            .kind = FillKind::liquidation};
  }

  void cancel_first_orders(AccountHandle account) {
    block_.mark_orders_cancelled(account);
    // The cancel budget pays for them, so that orders do not lengthen a backlog.
    std::uint32_t& budget = block_.globals.bulk_cancel_budget;
    const std::size_t first_event_index = block_.events.size();
    if (block_.globals.has_rules(6))
      cancel_opening_trigger_orders(block_, account, std::nullopt, CancelReason::liquidation);
    auto count = static_cast<std::uint32_t>(std::min<std::size_t>(block_.events.size() - first_event_index, budget));
    count += remove_cancelled_orders(block_, account.id, CancelReason::liquidation,
                                     std::min(kMaxCancelCount, budget - count));
    budget -= count;
    scan_.budget += kEventCost * count;
  }

  // `position` is a copy from before the liquidation.
  void liquidate_position(const Position& position) {
    const AccountHandle account = state_.accounts.mutate_account(position.account);
    const AccountRisk risk = state_.portfolios.compute_risk(*account.record);
    // An emptied account has no refill, which would also apply to the time since its last request.
    if (block_.globals.has_rules(6)) block_.compute_allowance(*account.record).charge_actions(*account.record, 0);
    cancel_first_orders(account);
    const std::size_t first_event_index = block_.events.size();
    close_lots(position);
    const Int128 equity = state_.portfolios.compute_risk(*account.record).equity;
    const Int128 fee = assign_fees(position.get_market(), first_event_index, std::max<Int128>(equity, 0));
    const Int128 insurance_payment = std::max<Int128>(-equity, 0);
    account->collateral += insurance_payment - fee;
    block_.globals.insurance_fund_change += fee - insurance_payment;
    block_.events.emplace_back(AccountLiquidated{account.allocate_stamp(), saturate_amount(risk.equity),
                                                 saturate_amount(risk.maintenance_margin),
                                                 saturate_amount(insurance_payment)});
    lower_event_cost(kAccountLiquidatedCost);
  }

  // Writes the liquidation fee, up to `max_fee` in all, into the fills on the book from `first_event_index` on. Returns
  // the sum.
  [[nodiscard]] Int128 assign_fees(MarketId market, std::size_t first_event_index, Int128 max_fee) {
    Int128 notional = 0;
    Int128 total_fee = 0;
    for (Event& event : std::span{block_.events}.subspan(first_event_index)) {
      auto* fill = std::get_if<Fill>(&event);
      if (fill == nullptr || fill->kind != FillKind::liquidation) continue;
      notional += Int128{fill->quantity.value} * fill->price.value;
      const Int128 new_total =
          std::min(apply_rate(notional, state_.config.markets[market.value].liquidation_fee_ppm), max_fee);
      fill->taker.fee = saturate_amount(new_total - std::exchange(total_fee, new_total));
    }
    return total_fee;
  }

  // One liquidation has too few cache misses to overlap them, so this also covers the next accounts of the pass.
  void prefetch_liquidations(const Position& first_position) {
    const auto closes_position = [&](const Trade& taker) {
      return taker.account == first_position.account && taker.market == first_position.get_market();
    };
    if (std::ranges::any_of(prefetched_takers_, closes_position)) return;
    const auto add_taker = [&](const Position& position) {
      const LotValues values = state_.markets.get_lot_values(kNewestLayer, position.get_market());
      const std::int64_t sign = -get_sign(position.get_side());
      prefetched_takers_.push_back({position.account, position.get_market(),
                                    sign * static_cast<SignedQuantity>(compute_closed_quantity(position, values).value),
                                    clamp_price(values.oracle_price + (sign * values.get_tolerance()))});
    };
    prefetched_takers_.clear();
    add_taker(first_position);
    std::int64_t budget = scan_.budget;
    for (const AccountId id : std::exchange(scan_.undecided_ids, {})) {
      const Account& account = get_account(id);
      budget -= kEventCost * (state_.portfolios.get_portfolio(kNewestLayer, account.portfolio).position_count + 1);
      if (budget < 0) break;
      if (id != first_position.account && !has_margin(id)) add_taker(AccountExposure{state_, id}.select_position());
    }
    prefetch_fills(state_, prefetched_takers_);
  }

  // Closes lots on the book and then by deleveraging, unless the budget ends.
  void close_lots(const Position& position) {
    const LotValues values = state_.markets.get_lot_values(kNewestLayer, position.get_market());
    const std::int64_t lot_loss = -values.get_gain(position.size);
    Taker taker = make_taker(position, compute_closed_quantity(position, values));
    taker.limit_price = compute_close_price(position, taker, lot_loss + values.get_tolerance());
    prefetch_liquidations(position);
    do {
      const Crossing crossing = find_crossing(block_, taker.market, taker.side, taker.limit_price);
      // Live orders may follow the skipped ones, so the next block continues.
      if (crossing == Crossing::blocked) {
        scan_.budget = 0;
        return;
      }
      if (crossing == Crossing::none) {
        deleverage_counterparty(taker, compute_close_price(position, taker, lot_loss));
        continue;
      }
      const std::size_t first_event_index = block_.events.size();
      match_taker(block_, taker, 1);
      review_parties(block_, taker, first_event_index);
    } while (taker.remaining_quantity.value != 0 && has_budget());
  }

  // Returns the price up to `max_distance` from the mark price at which the taker's remaining lots are paid for.
  [[nodiscard]] Price compute_close_price(const Position& position, const Taker& taker,
                                          std::int64_t max_distance) const {
    Int128 available = state_.portfolios.compute_risk(*taker.account.record).equity;
    // A position that may have been opened with knowledge of the price gap has no claim on the fund.
    if (position.increase_time_ms + state_.config.max_oracle_age_ms <
        state_.markets.get_last_active_ms(taker.market, block_.globals.previous_time_ms)) {
      available += std::max<Int128>(state_.get_insurance_fund(block_.globals), 0);
    }
    const Int128 distance = std::min<Int128>(max_distance, available / taker.remaining_quantity.value);
    return clamp_price(state_.markets.get_market(kNewestLayer, taker.market).mark_price.value +
                       (get_sign(taker.side) * distance));
  }

  // Fills against the newest opposite position. Positions opened for a gap thus pay for each other.
  void deleverage_counterparty(Taker& taker, Price price) {
    const Position counterparty = state_.positions.get_newest_position(taker.market, taker.side);
    Quantity quantity = std::min(taker.remaining_quantity, Quantity{get_magnitude(counterparty.size)});
    const LotValues values = state_.markets.get_lot_values(kNewestLayer, taker.market);
    // The counterparty pays the taker's gain ahead of the mark price, as far as it keeps its maintenance margin.
    if (const std::int64_t lot_gain = get_sign(taker.side) * (values.mark_price - price.value); lot_gain > 0) {
      const PartyRisk party{state_.portfolios.compute_risk(get_account(counterparty.account)), counterparty.size};
      // The liquidation ends with the last lot that it can pay in full, because the taker may then await the rest.
      if (const std::int64_t lot_cost = lot_gain - values.maintenance_margin; lot_cost > 0) {
        const Int128 lots = (party.risk.equity - party.risk.maintenance_margin) / lot_cost;
        if (lots > 0 && lots < quantity.value) taker.remaining_quantity = quantity = {static_cast<std::uint64_t>(lots)};
      }
      const AccountRisk risk = party.compute_risk_after({get_opposite_side(taker.side), quantity}, values).risk;
      const Int128 lot_surplus = (risk.equity - risk.maintenance_margin) / quantity.value;
      price = clamp_price(values.mark_price - (get_sign(taker.side) * std::clamp<Int128>(lot_surplus, 0, lot_gain)));
    }
    const std::size_t first_event_index = block_.events.size();
    taker.kind = FillKind::deleverage;
    settle_fill(block_, taker, {.account = {counterparty.account}}, price, quantity);
    lower_event_cost(kDeleverageFillCost);
    review_parties(block_, taker, first_event_index);
  }

  BlockContext& block_;
  State& state_;
  MarginScan scan_;
  std::int64_t charged_event_count_;
  std::optional<AccountExposure> exposure_;  // Of the account that was examined last.
  std::vector<Trade> prefetched_takers_;
};

}  // namespace

void run_liquidations(BlockContext& block) { Liquidator{block}.spend_budget(); }

}  // namespace furrow::exchange
