#include "network/request_packing.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/request.h"

namespace furrow::network {
namespace {

class RequestPackingTest : public testing::Test {
 protected:
  static PublicKey make_key(std::uint64_t index) { return {hash_values(Domain::request, index).bytes}; }

  static Batch make_batch(const std::vector<Bytes>& entries) {
    Writer requests;
    for (const Bytes& entry : entries) write_value(requests, entry);
    return Batch{{.author = 7, .requests = requests.take_bytes()}};
  }

  // Requests with extreme counters and more keys than slots. A few entries are corrupted or truncated.
  Batch generate_batch(std::size_t entry_count) {
    const auto draw_counter = [&] { return random_() >> (random_() % 64); };
    const auto draw_key = [&] { return make_key(draw_counter() % (4 * KeyDictionary::kSlotCount)); };
    std::vector<Bytes> entries(entry_count);
    for (Bytes& entry : entries) {
      SignedRequest request{{draw_key(), std::nullopt, draw_counter(), draw_counter()}};
      if (random_() % 2 == 0) request.body.owner = draw_key();
      request.body.actions.resize(random_() % 20);
      entry = encode(request);
      if (random_() % 50 == 0) entry[random_() % 50] ^= random_();
      if (random_() % 100 == 0) entry.resize(random_() % entry.size());
    }
    return make_batch(entries);
  }

  // Returns the body of the frame that the sender's connection writes.
  Bytes pack_message(const PeerMessage& message) {
    const Bytes shared_frame = pack_frame(message, encode_frame(FrameType::message, message));
    EXPECT_EQ(get_frame_type(shared_frame), FrameType::packed_message);
    const Bytes frame = sender_.replace_keys(shared_frame);
    EXPECT_EQ(kFrameHeaderBytes + get_frame_body_size(frame), frame.size());
    return {frame.begin() + kFrameHeaderBytes, frame.end()};
  }

  // Returns the size of the packed body.
  std::size_t expect_round_trip(const PeerMessage& message) {
    const Bytes body = pack_message(message);
    const Result<Bytes> unpacked = receiver_.unpack_message(body);
    EXPECT_TRUE(unpacked && *unpacked == encode(message));
    return body.size();
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  KeyDictionary sender_;
  KeyDictionary receiver_;
};

TEST_F(RequestPackingTest, RestoresTheExactBytesOfEveryMessageWithABatch) {
  for (std::size_t count = 0; count < 200; ++count) {
    expect_round_trip(BatchMessage{generate_batch(50)});
    expect_round_trip(RelayedBatch{.batch = generate_batch(50), .recipients = {1, 2}});
    expect_round_trip(Proposal{.block = Block{BlockContent{}}, .inline_batches = {generate_batch(50)}});
  }
}

TEST_F(RequestPackingTest, AddsFiveBytesToTheActionsAndTheSignatureOfAKnownSigner) {
  const std::vector<exchange::Action> actions(1);
  std::vector<Bytes> entries(30);
  for (std::uint64_t index = 0; index < entries.size(); ++index)
    entries[index] = encode(SignedRequest{{make_key(index), {}, (1ULL << 40U) + index, 1'800'000'000'000, actions}});
  const BatchMessage message{make_batch(entries)};
  expect_round_trip(message);
  constexpr std::size_t kMessageOverheadBytes = 64;
  EXPECT_LE(expect_round_trip(message),
            kMessageOverheadBytes + (entries.size() * (5 + encode(actions).size() + Signature::size())));
}

TEST_F(RequestPackingTest, GrowsTheWorstRequestsByLessThanAQuarter) {
  std::vector<Bytes> entries(100);
  for (std::uint64_t index = 0; index < entries.size(); ++index)
    entries[index] = encode(make_key(index), false, (index % 2) << 62U, (index % 2) << 62U, Signature{});
  const PeerMessage message{BatchMessage{make_batch(entries)}};
  EXPECT_LT(expect_round_trip(message), encode(message).size() * 5 / 4);
}

TEST_F(RequestPackingTest, RefusesEveryTruncationAndTrailingBytes) {
  Bytes body = pack_message(BatchMessage{generate_batch(5)});
  for (std::size_t size = 0; size < body.size(); ++size)
    EXPECT_FALSE(receiver_.unpack_message(ByteView{body}.first(size))) << size;
  body.push_back(0);
  EXPECT_FALSE(receiver_.unpack_message(body));
}

TEST_F(RequestPackingTest, RefusesAWrongKeyCountOrSlotIndex) {
  const Bytes request = encode(0U, 0, 0, Signature{});
  const auto is_accepted = [&](const std::vector<std::size_t>& key_references) {
    return receiver_.unpack_message(encode(key_references, Bytes{}, request, Bytes{})).has_value();
  };
  EXPECT_TRUE(is_accepted({2 * (KeyDictionary::kSlotCount - 1)}));
  EXPECT_FALSE(is_accepted({2 * KeyDictionary::kSlotCount}));
  EXPECT_FALSE(is_accepted({}));
  EXPECT_FALSE(is_accepted({0, 0}));
  EXPECT_FALSE(receiver_.unpack_message(encode(UINT64_MAX / 64)));
}

TEST_F(RequestPackingTest, BoundsTheSizeOfACorruptedMessage) {
  const Bytes body = pack_message(BatchMessage{generate_batch(5)});
  for (std::size_t count = 0; count < 20'000; ++count) {
    Bytes corrupted = body;
    for (int step = 0; step < 3; ++step) corrupted[random_() % body.size()] = random_();
    const Result<Bytes> message = receiver_.unpack_message(corrupted);
    ASSERT_TRUE(!message || message->size() < 3 * body.size());
  }
}

}  // namespace
}  // namespace furrow::network
