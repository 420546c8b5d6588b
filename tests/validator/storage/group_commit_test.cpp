#include "storage_fixture.h"

namespace furrow::storage {
namespace {

using namespace std::chrono_literals;
using ::testing::IsEmpty;
using ::testing::SizeIs;

enum class ArrivalOrder : std::uint8_t { vote_first, commit_first, commit_one_round_late };

// In each round, a proposal causes a vote for its block and the commit of the block three heights below.
class GroupCommitTest : public StorageFixture, public ::testing::WithParamInterface<ArrivalOrder> {
 protected:
  static constexpr std::size_t kDepth = 3;

  void run_round(std::size_t index) {
    const std::size_t commit_lag = kDepth + (GetParam() == ArrivalOrder::commit_one_round_late ? 1 : 0);
    const auto store_commit = [&] {
      if (index >= commit_lag) node->process_message<StorageInput>(chain.commits[index - commit_lag]);
    };
    if (GetParam() == ArrivalOrder::commit_first) store_commit();
    vote_for_block(chain.commits[index].blocks[0].committed.full_block,
                   index >= kDepth ? *chain.commits[index - kDepth].certificate : QuorumCertificate{});
    if (GetParam() != ArrivalOrder::commit_first) store_commit();
    node->run_for(10ms);
  }

  [[nodiscard]] std::int64_t count_fsyncs() { return node->metrics.get_counter("storage_fsyncs_total", "").get(); }
};

TEST_P(GroupCommitTest, RoundTakesOneFsyncUnlessExecutionLags) {
  chain.append_commits(20, {.batch_count = 1});
  restart_node();
  for (std::size_t index = 0; index < 20; ++index) run_round(index);
  const bool is_late = GetParam() == ArrivalOrder::commit_one_round_late;
  EXPECT_THAT((node->list_messages<GatewayInput, StoreCommit>()), SizeIs(is_late ? 16 : 17));
  EXPECT_EQ(count_fsyncs(), is_late ? 20 + 16 : 20);
}

TEST_P(GroupCommitTest, ReportedCommitIsProvableRightAfterAPowerLoss) {
  options.storage.segment_bytes = 6000;
  // A block with two batches has an invalid signature, so its commit does not follow from the safety record.
  for (std::size_t index = 0; index < 12; ++index) chain.append_commit({.batch_count = index % 4 == 2 ? 2U : 1U});
  for (std::size_t trial = 0; trial < 5 * chain.commits.size(); ++trial) {
    SCOPED_TRACE(trial);
    restart_from_image({});
    for (std::size_t index = 0; index <= trial % chain.commits.size(); ++index) run_round(index);
    const auto commits = node->list_messages<GatewayInput, StoreCommit>();
    for (int restart = 0; restart < 2; ++restart) {
      disk.lose_power();
      restart_node();
      for (const StoreCommit& commit : commits) {
        const CommittedBlock& committed = commit.blocks[0].committed;
        const auto finality = node->get_history()->read_finality(committed.header.height);
        ASSERT_TRUE(finality) << finality.error().message;
        EXPECT_EQ(*verify_finality(chain.network.chain, *chain.network.verifier, *finality), committed.header);
        EXPECT_EQ(*node->get_history()->read_block(committed.header.height), committed.full_block);
      }
      EXPECT_EQ(get_stored_height().value + get_loaded_safety().uncommitted_blocks.size(),
                trial % chain.commits.size() + 1);
    }
  }
}

TEST_P(GroupCommitTest, BlockAndCertificateAreWrittenOnceAndTheirDamageCostsOnlyTheirCommit) {
  chain.append_commits(12, {});
  restart_node();
  for (std::size_t index = 0; index < 12; ++index) run_round(index);
  const std::vector<ExecutedBlock> blocks = chain.list_blocks();
  ASSERT_EQ(find_difference(std::span{blocks}.first(7)), "");
  const auto intact_image = disk.copy_image();
  for (const Bytes& bytes : {encode(*chain.commits[3].certificate), encode(blocks[3].committed.full_block.block)}) {
    auto image = intact_image;
    flip_bit_within(image, bytes);
    for (const auto& [name, content] : image) EXPECT_TRUE(std::ranges::search(content, bytes).empty());
    restart_from_image(image);
    EXPECT_FALSE(node->get_history()->read_finality({4}));
    EXPECT_EQ(find_difference(std::span{blocks}.first(3)) + find_difference(std::span{blocks}.subspan(4, 3)), "");
  }
}

TEST_P(GroupCommitTest, CommitDoesNotReferToABlockWhoseBatchWasFoundDamaged) {
  chain.append_commits(kDepth + 1, {.batch_count = 1});
  restart_node();
  for (std::size_t index = 0; index < kDepth; ++index) run_round(index);
  auto image = disk.copy_image();
  flip_bit_within(image, encode(chain.commits[0].blocks[0].committed.full_block.batches[0]));
  restart_from_image(image);
  run_round(kDepth);
  node->process_message<StorageInput>(chain.commits[0]);
  node->run_for(10ms);
  EXPECT_EQ(find_difference(chain.commits[0].blocks), "");
}

INSTANTIATE_TEST_SUITE_P(Orders, GroupCommitTest,
                         ::testing::Values(ArrivalOrder::vote_first, ArrivalOrder::commit_first,
                                           ArrivalOrder::commit_one_round_late));

class MissingVoteTest : public StorageFixture {};

class PrunedLogTest : public StorageFixture {};

// A commit that follows from a durable vote is reported without its own fsync, so a start must write it again.
TEST_F(PrunedLogTest, StartDerivesTheCommitOfTheSnapshotsChild) {
  options.storage.snapshot_interval_blocks = 1;
  chain.append_commit({});
  restart_node();
  store_commits(chain.commits);
  node->run_for(10s);
  sim::SimulatedDisk::Image image = disk.copy_image();
  std::erase_if(image, [](const auto& file) { return file.first != "snapshot"; });
  restart_from_image(image);
  ASSERT_EQ(get_stored_height(), chain.commits[0].get_header().height);

  const StoreCommit commit = chain.append_commit({.batch_count = 1});
  vote_for_block(commit.blocks[0].committed.full_block, *commit.certificate);
  restart_node();
  EXPECT_EQ(get_stored_height(), commit.get_header().height);
  EXPECT_TRUE(node->get_history()->read_finality(commit.get_header().height));
}

TEST_F(MissingVoteTest, CommitWaitsOneMillisecondForTheVote) {
  chain.append_commit({});
  restart_node();
  vote_for_block(chain.commits[0].blocks[0].committed.full_block);
  node->process_message<StorageInput>(chain.commits[0]);
  EXPECT_THAT((node->list_messages<GatewayInput, StoreCommit>()), IsEmpty());
  node->run_for(1ms);
  EXPECT_THAT((node->list_messages<GatewayInput, StoreCommit>()), SizeIs(1));
}

}  // namespace
}  // namespace furrow::storage
