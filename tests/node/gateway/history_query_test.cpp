#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using exchange::CancelReason;

// The parameter tells whether the index covers the blocks. The answers must not depend on it.
class HistoryQueryTest : public GatewayTest, public testing::WithParamInterface<bool> {
 protected:
  // The index is updated at the first commit, and then not before a second of block time has passed.
  HistoryQueryTest() { validator.commit_block({}); }

  // An order's client_order_id is its order_id divided by 10.
  static Event place_order(std::uint64_t id, std::uint64_t filled, std::uint64_t resting) {
    return exchange::OrderPlaced{0, {kTrader}, {id}, {id / 10}, {1}, exchange::Side::sell, {100}, {filled}, {resting}};
  }
  static Event replace_order(std::uint64_t old_id, std::uint64_t id, std::uint64_t filled, std::uint64_t resting) {
    return exchange::OrderReplaced{0,     {kTrader}, {id},      {id / 10}, {1},  exchange::Side::sell,
                                   {100}, {filled},  {resting}, {old_id},  {100}};
  }
  static Event cancel_order(std::uint64_t id, std::uint64_t quantity) {
    return exchange::OrderCancelled{
        {}, {kTrader}, {id}, {id / 10}, {1}, exchange::Side::sell, {100}, {quantity}, CancelReason::expired};
  }
  static Event fill_order(std::uint64_t id, std::uint64_t quantity, std::uint64_t remaining, bool is_taker = false) {
    exchange::Fill fill{.market = {1},
                        .taker_side = is_taker ? exchange::Side::sell : exchange::Side::buy,
                        .price = {100},
                        .quantity = {quantity}};
    exchange::FillParty& party = is_taker ? fill.taker : fill.maker;
    party = {{kTrader}, {id}, {id / 10}, {remaining}};
    return fill;
  }

  // Commits a block for each list of events, with skipped heights and empty blocks between them.
  void commit_blocks(const std::vector<std::vector<Event>>& blocks) {
    for (const std::vector<Event>& events : blocks) {
      validator.append_block({{{}, events}}, 2);
      validator.commit_block({});
    }
    if (GetParam()) validator.update_index();
  }

  TestResponse get_order(std::uint64_t id) { return send_get(port, fmt::format("/v1/orders/{}?proofs=true", id)); }
  TestResponse get_client_order(std::uint64_t client_order_id) {
    return send_get(port, fmt::format("/v1/accounts/{}/orders/{}?proofs=true", trader_key, client_order_id));
  }

  // Checks the fields that all of these orders share, and returns the others.
  std::string describe_order(std::uint64_t id) {
    const TestResponse order = get_order(id);
    EXPECT_EQ(order.get_field("/market") + order.get_field("/side") + order.get_field("/price"), "1sell100");
    EXPECT_EQ(fmt::format("{}", verify_proof(*json::parse_record<EventProof>(order.get_field("/proof")))),
              order.get_field("/closed_height"));
    return fmt::format("{} {} {} {}", order.get_field("/status"), order.get_field("/filled_quantity"),
                       order.get_field("/cancel_reason"), order.get_field("/next_order_id"));
  }
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutIndex, HistoryQueryTest, testing::Bool());

TEST_P(HistoryQueryTest, ReportsEveryWayInWhichAnOrderCloses) {
  const Event reduced = exchange::OrderReduced{.order_id = {30}, .cancelled_quantity = {2}, .resting_quantity = {4}};
  const Event stopped = exchange::RemainderCancelled{.order_id = {60}, .reason = CancelReason::match_limit};
  commit_blocks({{fill_order(20, 1, 9, true), place_order(20, 1, 9), place_order(30, 0, 9)},
                 {fill_order(20, 4, 5), fill_order(30, 3, 6)},
                 {reduced},
                 {fill_order(20, 5, 0), cancel_order(30, 4)},
                 {fill_order(40, 5, 0, true), place_order(40, 5, 0), fill_order(50, 2, 3, true), place_order(50, 2, 0)},
                 {stopped, place_order(60, 0, 0), place_order(70, 0, 5), cancel_order(70, 5)}});
  EXPECT_EQ(describe_order(20), "filled 10 null null");
  EXPECT_EQ(describe_order(30), "cancelled 3 expired null");
  EXPECT_EQ(describe_order(40), "filled 5 null null");
  EXPECT_EQ(describe_order(50), "cancelled 2 null null");
  EXPECT_EQ(describe_order(60), "cancelled 0 match_limit null");
  EXPECT_EQ(describe_order(70), "cancelled 0 expired null");
  for (std::uint64_t id = 20; id <= 70; id += 10) EXPECT_EQ(get_client_order(id / 10).body, get_order(id).body);
  EXPECT_EQ(get_order(1).get_field("/status"), "open");
  EXPECT_EQ(get_order(71).status, 404);
  EXPECT_EQ(get_client_order(8).status, 404);
}

