#include <random>

#include "gateway/transport/frame_json.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

class MarketDataTest : public GatewayTest {
 protected:
  json::Value fetch_field(const std::string& path, const char* name) {
    return json::parse_text(send_get(port, path).body)->at(name);
  }

  // Returns two fields of each row of the trader's history, which it reads in pages of one row.
  std::string list_rows(const std::string& query, const char* list_name, const char* first_name) {
    std::string rows;
    for (std::string cursor; cursor != "&cursor=null";) {
      const TestResponse page = send_get(port, fmt::format("/v1/accounts/{}/{}limit=1{}", trader_key, query, cursor));
      if (page.status != 200) return rows + page.get_field("/code");
      const json::Value body = *json::parse_text(page.body);
      for (const json::Value& row : body.at(list_name).as_array())
        rows += json::format_compact(row.at(first_name)) + ":" + json::format_compact(row.at("amount")) + " ";
      cursor = "&cursor=" + page.get_field("/next_cursor");
    }
    return rows;
  }
};

TEST_F(MarketDataTest, CandlesAndTickersEqualTheTradesAcrossMergedRunsAndUnindexedBlocks) {
  std::mt19937 random{1};
  std::vector<std::pair<UnixTimeMs, exchange::Price>> trades;
  for (int index = 0; index < 300; ++index) {
    validator.advance_block_time(random() % 3 == 0 ? random() % 2'400'000 : 0);
    auto fill = std::get<exchange::Fill>(make_fill(1, {}, 1));
    fill.price = {static_cast<std::uint32_t>(1 + random() % 1'000)};
    const exchange::Fill deleverage{.kind = exchange::FillKind::deleverage, .market = {1}, .price = {5'000}};
    trades.emplace_back(validator.append_block({{{}, {make_fill(1), fill, deleverage}}}, index % 2).time_ms,
                        fill.price);
    index < 299 ? validator.update_index() : validator.announce_restored_state();
  }
  for (const auto& [interval, interval_ms] : {std::pair{"5m", 300'000U}, {"4h", 14'400'000U}}) {
    std::vector<Candle> expected;
    for (const auto& [time_ms, price] : trades) {
      const UnixTimeMs open_time_ms = time_ms / interval_ms * interval_ms;
      if (expected.empty() || expected.back().open_time_ms != open_time_ms)
        expected.push_back({open_time_ms, price, price, price});
      Candle& last = expected.back();
      last = {open_time_ms, last.open,       std::max(last.high, price),         std::min(last.low, price),
              price,        last.volume + 2, last.notional + (2L * price.value), last.trade_count + 1};
    }
    EXPECT_EQ(fetch_field(fmt::format("/v1/markets/1/candles?limit=1000&interval={}", interval), "candles"),
              json::to_json(expected));
    const std::string range =
        fmt::format("start_ms={}&end_ms={}", expected[1].open_time_ms + 1, expected[3].open_time_ms);
    EXPECT_EQ(fetch_field(fmt::format("/v1/markets/1/candles?interval={}&{}", interval, range), "candles"),
              json::to_json(std::vector{expected[2]}));
  }
  const UnixTimeMs start_ms = (trades.back().first - 86'400'000) / 60'000 * 60'000;
  ASSERT_GT(std::erase_if(trades, [&](const auto& trade) { return trade.first < start_ms; }), 0);
  const TestResponse tickers = send_get(port, "/v1/tickers");
  EXPECT_EQ(tickers.get_field("/is_complete"), "true");
  EXPECT_EQ(tickers.get_field("/tickers/0/trade_count_24h"), fmt::to_string(trades.size()));
  EXPECT_EQ(tickers.get_field("/tickers/1/open_24h"), fmt::to_string(trades.front().second.value));
  EXPECT_EQ(tickers.get_field("/tickers/1/last_price"), fmt::to_string(trades.back().second.value));
}

TEST_F(MarketDataTest, TickersStayCompleteUnderHeavyLoad) {
  constexpr std::int64_t kBlockCount = 48;
  std::vector<Event> events(80'000, make_placed(kTrader, 1));  // About 1 MiB.
  events.push_back(make_fill(1));
  for (std::int64_t height = 1; height <= kBlockCount; ++height) {
    validator.commit_block({{{}, events}});
    // The load is in block time, which this wait does not advance.
    validator.wait_for_metric("history_index_heights", height - 4);
    const TestResponse tickers = send_get(port, fmt::format("/v1/tickers?min_height={}", height));
    ASSERT_EQ(tickers.get_field("/is_complete"), "true") << height;
    ASSERT_EQ(tickers.get_field("/tickers/0/trade_count_24h"), fmt::to_string(height));
  }
}

// The bound is that the tickers are complete 3 s of block time after the load.
TEST_F(MarketDataTest, TickersAreCompleteAfterABacklogOfLargeBlocks) {
  constexpr std::uint64_t kBlockCount = 48;
  std::vector<Event> events(80'000, make_placed(kTrader, 1));  // About 1 MiB.
  events.push_back(make_fill(1));
  for (std::uint64_t index = 0; index < kBlockCount; ++index) validator.commit_block({{{}, events}});
  const std::string path = fmt::format("/v1/tickers?min_height={}", kBlockCount);
  const TestResponse first_tickers = send_get(port, path);
  EXPECT_EQ(first_tickers.get_field("/is_complete") == "true",
            first_tickers.get_field("/tickers/0/trade_count_24h") == fmt::to_string(kBlockCount));

  validator.advance_block_time(2'000);
  validator.update_index();
  const TestResponse tickers = send_get(port, path);
  EXPECT_EQ(tickers.get_field("/is_complete"), "true");
  EXPECT_EQ(tickers.get_field("/tickers/0/trade_count_24h"), fmt::to_string(kBlockCount));
}

TEST(CandleFrameTest, IntervalThatIsNotTextIsRefused) {
  const CandleStream stream{.interval = "\xc9"};
  for (const ClientFrame& frame : {ClientFrame{SubscribeFrame{stream}}, ClientFrame{UnsubscribeFrame{stream}}}) {
    const Bytes bytes = encode(frame);
    const auto parsed = parse_client_frame(std::string{bytes.begin(), bytes.end()}, true);
    ASSERT_FALSE(parsed);
    EXPECT_THAT(parsed.error().message, HasSubstr("interval: expected one of"));
  }
}

TEST_F(MarketDataTest, MissingHistoryIsReportedAndGivesNoPartialCandle) {
  for (const exchange::Amount amount : {1, 2})
    validator.append_block({{{}, {make_fill(amount), exchange::Deposited{0, {kTrader}, amount}}}});
  validator.announce_restored_state();
  validator.prune_history_below(Height{2});
  EXPECT_THAT(send_get(port, "/v1/markets/0/candles").body, HasSubstr(R"("is_complete":false,"candles":[])"));
  EXPECT_EQ(fetch_field("/v1/tickers", "is_complete"), false);
  EXPECT_EQ(list_rows("ledger?", "entries", "height"), "2:2 history_unavailable");
  validator.deliver_message(SyncStatus{.is_syncing = false, .is_backfilling = true});
  EXPECT_EQ(list_rows("ledger?", "entries", "height"), "2:2 syncing");
}

TEST_F(MarketDataTest, MissingBlockIsTemporaryDuringABackfill) {
  for (const exchange::Amount amount : {1, 2}) validator.append_block({{{}, {make_fill(amount)}}});
  validator.announce_restored_state();
  validator.prune_history_below(Height{2});
  for (const bool is_backfilling : {false, true}) {
    validator.deliver_message(SyncStatus{.is_syncing = false, .is_backfilling = is_backfilling});
    for (const char* const path : {"/v1/blocks/1", "/v1/blocks/1/headers", "/v1/blocks/1/finality"})
      EXPECT_THAT(send_get(port, path).body, HasSubstr(is_backfilling ? "syncing" : "history_unavailable")) << path;
  }
}

TEST(TickerTest, IncompleteWindowCountsOnlyTheTradesFromItsStart) {
  for (const std::size_t pruned_count : {1, 100, 398, 399}) {
    FakeValidator validator;
    std::vector<UnixTimeMs> times_ms;
    for (std::uint64_t trade_id = 1; trade_id <= 400; ++trade_id) {
      validator.advance_block_time(20'000);
      times_ms.push_back(validator.append_block({{{}, {make_fill(trade_id)}}}).time_ms);
    }
    validator.announce_restored_state();
    validator.prune_history_below({pruned_count + 1});
    const TestResponse tickers = send_get(validator.get_gateway().get_listen_port(), "/v1/tickers");
    const UnixTimeMs start_ms = std::stoull(tickers.get_field("/start_ms"));
    const auto trade_count = times_ms.end() - std::ranges::lower_bound(times_ms, start_ms);
    EXPECT_EQ(tickers.get_field("/tickers/0/trade_count_24h"), fmt::to_string(trade_count)) << pruned_count;
    EXPECT_LE(start_ms, times_ms[pruned_count] + 60'000) << pruned_count;
  }
}

TEST_F(MarketDataTest, StoredEventsThatAQueryDoesNotExpectAreRefused) {
  // No TriggerOrderFired precedes it.
  validator.commit_block({{{}, {exchange::OrderPlaced{exchange::kNoActionIndex, {kTrader}, {2}}}}});
  EXPECT_EQ(list_rows("order-history?min_height=1&", "orders", "order_id"), "history_unavailable");
  EXPECT_EQ(send_get(port, "/v1/markets").status, 200);
}

TEST_F(MarketDataTest, BlocksThatTheIndexLacksLeaveAPageItsRows) {
  validator.commit_block({{{}, {exchange::Deposited{0, {kTrader}, 7}}}});
  validator.update_index();
  for (int index = 0; index < 200; ++index) validator.append_block({});
  validator.announce_commit();
  const TestResponse page = send_get(port, fmt::format("/v1/accounts/{}/ledger?min_height=202", trader_key));
  EXPECT_EQ(page.get_field("/entries/0/amount"), "7");
}

TEST_F(MarketDataTest, LedgerHasInsurancePaymentsAndFundingFollowsThePosition) {
  validator.set_positions({});
  exchange::SignedQuantity last_position = 0;
  const auto make_liquidation = [&](std::uint64_t sequence, exchange::SignedQuantity position) {
    const exchange::SignedQuantity change = position - std::exchange(last_position, position);
    return exchange::Fill{.kind = exchange::FillKind::liquidation,
                          .market = {1},
                          .taker_side = change > 0 ? exchange::Side::buy : exchange::Side::sell,
                          .quantity = {static_cast<std::uint64_t>(std::abs(change))},
                          .taker = {.account = {kTrader, {sequence}}, .position = position, .fee = 3}};
  };
  const auto make_funding = [](std::int64_t index) { return exchange::FundingApplied{{1}, 1, index}; };
  for (const std::vector<Event>& events : std::vector<std::vector<Event>>{
           {make_funding(1'000'000), make_liquidation(1, 3)},
           {make_funding(2'500'000), make_liquidation(2, -2)},
           {exchange::FundingApplied{}},
           {make_funding(6'500'000), make_liquidation(3, 0), exchange::AccountLiquidated{{kTrader, {4}}, 0, 0, 9}},
           {make_funding(7'000'000)}}) {
    validator.append_block({{{}, events}}, 1);
  }
  validator.announce_restored_state();
  for (const bool is_indexed : {false, true}) {
    if (is_indexed) validator.update_index();
    EXPECT_EQ(list_rows("funding?", "payments", "position"), "-2:8 3:-5 ");
    EXPECT_EQ(list_rows("funding?market=0&", "payments", "position"), "");
    EXPECT_EQ(list_rows("ledger?", "entries", "sequence"), "4:9 3:-3 2:-3 1:-3 ");
  }
}

TEST_F(MarketDataTest, ReplacementsWithoutFillsAndBlocksBeforeAnAccountAreNotRead) {
  auto fill = std::get<exchange::Fill>(make_fill(1));
  fill.maker.order_id = {2};
  fill.maker.remaining_quantity = {3};
  validator.append_block({{{}, {make_placed(kTrader, 2), fill}}});
  for (std::uint64_t id = 3; id <= 2'002; ++id)
    validator.append_block({{{}, {exchange::OrderReplaced{0, {kTrader}, {id}, {}, {}, {}, {90}, {2}, {3}, {id - 1}}}}});
  const PublicKey new_key = get_test_signer(FakeValidator::kStrangerIndex).get_public_key();
  validator.add_account(new_key, {9});
  validator.append_block(
      {{{},
        {exchange::OrderCancelled{.account = {kTrader}, .order_id = {2'002}, .cancelled_quantity = {3}},
         make_placed({9}, 2'003)}}});
  validator.update_index();
  const std::size_t read_count = validator.get_history_read_count();
  EXPECT_EQ(fetch_field("/v1/orders/2002", "average_fill_price"), 100);
  client.send_frame(SubscribeFrame{AccountStream{new_key}, Height{1}});
  std::ignore = client.receive_frame<SubscribedFrame>();
  EXPECT_EQ(client.receive_frame<StreamFrame>().events.size(), 1);
  EXPECT_LT(validator.get_history_read_count(), read_count + 20);
}

TEST_F(MarketDataTest, SkippedHeightsDifferFromFutureOnesAndInvalidParametersAreRefused) {
  validator.append_block({}, 2);
  validator.announce_commit();
  EXPECT_EQ(fetch_field("/v1/blocks/1/results?or_next=true", "height"), 3);
  EXPECT_EQ(send_get(port, "/v1/blocks/4/results?or_next=true").status, 404);
  for (const char* query : {"interval=2m", "limit=0", "start_ms=2&end_ms=1"})
    EXPECT_EQ(send_get(port, fmt::format("/v1/markets/0/candles?{}", query)).status, 400) << query;
  EXPECT_EQ(list_rows("ledger?cursor=1-x&", "entries", "height"), "malformed");
  EXPECT_EQ(send_get(port, "/v1/tickers?market=2").status, 404);
}

}  // namespace
}  // namespace furrow::gateway
