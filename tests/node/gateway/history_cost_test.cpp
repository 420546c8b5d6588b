#include "gateway_test_fixture.h"

// No row of a history depends on how much happened before it, on colliding fingerprints, or on needless blocks.
namespace furrow::gateway {
namespace {

using exchange::Side;

// The parameter is the number of bits of a fingerprint.
class HistoryCostTest : public testing::WithParamInterface<unsigned>, public GatewayTest {
 protected:
  static constexpr AccountId kBusyAccount{8};

  HistoryCostTest() : GatewayTest{{.index_hash_bit_count = GetParam()}} { validator.set_positions({}); }

  exchange::AccountStamp allocate_stamp(AccountId account = kTrader) { return {account, {++sequences[account]}}; }

  // An order's client_order_id is its order_id.
  Event place_order(std::uint64_t id, std::uint64_t quantity, AccountId account = kTrader) {
    return exchange::OrderPlaced{0, allocate_stamp(account), {id}, {id}, {1}, Side::buy, {100}, {}, {quantity}};
  }
  Event replace_order(std::uint64_t old_id, std::uint64_t id, std::uint64_t old_quantity, std::uint64_t quantity) {
    return exchange::OrderReplaced{0,  allocate_stamp(), {id},     {old_id}, {1},           Side::buy, {100},
                                   {}, {quantity},       {old_id}, {100},    {old_quantity}};
  }
  Event reduce_order(std::uint64_t id, std::uint64_t quantity) {
    return exchange::OrderReduced{allocate_stamp(), {id}, {id}, {1}, Side::buy, {100}, {quantity}, {1}};
  }
  Event cancel_order(std::uint64_t id, std::uint64_t quantity, AccountId account = kTrader) {
    return exchange::OrderCancelled{{}, allocate_stamp(account), {id}, {id}, {1}, Side::buy, {100}, {quantity}};
  }
  Event buy_lots(std::uint16_t market, std::uint64_t quantity, exchange::SignedQuantity position,
                 AccountId account = kTrader) {
    return exchange::Fill{.market = {market},
                          .taker_side = Side::buy,
                          .quantity = {quantity},
                          .maker = {.account = allocate_stamp({9})},
                          .taker = {.account = allocate_stamp(account), .position = position}};
  }
  static Event apply_funding(std::uint16_t market, std::int32_t rate_ppm, std::int64_t index) {
    return exchange::FundingApplied{{market}, rate_ppm, index};
  }

  Height append_events(std::vector<Event> events) { return validator.append_block({{{}, std::move(events)}}).height; }

