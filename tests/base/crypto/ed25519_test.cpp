#include "crypto/ed25519.h"

#include <gtest/gtest.h>

#include <thread>

#include "crafted_signature.h"
#include "crypto/cpu_features.h"
#include "random_bytes.h"

namespace furrow::crypto {
namespace {

TEST(Ed25519Test, MatchesRfc8032Vectors) {
  struct TestVector {
    std::string_view private_key, public_key, message, signature;
  };
  constexpr std::array<TestVector, 3> kVectors{{
      {"9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
       "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a", "",
       "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
       "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b"},
      {"4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
       "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c", "72",
       "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
       "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00"},
      {"c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7",
       "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025", "af82",
       "6291d657deec24024827e69c3abe01a30ce548a284743a445e3680d7db5ac3ac"
       "18ff9b538d16f290ae67f760984dc6594a7c15e9716ed28dc027beceea1ec40a"},
  }};
  for (const TestVector& vector : kVectors) {
    const SignedMessage expected{*PublicKey::parse_hex(vector.public_key), *Signature::parse_hex(vector.signature),
                                 *decode_hex(vector.message)};
    const Ed25519Signer signer{*PrivateKey::parse_hex(vector.private_key)};
    EXPECT_EQ(signer.get_public_key(), expected.public_key);
    EXPECT_EQ(signer.sign_message(expected.message), expected.signature);
    const Comparison comparison = compare_with_libsodium({&expected, 1});
    EXPECT_TRUE(comparison.expected_verdicts[0]);
    EXPECT_TRUE(comparison.does_kernel_agree);
  }
}

class Ed25519KernelTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!has_avx2()) GTEST_SKIP() << "the processor lacks AVX2";
  }

  EncodedScalar generate_scalar() { return reduce_bytes(generate_bytes(random_, 64)); }
  Bytes generate_message() { return generate_bytes(random_, random_() % 400); }

  SignedMessage& add_honest_message(const PrivateKey& private_key) {
    const Ed25519Signer signer{private_key};
    const Bytes message = generate_message();
    return messages_.emplace_back(SignedMessage{signer.get_public_key(), signer.sign_message(message), message});
  }
  SignedMessage& add_honest_message() { return add_honest_message(generate_fixed_bytes<PrivateKey>(random_)); }

  void flip_random_bit(std::span<std::uint8_t> bytes) {
    if (!bytes.empty()) bytes[random_() % bytes.size()] ^= 1U << (random_() % 8);
  }

  // Expects the kernel to agree with libsodium on messages_, in random order. Returns the count of valid signatures
  // under the cofactorless rule, which by default is also expected under the cofactored one.
  std::size_t compare_verdicts(std::optional<std::size_t> expected_cofactored_count = {}) {
    std::ranges::shuffle(messages_, random_);
    const Comparison comparison = compare_with_libsodium(messages_);
    EXPECT_TRUE(comparison.does_kernel_agree);
    const std::size_t valid_count = std::ranges::count(comparison.expected_verdicts, true);
    EXPECT_EQ(std::ranges::count(comparison.cofactored_verdicts, true),
              expected_cofactored_count.value_or(valid_count));
    return valid_count;
  }

  std::mt19937_64 random_{1};
  std::vector<SignedMessage> messages_;
};

// The longest tests are divided into shards that run in parallel. The parameter is the shard's index.
constexpr std::size_t kShardCount = 8;  // One for each torsion point.
class Ed25519KernelShardTest : public Ed25519KernelTest, public testing::WithParamInterface<std::size_t> {
 protected:
  Ed25519KernelShardTest() { random_.seed(GetParam() + 1); }
};
INSTANTIATE_TEST_SUITE_P(Shards, Ed25519KernelShardTest, testing::Range<std::size_t>(0, kShardCount));

