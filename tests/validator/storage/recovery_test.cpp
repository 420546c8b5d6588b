#include "storage/record_file.h"
#include "storage_fixture.h"

namespace furrow::storage {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::SizeIs;

class RecoveryTest : public StorageFixture {
 protected:
  // Every block up to the last vote must be committed or loaded as uncommitted, with its batches.
  void expect_voted_blocks_present() {
    ASSERT_FALSE(node->stop_error) << node->stop_error->message;
    const SafetyLoaded loaded = get_loaded_safety();
    const Height voted_height = loaded.record ? loaded.record->last_voted_height : Height{};
    for (const ExecutedBlock& block : chain.list_blocks()) {
      const FullBlock& expected = block.committed.full_block;
      if (expected.block->height <= get_stored_height()) {
        const auto stored = node->get_history()->read_block(expected.block->height);
        ASSERT_TRUE(stored) << stored.error().message;
        EXPECT_EQ(*stored, expected);
      } else if (expected.block->height <= voted_height) {
        EXPECT_THAT(loaded.uncommitted_blocks, Contains(expected.block));
      }
    }
  }

  // Returns the number of blocks that are unreadable, and expects the others to be correct.
  std::size_t count_unreadable_blocks() {
    const auto history = node->get_history();
    std::size_t count = 0;
    for (const auto& [committed, results] : chain.list_blocks()) {
      const auto block = history->read_block(committed.header.height);
      const auto proven = history->read_results(committed.header.height);
      EXPECT_TRUE(!block || *block == committed.full_block);
      EXPECT_TRUE(!proven || proven->results->pages == results->pages);
      if (!block) ++count;
    }
    return count;
  }
};

TEST_F(RecoveryTest, PowerLossAtEveryOperationKeepsWhatWasAcknowledged) {
  options.storage.segment_bytes = 2500;
  options.storage.snapshot_interval_blocks = 4;
  chain.append_varied_commits(7);
  for (std::uint64_t operation_count = 0, is_complete = 0; is_complete == 0; ++operation_count) {
    SCOPED_TRACE(operation_count);
    restart_from_image({});
    disk.fail_operations_from(disk.get_operation_count() + operation_count);
    store_commits(chain.commits);
    is_complete = node->stop_error ? 0 : 1;
    const auto votes = node->list_messages<ConsensusInput, SafetyPersisted>();
    const auto commits = node->list_messages<GatewayInput, StoreCommit>();
    disk.lose_power();
    restart_node();
    expect_voted_blocks_present();
    EXPECT_TRUE(votes.empty() || get_loaded_safety().record->last_voted_height.value >= votes.back().sequence);
    EXPECT_TRUE(commits.empty() || get_stored_height() >= commits.back().get_header().height);

    // Results up to the snapshot are not recomputed, so they must have survived.
    const auto snapshot = get_opened().snapshot;
    for (const StoreCommit& commit : chain.commits) {
      if (!snapshot || commit.get_header().height > snapshot->certificate->get_committed_height()) {
        node->process_message<StorageInput>(commit);
      }
    }
    node->run_for(1ms);
    ASSERT_EQ(find_difference(chain.list_blocks()), "");
  }
}

TEST_F(RecoveryTest, PowerLossAtEveryOperationOfAStartLosesNothing) {
  chain.append_commits(2, {});
  restart_node();
  store_commits(std::span{chain.commits}.first(1));
  vote_for_block(chain.commits[1].blocks[0].committed.full_block);
  const auto image = disk.copy_image();
  for (std::uint64_t operation_count = 0; operation_count < 40; ++operation_count) {
    node.reset();
    disk.restore_image(image);
    disk.fail_operations_from(disk.get_operation_count() + operation_count);
    node.emplace(chain.network, 0, disk.open_file_system(), options, TestNode::Parts::storage);
    disk.lose_power();
    restart_node();
    expect_voted_blocks_present();
    EXPECT_EQ(get_loaded_safety().record->last_voted_height, Height{2});
  }
}

TEST_F(RecoveryTest, BytesOfAFailedFsyncDoNotCountAsDurableAfterARestart) {
  chain.append_commits(3, {});
  for (std::uint64_t operation_count = 0; operation_count < 20; ++operation_count) {
    SCOPED_TRACE(operation_count);
    restart_from_image({});
    disk.fail_operations_from(disk.get_operation_count() + operation_count);
    store_commits(chain.commits);
    restart_node();  // The page cache survives.
    for (const ExecutedBlock& block : chain.list_blocks()) vote_for_block(block.committed.full_block);
    const Height stored_height = get_stored_height();
    disk.lose_power();
    restart_node();
    EXPECT_EQ(get_loaded_safety().record->last_voted_height, chain.get_height());
    EXPECT_EQ(get_stored_height(), stored_height);
    expect_voted_blocks_present();
  }
}

TEST_F(RecoveryTest, LogCutAtEveryByteRecoversAPrefix) {
  chain.append_commits(2, {});
  restart_node();
  store_commits(chain.commits);
  auto image = disk.copy_image();
  Bytes& log = image.at(list_file_names(image, ".log").back());
  for (Height previous_height = chain.get_height(); !log.empty(); log.pop_back()) {
    SCOPED_TRACE(log.size());
    restart_from_image(image);
    expect_voted_blocks_present();
    ASSERT_LE(get_stored_height(), std::exchange(previous_height, get_stored_height()));
  }
  EXPECT_EQ(get_stored_height(), Height{0});
}

TEST_F(RecoveryTest, CommitAfterAHoleInTheUnsyncedTailIsCut) {
  chain.append_commits(3, {});
  restart_node();
  for (const ExecutedBlock& block : chain.list_blocks()) vote_for_block(block.committed.full_block);
  node->process_message<StorageInput>(chain.commits[0]);
  node->run_for(1ms);
  node->send<StorageInput>(chain.commits[1]);
  node->process_message<StorageInput>(chain.commits[2]);
  node->run_for(1ms);
  auto image = disk.copy_image();
  flip_bit_within(image, encode(*chain.commits[1].certificate));
  restart_from_image(image);
  EXPECT_EQ(get_stored_height(), Height{1});
  EXPECT_THAT(get_loaded_safety().uncommitted_blocks, SizeIs(2));
}

TEST_F(RecoveryTest, BitFlipAnywhereCostsAtMostOneCommitAndIsNeverServed) {
  options.storage.segment_bytes = 2500;
  chain.append_commits(4, {});
  restart_node();
  store_commits(chain.commits);
  auto image = disk.copy_image();
  std::size_t detected_count = 0;
  for (auto& [name, content] : image) {
    for (std::size_t offset = 0; offset < content.size(); offset += 3) {
      SCOPED_TRACE(fmt::format("{} at {}", name, offset));
      const auto mask = static_cast<std::uint8_t>(1U << (offset % 8));
      content[offset] ^= mask;
      restart_from_image(image);
      content[offset] ^= mask;
      ASSERT_FALSE(node->stop_error) << node->stop_error->message;
      const std::size_t unreadable_count = count_unreadable_blocks();
      ASSERT_LE(unreadable_count, 1U);
      detected_count += unreadable_count;
    }
  }
  EXPECT_GT(detected_count, 0U);
}

TEST_F(RecoveryTest, LossOfAnyFileLeavesTheRestReadable) {
  options.storage.segment_bytes = 2500;
  chain.append_commits(10, {});
  restart_node();
  store_commits(chain.commits);
  const auto image = disk.copy_image();
  for (const auto& [name, content] : image) {
    auto incomplete_image = image;
    incomplete_image.erase(name);
    restart_from_image(incomplete_image);
    ASSERT_FALSE(node->stop_error) << name;
    EXPECT_LE(count_unreadable_blocks(), name.ends_with(".log") ? 5U : 0U) << name;
  }
}

TEST_F(RecoveryTest, RecordInsideATornBatchIsNotAccepted) {
  restart_node();
  const std::string log_name = list_file_names(disk.copy_image(), ".log").back();
  node->process_message<StorageInput>(PersistSafety{1, {.last_voted_height = {7}}});
  const Bytes log = disk.copy_image().at(log_name);
  node->process_message<StorageInput>(PersistSafety{2, {.last_voted_height = {8}}});
  const std::size_t batch_offset = disk.copy_image().at(log_name).size();
  node->process_message<StorageInput>(StoreBatch{Batch{BatchContent{.requests = log}}});
  auto image = disk.copy_image();
  std::fill_n(image.at(log_name).begin() + static_cast<std::ptrdiff_t>(batch_offset), kFrameBytes, 0);
  restart_from_image(image);
  EXPECT_EQ(get_loaded_safety().record->last_voted_height, Height{8});
}

TEST_F(RecoveryTest, BitFlipInTheOpenResultsSegmentKeepsTheLaterResults) {
  chain.append_commits(5, {});
  restart_node();
  store_commits(chain.commits);
  const std::vector<ExecutedBlock> blocks = chain.list_blocks();
  auto image = disk.copy_image();
  flip_bit_within(image, blocks[1].results->pages.bytes);
  restart_from_image(image);
  for (int restart = 0; restart < 2; ++restart, restart_node()) {
    EXPECT_FALSE(node->get_history()->read_results({2}));
    EXPECT_EQ(find_difference(std::span{blocks}.last(3)), "");
  }
}

TEST_F(RecoveryTest, BitFlipInTheLastFsyncedGroupKeepsItsLaterCommits) {
  chain.append_commits(4, {});
  const std::vector<ExecutedBlock> blocks = chain.list_blocks();
  for (const bool is_backfill : {true, false}) {
    SCOPED_TRACE(is_backfill);
    restart_from_image({});
    for (const StoreCommit& commit : chain.commits) {
      is_backfill ? node->send<SnapshotWriterInput>(StoreBackfill{commit.blocks, commit.certificate})
                  : node->send<StorageInput>(commit);
    }
    node->run_for(1ms);
    auto image = disk.copy_image();
    flip_bit_within(image, encode(*chain.commits[1].certificate));
    restart_from_image(image);
    EXPECT_FALSE(node->get_history()->read_block({2}));
    EXPECT_EQ(find_difference(std::span{blocks}.last(2)), "");
  }
}

TEST_F(RecoveryTest, HoleBeforeTheLastVoteKeepsThatVoteAndTheReportedCommit) {
  chain.append_commits(5, {.batch_count = 1});
  const std::vector<ExecutedBlock> blocks = chain.list_blocks();
  restart_node();
  for (const ExecutedBlock& block : std::span{blocks}.first(3)) vote_for_block(block.committed.full_block);
  vote_for_block(blocks[3].committed.full_block, *chain.commits[0].certificate);
  const std::string log_name = list_file_names(disk.copy_image(), ".log").back();
  const std::size_t commit_offset = disk.copy_image().at(log_name).size();
  node->process_message<StorageInput>(chain.commits[0]);
  ASSERT_THAT((node->list_messages<GatewayInput, StoreCommit>()), SizeIs(1));
  vote_for_block(blocks[4].committed.full_block, *chain.commits[1].certificate);
  auto image = disk.copy_image();
  image.at(log_name).at(commit_offset) ^= 1U;
  const std::size_t size_bytes = image.at(log_name).size();
  restart_from_image(image);
  EXPECT_EQ(get_loaded_safety().record->last_voted_height, Height{5});
  EXPECT_TRUE(node->get_history()->read_finality({1}));
  EXPECT_THAT(disk.copy_image().at(log_name), SizeIs(size_bytes));
}

TEST_F(RecoveryTest, ReadErrorInAnyFileAllowsAStartAndDeletesNothing) {
  options.storage.segment_bytes = 20'000;
  options.storage.snapshot_interval_blocks = 20;
  chain.append_commits(30, {});
  restart_node();
  store_commits(chain.commits);
  const auto image = disk.copy_image();
  ASSERT_TRUE(image.contains("snapshot"));
  for (const auto& [name, content] : image) {
    for (const std::size_t offset : {std::size_t{0}, content.size() / 2, content.size() - 1}) {
      SCOPED_TRACE(fmt::format("{} at {}", name, offset));
      disk.restore_image(image);
      disk.fail_reads(name, offset, offset + 1);
      restart_node();
      node->run_for(1s);
      ASSERT_FALSE(node->stop_error) << node->stop_error->message;
      EXPECT_TRUE(offset == 0 || count_unreadable_blocks() <= 6U);
      disk.restore_reads();
      restart_node();
      EXPECT_EQ(find_difference(chain.list_blocks()), "");
    }
  }
}

TEST_F(RecoveryTest, SegmentWithoutAFileHeaderIsKeptUnderAnotherName) {
  chain.append_commits(3, {});
  restart_node();
  store_commits(chain.commits);
  auto image = disk.copy_image();
  const std::string name = list_file_names(image, ".log").back();
  std::fill_n(image.at(name).begin(), kFirstRecordOffset, 0);
  restart_from_image(image);
  ASSERT_FALSE(node->stop_error);
  EXPECT_THAT(disk.copy_image(), Contains(::testing::Pair(name + ".damaged", image.at(name))));
}

TEST_F(RecoveryTest, SegmentOfZerosIsRemoved) {
  restart_node();
  auto image = disk.copy_image();
  image["0000000009.log"] = Bytes(3 * kMebibyte / 2);
  restart_from_image(image);
  ASSERT_FALSE(node->stop_error);
  EXPECT_THAT(list_file_names(disk.copy_image(), ".damaged"), ::testing::IsEmpty());
}

TEST_F(RecoveryTest, FilesHaveAFormatVersionThatReleasesWithEarlierRulesRefuse) {
  constexpr std::size_t kFormatVersionOffset = 8;
  restart_node();
  const auto image = disk.copy_image();
  EXPECT_GE(image.at(list_file_names(image, ".log").at(0)).at(kFormatVersionOffset), kLayoutRulesVersion);
}

TEST_F(RecoveryTest, HeightsReturnWhenAReadErrorEnds) {
  options.storage.segment_bytes = 2500;
  chain.append_commits(10, {});
  restart_node();
  store_commits(chain.commits);
  restart_node();
  for (const auto& [name, content] : disk.copy_image()) disk.fail_reads(name, 0, content.size());
  ASSERT_EQ(count_unreadable_blocks(), 10U);
  disk.restore_reads();
  node->run_for(30s);
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
}

TEST_F(RecoveryTest, StartsThatFailAfterOpeningStorageLeaveABoundedNumberOfFiles) {
  chain.append_commits(2, {});
  restart_node();
  store_commits(std::span{chain.commits}.first(1));
  vote_for_block(chain.commits[1].blocks[0].committed.full_block);
  const std::size_t file_count = disk.copy_image().size();
  MetricRegistry metrics;
  const ComponentContext context{chain.network.chain,     0,     chain.network.signers.front(),
                                 *chain.network.verifier, *node, metrics};
  for (int start_index = 0; start_index < 20; ++start_index) {
    disk.crash_process();
    ASSERT_TRUE(open_storage(context, disk.open_file_system(), options.storage));
  }
  EXPECT_LE(disk.copy_image().size(), file_count + 3);
  restart_node();
  expect_voted_blocks_present();
  EXPECT_EQ(get_loaded_safety().record->last_voted_height, Height{2});
}

}  // namespace
}  // namespace furrow::storage
