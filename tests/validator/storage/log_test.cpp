#include "storage/log_appender.h"
#include "storage_fixture.h"

namespace furrow::storage {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class LogTest : public StorageFixture {
 protected:
  [[nodiscard]] std::size_t count_copies(ByteView bytes) const {
    std::size_t count = 0;
    for (const auto& [name, content] : disk.copy_image()) {
      for (ByteView rest{content}; !std::ranges::search(rest, bytes).empty(); ++count) {
        rest = {std::ranges::search(rest, bytes).end(), rest.end()};
      }
    }
    return count;
  }
};

TEST_F(LogTest, HistoryMatchesAcrossSegmentsAndRestarts) {
  options.storage.segment_bytes = 2000;
  chain.append_varied_commits(40);
  restart_node();
  store_commits(chain.commits);
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
  EXPECT_GT(list_file_names(disk.copy_image(), ".index").size(), History::kMaxCachedIndexes);
  restart_node();
  EXPECT_EQ(get_stored_height(), chain.get_height());
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
}

TEST_F(LogTest, SkippedHeightHasThePreviousHeaderAndTheNextResults) {
  chain.append_commit({.skipped_height_count = 1});
  chain.append_commit({.block_count = 2, .skipped_height_count = 2});
  restart_node();
  store_commits(chain.commits);
  const auto history = node->get_history();
  const std::array<std::uint64_t, 9> header_heights{0, 0, 2, 2, 2, 5, 5, 5, 8};
  const std::array<std::uint64_t, 9> results_heights{2, 2, 2, 5, 5, 5, 8, 8, 8};
  for (std::uint64_t height = 0; height < header_heights.size(); ++height) {
    EXPECT_EQ(history->read_header({height})->height.value, header_heights.at(height));
    EXPECT_EQ(history->read_results({height})->header.height.value, results_heights.at(height));
  }
  EXPECT_THAT(history->read_block({4}).error().message, HasSubstr("skipped"));
  EXPECT_THAT(history->read_finality({5})->headers, SizeIs(1));
  EXPECT_FALSE(history->read_header({9}));
}

TEST_F(LogTest, FindsTheHeightsAtEveryTimeOnBothSidesOfAGap) {
  chain.append_varied_commits(30);
  restart_node();
  EXPECT_EQ(node->get_history()->find_heights_at_time(5), (HeightRange{{}, {UINT64_MAX}}));
  store_commits(std::span{chain.commits}.first(10));
  store_commits(std::span{chain.commits}.last(10));
  const HeightRange gap{chain.commits[9].get_header().height, chain.commits[19].get_header().height};
  const auto history = node->get_history();
  for (const auto& [committed, results] : chain.list_blocks()) {
    const BlockContent& block = *committed.full_block.block;
    const bool is_known = !gap.contains(block.height) && !gap.contains(block.parent_height);
    for (const UnixTimeMs time_ms : {block.time_ms - 1, block.time_ms}) {
      EXPECT_EQ(history->find_heights_at_time(time_ms),
                (is_known ? HeightRange{block.parent_height, block.parent_height} : gap));
    }
    EXPECT_EQ(history->find_stored_height(block.height), gap.contains(block.height) ? gap.after : block.height);
  }
  EXPECT_EQ(history->find_heights_at_time(2 * TestChain::kStartTimeMs).after, chain.get_height());
}

TEST_F(LogTest, RestoredSnapshotBoundsTheSearchForATime) {
  chain.append_commits(6, {});
  restart_node();
  node->process_message<StorageInput>(StoreRestoredState{chain.commits[2].certificate, chain.commits[2].get_header()});
  const UnixTimeMs time_ms = chain.commits[2].get_header().time_ms;
  for (const std::size_t stored_count : {0, 3}) {
    store_commits(std::span{chain.commits}.subspan(3, stored_count));
    EXPECT_EQ(node->get_history()->find_heights_at_time(time_ms), (HeightRange{{0}, {2}}));
    EXPECT_EQ(node->get_history()->find_heights_at_time(time_ms + 1).after, Height{3});
  }
}

TEST_F(LogTest, BatchIsWrittenOnceAndReplayWritesNothing) {
  chain.append_commits(3, {});
  restart_node();
  store_commits(chain.commits);
  restart_node();
  const std::uint64_t used_bytes = disk.get_used_bytes();
  for (const StoreCommit& commit : chain.commits) node->process_message<StorageInput>(commit);
  EXPECT_THAT((node->list_messages<GatewayInput, StoreCommit>()), SizeIs(3));
  EXPECT_EQ(disk.get_used_bytes(), used_bytes);
  EXPECT_EQ(count_copies(encode(chain.commits[1].blocks[0].committed.full_block.batches[0])), 1U);
}

TEST_F(LogTest, BatchIsWrittenAgainAfterItsLocationIsEvicted) {
  const FullBlock& full_block = chain.append_commit({}).blocks[0].committed.full_block;
  restart_node();
  node->send<StorageInput>(StoreBatch{full_block.batches[0]});
  for (std::uint64_t index = 0; index < 2 * LogAppender::kMaxRecentBatches; ++index) {
    node->send<StorageInput>(StoreBatch{Batch{BatchContent{.expiry_ms = index}}});
  }
  store_commits(chain.commits);
  EXPECT_EQ(count_copies(encode(full_block.batches[0])), 2U);
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
}

TEST_F(LogTest, QueuedVotesAndCommitsShareOneFsync) {
  chain.append_commit({});
  restart_node();
  node->send<StorageInput>(PersistSafety{1});
  node->send<StorageInput>(chain.commits[0]);
  node->process_message<StorageInput>(PersistSafety{2});
  EXPECT_EQ(node->metrics.get_counter("storage_fsyncs_total", "").get(), 1);
  const auto answers = node->list_messages<ConsensusInput, SafetyPersisted>();
  ASSERT_THAT(answers, SizeIs(1));
  EXPECT_EQ(answers[0].sequence, 2U);
}

TEST_F(LogTest, UncommittedBlocksSafetyAndEvidenceSurviveSegmentChangesAndRestarts) {
  options.storage.segment_bytes = 1;
  chain.append_commits(6, {});
  const FullBlock last_block = chain.commits[5].blocks[0].committed.full_block;
  restart_node();
  vote_for_block(last_block);
  const Equivocation evidence{2, SignedBlockId{{1}}, SignedBlockId{{1}, last_block.block.get_digest()}};
  node->process_message<StorageInput>(StoreEquivocation{evidence});
  store_commits(std::span{chain.commits}.first(5));
  for (int restart = 0; restart < 3; ++restart) {
    disk.lose_power();
    restart_node();
    EXPECT_EQ(get_loaded_safety().record->last_voted_height, Height{5});
    EXPECT_THAT(get_loaded_safety().uncommitted_blocks, ElementsAre(last_block.block));
    EXPECT_EQ((node->list_messages<MempoolInput, BlockLoaded>().at(0).full_block), last_block);
    EXPECT_EQ((node->list_messages<GatewayInput, StoreEquivocation>().at(0).equivocation), evidence);
  }
}

TEST_F(LogTest, EvidenceAgainstOneValidatorIsLimited) {
  restart_node();
  for (std::uint64_t height = 1; height < 20; ++height) {
    node->process_message<StorageInput>(StoreEquivocation{{1, SignedBlockId{{height / 2}}, SignedBlockId{}}});
  }
  restart_node();
  EXPECT_THAT((node->list_messages<GatewayInput, StoreEquivocation>()),
              SizeIs(Checkpoint::kMaxEquivocationsPerValidator));
  // It can be the only one against a new key.
  EXPECT_EQ((node->list_messages<GatewayInput, StoreEquivocation>().back().equivocation),
            (Equivocation{1, SignedBlockId{{9}}, SignedBlockId{}}));
}

TEST_F(LogTest, SlowLogOverwritesZerosAndFastLogAppends) {
  chain.append_commits(60, {.padding_bytes = 50'000});
  for (const bool is_slow : {true, false}) {
    options.storage.max_prezeroed_bytes_per_s = is_slow ? kMebibyte : 100'000;
    restart_from_image({});
    store_commits(std::span{chain.commits}.first(59));
    const std::uint64_t used_bytes = disk.get_used_bytes();
    vote_for_block(chain.commits.back().blocks[0].committed.full_block);
    EXPECT_EQ(disk.get_used_bytes() == used_bytes, is_slow);
    disk.lose_power();
    restart_node();
    EXPECT_EQ(get_loaded_safety().record->last_voted_height, chain.get_height());
    EXPECT_EQ(get_stored_height(), Height{59});
    EXPECT_LT(disk.get_used_bytes(), 62 * 100'000U);
  }
}

TEST_F(LogTest, OnlyLargeGroupsInASpareEndAtAPageBoundary) {
  const auto file = *disk.open_file_system()->create_file("spare");
  ASSERT_TRUE(file->append(std::array{ByteView{Bytes(40'000)}}));
  auto writer = RecordWriter::create(file, "spare", {}, 1);
  for (const auto& [size_bytes, is_padded] : {std::pair{1'000U, false}, {20'000U, true}, {20'000U, false}}) {
    writer->append_record(SnapshotChunk{Bytes(size_bytes, 1)});
    ASSERT_TRUE(writer->sync());
    EXPECT_EQ(writer->get_size() % (4 * kKibibyte) == 0, is_padded);
    EXPECT_EQ(writer->get_reader().scan_records()->intact_size, writer->get_size());
  }
}

TEST_F(LogTest, SecondProcessIsRefused) {
  restart_node();
  const TestNode second{chain.network, 0, disk.open_file_system(), options, TestNode::Parts::storage};
  ASSERT_TRUE(second.stop_error);
  EXPECT_THAT(second.stop_error->message, HasSubstr("lock"));
}

TEST_F(LogTest, DirectoryOfAnotherChainIsRefusedAndUnchanged) {
  restart_node();
  node.reset();
  disk.crash_process();
  const auto image = disk.copy_image();
  const TestNetwork other_network{5};
  const TestNode other{other_network, 0, disk.open_file_system(), options, TestNode::Parts::storage};
  ASSERT_TRUE(other.stop_error);
  EXPECT_THAT(other.stop_error->message, HasSubstr("belongs to chain"));
  EXPECT_EQ(disk.copy_image(), image);
}

TEST_F(LogTest, FailedFsyncStopsTheValidatorWithoutAnAnswer) {
  restart_node();
  disk.fail_operations_from(disk.get_operation_count() + 1);
  node->process_message<StorageInput>(PersistSafety{1});
  EXPECT_TRUE(node->stop_error);
  EXPECT_THAT((node->list_messages<ConsensusInput, SafetyPersisted>()), IsEmpty());
}

TEST_F(LogTest, LowFreeSpaceRefusesOrdersThenCancelsAndThenStopsTheValidator) {
  restart_node();
  const std::uint64_t threshold_bytes = options.storage.nearly_full_free_bytes;
  for (const auto& [capacity, is_nearly_full, is_reserve_exhausted] : {std::tuple{threshold_bytes, true, false},
                                                                       {threshold_bytes / 2, true, true},
                                                                       {2 * threshold_bytes, false, false}}) {
    disk.set_capacity(capacity);
    node->run_for(2s);
    const DiskStatus status = node->list_messages<MempoolInput, DiskStatus>().back();
    EXPECT_EQ(status.is_nearly_full, is_nearly_full);
    EXPECT_EQ(status.is_reserve_exhausted, is_reserve_exhausted);
    const Batch batch{BatchContent{.expiry_ms = capacity}};
    node->process_message<StorageInput>(StoreBatch{batch});
    EXPECT_EQ(count_copies(encode(batch)), is_nearly_full ? 0U : 1U);
  }
  disk.set_capacity(options.storage.min_free_bytes);
  node->run_for(2s);
  ASSERT_TRUE(node->stop_error);
  EXPECT_THAT(node->stop_error->message, HasSubstr("min_free_bytes"));
}

}  // namespace
}  // namespace furrow::storage
