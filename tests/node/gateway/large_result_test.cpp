#include <list>

#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

// The output limits are far below the size of the results.
class LargeResultTest : public GatewayTest {
 protected:
  static constexpr std::size_t kMaxOutputBytes = 4 * kMebibyte;
  static constexpr std::uint8_t kMakerCount = 40;

  LargeResultTest()
      : GatewayTest{{.max_connection_output_bytes = kMebibyte, .max_total_output_bytes = kMaxOutputBytes}} {}

  static std::vector<Event> make_fills(std::size_t fill_count) {
    std::vector<Event> fills;
    while (fills.size() < fill_count) fills.push_back(make_fill(fills.size() + 1));
    return fills;
  }

  // Commits one receipt that fills all makers, whose subscriptions are divided among `connection_count` connections.
  void expect_delivered_sweep(std::size_t connection_count, bool is_read_from_history = false) {
    constexpr std::size_t kFillsPerMaker = 500;
    for (std::uint8_t index = 0; index < kMakerCount; ++index) validator.add_account({{index}}, {100U + index});
    validator.commit_block({});
    std::list<TestWebSocket> connections;
    for (std::uint8_t index = 0; index < kMakerCount; ++index) {
      if (connections.size() < connection_count) connections.emplace_back(port);
      connections.back().send_frame(SubscribeFrame{AccountStream{{{index}}}});
      std::ignore = connections.back().receive_frame<SubscribedFrame>();
    }
    std::vector<Event> fills = make_fills(kFillsPerMaker * kMakerCount);
    for (std::uint32_t index = 0; index < fills.size(); ++index) {
      std::get<exchange::Fill>(fills[index]).maker.account.id = {100 + index % kMakerCount};
    }
    validator.append_block({{{}, fills}});
    is_read_from_history ? validator.announce_restored_state() : validator.announce_commit();
    // Each of these scans gives the makers' connections a turn too, while they do not read.
    for (std::uint8_t index = 0; index < kMakerCount; ++index) {
      TestWebSocket other_client{port};
      other_client.send_frame(SubscribeFrame{PriceStream{}, Height{2}});
      std::ignore = other_client.receive_frame<SubscribedFrame>();
      std::ignore = other_client.receive_frame<StreamFrame>();
    }
    EXPECT_LE(read_metric("output_bytes"), kMaxOutputBytes);
    for (TestWebSocket& connection : connections) {
      for (std::size_t index = 0; index < kMakerCount / connection_count; ++index) {
        const auto frame = connection.receive_frame<StreamFrame>();
        EXPECT_EQ(frame.events.size(), kFillsPerMaker);
        EXPECT_EQ(verify_proof(frame.proof.value()), Height{2});
      }
    }
    EXPECT_EQ(read_metric("dropped_connections_total"), 0);
  }
};

TEST_F(LargeResultTest, SendsOneReceiptToManyConnections) { expect_delivered_sweep(kMakerCount); }

TEST_F(LargeResultTest, SendsOneReceiptToManySubscriptionsOfAConnection) { expect_delivered_sweep(1); }

TEST_F(LargeResultTest, ReadsOneReceiptForManySubscriptionsOfAConnection) { expect_delivered_sweep(1, true); }

TEST_F(LargeResultTest, SendsAPageThatExceedsEveryOutputLimit) {
  const EncodedRequest request = submit_accepted_request();
  client.send_frame(SubscribeFrame{AccountStream{trader_key}});
  std::ignore = client.receive_frame<SubscribedFrame>();
  const std::vector<Event> fills = make_fills(200'000);
  validator.commit_block({{request.id, fills}});
  validator.commit_block({{{}, {make_fill(1)}}});
  const auto committed = client.receive_frame<CommittedFrame>();
  EXPECT_GT(committed.pages.at(0).page.size(), kMaxOutputBytes);
  EXPECT_EQ(verify_proof(committed), Height{1});
  EXPECT_TRUE(client.receive_frame<StreamFrame>().events == fills);
  EXPECT_THAT(client.receive_frame<StreamFrame>().events, ElementsAre(make_fill(1)));
}

TEST_F(LargeResultTest, ResumesAndPagesThroughALargeBlockInJson) {
  const std::vector<Event> fills = make_fills(15'000);
  // One large page, and small ones.
  validator.commit_block({{{}, {fills.begin(), fills.end() - 2}}, {{}, {fills.end()[-2]}}, {{}, {fills.back()}}});
  const auto expect_fills = [&](const TestResponse& response, const std::string& path, const std::string& expected) {
    EXPECT_TRUE(response.get_field(path + "/events") == expected);
    const auto proof = *json::parse_record<EventProof>(response.get_field(path + "/proof"));
    EXPECT_EQ(proof.pages.size(), 3);
    EXPECT_EQ(verify_proof(proof), Height{1});
  };
  TestWebSocket json_client{port, false};
  json_client.send_message(R"({"type":"subscribe","stream":{"type":"trades"},"from_height":1,"send_proofs":true})");
  EXPECT_EQ(json_client.receive_json().get_field("/type"), "subscribed");
  expect_fills(json_client.receive_json(), "", json::format_record(fills));
  expect_fills(send_get(port, "/v1/markets/0/trades?proofs=true"), "/blocks/0", json::format_record(fills));
  expect_fills(send_get(port, "/v1/markets/0/trades?proofs=true&events=false"), "/blocks/0", "[]");
  const std::string fills_path = fmt::format("/v1/accounts/{}/fills", trader_key);
  EXPECT_EQ(send_get(port, fills_path).get_field("/blocks/0/fills/14999/trade_id"), "15000");
  EXPECT_EQ(send_get(port, fills_path + "?events=false").get_field("/blocks/0/fills"), "[]");
  EXPECT_EQ(send_get(port, "/v1/blocks/1/results").get_field("/receipts/0/events/14997/trade_id"), "14998");
}

TEST_F(LargeResultTest, SendsALongJsonListWithoutComputingItsLengthFirst) {
  const std::vector<Event> fills = make_fills(5'000);
  validator.commit_block({{{}, fills}});
  for (const std::string_view version : {"1.0", "1.1"}) {
    const TestResponse response = exchange_bytes(
        port, fmt::format("GET /v1/markets/0/trades HTTP/{}\r\nConnection: keep-alive\r\n\r\n", version));
    EXPECT_FALSE(response.has_content_length) << version;
    EXPECT_TRUE(response.get_field("/blocks/0/events") == json::format_record(fills)) << version;
  }
}

}  // namespace
}  // namespace furrow::gateway
