#include "crypto/key_validation.h"

#include <gtest/gtest.h>

#include "crafted_signature.h"
#include "crypto/sodium_verifier.h"

namespace furrow::crypto {
namespace {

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

}  // namespace
}  // namespace furrow::crypto
