#include <gtest/gtest.h>

#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>

#include "test_peers.h"

namespace furrow::network {
namespace {

class TlsTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kKeyUpdateIntervalBytes = 50'000;

  void SetUp() override {
    asio::io_context context;
    asio::local::stream_protocol::socket client_socket{context};
    asio::local::stream_protocol::socket server_socket{context};
    asio::local::connect_pair(client_socket, server_socket);
    client_.emplace(client_context_, TlsRole::client, client_socket.native_handle(), kKeyUpdateIntervalBytes);
    server_.emplace(server_context_, TlsRole::server, server_socket.native_handle());
    std::thread server_thread{[this] { EXPECT_EQ(server_->continue_handshake(), TlsStatus::done); }};
    EXPECT_EQ(client_->continue_handshake(), TlsStatus::done);
    server_thread.join();
    client_->detach_socket();
    server_->detach_socket();
  }

  TlsContext client_context_{make_private_key(1), {make_public_key(0)}};
  TlsContext server_context_{make_private_key(0), {make_public_key(1)}};
  std::optional<TlsSession> client_;
  std::optional<TlsSession> server_;
  Bytes buffer_ = Bytes(2 * kMaxTlsRecordBytes);
};

TEST_F(TlsTest, DecryptsAcrossKeyUpdatesAndSplitRecords) {
  Bytes expected;
  Bytes ciphertext;
  for (std::uint8_t index = 0; index < 10; ++index) {
    const Bytes plaintext(20'000, index);
    ASSERT_TRUE(client_->encrypt(plaintext, ciphertext));
    expected.insert(expected.end(), plaintext.begin(), plaintext.end());
  }
  constexpr std::size_t kRecordOverheadBytes = 22;
  constexpr std::size_t kKeyUpdateBytes = kRecordOverheadBytes + 5;
  EXPECT_EQ(ciphertext.size(), expected.size() + 20 * kRecordOverheadBytes + 3 * kKeyUpdateBytes);

  Bytes actual;
  for (ByteView remaining = ciphertext; !remaining.empty();) {
    const ByteView part = remaining.first(std::min<std::size_t>(remaining.size(), 1 + actual.size() % 997));
    remaining = remaining.subspan(part.size());
    const auto plaintext = server_->decrypt(part, buffer_);
    ASSERT_TRUE(plaintext) << plaintext.error().message;
    actual.insert(actual.end(), plaintext->begin(), plaintext->end());
  }
  EXPECT_TRUE(actual == expected);
}

TEST_F(TlsTest, RejectsAModifiedRecord) {
  Bytes ciphertext;
  ASSERT_TRUE(client_->encrypt(Bytes(100), ciphertext));
  ciphertext[50] ^= 1U;
  EXPECT_FALSE(server_->decrypt(ciphertext, buffer_));
}

}  // namespace
}  // namespace furrow::network
