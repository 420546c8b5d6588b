#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kOldLong = 0;
constexpr std::uint32_t kOldShort = 1;
constexpr std::uint32_t kPairLong = 2;
constexpr std::uint32_t kPairShort = 3;
constexpr std::uint32_t kGapPrice = 80'000;

class DisputeTest : public DefaultRulesTest {
 protected:
  // The fund insures a long at 10x leverage.
  void start_market(Amount pair_long_dollars = 10'100) {
    config_.initial_insurance_fund = 50'000 * kDollar;
    start_with_dollars({10'100, 100'000, pair_long_dollars, 10'100});
    execute_trade(kOldLong, kOldShort);
    exceed_max_oracle_age();
    publish_prices({kMarkPrice, kMarkPrice, kMarkPrice});
  }

  MarketStatus publish_prices(const std::vector<std::uint32_t>& prices) {
    add_oracle_prices(prices);
    execute_block();
    return get_market().status;
  }

  // The first oracle reports `prices` in turn, and the others kMarkPrice. Returns the total and the longest pause.
  std::pair<UnixTimeMs, UnixTimeMs> measure_pauses(const std::vector<std::uint32_t>& prices, UnixTimeMs duration_ms) {
    UnixTimeMs total_ms = 0;
    UnixTimeMs longest_ms = 0;
    for (UnixTimeMs index = 0, pause_ms = 0; index < duration_ms / block_interval_ms_; ++index) {
      const bool is_paused =
          publish_prices({prices[index % prices.size()], kMarkPrice, kMarkPrice}) != MarketStatus::active;
      total_ms += is_paused ? block_interval_ms_ : 0;
      pause_ms = is_paused ? pause_ms + block_interval_ms_ : 0;
      longest_ms = std::max(longest_ms, pause_ms);
    }
    return {total_ms, longest_ms};
  }

  // Publishes the reports of `cycle` 100 times, one entry in each block.
  UnixTimeMs measure_disputed_time(const std::vector<std::vector<std::uint32_t>>& cycle) {
    UnixTimeMs disputed_ms = 0;
    for (std::size_t index = 0; index < 100 * cycle.size(); ++index) {
      if (publish_prices(cycle[index % cycle.size()]) == MarketStatus::disputed) disputed_ms += block_interval_ms_;
    }
    return disputed_ms;
  }
};

TEST_F(DisputeTest, PairThatOpensAfterFirstReportOfGapGainsNothing) {
  for (const auto& [long_dollars, has_closing_bid] : {std::pair{10'100, false}, {10'100, true}, {13'000, true}}) {
    start_market(long_dollars);
    const Amount old_short_equity = get_account(kOldShort).equity;
    add_oracle_prices({kGapPrice});
    add_trade(kPairLong, kPairShort);
    if (has_closing_bid) add_request(kPairShort, {make_reduce_only(make_order(1, Side::buy, kGapPrice, kLots))});
    EXPECT_THAT(list_rejections(execute_block()), Contains(RejectReason::market_stale));
    EXPECT_EQ(publish_prices({kGapPrice, kGapPrice}), MarketStatus::active);
    EXPECT_EQ(get_account(kPairLong).equity + get_account(kPairShort).equity, (long_dollars + 10'100) * kDollar);
    EXPECT_EQ(get_account(kOldShort).equity, old_short_equity + (20'000 * kDollar));
  }
}

TEST_F(DisputeTest, StaleBidCannotBeTakenButCancelsAndWithdrawalsContinue) {
  start_market();
  execute_request(kOldShort, {make_order(1, Side::buy, kMarkPrice, kLots)});
  add_oracle_prices({kGapPrice});
  const std::vector<Event> events = execute_request(kPairShort, {make_taker(Side::sell, kMarkPrice)});
  EXPECT_THAT(list_rejections(events), ElementsAre(RejectReason::market_stale));
  EXPECT_THAT(select_events<MarketStatusChanged>(events),
              ElementsAre(MarketStatusChanged{{0}, MarketStatus::disputed, {kMarkPrice}}));
  add_request(kOldLong, {Withdraw{90 * kDollar}});
  EXPECT_THAT(list_rejections(execute_request(kOldShort, {CancelOrder{{1}}})), IsEmpty());
  execute_trade(kPairLong, kPairShort, kLots, 1);
}

TEST_F(DisputeTest, LastsWhileOtherOraclesAreSilent) {
  start_market();
  publish_prices({kGapPrice});
  block_.time_ms += 30'000;
  EXPECT_EQ(publish_prices({kGapPrice, kMarkPrice}), MarketStatus::disputed);
  EXPECT_EQ(publish_prices({kGapPrice, kMarkPrice, kMarkPrice}), MarketStatus::active);
}

TEST_F(DisputeTest, RetractedConfirmationReopensTheDisputeUntilAMajorityAnswers) {
  for (const UnixTimeMs delay_ms : {0, 10'000}) {
    start_market();
    publish_prices({kGapPrice});
    ASSERT_EQ(publish_prices({kGapPrice, kGapPrice}), MarketStatus::active);
    block_.time_ms += delay_ms;
    EXPECT_EQ(publish_prices({kGapPrice, kMarkPrice}), MarketStatus::disputed);
    block_.time_ms += 2'000;
    EXPECT_EQ(publish_prices({kGapPrice, kMarkPrice, kMarkPrice}), MarketStatus::active);
  }
}

TEST_F(DisputeTest, ReturnToThePriceBeforeAGradualMoveIsDisputed) {
  start_market();
  for (const std::uint32_t price : {97'000, 94'000, 91'000})
    ASSERT_EQ(publish_prices({price, price}), MarketStatus::active);
  EXPECT_EQ(publish_prices({91'000, kMarkPrice}), MarketStatus::disputed);
}

TEST_F(DisputeTest, EarlierReportsOfOraclesWithFastClocksAreNoAnswer) {
  start_market();
  block_.time_ms += 30'000;
  add_oracle_prices({kMarkPrice, kMarkPrice, kMarkPrice});
  block_.time_ms -= 30'000;
  block_.system_requests.erase(block_.system_requests.begin());
  execute_block();
  EXPECT_EQ(publish_prices({kGapPrice}), MarketStatus::disputed);
}

TEST_F(DisputeTest, DisputeThatOpensDuringAGapLeavesItsOracleAbleToDisputeTheNextGap) {
  for (const bool is_claim : {false, true}) {
    start_market();
    if (!is_claim) {
      publish_prices({kMarkPrice, 90'000});
      publish_prices({kMarkPrice});
    }
    add_oracle_prices({kGapPrice, 90'000, 90'000});
    if (!is_claim) block_.system_requests.erase(block_.system_requests.begin(), block_.system_requests.end() - 1);
    execute_block();
    ASSERT_EQ(get_market().oracle_price.value, 90'000);
    ASSERT_EQ(get_market().status, MarketStatus::disputed);
    block_.time_ms += 5'000;
    ASSERT_EQ(publish_prices({90'000, 90'000, 90'000}), MarketStatus::active);
    EXPECT_EQ(publish_prices({72'000}), MarketStatus::disputed) << "is_claim " << is_claim;
  }
}

TEST_F(DisputeTest, OracleDisputesRealGapAfterTwoSpikesThatCoverFundingSamples) {
  start_market();
  for (int count = 0; count < 2; ++count) {
    measure_pauses({94'000}, 1'200);
    ASSERT_EQ(publish_prices({kMarkPrice}), MarketStatus::active);
  }
  EXPECT_EQ(publish_prices({kGapPrice}), MarketStatus::disputed);
}

TEST_F(DisputeTest, OracleDisputesRealGapAfterASmallMoveMadeItsReportFar) {
  start_market();
  publish_prices({kMarkPrice, 94'500, 96'000});
  ASSERT_EQ(publish_prices({kMarkPrice}), MarketStatus::active);
  add_oracle_prices({kMarkPrice, 94'500, 94'500});
  block_.system_requests.erase(block_.system_requests.begin(), block_.system_requests.end() - 1);
  execute_block();
  block_.time_ms += 5'000;
  ASSERT_EQ(publish_prices({94'500, 94'500, 94'500}), MarketStatus::active);
  EXPECT_EQ(publish_prices({kGapPrice}), MarketStatus::disputed);
}

TEST_F(DisputeTest, OracleThatRepeatsTheOldPriceAfterEachMoveDisputesRealGap) {
  start_market();
  std::uint32_t old_price = kMarkPrice;
  for (const std::uint32_t price : {94'000U, kMarkPrice, 107'000U}) {
    for (const std::uint32_t step : {1U, 2U, 3U}) {
      const std::uint32_t step_price = ((step * price) + ((3 - step) * old_price)) / 3;
      add_oracle_prices({old_price, step_price, step_price});
      block_.system_requests.erase(block_.system_requests.begin());
      execute_block();
    }
    ASSERT_EQ(publish_prices({old_price}), MarketStatus::disputed);
    block_.time_ms += 5'000;
    ASSERT_EQ(publish_prices({price, price, price}), MarketStatus::active);
    old_price = price;
  }
  EXPECT_EQ(publish_prices({kGapPrice}), MarketStatus::disputed);
}

TEST_F(DisputeTest, EachMoveOfHalfTheMarginGivesAFaultyOracleOneMoreDispute) {
  start_market();
  measure_pauses({1, kMaxPrice.value}, 10'000);
  for (int count = 0; count < 5; ++count) {
    publish_prices({103'000, 103'000, 103'000});
    publish_prices({kMarkPrice, kMarkPrice, kMarkPrice});
    EXPECT_LE(measure_pauses({1, kMaxPrice.value}, 10'000).first, 2 * (2'000 + block_interval_ms_));
  }
}

// The faulty oracle moves the median between the honest reports.
TEST_F(DisputeTest, MovesThatAFaultyOracleCausesPayForNoDispute) {
  for (const std::uint32_t high_price : {102'700U, 103'000U, 104'000U}) {
    start_market();
    const UnixTimeMs disputed_ms = measure_disputed_time({{kMarkPrice, kMarkPrice, high_price},
                                                          {1, kMarkPrice, high_price - 300},
                                                          {high_price, kMarkPrice, high_price},
                                                          {kMaxPrice.value, kMarkPrice, high_price}});
    EXPECT_LE(disputed_ms, 6'000);
  }
}

TEST_F(DisputeTest, SwingsOfOneHonestReportPayForNoDisputeOfAFaultyOracle) {
  start_market();
  const UnixTimeMs disputed_ms = measure_disputed_time({{kMarkPrice, kMarkPrice, 102'700},
                                                        {1, kMarkPrice, 101'200},
                                                        {102'700, kMarkPrice, 102'700},
                                                        {kMaxPrice.value, kMarkPrice, 102'700},
                                                        {kMarkPrice, kMarkPrice, 101'200}});
  EXPECT_LE(disputed_ms, 6'000);
}

TEST_F(DisputeTest, MovesThatTwoOfFiveOraclesCausePayForNoDispute) {
  config_.oracle_keys.insert(config_.oracle_keys.end(), {make_key(1ULL << 44U), make_key(1ULL << 45U)});
  start_market();
  std::vector<std::vector<std::uint32_t>> cycle{
      {kMarkPrice, kMarkPrice}, {1, kMarkPrice}, {102'700, 102'700}, {kMaxPrice.value, 102'700}};
  for (std::vector<std::uint32_t>& prices : cycle) prices.insert(prices.end(), {kMarkPrice, kMarkPrice, 102'700});
  const UnixTimeMs disputed_ms = measure_disputed_time(cycle);
  EXPECT_LE(disputed_ms, 2 * 6'000);
}

TEST_F(DisputeTest, FrozenOracleDeniesNoRefundForAConfirmedMove) {
  start_market();
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(publish_prices({94'000}), MarketStatus::disputed);
    block_.time_ms += 5'000;
    ASSERT_EQ(publish_prices({96'500, 96'500, kMarkPrice}), MarketStatus::active);
    ASSERT_EQ(publish_prices({kGapPrice}), MarketStatus::disputed);
    publish_prices({kMarkPrice, kMarkPrice, kMarkPrice});
  }
}

TEST_F(DisputeTest, FrozenOracleAtAnOffsetDeniesNoRefund) {
  start_market();
  publish_prices({kMarkPrice, kMarkPrice, 98'500});
  ASSERT_EQ(publish_prices({93'000}), MarketStatus::disputed);
  block_.time_ms += 5'000;
  ASSERT_EQ(publish_prices({95'500, 95'500, 98'500}), MarketStatus::active);
  EXPECT_EQ(publish_prices({kGapPrice}), MarketStatus::disputed);
}

TEST_F(DisputeTest, FrozenOracleDeniesNoRefundForAStaggeredMove) {
  start_market();
  publish_prices({kMarkPrice, kMarkPrice, kMarkPrice});
  ASSERT_EQ(publish_prices({94'500, 97'800}), MarketStatus::disputed);
  block_.time_ms += 5'000;
  ASSERT_EQ(publish_prices({96'500, 96'500, kMarkPrice}), MarketStatus::active);
  EXPECT_EQ(publish_prices({kGapPrice}), MarketStatus::disputed);
}

TEST_F(DisputeTest, NoFalseReportMakesAPriceBetweenTwoAgreeingReportsStale) {
  for (const std::uint32_t high_price : {102'100U, 103'000U, 104'000U}) {
    start_market();
    for (std::uint32_t false_price = 90'000; false_price < 115'000; false_price += 500) {
      for (const std::uint32_t price : {kMarkPrice, false_price, high_price, false_price}) {
        ASSERT_NE(publish_prices({price, kMarkPrice, high_price}), MarketStatus::stale) << price;
        ASSERT_THAT(get_market().oracle_price.value, testing::AllOf(testing::Ge(kMarkPrice), testing::Le(high_price)));
      }
    }
  }
}

TEST_F(DisputeTest, OracleDisputesRealGapAfterSeveralShortSpikesAndOneThatWasAnswered) {
  start_market();
  for (int count = 0; count < 3; ++count) measure_pauses({94'000, kMarkPrice}, 500);
  measure_pauses({94'000}, 5'000);
  ASSERT_EQ(get_market().status, MarketStatus::active);
  EXPECT_EQ(publish_prices({kGapPrice}), MarketStatus::disputed);
}

TEST_F(DisputeTest, OracleDisputesRealGapAfterSpikesBetweenSamplesAndOneThatWasAnswered) {
  start_market();
  block_interval_ms_ = 10;  // The spikes cover no funding sample.
  execute_block();
  measure_pauses({94'000, kMarkPrice}, 60);
  measure_pauses({94'000}, 5'000);
  ASSERT_EQ(get_market().status, MarketStatus::active);
  EXPECT_EQ(publish_prices({kGapPrice}), MarketStatus::disputed);
}

TEST_F(DisputeTest, OutlierDoesNotEndTheAgreementOfTwoReportsThatAreOverTwoPercentApart) {
  start_market();
  for (int count = 0; count < 10; ++count) publish_prices({1, kMarkPrice, 102'100});
  for (int count = 0; count < 500; ++count) ASSERT_EQ(publish_prices({1, kMarkPrice, 102'100}), MarketStatus::active);
  EXPECT_EQ(get_market().oracle_price.value, kMarkPrice);
}

TEST_F(DisputeTest, FalseReportSetsNoPriceOutsideTheRangeOfTheHonestOnes) {
  start_market();
  publish_prices({107'900, kMarkPrice, 104'000});
  EXPECT_LE(get_market().oracle_price.value, 104'000);
}

TEST_F(DisputeTest, OneOracleThatMovesTheMedianTowardsTheReportDoesNotEndItsDispute) {
  start_market();
  publish_prices({93'500});
  block_.time_ms += 4'000;
  for (const std::uint32_t price : {98'100U, 98'100U, kMarkPrice})
    EXPECT_EQ(publish_prices({93'500, price}), MarketStatus::disputed);
}

TEST_F(DisputeTest, SilentOracleKeepsNoDisputeOfANearReportOpen) {
  start_market();
  publish_prices({kGapPrice});
  ASSERT_EQ(publish_prices({kGapPrice, 82'500}), MarketStatus::disputed);
  block_.time_ms += 20'000;
  EXPECT_EQ(publish_prices({kGapPrice, 82'500}), MarketStatus::active);
}

TEST_F(DisputeTest, OutlierDoesNotStopReportsThatAreFourPercentApartFromMovingThePrice) {
  start_market();
  for (std::uint32_t price = kMarkPrice; price < 120'000; price += 500) {
    ASSERT_NE(publish_prices({1, price, price + 4'000}), MarketStatus::stale);
    ASSERT_EQ(get_market().oracle_price.value, price);
  }
}

TEST_F(DisputeTest, ReportWithinMaintenanceMarginPausesNothing) {
  start_market();
  EXPECT_EQ(publish_prices({95'000}), MarketStatus::active);
  EXPECT_EQ(publish_prices({94'999}), MarketStatus::disputed);
}

TEST_F(DisputeTest, OracleWhoseGapWasPartlyConfirmedDisputesNextGapAtOnce) {
  start_market();
  publish_prices({kGapPrice});
  ASSERT_EQ(publish_prices({90'000, 90'000, 90'000}), MarketStatus::active);
  EXPECT_EQ(publish_prices({70'000}), MarketStatus::disputed);
}

TEST_F(DisputeTest, CooldownEndsWhenMajorityConfirmsReportAfterItsDispute) {
  start_market();
  publish_prices({94'500});
  ASSERT_EQ(publish_prices({94'500, 99'000, 99'000}), MarketStatus::active);
  ASSERT_EQ(publish_prices({94'500, 94'500, 94'500}), MarketStatus::active);
  EXPECT_EQ(publish_prices({75'000}), MarketStatus::disputed);
}

TEST_F(DisputeTest, OneBlockDisputesAtSampleTimesHideNoFundingSample) {
  constexpr int kSampleCount = 300;
  start_market();
  block_.time_ms = 2 * config_.funding_interval_ms;
  add_request(kOldShort, {make_order(1, Side::buy, 100'400, kLots)});
  publish_prices({kMarkPrice, kMarkPrice, kMarkPrice});
  block_interval_ms_ = 5;
  int dispute_count = 0;
  for (int second = 0; second < kSampleCount; ++second) {
    if (second == kSampleCount / 2) add_request(kOldShort, {CancelAll{}});
    // The first of two markets is sampled 500 ms into each second.
    block_.time_ms = (2 * config_.funding_interval_ms) + (second * 1'000) + 500 - block_interval_ms_;
    for (const std::uint32_t price : {kMarkPrice, 1U, kMarkPrice})
      dispute_count += publish_prices({price, kMarkPrice, kMarkPrice}) == MarketStatus::disputed ? 1 : 0;
  }
  EXPECT_GT(dispute_count, 0);
  // The block that placed the bid has one more sample.
  EXPECT_EQ(get_market().predicted_funding_rate_ppm, 4'000 * (kSampleCount / 2) / (kSampleCount + 1));
}

TEST_F(DisputeTest, LongDisputeRaisesTheWeightOfNoFundingSample) {
  start_market();
  block_interval_ms_ = 1'000;
  block_.time_ms = 2 * config_.funding_interval_ms;
  add_request(kOldShort, {make_order(1, Side::buy, 100'400, kLots)});
  publish_prices({kMarkPrice, kMarkPrice, kMarkPrice});
  execute_block();
  for (int count = 0; count < 7; ++count) ASSERT_EQ(publish_prices({1}), MarketStatus::disputed);
  add_request(kOldShort, {CancelAll{}});
  publish_prices({kMarkPrice});
  EXPECT_EQ(get_market().predicted_funding_rate_ppm, 4'000 / 10);
}

TEST_F(DisputeTest, FaultyOraclePausesMarketBrieflyAndAtMostOnePercentOfTheTime) {
  constexpr UnixTimeMs kDurationMs = 900'000;
  for (const auto& prices : std::vector<std::vector<std::uint32_t>>{{1}, {1, kMaxPrice.value}, {94'999, 95'000}}) {
    start_market();
    const auto [total_ms, longest_ms] = measure_pauses(prices, kDurationMs);
    EXPECT_GT(total_ms, longest_ms);
    EXPECT_LE(total_ms, kDurationMs / 100);
    EXPECT_LE(longest_ms, 2'000 + block_interval_ms_);
    EXPECT_EQ(get_account(kOldLong).positions.at(0).size, kLots);
  }
}

}  // namespace
}  // namespace furrow::exchange
