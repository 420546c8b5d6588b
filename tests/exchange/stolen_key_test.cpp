// A random search for a way in which a stolen trade key passes more than the loss budget to an accomplice.

#include "exchange_api/subaccounts.h"
#include "exchange_fixture.h"
#include "seeded_random.h"

namespace furrow::exchange {
namespace {

constexpr std::uint32_t kAccomplice = 1;
constexpr AccountId kVictim{2};  // A subaccount of account 0.
constexpr Amount kVictimEquity = 100'000 * kDollar;
constexpr std::uint64_t kIdCount = 6;

// Market 1 is cheap, and either can be stale. The owner's own orders are for small amounts, at any prices within the
// band.
class StolenKeyTest : public DefaultRulesTest {
 protected:
  StolenKeyTest() {
    config_.markets[1].initial_price = {500};
    config_.max_oracle_age_ms = 2'000;
  }

  // Returns by how much the victim's loss against the mark prices, less their gains, ever exceeded the limit.
  Amount search_for_excess_loss(std::uint64_t seed) {
    random_ = SeededRandom{seed};
    prices_ = {kMarkPrice, 500};
    start_with_dollars({200'000, 100'000'000});
    add_request(0, {Transfer{victim_key_, kVictimEquity}});
    add_victim_request(make_key(0), AddTradeKey{trade_key_});
    execute_block();
    std::array<std::int64_t, 2> marks{prices_[0], prices_[1]};
    Amount loss = 0;
    Amount max_equity = kVictimEquity;
    Amount max_excess = INT64_MIN;
    for (int count = 0; count < 60; ++count) {
      for (const MarketId market : {MarketId{0}, MarketId{1}}) add_market_requests(market);
      for (const Event& event : execute_block()) {
        if (const auto* update = std::get_if<MarkPriceUpdated>(&event))
          marks[update->market.value] = update->mark_price.value;
        const auto* fill = std::get_if<Fill>(&event);
        if (fill == nullptr || fill->kind != FillKind::trade) continue;
        const bool is_taker = fill->taker.account.id == kVictim;
        const std::int64_t sign = (fill->taker_side == Side::buy) == is_taker ? 1 : -1;
        loss += (sign * (fill->price.value - marks[fill->market.value]) * static_cast<Amount>(fill->quantity.value)) +
                (is_taker ? fill->taker : fill->maker).fee;
      }
      max_equity = std::max(max_equity, get_account(kVictim.value).equity);
      max_excess = std::max(max_excess, loss - (max_equity / 10));
    }
    return max_excess;
  }

 private:
  void add_victim_request(const PublicKey& signer, const Action& action) {
    block_.requests.push_back({.signer = signer, .owner = victim_key_, .actions = {action}});
  }

  void add_market_requests(MarketId market) {
    std::uint32_t& price = prices_[market.value];
    const auto offset_price = [&](int permille) {
      return Price{price * static_cast<std::uint32_t>(1'000 + permille) / 1'000};
    };
    if (block_.height.value % 30 < 20) {
      price = offset_price(random_.draw_element({-4, 0, 4})).value;
      add_oracle_prices({price, price, price}, market.value);
    }
    const Side side = random_.draw_element({Side::buy, Side::sell});
    const int sign = side == Side::buy ? 1 : -1;
    const auto draw_id = [&] { return ClientOrderId{random_.draw_integer(1, kIdCount) + (kIdCount * market.value)}; };
    const auto convert_to_lots = [&](Amount dollars) {
      return Quantity{static_cast<std::uint64_t>(dollars * kDollar / price)};
    };
    const Quantity large_quantity = convert_to_lots(random_.draw_element({100'000, 400'000, 800'000}));
    const bool is_profit = random_.draw_flag(0.5);
    const ExitOrder exit{is_profit ? TriggerKind::take_profit : TriggerKind::stop_loss,
                         offset_price(sign * (is_profit ? random_.draw_element({-20, 2}) : -2)), draw_id(),
                         offset_price(-sign * 60)};
    const PlaceTriggerOrder close{market, get_opposite_side(side), exit.kind, exit.trigger_price, exit.client_order_id,
                                  {},     exit.limit_price};
    const Price entry_price = offset_price(-sign * random_.draw_element({0, 30}));
    PlaceBracketOrder bracket{market, side, {}, entry_price, convert_to_lots(20), draw_id(), 0, {exit}};
    const bool is_small = std::ranges::none_of(get_account(kVictim.value).positions, [&](const PositionInfo& position) {
      return position.market == market && std::abs(position.entry_notional) > 200 * kDollar;
    });
    add_victim_request(make_key(0),
                       is_small ? random_.draw_element<Action>({bracket, close}) : CancelTriggerOrder{draw_id()});
    // The accomplice takes the other side at the mark price, or 5% in its favor.
    const Price ask = offset_price(random_.draw_element({0, 50}));
    const Price bid = offset_price(ask == offset_price(0) ? -50 : 0);
    const Quantity depth = convert_to_lots(2'000'000);
    add_request(kAccomplice,
                {CancelAllInMarket{market}, PlaceOrder{market, Side::sell, ask, depth, {2U * market.value}},
                 PlaceOrder{market, Side::buy, bid, depth, {(2U * market.value) + 1}}});
    bracket.quantity = large_quantity;
    add_victim_request(trade_key_, random_.draw_element<Action>(
                                       {ReplaceOrder{bracket.client_order_id, offset_price(0), large_quantity},
                                        ReplaceOrder{draw_id(), offset_price(0), large_quantity},
                                        PlaceOrder{market, side, offset_price(0), large_quantity, draw_id()}, bracket,
                                        close, CancelAllInMarket{market}}));
  }

  const PublicKey victim_key_ = derive_subaccount_key(make_key(0), 0);
  const PublicKey trade_key_ = make_key(9);
  SeededRandom random_{0};
  std::array<std::uint32_t, 2> prices_{};
};

TEST_F(StolenKeyTest, NoOrderOrReplaceOrTriggerLosesMoreThanTheBudget) {
  SKIP_UNLESS_RULES_VERSION(6);
  constexpr Amount kMaxOwnersLoss = 500 * kDollar;
  Amount max_excess = INT64_MIN;
  for (std::uint64_t seed = 1; seed <= get_seed_count(); ++seed) {
    const Amount excess = search_for_excess_loss(seed);
    ASSERT_LE(excess, kMaxOwnersLoss) << "theft: seed " << seed;
    max_excess = std::max(max_excess, excess);
  }
  EXPECT_GT(max_excess, -kVictimEquity / 20) << "the search used little of the budget";
}

}  // namespace
}  // namespace furrow::exchange
