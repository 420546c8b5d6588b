#include "common/assert.h"
#include "exchange/fill_check.h"
#include "exchange/matching.h"
#include "exchange/prefetcher.h"
#include "exchange/rules.h"

namespace furrow::exchange {
namespace {

constexpr std::uint64_t kEventsPerLiquidationStep = 4;
// In the units of MarginScan::budget. Both costs are measured in journal/stepped-marks.md.
constexpr std::int64_t kEventCost = 128;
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
    if (scan_.cursor == kNoSlot && markets.is_funding_due(time_ms)) {
      markets.apply_funding(time_ms, block_.events);
      scan_.cursor = Portfolios::kFirstSlot;
    }
    close_expired_markets();
    // Funding precedes all fills of its block, so it waits for the next one.
    while (finish_pass() && has_budget() && !markets.is_funding_due(time_ms)) {
      const std::int64_t market_count = markets.move_mark_prices(block_.events);
      if (market_count == 0) return;
      scan_.budget -= market_count;
      scan_.cursor = Portfolios::kFirstSlot;
    }
  }

 private:
  [[nodiscard]] const Account& get_account(AccountId id) const { return state_.accounts.get_account(kNewestLayer, id); }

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
        const std::optional<Position> position = select_position(*id);
        if (position) liquidate_position(*position);
        scan_.budget -= state_.portfolios.get_visit_cost(scan_.cursor);
        if (!position) ++scan_.cursor;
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

  // Returns the largest position, or nothing if the account can wait for a gain that a lagging mark price still owes
  // it. Positions with such a gain come first, so that it pays for the lag of the others.
  [[nodiscard]] std::optional<Position> select_position(AccountId id) const {
    Position selected_position{};
    std::pair<bool, Int128> highest_rank;
    Int128 worst_equity = state_.portfolios.compute_risk(get_account(id)).equity;
    FURROW_ASSERT(worst_equity >= 0, "account={} has equity={}", id.value, worst_equity);
    bool has_pending_gain = false;
    std::uint32_t position_count = 0;
    state_.positions.visit_positions(kNewestLayer, id, [&](const Position& position) {
      ++position_count;
      const LotValues values = state_.markets.get_lot_values(kNewestLayer, position.get_market());
      const Int128 lots = get_magnitude(position.size);
      worst_equity -= lots * values.get_max_step();
      has_pending_gain |= values.get_gain(position.size) > values.get_tolerance();
      const std::pair rank{values.get_gain(position.size) > 0, lots * values.maintenance_margin};
      if (rank > highest_rank) std::tie(selected_position, highest_rank) = std::tie(position, rank);
    });
    state_.work.position_count += position_count;
    if (position_count > 1 && has_pending_gain && worst_equity >= 0) return std::nullopt;
    return selected_position;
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

  // `position` is a copy from before the liquidation.
  void liquidate_position(const Position& position) {
    const AccountHandle account = state_.accounts.mutate_account(position.account);
    const AccountRisk risk = state_.portfolios.compute_risk(*account.record);
    cancel_all_orders(block_, account, CancelReason::liquidation, kMaxCancelCount);
    const std::int32_t fee_ppm = state_.config.markets[position.market_index].liquidation_fee_ppm;
    const Int128 fee = apply_rate(close_lots(position), fee_ppm);
    const Int128 insurance_payment = -std::min(state_.portfolios.compute_risk(*account.record).equity, fee);
    account->collateral += insurance_payment;
    block_.globals.insurance_fund_change -= insurance_payment;
    block_.events.emplace_back(AccountLiquidated{account.allocate_stamp(), saturate_amount(risk.equity),
                                                 saturate_amount(risk.maintenance_margin),
                                                 saturate_amount(insurance_payment)});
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
      if (id == first_position.account || state_.portfolios.has_free_equity(account, MarginLevel::maintenance, 0))
        continue;
      if (const std::optional<Position> position = select_position(id)) add_taker(*position);
    }
    prefetch_fills(state_, prefetched_takers_);
  }

  // Closes lots on the book and then by deleveraging, unless the budget ends. Returns the notional that the book took.
  [[nodiscard]] Int128 close_lots(const Position& position) {
    const LotValues values = state_.markets.get_lot_values(kNewestLayer, position.get_market());
    const Books& books = state_.orders.get_books();
    const std::int64_t lot_loss = -values.get_gain(position.size);
    Taker taker = make_taker(position, compute_closed_quantity(position, values));
    taker.limit_price = compute_close_price(position, taker, lot_loss + values.get_tolerance());
    prefetch_liquidations(position);
    Int128 notional = 0;
    do {
      if (!is_crossing(books, taker.market, taker.side, taker.limit_price)) {
        deleverage_counterparty(taker, compute_close_price(position, taker, lot_loss));
        continue;
      }
      const std::size_t first_event_index = block_.events.size();
      const Price price = books.get_best_level(taker.market, position.get_side()).price;
      const Quantity old_quantity = taker.remaining_quantity;
      match_taker(block_, taker, 1);
      review_parties(block_, taker, first_event_index);
      notional += Int128{old_quantity.value - taker.remaining_quantity.value} * price.value;
    } while (taker.remaining_quantity.value != 0 && has_budget());
    return notional;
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
    review_parties(block_, taker, first_event_index);
  }

  BlockContext& block_;
  State& state_;
  MarginScan scan_;
  std::int64_t charged_event_count_;
  std::vector<Trade> prefetched_takers_;
};

}  // namespace

void run_liquidations(BlockContext& block) { Liquidator{block}.spend_budget(); }

}  // namespace furrow::exchange
