#include "crypto/key_validation.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <boost/multiprecision/cpp_int.hpp>

#include "crafted_signature.h"
#include "crypto/sodium_verifier.h"
#include "random_bytes.h"

namespace furrow::crypto {
namespace {

bool can_decompress_point(const PublicKey& key) {
  PublicKey sum;
  return crypto_core_ed25519_add(sum.data(), key.data(), key.data()) == 0;
}

TEST(KeyValidationTest, KeyCanSignRequestsExactlyIfTheVerifierAcceptsItsSignature) {
  const auto verifier = make_sodium_verifier();
  for (const std::uint8_t secret : {0, 1, 77}) {
    for (std::uint8_t torsion_multiple = 0; torsion_multiple < 8; ++torsion_multiple) {
      const std::array messages{sign_with_logarithms({{secret}, torsion_multiple}, {{5}, 0}, {})};
      const PublicKey& key = messages[0].public_key;
      EXPECT_EQ(can_sign_requests(key), secret != 0);
      EXPECT_EQ(can_sign_requests(key), verify_messages(*verifier, messages, SignatureRule::cofactored)[0]);
    }
  }
}

TEST(KeyValidationTest, RejectsPointsOffTheCurveAndNonCanonicalEncodings) {
  EXPECT_FALSE(can_sign_requests(PublicKey{{2}}));
  EXPECT_TRUE(can_sign_requests(PublicKey{{3}}));
  // The y coordinate is 3 plus the field's prime.
  EXPECT_FALSE(can_sign_requests(PublicKey::parse_hex("f0" + std::string(60, 'f') + "7f").value()));
}

TEST(KeyValidationTest, AgreesWithLibsodiumOnRandomKeys) {
  std::mt19937_64 random{1};
  for (int count = 0; count < 20'000; ++count) {
    const auto key = generate_fixed_bytes<PublicKey>(random);
    ASSERT_EQ(can_sign_requests(key), can_decompress_point(key)) << fmt::format("key={}", key);
  }
}

// These give the Jacobi symbol operands with zero limbs and long borrow chains.
TEST(KeyValidationTest, AgreesWithLibsodiumNearPowersOfTwoAndTheirNegatives) {
  using Integer = boost::multiprecision::uint256_t;
  const Integer modulus = (Integer{1} << 255U) - 19;
  for (unsigned exponent = 3; exponent < 255; ++exponent) {
    for (unsigned offset = 0; offset <= 8; ++offset) {
      const Integer coordinate = (Integer{1} << exponent) + offset - 4U;
      for (const Integer& key_y : {coordinate, Integer{modulus - coordinate}}) {
        PublicKey key;
        export_bits(key_y, key.data(), 8, false);
        ASSERT_EQ(can_sign_requests(key), can_decompress_point(key)) << "key_y=" << key_y;
      }
    }
  }
}

}  // namespace
}  // namespace furrow::crypto
