#include <gtest/gtest.h>

#include "component_support/test_network.h"
#include "protocol/change_rules.h"
#include "protocol/epoch_history.h"

namespace furrow {
namespace {

constexpr UnixTimeMs kTimeMs = 1'000;

class ChangeTest : public testing::Test {
 protected:
  static Change make_change(UpdateValidator update, std::optional<PeerIndex> sole_operator = {}) {
    return {sole_operator, 0, kTimeMs, {std::move(update)}};
  }

  // The indexes from 4 on are of keys that no validator has.
  [[nodiscard]] SignedChange sign_change(const Change& change, std::initializer_list<PeerIndex> signers) const {
    SignedChange signed_change{change};
    for (const PeerIndex signer : signers)
      signed_change.signatures.push_back(
          {get_key(signer), keys.sign_digest(signer, hash_change(chain.get_id(), change))});
    return signed_change;
  }

  [[nodiscard]] PublicKey get_key(PeerIndex index) const { return keys.signers[index].get_public_key(); }

  void expect_error(const SignedChange& signed_change, std::string_view text, UnixTimeMs time_ms = kTimeMs) const {
    const Result<void> result = verify_change(chain, *network.verifier, signed_change, time_ms);
    ASSERT_FALSE(result) << text;
    EXPECT_NE(result.error().message.find(text), std::string::npos) << result.error().message;
  }

  [[nodiscard]] EpochProof make_proof(const SignedChange& signed_change, Height height) const {
    const Block block{BlockContent{.height = height, .time_ms = kTimeMs, .epoch_end = EpochEnd{signed_change}}};
    const ExecutionHeader header{height, block.get_digest()};
    return {block, network.certify_vote({.height = height + 2, .committed_header = header})};
  }

  TestNetwork network{4};
  TestNetwork keys{6};
  Chain chain = network.chain;
  Change key_change = make_change({.index = 3, .public_key = get_key(4)});
};

TEST_F(ChangeTest, NeedsAQuorumOfOperatorsAndEachNewKey) {
  EXPECT_TRUE(verify_change(chain, *network.verifier, sign_change(key_change, {0, 1, 2, 4}), kTimeMs));
  expect_error(sign_change(key_change, {0, 1, 4}), "2 operator signatures");
  expect_error(sign_change(key_change, {0, 1, 1, 4}), "two signatures");
  expect_error(sign_change(key_change, {0, 1, 2}), "lacks the signature of the new key");
  expect_error(sign_change(key_change, {0, 1, 5, 4}), "neither");
  SignedChange edited = sign_change(key_change, {0, 1, 2, 4});
  ++edited.change.deadline_ms;
  expect_error(edited, "is invalid for this change");
}

TEST_F(ChangeTest, IsValidOnceAndUntilItsDeadline) {
  const SignedChange signed_change = sign_change(key_change, {0, 1, 2, 4});
  expect_error(signed_change, "expired", kTimeMs + 1);
  chain = *apply_change(chain, key_change, kTimeMs);
  expect_error(signed_change, "already applied");
}

TEST_F(ChangeTest, AnOperatorKeyReplacesTheValidatorKeysAuthority) {
  chain = *apply_change(chain, make_change({.index = 3, .operator_key = get_key(5)}), kTimeMs);
  const Change change = make_change({.index = 3, .address = "host:1"}, 3);
  expect_error(sign_change(change, {3}), "neither");
  EXPECT_TRUE(verify_change(chain, *network.verifier, sign_change(change, {5}), kTimeMs));
}

TEST_F(ChangeTest, ASoleOperatorChangesOnlyItsValidatorAtALimitedRate) {
  expect_error(sign_change(make_change({.index = 2, .address = "host:1"}, 3), {3}), "only its keys and address");
  Change change = make_change({.index = 3, .address = "host:1"}, 3);
  change.deadline_ms = UINT64_MAX;
  for (; change.sequence < kSoleChangeBurstCount; ++change.sequence) {
    ASSERT_TRUE(validate_change(chain, change, kTimeMs));
    chain = *apply_change(chain, change, kTimeMs);
  }
  expect_error(sign_change(change, {3}), "too many changes");
  EXPECT_TRUE(validate_change(chain, change, kTimeMs + kSoleChangeIntervalMs));
}

TEST_F(ChangeTest, RejectsAnotherValidatorsKeyAndTooManyNewKeys) {
  expect_error(sign_change(make_change({.index = 3, .public_key = get_key(0)}), {0, 1, 2}), "belongs to validator 0");
  key_change.operations.emplace_back(UpdateValidator{.index = 2, .public_key = get_key(5)});
  expect_error(sign_change(key_change, {0, 1, 2, 4, 5}), "replaces 2 validator keys");
}

TEST_F(ChangeTest, OnlyAQuorumActivatesOnlyTheNextRulesVersion) {
  Change change{.deadline_ms = kTimeMs, .operations = {ActivateRules{kRulesVersion + 1, 4}}};
  EXPECT_TRUE(verify_change(chain, *network.verifier, sign_change(change, {0, 1, 2}), kTimeMs));
  EXPECT_EQ(apply_change(chain, change, kTimeMs)->get_epoch().rules_version, kRulesVersion + 1);
  expect_error(sign_change({3, 0, kTimeMs, change.operations}, {3}), "only a quorum");
  change.operations.insert(change.operations.begin(), UpdateValidator{.index = 3, .name = "north"});
  expect_error(sign_change(change, {0, 1, 2}), "may do nothing else");
  for (const RulesVersion version : {kRulesVersion, kRulesVersion + 2})
    expect_error(sign_change({{}, 0, kTimeMs, {ActivateRules{version, 4}}}, {0, 1, 2}), "expected the next version");
  for (const std::uint16_t count : {2, 5})
    expect_error(sign_change({{}, 0, kTimeMs, {ActivateRules{kRulesVersion + 1, count}}}, {0, 1, 2}),
                 "expected 3 to 4");
}

TEST_F(ChangeTest, EachEpochCertifiesOnlyItsOwnHeights) {
  EpochHistory epochs{chain};
  const EpochProof proof = make_proof(sign_change(key_change, {0, 1, 2, 4}), {10});
  EXPECT_EQ(*decode<EpochProof>(encode(proof)), proof);
  EpochProof other_block = proof;
  other_block.block = make_proof(sign_change(key_change, {0, 1, 3, 4}), {10}).block;
  EXPECT_FALSE(epochs.add_proof(*network.verifier, other_block));
  ASSERT_TRUE(epochs.add_proof(*network.verifier, proof));
  EXPECT_EQ(epochs.get_latest_chain().get_public_key(3), get_key(4));
  EXPECT_FALSE(epochs.add_proof(*network.verifier, proof));

  const auto is_valid = [&](Height height) {
    const QuorumCertificate certificate = network.certify_vote({.committed_header = ExecutionHeader{height}});
    return epochs.verify_commit_certificate(*network.verifier, certificate).has_value();
  };
  EXPECT_TRUE(is_valid({10}));
  EXPECT_FALSE(is_valid({11}));
  network.chain = epochs.get_latest_chain();
  EXPECT_FALSE(is_valid({10}));
  EXPECT_TRUE(is_valid({11}));
}

}  // namespace
}  // namespace furrow
