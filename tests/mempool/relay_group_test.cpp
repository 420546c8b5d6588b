#include "mempool/relay_group.h"

#include "mempool/relay_verifier.h"
#include "mempool_fixture.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// The group of validator 0 is 0, 2, 4 and 6.
class RelayGroupTest : public MempoolFixture {
 protected:
  RelayGroupTest() : MempoolFixture{{.relay_group_threshold_per_s = 1}} {}

  void seal_batch(PeerIndex leader, std::size_t request_bytes = 100) {
    driver.deliver_message(ProposalScheduled{leader, driver.now.monotonic + 50ms});
    ASSERT_FALSE(submit_request(request_bytes));
    driver.advance_time(50ms);
  }
  RelayedBatch make_relayed_batch(PeerIndex author, PeerIndex signer) {
    const Batch batch = make_batch(author);
    return {batch, network.sign_digest(signer, hash_batch_relay(network.chain, batch.get_digest()))};
  }
  void receive_relayed_batch(PeerIndex author) { receive_message(author, make_relayed_batch(author, author)); }
};

TEST_F(RelayGroupTest, SendsASmallBatchOnlyToTheMemberThatTheLeaderSelects) {
  seal_batch(1);
  const auto sent = take_sent<RelayedBatch>();
  ASSERT_EQ(sent.size(), 1U);
  EXPECT_EQ(sent[0].peers, std::vector<PeerIndex>{2});
  EXPECT_TRUE(std::ranges::is_permutation(sent[0].message.recipients, std::vector<PeerIndex>{1, 3, 4, 5, 6}));
  EXPECT_TRUE(take_sent<BatchMessage>().empty());
}

TEST_F(RelayGroupTest, RelaySendsItsOwnBatchToEveryPeer) {
  seal_batch(4);
  const auto sent = take_sent<RelayedGroup>();
  ASSERT_EQ(sent.size(), 1U);
  EXPECT_EQ(sent[0].peers, (std::vector<PeerIndex>{1, 2, 3, 4, 5, 6}));
}

TEST_F(RelayGroupTest, RelayForwardsTheBatchesOfOneCollectionTimeTogether) {
  receive_relayed_batch(2);
  driver.advance_time(RelayGroup::kCollectionTime - 1ms);
  receive_relayed_batch(4);
  EXPECT_TRUE(take_sent<RelayedGroup>().empty());
  driver.advance_time(1ms);
  EXPECT_EQ(take_sent<RelayedGroup>().at(0).message.batches.size(), 2U);
}

TEST_F(RelayGroupTest, RelayForwardsAFullGroupAtOnce) {
  for (std::size_t count = 0; count <= RelayGroup::kMaxBatchCount; ++count) receive_relayed_batch(2);
  EXPECT_EQ(take_sent<RelayedGroup>().at(0).message.batches.size(), RelayGroup::kMaxBatchCount);
}

TEST_F(RelayGroupTest, KeepsOnlyTheBatchesOfAGroupThatTheirAuthorsSigned) {
  const RelayedGroup group{{make_relayed_batch(1, 5), make_relayed_batch(99, 5), make_relayed_batch(3, 3)}};
  receive_message(5, group);
  EXPECT_FALSE(is_held(group.batches[0].batch));
  EXPECT_FALSE(is_held(group.batches[1].batch));
  EXPECT_TRUE(is_held(group.batches[2].batch));
}

TEST_F(RelayGroupTest, IgnoresAPeerThatRelaysMoreSignaturesThanItsLimit) {
  receive_message(5, RelayedGroup{std::vector(RelayVerifier::kBurstBatchCount, make_relayed_batch(1, 5))});
  const RelayedGroup group{{make_relayed_batch(3, 3)}};
  receive_message(5, group);
  EXPECT_FALSE(is_held(group.batches[0].batch));
  receive_message(1, group);
  EXPECT_TRUE(is_held(group.batches[0].batch));
}

TEST_F(RelayGroupTest, SendsALargeBatchDirectly) {
  seal_batch(1, RelayGroup::kMaxGroupedBatchBytes);
  EXPECT_EQ(take_sent<BatchMessage>().size(), 1U);
}

TEST_F(RelayGroupTest, SkipsDisconnectedMembersAndSendsDirectlyWhenTooFewRemain) {
  driver.deliver_message(LinkChanged{2, false});
  seal_batch(1);
  EXPECT_EQ(take_sent<RelayedBatch>().at(0).peers, std::vector<PeerIndex>{4});
  driver.deliver_message(LinkChanged{4, false});
  seal_batch(1);
  EXPECT_EQ(take_sent<BatchMessage>().size(), 1U);
}

TEST_F(RelayGroupTest, SendsDirectlyAfterARelayHasLostABatch) {
  seal_batch(1);
  driver.advance_time(800ms);
  EXPECT_EQ(take_sent<BatchMessage>().size(), 1U);
  seal_batch(1);
  EXPECT_EQ(take_sent<BatchMessage>().size(), 1U);
  EXPECT_EQ(take_sent<RelayedBatch>().size(), 1U);
}

}  // namespace
}  // namespace furrow::mempool