// The points of small order, and every y in [0, 19] and [p - 19, 2^255), each with both sign bits.
std::vector<EncodedPoint> list_special_encodings() {
  std::vector<EncodedPoint> encodings(8);
  for (std::size_t multiple = 0; multiple < 8; ++multiple) encodings[multiple] = compute_point({{}, multiple});
  for (std::uint8_t y = 0; y <= 19; ++y) encodings.push_back({{y}});
  for (int low_byte = 0xed - 19; low_byte <= 0xff; ++low_byte) {
    EncodedPoint& encoding = encodings.emplace_back();
    encoding.bytes.fill(0xff);
    encoding.bytes[0] = low_byte;
  }
  for (std::size_t index = 0, count = encodings.size(); index < count; ++index) {
    encodings.push_back(encodings[index]);
    encodings.back().bytes[31] ^= 0x80;
  }
  return encodings;
}

TEST_F(Ed25519KernelTest, AcceptsHonestSignaturesInCallsOfAnySize) {
  for (const std::size_t count : {0, 1, 2, 7, 8, 9, 67, 257, 513, 1100}) {
    while (messages_.size() < count) add_honest_message();
    EXPECT_EQ(compare_verdicts(), count);
  }
}

TEST_P(Ed25519KernelShardTest, RejectsEverySingleBitMutationBesideValidSignatures) {
  for (std::size_t bit = GetParam(); bit < 512; bit += kShardCount) {
    add_honest_message();
    add_honest_message().signature.bytes[bit / 8] ^= 1U << (bit % 8);
    add_honest_message().public_key.bytes[bit % 256 / 8] ^= 1U << (bit % 8);
    Bytes& message = add_honest_message().message;
    if (message.empty()) message.push_back(0);
    flip_random_bit(message);
  }
  EXPECT_EQ(compare_verdicts(), 512 / kShardCount);
}

TEST_F(Ed25519KernelTest, RejectsResponseNotBelowGroupOrder) {
  for (std::size_t index = 0; index < 150; ++index) {
    add_honest_message();
    Signature& signature = add_honest_message().signature;
    for (std::size_t count = 0; count <= index % 15; ++count) add_group_order(signature);
  }
  for (const std::uint8_t byte : {0x00, 0xff}) std::memset(add_honest_message().signature.data() + 32, byte, 32);
  EXPECT_EQ(compare_verdicts(), 150U);
}

TEST_P(Ed25519KernelShardTest, AgreesOnMixedOrderKeysAndCommitments) {
  for (std::size_t index = 0; index < 256; ++index) {
    messages_.push_back(
        sign_with_logarithms({generate_scalar(), GetParam()}, {generate_scalar(), index % 8}, generate_message()));
  }
  // The cofactorless equation holds for one signature in eight, and the cofactored one for all.
  EXPECT_NEAR(compare_verdicts(256), 32, 20);
}

TEST_P(Ed25519KernelShardTest, RejectsSmallOrderAndNonCanonicalPointsThatSatisfyEquation) {
  const auto encodings = list_special_encodings();
  for (const EncodedPoint& encoding : encodings) {
    add_honest_message();
    for (std::size_t attempt = 0; attempt < 3; ++attempt) {
      const PointLogarithm other{generate_scalar(), GetParam()};
      const EncodedPoint other_point = compute_point(other);
      messages_.push_back(sign_with_encodings(encoding, {}, other_point, other.scalar, generate_message()));
      messages_.push_back(sign_with_encodings(other_point, other.scalar, encoding, {}, generate_message()));
    }
  }
  EXPECT_EQ(compare_verdicts(), encodings.size());
}