TEST_P(HistoryQueryTest, FilledAndCancelledQuantityAddUpToTheQuantityOfAClosedOrder) {
  const auto cancel_remainder = [](std::uint64_t id, std::uint64_t quantity) -> Event {
    return exchange::RemainderCancelled{.order_id = {id}, .cancelled_quantity = {quantity}};
  };
  const Event reduced = exchange::OrderReduced{.order_id = {20}, .cancelled_quantity = {2}, .resting_quantity = {4}};
  auto replaced = std::get<exchange::OrderReplaced>(replace_order(70, 71, 0, 3));
  replaced.old_resting_quantity = {5};
  commit_blocks({{cancel_remainder(20, 3), place_order(20, 0, 7), fill_order(20, 1, 6)},
                 {reduced, cancel_remainder(30, 10), place_order(30, 0, 0)},
                 {cancel_order(20, 4), fill_order(40, 2, 8, true), place_order(40, 2, 0), place_order(50, 0, 0)},
                 {cancel_remainder(60, 5), place_order(60, 0, 9), replace_order(60, 60, 0, 6), cancel_order(60, 6)},
                 {place_order(70, 0, 5), replaced, fill_order(71, 3, 0)}});
  for (const auto& [id, expected] :
       {std::pair{20, "1 9"}, {30, "0 10"}, {40, "2 8"}, {50, "0 null"}, {60, "0 6"}, {70, "0 5"}, {71, "3 0"}}) {
    const TestResponse order = get_order(id);
    EXPECT_EQ(order.get_field("/filled_quantity") + " " + order.get_field("/cancelled_quantity"), expected) << id;
  }
}

TEST_P(HistoryQueryTest, FollowsReplacementsAndSelectsTheLatestUseOfAClientOrderId) {
  commit_blocks({{place_order(20, 0, 10), fill_order(20, 2, 8)},
                 {fill_order(21, 3, 5, true), replace_order(20, 21, 5, 5)},
                 {replace_order(21, 21, 5, 2)},
                 {fill_order(21, 2, 0), place_order(22, 0, 0)}});
  EXPECT_EQ(describe_order(20), "replaced 2 null 21");
  EXPECT_EQ(describe_order(21), "filled 7 null null");
  EXPECT_EQ(get_client_order(2).get_field("/order_id"), "22");
}

TEST_P(HistoryQueryTest, AveragesThePricesOfTakerAndMakerFillsAcrossReplacements) {
  const auto set_price = [](Event event, std::uint32_t price) {
    std::visit(
        [&](auto& alternative) {
          if constexpr (requires { alternative.price; }) alternative.price = {price};
          // A replacement keeps its client_order_id.
          if constexpr (requires { alternative.client_order_id; }) alternative.client_order_id = {2};
          if constexpr (requires { alternative.maker; })
            alternative.maker.client_order_id = alternative.taker.client_order_id = {2};
        },
        event);
    return event;
  };
  commit_blocks(
      {{set_price(fill_order(20, 1, 9, true), 130), set_price(fill_order(20, 2, 7, true), 110), place_order(20, 3, 7)},
       {fill_order(20, 1, 6), place_order(30, 0, 0)},
       {set_price(replace_order(20, 900, 4, 6), 200), set_price(fill_order(900, 1, 5), 200),
        set_price(fill_order(901, 2, 3, true), 104), set_price(replace_order(900, 901, 7, 3), 100)},
       {set_price(fill_order(901, 3, 0), 100)}});
  EXPECT_EQ(get_order(20).get_field("/filled_notional"), "450");
  EXPECT_EQ(get_order(901).get_field("/filled_notional"), "1158");
  EXPECT_EQ(get_order(901).get_field("/average_fill_price"), "116");
  EXPECT_EQ(get_order(30).get_field("/average_fill_price"), "null");
  EXPECT_EQ(get_order(1).get_field("/filled_notional"), "0");
}

TEST_P(HistoryQueryTest, FindsThePlacementBeforeABlockThatExceedsTheReadBudget) {
  const Event event = place_order(UINT64_MAX / 2, UINT32_MAX, UINT32_MAX);
  std::vector<Event> events(17 * kMebibyte / encode(event).size(), event);
  events.push_back(cancel_order(20, 3));
  commit_blocks({{place_order(20, 0, 5)}, events});
  EXPECT_EQ(send_get(port, "/v1/orders/20").get_field("/filled_quantity"), "2");
}

TEST_P(HistoryQueryTest, NeverReportsAPrunedOrderAsUnused) {
  validator.append_block({{{}, {place_order(20, 0, 0), place_order(30, 0, 5)}}});
  validator.announce_restored_state();
  commit_blocks({{cancel_order(30, 5)}});
  validator.prune_history_below(Height{3});
  EXPECT_EQ(get_order(20).get_field("/code"), "history_unavailable");
  EXPECT_EQ(get_client_order(2).get_field("/code"), "history_unavailable");
  EXPECT_EQ(describe_order(30), "cancelled null expired null");
  EXPECT_EQ(get_order(30).get_field("/filled_notional"), "null");
}

