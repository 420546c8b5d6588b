#include <gtest/gtest-spi.h>

#include "storage/catalog.h"
#include "storage_fixture.h"

namespace furrow::storage {
namespace {

using namespace std::chrono_literals;
using ::testing::IsEmpty;

class RetentionTest : public StorageFixture {
 protected:
  RetentionTest() {
    options.storage.segment_bytes = 4000;
    options.storage.snapshot_interval_blocks = 10;
    chain.append_commits(100, {});
  }

  [[nodiscard]] std::vector<ExecutedBlock> list_last_blocks(std::size_t count) const {
    const std::vector<ExecutedBlock> blocks = chain.list_blocks();
    return {blocks.end() - static_cast<std::ptrdiff_t>(count), blocks.end()};
  }

  [[nodiscard]] std::optional<HeightRange> find_missing_history() {
    node->process_message<HistoryReaderInput>(FindMissingHistory{chain.commits.back().get_header()});
    const auto gaps = node->list_messages<SyncInput, MissingHistoryFound>().back().gaps;
    return gaps.empty() ? std::nullopt : std::optional{gaps.back()};
  }
};

TEST_F(RetentionTest, AgeLimitRemovesOlderHistoryWhichIsNotBackfilled) {
  options.storage.retention_age_s = 10;
  restart_node();
  store_commits(chain.commits);
  for (int restart = 0; restart < 2; ++restart, restart_node()) {
    EXPECT_EQ(find_difference(list_last_blocks(40)), "");
    EXPECT_FALSE(node->get_history()->read_block({40}));
    EXPECT_FALSE(node->get_history()->read_results({30}));
    EXPECT_EQ(find_missing_history(), std::nullopt);
  }
}

TEST_F(RetentionTest, PrunedLogSegmentsAreRecycledWithoutCompaction) {
  options.storage.retention_age_s = 10;
  options.storage.min_compaction_gain_percent = 100;
  restart_node();
  store_commits(chain.commits);
  const auto image = disk.copy_image();
  EXPECT_THAT(list_file_names(image, ".archive"), IsEmpty());
  EXPECT_TRUE(image.contains(kRecycledSegmentFileNames[0]) || image.contains(kRecycledSegmentFileNames[1]));
  disk.lose_power();
  restart_node();
  EXPECT_FALSE(node->get_history()->read_block({40}));
  EXPECT_TRUE(node->get_history()->read_block({100}));
}

TEST_F(RetentionTest, HeightsOfADeletedSealedSegmentAreMissingBeforeAnyRead) {
  restart_node();
  store_commits(chain.commits);
  ASSERT_TRUE(disk.open_file_system()->remove_file(list_file_names(disk.copy_image(), ".log").at(3)));
  node->run_for(7s);
  EXPECT_NE(find_missing_history(), std::nullopt);
  EXPECT_FALSE(node->stop_error);
}

TEST_F(RetentionTest, HeightsOfATruncatedSealedSegmentAreMissingBeforeAnyRead) {
  restart_node();
  store_commits(chain.commits);
  auto image = disk.copy_image();
  Bytes& content = image.at(list_file_names(image, ".results").at(3));
  content.resize(content.size() - 1);
  restart_from_image(image);
  EXPECT_NE(find_missing_history(), std::nullopt);
}

TEST_F(RetentionTest, HeightsOfASegmentThatIsTruncatedWhileTheNodeRunsAreMissing) {
  restart_node();
  store_commits(chain.commits);
  const auto file = *disk.open_file_system()->open_file(list_file_names(disk.copy_image(), ".results").at(3));
  ASSERT_TRUE(file->truncate(*file->get_size() - 1));
  node->run_for(7s);
  const auto gap = find_missing_history();
  ASSERT_TRUE(gap);
  EXPECT_EQ(gap->after + 1, gap->last);
  EXPECT_FALSE(node->stop_error);
}

TEST_F(RetentionTest, CommitsWhoseBatchesAreInATruncatedSegmentAreMissing) {
  restart_node();
  vote_for_block(chain.commits.front().blocks[0].committed.full_block);
  restart_node();
  store_commits(chain.commits);
  const auto file = *disk.open_file_system()->open_file(list_file_names(disk.copy_image(), ".log").front());
  ASSERT_TRUE(file->truncate(kFirstRecordOffset));
  node->run_for(7s);
  EXPECT_EQ(find_missing_history(), (HeightRange{{0}, {1}}));
}

// A write beyond the end would restore the size, and only a read would find the hole.
TEST_F(RetentionTest, PartialTruncationOfTheOpenLogSegmentStopsTheNodeAtItsNextWrite) {
  options.storage.segment_bytes = Options{}.segment_bytes;
  options.storage.max_prezeroed_bytes_per_s = 0;
  restart_node();
  store_commits(std::span{chain.commits}.first(50));
  const std::string name = list_file_names(disk.copy_image(), ".log").back();
  const auto file = *disk.open_file_system()->open_file(name);
  ASSERT_TRUE(file->truncate(*file->get_size() / 2));
  store_commits(std::span{chain.commits}.subspan(50, 1));
  ASSERT_TRUE(node->stop_error);
  EXPECT_THAT(node->stop_error->message, ::testing::HasSubstr(name + " was truncated"));
}

TEST_F(RetentionTest, RotationOfTheOpenLogSegmentStopsTheNode) {
  restart_node();
  store_commits(chain.commits);
  const std::string name = list_file_names(disk.copy_image(), ".log").back();
  ASSERT_TRUE(disk.open_file_system()->rename_file(name, name + ".1"));
  ASSERT_TRUE(disk.open_file_system()->create_file(name));
  node->run_for(7s);
  EXPECT_TRUE(node->stop_error);
}

TEST_F(RetentionTest, DeletionOfTheOpenLogSegmentStopsTheNode) {
  restart_node();
  store_commits(chain.commits);
  const std::string name = list_file_names(disk.copy_image(), ".log").back();
  ASSERT_TRUE(disk.open_file_system()->remove_file(name));
  node->run_for(7s);
  ASSERT_TRUE(node->stop_error);
  EXPECT_THAT(node->stop_error->message, ::testing::HasSubstr(name + " was deleted"));
}

TEST_F(RetentionTest, DeletedSnapshotIsWrittenAgain) {
  restart_node();
  store_commits(chain.commits);
  ASSERT_TRUE(disk.open_file_system()->remove_file(kSnapshotFileName));
  node->run_for(7s);
  restart_node();
  EXPECT_TRUE(get_opened().snapshot);
}

TEST_F(RetentionTest, SegmentsWhoseIndexFilesWereDeletedArePruned) {
  options.storage.retention_age_s = 10;
  restart_node();
  store_commits(std::span{chain.commits}.first(30));
  for (const std::string& name : list_file_names(disk.copy_image(), ".index"))
    ASSERT_TRUE(disk.open_file_system()->remove_file(name));
  store_commits(std::span{chain.commits}.subspan(30));
  EXPECT_FALSE(node->stop_error);
  EXPECT_FALSE(node->get_history()->read_block({40}));
}

TEST_F(RetentionTest, IndexFileWithDamagedEntriesIsWrittenAgain) {
  options.storage.min_compaction_gain_percent = 100;
  restart_node();
  store_commits(std::span{chain.commits}.first(30));
  restart_node();
  auto image = disk.copy_image();
  const std::string name = list_file_names(image, ".log.index").front();
  const auto is_index_intact = [&] {
    const Catalog catalog{{disk.open_file_system(), chain.network.chain.get_id()}};
    return catalog.read_index(*parse_segment_name(name.substr(0, name.rfind('.')))).has_value();
  };
  image.at(name).back() ^= 1U;
  restart_from_image(image);
  ASSERT_FALSE(is_index_intact());
  ASSERT_TRUE(node->get_history()->read_block({1}));
  node->run_for(10s);
  store_commits(std::span{chain.commits}.subspan(30));
  node->run_for(10s);
  restart_node();
  node->run_for(10s);
  EXPECT_TRUE(is_index_intact());
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
}

TEST_F(RetentionTest, SegmentWithOnlyTheBatchesOfARecentBlockIsKept) {
  options.storage.retention_age_s = 1000;
  restart_node();
  vote_for_block(chain.commits.front().blocks[0].committed.full_block);
  restart_node();
  store_commits(chain.commits);
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
}

TEST_F(RetentionTest, ByteLimitBoundsTheHistory) {
  options.storage.retention_bytes = 40'000;
  restart_node();
  store_commits(chain.commits);
  node->run_for(3s);
  EXPECT_LE(node->metrics.get_gauge("storage_history_bytes", "").get(), 40'000);
  EXPECT_EQ(find_difference(list_last_blocks(15)), "");
  EXPECT_EQ(find_missing_history(), std::nullopt);
}

TEST_F(RetentionTest, PrunedHeightsAreNotMissingWhileTheDiskHasNoSpaceToDownloadThem) {
  options.storage.retention_bytes = 40'000;
  restart_node();
  store_commits(chain.commits);
  node->run_for(3s);
  options.storage.retention_bytes = 1000 * kMebibyte;
  restart_node();
  EXPECT_NE(find_missing_history(), std::nullopt);
  disk.set_capacity(disk.get_used_bytes() + 3 * options.storage.nearly_full_free_bytes / 2);
  EXPECT_EQ(find_missing_history(), std::nullopt);
  options.storage.retention_bytes = 0;
  restart_node();
  EXPECT_NE(find_missing_history(), std::nullopt);
}

TEST_F(RetentionTest, ByteLimitIncludesTheHistoryIndex) {
  options.storage.retention_bytes = 60'000;
  disk.add_subdirectory_file(format_run_name({1}, {100}, 1), 20'000);
  restart_node();
  store_commits(chain.commits);
  node->run_for(3s);
  EXPECT_LE(node->metrics.get_gauge("storage_history_bytes", "").get(), 40'000);
  EXPECT_EQ(find_difference(list_last_blocks(15)), "");
  EXPECT_EQ(find_missing_history(), std::nullopt);
}

TEST_F(RetentionTest, RepeatedPruningWithAnUnchangedIndexRemovesNoMore) {
  restart_node();
  store_commits(chain.commits);
  options.storage.retention_bytes = 60'000;
  for (Height height{1}; height < chain.get_height(); height = height + 10) {
    disk.add_subdirectory_file(format_run_name(height, height + 9, 1), 5'000);
  }
  for (int restart = 0; restart < 3; ++restart) {
    restart_node();
    node->process_message<StorageInput>(chain.commits.back());
    node->run_for(30s);
    EXPECT_EQ(find_difference(list_last_blocks(20)), "");
    EXPECT_FALSE(node->get_history()->read_block({60}));
  }
}

TEST_F(RetentionTest, ByteLimitBelowTheSegmentSizeKeepsMostOfTheLimit) {
  options.storage.segment_bytes = Options{}.segment_bytes;
  options.storage.max_prezeroed_bytes_per_s = 0;
  options.storage.retention_bytes = 6 * kMebibyte;
  chain.append_commits(100, {.padding_bytes = 50'000});
  restart_node();
  store_commits(chain.commits);
  restart_node();
  chain.append_commits(10, {});
  store_commits(std::span{chain.commits}.last(10));
  node->run_for(3s);
  EXPECT_FALSE(node->get_history()->read_block({1}));
  EXPECT_EQ(find_difference(list_last_blocks(40)), "");
}

TEST_F(RetentionTest, NewByteLimitKeepsALargeSegmentUntilItsHeightsAreBeyondTheLimit) {
  const TestChain::Shape shape{.padding_bytes = 50'000};  // About 100 kB for each commit.
  options.storage.segment_bytes = Options{}.segment_bytes;
  options.storage.max_prezeroed_bytes_per_s = 0;
  chain.append_commits(100, shape);
  restart_node();
  store_commits(chain.commits);
  options.storage.retention_bytes = 10 * kMebibyte;
  restart_node();
  const auto store_more_commits = [&](std::size_t count) {
    chain.append_commits(count, shape);
    store_commits(std::span{chain.commits}.last(count));
    node->run_for(3s);
  };
  store_more_commits(40);
  EXPECT_EQ(find_difference(list_last_blocks(70)), "");
  store_more_commits(100);
  EXPECT_FALSE(node->get_history()->read_block({200}));
  EXPECT_LE(node->metrics.get_gauge("storage_history_bytes", "").get(), options.storage.retention_bytes);
}

TEST_F(RetentionTest, PruningWaitsUntilARecoveredArchiveIsSealed) {
  options.storage.min_compaction_gain_percent = 10;
  restart_node();
  store_commits(chain.commits);
  auto image = disk.copy_image();
  std::erase_if(image, [](const auto& file) { return file.first.ends_with(".index"); });
  disk.restore_image(image);
  options.storage.retention_bytes = 1;
  const ComponentContext context{chain.network.chain,     0,     chain.network.signers.front(),
                                 *chain.network.verifier, *node, node->metrics};
  const auto components = open_storage(context, disk.open_file_system(), options.storage);
  components->snapshot_writer->handle_message(PruneHistory{chain.get_height()}, {});
  EXPECT_FALSE(node->stop_error);
  EXPECT_EQ(list_file_names(disk.copy_image(), ".archive"), list_file_names(image, ".archive"));
}

TEST_F(RetentionTest, BlocksAboveTheSnapshotAreKeptBeyondTheLimit) {
  options.storage.retention_bytes = 1;
  options.storage.snapshot_interval_blocks = 110;
  restart_node();
  store_commits(chain.commits);
  restart_node();
  ASSERT_EQ(get_opened().snapshot->certificate->get_committed_height(), Height{55});
  EXPECT_EQ(find_difference(list_last_blocks(45)), "");
  EXPECT_FALSE(node->get_history()->read_block({45}));
}

TEST_F(RetentionTest, BlocksThatAPeerNeedsAreKeptUnlessTheDiskIsNearlyFull) {
  options.storage.retention_bytes = 1;
  restart_node();
  node->send<StorageInput>(RetainHistory{Height{30}});
  store_commits(chain.commits);
  EXPECT_FALSE(node->get_history()->read_block({20}));
  EXPECT_EQ(find_difference(list_last_blocks(70)), "");
  disk.set_capacity(options.storage.nearly_full_free_bytes);
  node->run_for(3s);
  EXPECT_FALSE(node->get_history()->read_block({60}));
}

TEST_F(RetentionTest, BlocksThatAPeerNeedsExceedTheLimitOnlyByTheAllowance) {
  options.storage.retention_bytes = 20'000;
  options.storage.min_peer_allowance_bytes = 1;
  restart_node();
  node->send<StorageInput>(RetainHistory{Height{}});
  store_commits(chain.commits);
  node->run_for(3s);
  const std::int64_t history_bytes = node->metrics.get_gauge("storage_history_bytes", "").get();
  EXPECT_GT(history_bytes, 20'000);
  EXPECT_LE(history_bytes, 30'000);
  EXPECT_FALSE(node->get_history()->read_block({1}));
}

TEST_F(RetentionTest, BatchesOfAnUncommittedBlockAreKept) {
  options.storage.retention_bytes = 1;
  restart_node();
  vote_for_block(chain.commits.back().blocks[0].committed.full_block);
  store_commits(chain.commits);
  EXPECT_EQ(find_difference(list_last_blocks(1)), "");
}

TEST_F(RetentionTest, ScrubReportsDamageThatNobodyHasRead) {
  restart_node();
  store_commits(chain.commits);
  auto image = disk.copy_image();
  flip_bit_within(image, encode(chain.commits[19].blocks[0].committed.full_block.batches[0]));
  restart_from_image(image);
  EXPECT_EQ(find_missing_history(), std::nullopt);
  node->run_for(5s);
  EXPECT_EQ(find_missing_history(), (HeightRange{{19}, {20}}));
}

TEST_F(RetentionTest, SnapshotThatWouldFillTheDiskIsAbandoned) {
  restart_node();
  disk.set_capacity(options.storage.min_free_bytes * 3 / 2);
  store_commits(chain.commits);
  EXPECT_FALSE(node->stop_error);
  EXPECT_THAT(list_file_names(disk.copy_image(), "snapshot"), IsEmpty());
  EXPECT_THAT(list_file_names(disk.copy_image(), ".tmp"), IsEmpty());
}

TEST_F(RetentionTest, ByteLimitAlsoBoundsACompactedHistory) {
  options.storage.retention_bytes = 40'000;
  options.storage.min_compaction_gain_percent = 10;
  restart_node();
  store_commits(chain.commits);
  node->run_for(3s);
  EXPECT_LE(node->metrics.get_gauge("storage_history_bytes", "").get(), 40'000);
  EXPECT_EQ(find_difference(list_last_blocks(15)), "");
}

TEST_F(RetentionTest, RestartWithALimitPrunesADiskWithoutAFreeByte) {
  options.storage.min_free_bytes = 10'000;
  restart_node();
  store_commits(chain.commits);
  disk.set_capacity(disk.get_used_bytes());
  node->run_for(2s);
  ASSERT_TRUE(node->stop_error);
  options.storage.retention_bytes = 40'000;
  restart_node();
  chain.append_commits(5, {});
  store_commits(std::span{chain.commits}.last(5));
  ASSERT_FALSE(node->stop_error) << node->stop_error->message;
  EXPECT_EQ(find_difference(list_last_blocks(15)), "");
}

TEST_F(RetentionTest, DiskThatFilledBeforeItsFirstSnapshotRecoversOnlyWithALowEnoughLimit) {
  options.storage.min_free_bytes = 2 * kMebibyte;
  options.storage.snapshot_interval_blocks = 1000;
  restart_node();
  store_commits(chain.commits);
  const auto image = disk.copy_image();
  ASSERT_FALSE(image.contains("snapshot"));
  disk.set_capacity(disk.get_used_bytes() + options.storage.min_free_bytes - 10'000);
  for (const bool is_limit_low : {true, false}) {
    options.storage.retention_bytes = is_limit_low ? 20'000 : kMebibyte;
    restart_from_image(image);
    for (const StoreCommit& commit : chain.commits) node->process_message<StorageInput>(commit);
    node->run_for(10s);
    EXPECT_EQ(node->stop_error.has_value(), !is_limit_low);
  }
}

// The parameter tells whether the limit exceeds the size of the blocks alone.
class FullDiskTest : public RetentionTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Limits, FullDiskTest, ::testing::Bool());

TEST_P(FullDiskTest, DiskWithoutAFreeByteOrASnapshotRecoversWithALimit) {
  options.storage.min_free_bytes = 10'000;
  options.storage.segment_bytes = 100'000;
  options.storage.snapshot_interval_blocks = 10'000;
  options.storage.snapshot_interval_bytes = UINT32_MAX;
  restart_node();
  store_commits(chain.commits);
  ASSERT_FALSE(disk.copy_image().contains("snapshot"));
  // As on a real chain, the results are larger than the state.
  const DataDirectory directory{disk.open_file_system(), chain.network.chain.get_id()};
  RecordWriter writer = *directory.create_writer(format_segment_name({Stream::results, 1000}));
  writer.append_record(ResultsRecord{{{{0}, {1}}}, {Bytes(kMebibyte)}});
  ASSERT_TRUE(writer.sync());
  disk.set_capacity(disk.get_used_bytes());
  options.storage.retention_bytes = GetParam() ? disk.get_used_bytes() / 2 : 40'000;
  restart_node();
  for (const StoreCommit& commit : chain.commits) node->process_message<StorageInput>(commit);
  ASSERT_FALSE(node->stop_error) << node->stop_error->message;
  EXPECT_EQ(find_difference(list_last_blocks(15)), "");
  EXPECT_EQ(node->get_history()->read_results({20}).has_value(), GetParam());
  node->run_for(10s);
  EXPECT_FALSE(node->stop_error);
  EXPECT_TRUE(disk.copy_image().contains("snapshot"));
  EXPECT_EQ(node->get_history()->read_block({20}).has_value(), GetParam());
}

TEST_F(RetentionTest, FullDiskWithADamagedSnapshotIsNotPruned) {
  restart_node();
  store_commits(chain.commits);
  auto image = disk.copy_image();
  image.at("snapshot").back() ^= 1U;
  options.storage.retention_bytes = 1;
  disk.set_capacity(options.storage.nearly_full_free_bytes);
  restart_from_image(image);
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
}

}  // namespace
}  // namespace furrow::storage