TEST_F(Ed25519KernelTest, BatchWithRepeatedKeysFailsForOneInvalidSignatureAtAnyIndex) {
  while (messages_.size() < 1'001) add_honest_message(PrivateKey{{static_cast<std::uint8_t>(random_())}});
  const std::vector<SignatureCheck> checks = make_checks(messages_, SignatureRule::cofactored);
  for (const bool use_avx512 : {true, false}) {
    const auto verifier = make_ed25519_verifier({.use_avx512 = use_avx512});
    EXPECT_TRUE(verifier->try_verify_batch(checks));
    for (std::size_t index = 0; index < messages_.size(); index += 125) {
      messages_[index].signature.bytes[40] ^= 1U;
      EXPECT_FALSE(verifier->try_verify_batch(checks)) << index;
      messages_[index].signature.bytes[40] ^= 1U;
    }
  }
}

TEST_F(Ed25519KernelTest, BatchFailsForErrorsThatCancelInAnUnweightedSum) {
  const EncodedScalar error = generate_scalar();
  for (const auto apply_error : {crypto_core_ed25519_scalar_add, crypto_core_ed25519_scalar_sub}) {
    std::uint8_t* const response = add_honest_message().signature.data() + 32;
    apply_error(response, response, error.data());
  }
  for (const bool use_avx512 : {true, false}) EXPECT_FALSE(verify_as_batch(messages_, use_avx512));
}

TEST_F(Ed25519KernelTest, AgreesWhileThreadsShareCacheThatOverflows) {
  constexpr std::size_t kCapacityBytes = 512 * kKibibyte;
  constexpr std::size_t kThreadCount = 4;
  constexpr std::size_t kCallSize = 100;
  for (std::size_t index = 0; index < 4000; ++index) {
    const std::uint64_t account = random_() % (1U << (random_() % 12));
    PrivateKey private_key;
    std::memcpy(private_key.data(), &account, sizeof account);
    SignedMessage& item = add_honest_message(private_key);
    if (index % 5 == 0)
      flip_random_bit(index % 2 == 0 ? std::span<std::uint8_t>{item.signature.bytes} : item.public_key.bytes);
  }
  const auto verifier = make_ed25519_verifier({.key_cache_capacity_bytes = kCapacityBytes});
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread{[&] {
      for (std::size_t first = 0; first < messages_.size(); first += kCallSize) {
        const auto verdicts = verify_messages(*verifier, std::span{messages_}.subspan(first, kCallSize));
        for (std::size_t index = 0; index < kCallSize; ++index) ASSERT_EQ(verdicts[index], index % 5 != 0);
      }
    }};
  }
  threads.clear();
  const KeyCacheStatistics statistics = verifier->get_key_cache_statistics();
  EXPECT_EQ(statistics.check_count, kThreadCount * messages_.size());
  EXPECT_GT(statistics.table_bytes, kCapacityBytes / 2);
  EXPECT_LE(statistics.table_bytes, kCapacityBytes);
}

TEST_F(Ed25519KernelTest, CachesKeyOnlyAfterItRecursAndPromotesFrequentKey) {
  add_honest_message();
  const auto verifier = make_ed25519_verifier();
  const auto verify_repeatedly = [&](int count) {
    for (int index = 0; index < count; ++index) EXPECT_TRUE(verify_messages(*verifier, messages_)[0]);
    return verifier->get_key_cache_statistics();
  };
  EXPECT_EQ(verify_repeatedly(2).table_bytes, 0U);
  const std::size_t small_table_bytes = verify_repeatedly(1).table_bytes;
  EXPECT_GT(small_table_bytes, 0U);
  const KeyCacheStatistics statistics = verify_repeatedly(100);
  EXPECT_EQ(statistics.miss_count, 3U);
  EXPECT_GT(statistics.table_bytes, small_table_bytes);
}

TEST_F(Ed25519KernelTest, PinnedKeyNeverMisses) {
  const auto verifier =
      make_ed25519_verifier({.key_cache_capacity_bytes = 0, .pinned_keys = {add_honest_message().public_key}});
  EXPECT_TRUE(verify_messages(*verifier, messages_)[0]);
  EXPECT_EQ(verifier->get_key_cache_statistics().miss_count, 0U);
}

}  // namespace
}  // namespace furrow::crypto