TEST_P(HistoryQueryTest, GapHidesOnlyTheAnswersThatItCouldChange) {
  const EncodedRequest executed = validator.make_request();
  const EncodedRequest missing = validator.make_request();
  const Height height = validator.append_block({{executed.id, {place_order(20, 0, 0)}}}).height;
  validator.append_block({{missing.id}});
  validator.advance_block_time(42'000);
  validator.remove_history({height, validator.append_block({}).height});
  validator.announce_restored_state();
  validator.commit_block({});
  client.send_frame(WatchFrame{{executed.id, missing.id}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(executed.id));
  EXPECT_THAT(client.receive_frame<UnknownFrame>().request_ids, ElementsAre(missing.id));
  EXPECT_EQ(describe_order(20), "cancelled 0 null null");
  EXPECT_EQ(get_client_order(2).get_field("/code"), "history_unavailable");
}

TEST_P(HistoryQueryTest, DecodedArchivesShortenAPageButCachedBlocksDoNot) {
  for (std::uint64_t trade_id = 1, previous_height = 0; trade_id <= 8; ++trade_id)
    previous_height = validator.append_block({{{}, {make_fill(trade_id, {previous_height})}}}).height.value;
  validator.announce_restored_state();
  validator.set_archive_bytes(2 * kMebibyte);
  for (const char* expected_cursor : {"7", "5", "3", "null"})
    EXPECT_EQ(send_get(port, fmt::format("/v1/accounts/{}/fills", trader_key)).get_field("/next_cursor"),
              expected_cursor);
}

TEST_P(HistoryQueryTest, PagesThroughTheEventsOfOneMarketAndKind) {
  const auto make_mark = [](std::uint16_t market, std::uint32_t price) {
    return exchange::MarkPriceUpdated{{market}, {price}};
  };
  commit_blocks({{make_mark(1, 10), exchange::FundingApplied{{1}, -7}},
                 {make_mark(0, 20), make_fill(1, {}, 1)},
                 {make_mark(1, 30), make_fill(2)}});
  const TestResponse first_page = send_get(port, "/v1/markets/1/mark-prices?limit=1&proofs=true");
  EXPECT_EQ(first_page.get_field("/blocks/0/events"), json::format_record(std::vector<Event>{make_mark(1, 30)}));
  EXPECT_EQ(verify_proof(*json::parse_record<EventProof>(first_page.get_field("/blocks/0/proof"))), Height{12});
  const TestResponse last_page =
      send_get(port, "/v1/markets/1/mark-prices?cursor=" + first_page.get_field("/next_cursor"));
  EXPECT_EQ(last_page.get_field("/blocks/0/events/0/mark_price"), "10");
  EXPECT_EQ(last_page.get_field("/next_cursor"), "null");
  EXPECT_EQ(send_get(port, "/v1/markets/1/funding").get_field("/blocks/0/events/0/rate_ppm"), "-7");
  EXPECT_EQ(send_get(port, "/v1/markets/1/trades").get_field("/blocks/0/events/0/trade_id"), "1");
  EXPECT_EQ(send_get(port, "/v1/markets/0/funding").get_field("/blocks"), "[]");
  EXPECT_EQ(send_get(port, "/v1/markets/2/trades").status, 404);
}

using IndexedLookupTest = GatewayTest;
TEST_F(IndexedLookupTest, ReadsOnlyTheBlocksThatHoldTheAnswer) {
  const EncodedRequest executed = validator.make_request();
  const EncodedRequest dropped = validator.make_request();
  validator.append_block({{executed.id, {exchange::OrderPlaced{.account = {kTrader}, .order_id = {5}}}}});
  for (int index = 0; index < 300; ++index) validator.append_block({});
  validator.advance_block_time(42'000);
  validator.update_index();
  const std::size_t read_count = validator.get_history_read_count();
  client.send_frame(WatchFrame{{executed.id, dropped.id}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(executed.id));
  EXPECT_THAT(client.receive_frame<ExpiredFrame>().request_ids, ElementsAre(dropped.id));
  EXPECT_EQ(send_get(port, "/v1/orders/5").get_field("/status"), "cancelled");
  EXPECT_EQ(send_get(port, fmt::format("/v1/accounts/{}/orders/9", trader_key)).status, 404);
  EXPECT_EQ(validator.get_history_read_count(), read_count + 1);
}

TEST_F(IndexedLookupTest, FindsAnOrderWhoseRangeOfIdsSpansManyLargeBlocks) {
  for (std::uint64_t order_id = 2; order_id < 250; ++order_id)
    validator.append_block({{{}, {make_placed(kTrader, order_id)}}});
  validator.append_block(
      {{{}, {exchange::OrderCancelled{.account = {kTrader}, .order_id = {5}, .cancelled_quantity = {3}}}}});
  validator.advance_block_time(4'000);
  validator.update_index();
  validator.set_archive_bytes(kMebibyte);
  const TestResponse order = send_get(port, "/v1/orders/5");
  EXPECT_EQ(order.get_field("/filled_quantity"), "2");
  EXPECT_EQ(order.get_field("/filled_notional"), "200");
}

}  // namespace
}  // namespace furrow::gateway