  // Afterwards, eight block reads use up a query's budget.
  void index_blocks() {
    validator.announce_restored_state();
    validator.update_index();
    validator.advance_block_time(4'000);
    validator.update_index();
    validator.set_archive_bytes(4 * kMebibyte);
  }

  // Returns the fields `names` of the rows of all pages, and then the code of a refusal.
  std::string list_rows(const std::string& query, const char* list_name, const std::vector<const char*>& names) {
    std::string rows;
    for (std::string cursor; cursor != "&cursor=null";) {
      const TestResponse page = send_get(port, fmt::format("/v1/accounts/{}/{}limit=9{}", trader_key, query, cursor));
      if (page.status != 200) return rows + page.get_field("/code");
      const json::Value body = *json::parse_text(page.body);
      for (const json::Value& row : body.at(list_name).as_array()) {
        for (const char* name : names) rows += json::format_compact(row.at(name)) + ":";
        rows.back() = ' ';
      }
      cursor = "&cursor=" + page.get_field("/next_cursor");
    }
    return rows;
  }
  std::string list_orders() { return list_rows("order-history?", "orders", {"order_id", "filled_quantity"}); }
  std::string list_payments(const std::string& filter = {}) {
    return list_rows("funding?" + filter, "payments", {"market", "position", "amount"});
  }
  std::string get_quantities(std::uint64_t id) {
    const TestResponse order = send_get(port, fmt::format("/v1/orders/{}", id));
    return fmt::format("{} {} {}", order.get_field("/filled_quantity"), order.get_field("/cancelled_quantity"),
                       order.get_field("/filled_notional"));
  }

  std::map<AccountId, std::uint64_t> sequences;
};

INSTANTIATE_TEST_SUITE_P(FingerprintBits, HistoryCostTest, testing::Values(64, 1));

TEST_P(HistoryCostTest, OrderWithManyAmendmentsAndReductionsHasItsQuantities) {
  append_events({place_order(2, 5), cancel_order(2, 5), place_order(3, 900), place_order(4, 900)});
  for (int index = 0; index < 40; ++index) append_events({reduce_order(3, 1), replace_order(3, 3, 899, 800)});
  append_events({replace_order(3, 3, 800, 500), reduce_order(3, 2)});
  for (int index = 0; index < 40; ++index) append_events({reduce_order(3, 1), reduce_order(4, 1), reduce_order(4, 2)});
  append_events({reduce_order(3, 3), cancel_order(3, 450), cancel_order(4, 770)});
  index_blocks();
  const std::size_t read_count = validator.get_history_read_count();
  EXPECT_EQ(get_quantities(3), "5 495 500");
  EXPECT_EQ(get_quantities(4), "10 890 1000");
  if (GetParam() == 64) {
    EXPECT_LE(validator.get_history_read_count(), read_count + 3);
  }
  EXPECT_EQ(list_rows("order-history?", "orders", {"filled_quantity", "cancelled_quantity"}), "10:890 5:495 0:5 ");
}

TEST_P(HistoryCostTest, OrderHistoryPassesAnOrderWithManyAmendments) {
  append_events({place_order(2, 5), cancel_order(2, 5), place_order(3, 9)});
  for (int index = 0; index < 2'100; ++index) append_events({replace_order(3, 3, 9, 9)});
  append_events({cancel_order(3, 7)});
  index_blocks();
  EXPECT_EQ(list_orders(), "3:2 2:0 ");
}

TEST_P(HistoryCostTest, ReplacedOrderCountsItsEarlierReductionsAsCancelled) {
  append_events({place_order(2, 10), place_order(3, 10)});
  append_events({reduce_order(2, 6)});
  append_events({replace_order(2, 4, 4, 4), reduce_order(3, 1), replace_order(3, 5, 9, 9)});
  validator.announce_restored_state();
  for (const bool is_indexed : {false, true}) {
    if (is_indexed) index_blocks();
    EXPECT_EQ(get_quantities(2), "0 10 0");
    EXPECT_EQ(get_quantities(3), "0 10 0");
  }
}

TEST_P(HistoryCostTest, BusyAccountChangesNoAnswerOfAnother) {
  std::uint64_t busy_order_id = 10;
  const auto append_busy_blocks = [&] {
    for (int index = 0; index < 40; ++index, ++busy_order_id) {
      append_events({place_order(busy_order_id, 1, kBusyAccount), cancel_order(busy_order_id, 1, kBusyAccount),
                     buy_lots(0, 1, 50, kBusyAccount), buy_lots(1, 1, 50, kBusyAccount)});
      append_events({buy_lots(1, 1, 50, {100U + index})});
    }
  };
  append_events({apply_funding(0, 0, 0), apply_funding(1, 0, 0), place_order(2, 5), buy_lots(1, 3, 3)});
  append_busy_blocks();
  append_events({apply_funding(0, 1, 7'000'000), apply_funding(1, 1, 2'000'000)});
  append_busy_blocks();
  append_events({cancel_order(2, 4), buy_lots(1, 1, 4)});
  append_busy_blocks();
  validator.set_positions({{.market = {1}, .size = 4}});
  index_blocks();
  EXPECT_EQ(get_quantities(2), "1 4 100");
  EXPECT_EQ(send_get(port, fmt::format("/v1/accounts/{}/orders/2", trader_key)).get_field("/status"), "cancelled");
  EXPECT_EQ(send_get(port, fmt::format("/v1/accounts/{}/orders/3", trader_key)).status, 404);
  EXPECT_EQ(list_orders(), "2:1 ");
  EXPECT_EQ(list_payments(), "1:3:-6 ");
}

TEST_P(HistoryCostTest, PlacementIsFoundAmongCollidingRangesOfIds) {
  for (std::uint64_t id = 2; id < 2'000; id += 4) append_events({place_order(id, 5), buy_lots(1, 1, 1, kBusyAccount)});
  append_events({cancel_order(258, 4), cancel_order(1'022, 3)});
  index_blocks();
  EXPECT_EQ(get_quantities(258), "1 4 100");
  EXPECT_EQ(get_quantities(1'022), "2 3 200");
}

TEST_P(HistoryCostTest, FirstFundingOfAListedMarketNeedsNoEarlierInterval) {
  append_events({apply_funding(0, 0, 0)});
  for (int index = 0; index < 2'100; ++index) append_events({apply_funding(0, 0, 0)});
  const Height listing_height = append_events({exchange::MarkPriceUpdated{{1}, {400'000}}, buy_lots(1, 3, 3)});
  append_events({exchange::MarkPriceUpdated{{1}, {500'000}}, apply_funding(0, 0, 0), apply_funding(1, 4, 2'000'000),
                 exchange::MarkPriceUpdated{{1}, {600'000}}});
  append_events({apply_funding(0, 0, 0), apply_funding(1, 5, 5'000'000)});
  validator.set_positions({{.market = {1}, .size = 3}});
  index_blocks();
  EXPECT_EQ(list_payments(), "1:3:-9 1:3:-6 ");
  validator.prune_history_below(listing_height);
  EXPECT_EQ(list_payments(), "1:3:-9 1:3:-6 ");
}

TEST_P(HistoryCostTest, NewAccountHasCompleteHistoriesOnAPruningNode) {
  append_events({apply_funding(0, 0, 0), buy_lots(1, 1, 1, kBusyAccount)});
  const Height first_height = append_events({exchange::MarkPriceUpdated{{0}, {500'000}}});
  append_events({exchange::Deposited{0, allocate_stamp(), 70}});
  append_events({place_order(2, 5), cancel_order(2, 5), buy_lots(0, 3, 3)});
  append_events({apply_funding(0, 4, 2'000'000)});
  validator.set_positions({{.size = 3}});
  validator.prune_history_below(first_height);
  validator.announce_restored_state();
  EXPECT_EQ(list_rows("ledger?", "entries", {"amount"}), "70 ");
  EXPECT_EQ(list_rows("trigger-history?", "trigger_orders", {"status"}), "");
  EXPECT_EQ(list_orders(), "2:0 ");
  EXPECT_EQ(list_payments(), "0:3:-6 ");
  EXPECT_EQ(list_payments("market=1&"), "");
  EXPECT_EQ(send_get(port, fmt::format("/v1/accounts/{}/orders/3", trader_key)).status, 404);
}

TEST_P(HistoryCostTest, PositionWhoseFillIsPrunedHasItsRetainedPayments) {
  append_events({apply_funding(0, 0, 0), buy_lots(0, 3, 3)});
  const Height first_height = append_events({exchange::MarkPriceUpdated{{0}, {500'000}}});
  append_events({apply_funding(0, 4, 2'000'000), buy_lots(0, 2, 5)});
  append_events({apply_funding(0, 2, 3'000'000)});
  validator.set_positions({{.size = 5}});
  validator.prune_history_below(first_height);
  validator.announce_restored_state();
  EXPECT_EQ(list_payments(), "0:5:-5 0:3:-6 history_unavailable");
}

TEST_P(HistoryCostTest, LaterGapHidesNoEarlierPayment) {
  append_events({apply_funding(0, 0, 0), buy_lots(0, 3, 3)});
  const Height funding_height = append_events({apply_funding(0, 4, 2'000'000)});
  const Height missing_height = append_events({buy_lots(0, 2, 5)});
  append_events({apply_funding(0, 0, 2'000'000)});
  validator.set_positions({{.size = 5}});
  validator.remove_history({funding_height, missing_height});
  validator.announce_restored_state();
  EXPECT_EQ(list_payments(), "0:5:0 history_unavailable");
  const TestResponse page =
      send_get(port, fmt::format("/v1/accounts/{}/funding?cursor={}", trader_key, funding_height));
  EXPECT_EQ(page.get_field("/payments/0/amount"), "-6");
}

}  // namespace
}  // namespace furrow::gateway
