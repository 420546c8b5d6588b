#include <gtest/gtest.h>

#include "component_support/component_driver.h"
#include "consensus/caching_verifier.h"
#include "consensus/consensus.h"

namespace furrow::consensus {
namespace {

class AuthenticatorTest : public testing::Test {
 protected:
  bool is_forwarded(PeerIndex sender, ConsensusPeerMessage message) {
    driver.deliver_message(FromPeer<ConsensusPeerMessage>{sender, std::move(message)});
    return !driver.take_messages<ConsensusInput, FromPeer<ConsensusPeerMessage>>().empty();
  }

  TestNetwork network{4};
  ComponentDriver<AuthenticatorInput> driver{network, 0, make_authenticator};
  Certificates certificates{network.certify_vote({.height = {5}, .block_id = hash_values(Domain::block, 5U)})};
};

TEST_F(AuthenticatorTest, VoteCountsOnlyFromItsSigner) {
  const Vote vote{{.height = {6}}, network.sign_digest(2, hash_vote(network.chain, {.height = {6}}))};
  EXPECT_TRUE(is_forwarded(2, vote));
  EXPECT_FALSE(is_forwarded(3, vote));
  EXPECT_FALSE(is_forwarded(4, vote));
}

TEST_F(AuthenticatorTest, DropsVoteWithMoreThanFDemotionsAndTwoHandOverEntries) {
  for (const std::size_t demotion_count : {3U, 4U}) {
    const VoteData data{.height = {6}, .demotions = std::vector<Demotion>(demotion_count)};
    EXPECT_EQ(is_forwarded(2, Vote{data, network.sign_digest(2, hash_vote(network.chain, data))}), demotion_count == 3);
  }
}

TEST_F(AuthenticatorTest, TimeoutNeedsCertificatesThatOpenItsTerm) {
  for (const Term term : {Term{0}, Term{1}, Term{2}}) {
    const Timeout timeout{term, certificates, network.sign_digest(2, hash_timeout(network.chain, term, {5}))};
    EXPECT_EQ(is_forwarded(2, timeout), term == Term{1});
  }
}

TEST_F(AuthenticatorTest, CachedSignaturesDoNotValidateAnEditedCertificate) {
  EXPECT_TRUE(is_forwarded(1, certificates));
  certificates.highest_qc.data.height = {500};
  EXPECT_FALSE(is_forwarded(1, certificates));
  EXPECT_FALSE(is_forwarded(1, CertificateAnswer{1, certificates}));
}

TEST_F(AuthenticatorTest, FloodOfInvalidCertificatesCostsItsSenderAlone) {
  Certificates forged = certificates;
  forged.highest_qc.data.height = {500};
  for (int count = 0; count < 200; ++count) EXPECT_FALSE(is_forwarded(1, forged));
  EXPECT_FALSE(is_forwarded(1, certificates));
  EXPECT_TRUE(is_forwarded(2, certificates));
  driver.advance_time(std::chrono::seconds{1});
  EXPECT_TRUE(is_forwarded(1, certificates));
}

TEST(CachingVerifierTest, ForgetsSignaturesPastItsCapacity) {
  struct CountingVerifier final : crypto::Verifier {
    void verify_signatures(std::span<crypto::SignatureCheck> checks) const override {
      for (crypto::SignatureCheck& check : checks) check.is_valid = ++check_count > 0;
    }
    mutable std::size_t check_count = 0;
  } inner;
  const CachingVerifier verifier{inner};
  const auto count_checks_after = [&](std::size_t message) {
    EXPECT_TRUE(verifier.verify_signature({}, {}, hash_values(Domain::vote, message).bytes));
    return inner.check_count;
  };
  constexpr std::size_t kCount = 2 * CachingVerifier::kGenerationCapacity + 1;
  for (std::size_t message = 0; message < kCount; ++message) count_checks_after(message);
  EXPECT_EQ(count_checks_after(kCount - 2), kCount);
  EXPECT_EQ(count_checks_after(0), kCount + 1);
}

}  // namespace
}  // namespace furrow::consensus
