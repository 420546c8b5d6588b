#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using namespace std::string_literals;

const std::string kChunkedHeader = "POST /v1/requests HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

class SplitInputTest : public GatewayTest {
 protected:
  SplitInputTest() : GatewayTest{{.max_connection_output_bytes = kMebibyte}} {}

  // The gateway reads each piece before the next is sent.
  TestResponse send_pieces(const std::vector<std::string>& pieces) {
    return exchange_pieces(port, pieces, [this] {
      for (int index = 0; index < 2; ++index) client.expect_no_frame();
    });
  }
};

TEST_F(SplitInputTest, AnswersAChunkedRequestThatArrivesByteByByte) {
  const std::string body = json::format_record(validator.make_request().bytes);
  for (const auto& [chunks, expected_status] :
       {std::pair{"0\r\n\r\n"s, 400}, {fmt::format("{:x};a=b\r\n{}\r\n0\r\nc: d\r\n\r\n", body.size(), body), 202}}) {
    std::vector<std::string> pieces;
    for (const char byte : kChunkedHeader + chunks) pieces.emplace_back(1, byte);
    EXPECT_EQ(send_pieces(pieces).status, expected_status);
  }
}

TEST_F(SplitInputTest, LimitsTheWholeHeader) {
  for (const std::size_t header_bytes : {8 * kKibibyte, 8 * kKibibyte + 1}) {
    // Each piece ends one byte into a field.
    std::vector<std::string> pieces{"GET /livez HTTP/1.1\r\na"};
    pieces.insert(pieces.end(), 8, ":" + std::string(996, 'b') + "\r\na");
    pieces.push_back(":" + std::string(header_bytes - pieces[0].size() - 8'005, 'b') + "\r\n\r\n");
    EXPECT_EQ(send_pieces(pieces).status, header_bytes > 8 * kKibibyte ? 413 : 200);
  }
}

TEST_F(SplitInputTest, LimitsChunkExtensionsAndTheTrailer) {
  const std::string chunk = "1;" + std::string(5'000, 'a') + "\r\n \r\n";
  EXPECT_EQ(send_pieces({kChunkedHeader, chunk, chunk + "0\r\n\r\n"}).status, 413);
  EXPECT_EQ(send_pieces({kChunkedHeader, "0\r\na: " + std::string(9'000, 'b') + "\r\n\r\n"}).status, 413);
}

TEST_F(SplitInputTest, IgnoresUpgradeFieldsInATrailer) {
  EXPECT_EQ(send_pieces({"GET /v1/ws HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n",
                         "0\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                         "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"})
                .status,
            404);
}

TEST_F(SplitInputTest, SendsNoInterimResponseToAnHttp10Client) {
  EXPECT_EQ(
      send_pieces({"POST /v1/requests HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n", "x"}).status,
      400);
}

TEST_F(SplitInputTest, RefusesAnUnsupportedTransferCoding) {
  EXPECT_EQ(send_pieces({"GET /livez HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n"}).status, 400);
}

TEST_F(SplitInputTest, ClosesASlowReaderThatIsPausedWithinAMessage) {
  TestWebSocket slow_client{port};
  slow_client.send_frame(SubscribeFrame{AccountStream{trader_key}});
  std::ignore = slow_client.receive_frame<SubscribedFrame>();
  // Once the address has exceeded its rate of invalid input, an oversized message pauses its connection for seconds.
  for (int index = 0; index < 5; ++index) {
    TestWebSocket other_client{port};
    other_client.send_message(std::string(kMaxClientFrameBytes, 'x'));
    std::ignore = other_client.receive_frame<RefusedFrame>();
  }
  // A binary frame with a zero mask, without the last byte of its payload.
  slow_client.send_bytes("\x82\xff\0\0\0\0\0\x10\0\x02\0\0\0\0"s + std::string(kMaxClientFrameBytes + 1, 'x'));
  EXPECT_EQ(slow_client.receive_frame<RefusedFrame>().code, ErrorCode::too_large);
  while (read_metric("dropped_connections_total") == 0) validator.commit_block({{{}, {1'000, make_fill(1)}}});
  slow_client.send_bytes("x");
  while (slow_client.receive_message()) {
  }
  client.expect_no_frame();
}

TEST_F(SplitInputTest, LimitsEmptyWebSocketFragments) {
  using namespace std::string_view_literals;
  const auto send_fragments = [&](std::string_view fragment, std::size_t fragment_count) {
    std::string input{"\x01\x80\0\0\0\0"sv};
    for (std::size_t index = 0; index < fragment_count; ++index) input += fragment;
    client.send_bytes(input.append("\x80\x80\0\0\0\0"sv));
  };
  constexpr std::string_view kEmptyFragment = "\0\x80\0\0\0\0"sv;
  send_fragments("\0\x81\0\0\0\0x"sv, 5'000);
  EXPECT_EQ(client.receive_frame<RefusedFrame>().code, ErrorCode::malformed);
  send_fragments(kEmptyFragment, 1'000);
  EXPECT_EQ(client.receive_frame<RefusedFrame>().code, ErrorCode::malformed);
  send_fragments(kEmptyFragment, 5'000);
  EXPECT_EQ(client.receive_message(), std::nullopt);
}

}  // namespace
}  // namespace furrow::gateway
