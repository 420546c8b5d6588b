#include "exchange/deleveraging.h"

#include "common/assert.h"

namespace furrow::exchange {
namespace {

// The greatest rank is deleveraged first.
struct Rank {
  bool can_return_gain = false;
  Int128 score = 0;
  std::uint32_t inverted_account = 0;

  auto operator<=>(const Rank&) const = default;
};

}  // namespace

std::vector<AccountId> Deleverager::rank_accounts(MarketId market, Side side) const {
  State& state = block_.state;
  const LotValues values = state.markets.get_lot_values(kNewestLayer, market);
  const std::int64_t gain_per_lot = state.markets.get_recent_gain(market, side);
  std::vector<Rank> ranks;
  state.positions.visit_market_positions(market, side, [&](const Position& position) {
    const Int128 equity =
        state.portfolios.compute_risk(state.accounts.get_account(kNewestLayer, position.account)).equity;
    const Int128 profit = std::max<Int128>(position.compute_unrealized_profit(values), 0);
    ranks.push_back({equity >= Int128{get_magnitude(position.size)} * gain_per_lot,
                     profit * kPartsPerMillion / std::max<Int128>(equity, 1), ~position.account.value});
  });
  std::ranges::sort(ranks);
  std::vector<AccountId> accounts(ranks.size());
  std::ranges::transform(ranks, accounts.begin(), [](const Rank& rank) { return AccountId{~rank.inverted_account}; });
  return accounts;
}

Int128 Deleverager::close_position(Taker taker, Int128 charge) {
  State& state = block_.state;
  const std::size_t first_event_index = block_.events.size();
  const std::int64_t mark_price = state.markets.get_mark_price(kNewestLayer, taker.market).value;
  // A counterparty's position is on the side on which the taker trades.
  const std::int64_t gain_per_lot = state.markets.get_recent_gain(taker.market, taker.side);
  std::vector<AccountId>& ranking = rankings_[get_side_index(taker.market, taker.side)];
  taker.kind = FillKind::deleverage;
  Int128 payment = 0;
  while (taker.remaining_quantity.value != 0) {
    if (ranking.empty()) ranking = rank_accounts(taker.market, taker.side);
    FURROW_ASSERT(!ranking.empty(), "the position sizes of market={} do not sum to 0", taker.market.value);
    const AccountId id = ranking.back();
    const Quantity quantity = std::min(taker.remaining_quantity, state.positions.get_reducible_quantity(
                                                                     id, taker.market, get_opposite_side(taker.side)));
    if (quantity.value == 0) {
      ranking.pop_back();
      continue;
    }
    const Int128 equity = state.portfolios.compute_risk(state.accounts.get_account(kNewestLayer, id)).equity;
    const Int128 charge_per_lot =
        std::min({Int128{gain_per_lot},
                  divide_rounding_up(std::max<Int128>(charge - payment, 0), taker.remaining_quantity.value),
                  std::max<Int128>(equity, 0) / quantity.value});
    payment += charge_per_lot * quantity.value;
    settle_fill(block_, taker, {.account = {id}}, clamp_price(mark_price - (get_sign(taker.side) * charge_per_lot)),
                quantity);
  }
  review_parties(block_, taker, first_event_index);
  return payment;
}

}  // namespace furrow::exchange
