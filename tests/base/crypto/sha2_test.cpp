#include <gtest/gtest.h>
#include <sodium.h>

#include "crypto/cpu_features.h"
#include "crypto/sha256.h"
#include "crypto/sha2_kernel.h"
#include "random_bytes.h"

namespace furrow::crypto {
namespace {

constexpr std::array<std::size_t, 7> kPrefixSizes{0, 1, 55, 63, 64, 65, 200};

// Every size up to 400 bytes and one long message, in random order.
std::vector<Bytes> generate_messages(std::mt19937_64& random) {
  std::vector<Bytes> messages{generate_bytes(random, 20'000)};
  for (std::size_t size = 0; size <= 400; ++size) messages.push_back(generate_bytes(random, size));
  std::ranges::shuffle(messages, random);
  return messages;
}

TEST(Sha256Test, MatchesFipsExample) {
  EXPECT_EQ(compute_sha256({as_byte_view("a"), {}, as_byte_view("bc")}),
            Hash::parse_hex("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"));
}

TEST(Sha256Test, ManyMatchesSingleForEverySizeAndCount) {
  std::mt19937_64 random{1};
  for (const std::size_t prefix_size : kPrefixSizes) {
    const Bytes prefix = generate_bytes(random, prefix_size);
    const auto messages = generate_messages(random);
    for (const std::size_t count : {0, 1, 5, 6, 15, 16, 17, 402}) {
      std::vector<Hash> digests(count);
      const std::vector<ByteView> views(messages.begin(), messages.begin() + count);
      compute_sha256_many(prefix, views, digests);
      if (has_sha_extensions()) {
        std::vector<Hash> pair_digests(count);
        compute_sha256_in_pairs(prefix, views, pair_digests);
        ASSERT_EQ(pair_digests, digests) << "prefix_size=" << prefix_size;
      }
      for (std::size_t index = 0; index < count; ++index) {
        ASSERT_EQ(digests[index], compute_sha256({prefix, messages[index]}))
            << "prefix_size=" << prefix_size << " message_size=" << messages[index].size();
      }
    }
  }
}

TEST(Sha256Test, ManyMatchesSingleForMessagesOfOneSize) {
  std::mt19937_64 random{3};
  for (const std::size_t size : {0, 64, 65, 256}) {
    std::vector<Bytes> messages;
    std::vector<Hash> expected;
    while (messages.size() < 50) {
      expected.push_back(compute_sha256(messages.emplace_back(generate_bytes(random, size))));
      std::vector<Hash> digests(messages.size());
      compute_sha256_many(std::vector<ByteView>(messages.begin(), messages.end()), digests);
      ASSERT_EQ(digests, expected) << "size=" << size;
    }
  }
}

TEST(Sha512Test, KernelMatchesLibsodiumForEverySize) {
  if (!has_avx512_ifma()) GTEST_SKIP() << "the processor lacks AVX-512 IFMA";
  std::mt19937_64 random{2};
  for (const std::size_t prefix_size : kPrefixSizes) {
    const auto messages = generate_messages(random);
    std::vector<PrefixedMessage> inputs;
    for (const ByteView message : messages) {
      const std::size_t split = std::min(prefix_size, message.size());
      inputs.push_back({message.first(split), message.subspan(split)});
    }
    std::vector<Sha512Digest> digests(inputs.size());
    compute_sha512_in_lanes(inputs, digests);
    for (std::size_t index = 0; index < messages.size(); ++index) {
      Sha512Digest expected;
      crypto_hash_sha512(expected.data(), messages[index].data(), messages[index].size());
      ASSERT_EQ(digests[index], expected) << "prefix_size=" << prefix_size << " size=" << messages[index].size();
    }
  }
}

}  // namespace
}  // namespace furrow::crypto
