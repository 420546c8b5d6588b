#include "inspect/verification.h"
#include "storage/log_compactor.h"
#include "storage/spare_segment.h"
#include "storage/statements.h"
#include "storage_fixture.h"

namespace furrow::storage {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

class CompactionTest : public StorageFixture {
 protected:
  explicit CompactionTest(std::size_t validator_count = 4) : StorageFixture{validator_count} {
    options.storage.min_compaction_gain_percent = Options{}.min_compaction_gain_percent;
    options.storage.segment_bytes = 10'000;
  }

  void store_and_compact(std::span<const StoreCommit> commits) {
    store_commits(commits);
    node->run_for(2s);
  }

  [[nodiscard]] std::size_t count_file_bytes(std::string_view suffix) const {
    const auto image = disk.copy_image();
    std::size_t byte_count = 0;
    for (const std::string& name : list_file_names(image, suffix)) byte_count += image.at(name).size();
    return byte_count;
  }

  RecoveredDirectory open_read_only() {
    return *recover_directory({disk.open_file_system(), chain.network.chain.get_id()}, RecoveryMode::read_only);
  }

  std::vector<Height> list_voted_heights() {
    std::vector<Height> heights;
    const auto add_height = [&](const SignedStatement& vote) { heights.push_back(std::get<Vote>(vote).data.height); };
    EXPECT_TRUE(for_each_statement(open_read_only().history->get_catalog(), add_height));
    return heights;
  }

  [[nodiscard]] std::vector<Height> list_block_heights(Height last_height) const {
    std::vector<Height> heights;
    for (const ExecutedBlock& block : chain.list_blocks()) {
      if (block.committed.header.height <= last_height) heights.push_back(block.committed.header.height);
    }
    return heights;
  }
};

TEST_F(CompactionTest, EveryBlockResultProofAndVoteIsKept) {
  chain.append_varied_commits(40);
  restart_node();
  store_and_compact(chain.commits);
  EXPECT_THAT(list_file_names(disk.copy_image(), ".log"), SizeIs(2));
  EXPECT_THAT(list_file_names(disk.copy_image(), ".results"), SizeIs(2));
  for (int restart = 0; restart < 2; ++restart, disk.lose_power(), restart_node()) {
    for (const StoreCommit& commit : chain.commits) node->process_message<StorageInput>(commit);
    EXPECT_EQ(find_difference(chain.list_blocks()), "");
    EXPECT_EQ(list_voted_heights(), list_block_heights(chain.get_height()));
    EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_read_only(), Height{1}).errors, IsEmpty());
    for (Height height{1}; height <= chain.get_height(); height = height + 1) {
      EXPECT_EQ(node->get_history()->read_header(height)->height, list_block_heights(height).back());
    }
  }
}

TEST_F(CompactionTest, TransientReadErrorInAnySegmentDeletesNothing) {
  chain.append_commits(40, {});
  options.storage.min_compaction_gain_percent = 100;
  restart_node();
  store_and_compact(chain.commits);
  const auto image = disk.copy_image();
  options.storage.min_compaction_gain_percent = 10;
  for (const auto& [name, content] : image) {
    if (!parse_segment_name(name)) continue;
    SCOPED_TRACE(name);
    node.reset();
    disk.restore_image(image);
    node.emplace(chain.network, 0, disk.open_file_system(), options, TestNode::Parts::storage);
    if (!disk.copy_image().contains(name)) continue;  // It was empty.
    disk.fail_reads(name, kFirstRecordOffset, content.size() / 2);
    for (const ExecutedBlock& block : chain.list_blocks()) std::ignore = find_difference({&block, 1});
    node->process_message<StorageInput>(chain.commits.back());  // Starts the compaction.
    node->run_for(3s);
    ASSERT_THAT(list_file_names(disk.copy_image(), ".archive"), Not(IsEmpty()));
    disk.restore_reads();
    restart_node();
    EXPECT_EQ(find_difference(chain.list_blocks()), "");
  }
}

class CompactedVoteTest : public CompactionTest {
 protected:
  CompactedVoteTest() {
    chain.append_commits(40, {});
    options.storage.min_compaction_gain_percent = 100;
    restart_node();
    store_and_compact(chain.commits);
    options.storage.min_compaction_gain_percent = 10;
    segment_name = list_file_names(disk.copy_image(), ".log").at(0);
    const auto reader = *RecordReader::open(*disk.open_file_system(), segment_name, chain.network.chain.get_id());
    std::vector<ScannedRecord> votes = reader.value().scan_records()->records;
    std::erase_if(votes, [](const ScannedRecord& record) { return record.type != kRecordType<SafetyRecord>; });
    vote_offset = votes.at(votes.size() / 2).location.offset + kFrameBytes;
  }

  void run_compaction() {
    node->process_message<StorageInput>(chain.commits.back());
    node->run_for(3s);
    EXPECT_THAT(list_file_names(disk.copy_image(), ".archive"), Not(IsEmpty()));
  }

  std::string segment_name;
  std::uint64_t vote_offset = 0;
};

TEST_F(CompactedVoteTest, TransientReadErrorLosesNoVote) {
  restart_node();
  disk.fail_reads(segment_name, vote_offset, vote_offset + 1);
  run_compaction();
  disk.restore_reads();
  EXPECT_EQ(list_voted_heights(), list_block_heights(chain.get_height()));
}

TEST_F(CompactedVoteTest, DamagedVoteIsStillReported) {
  auto image = disk.copy_image();
  image.at(segment_name).at(vote_offset) ^= 1U;
  restart_from_image(image);
  run_compaction();
  EXPECT_FALSE(for_each_statement(open_read_only().history->get_catalog(), [](const SignedStatement&) {}));
  EXPECT_FALSE(inspect::verify_directory(chain.network.chain, open_read_only()).is_valid);
}

TEST_F(CompactionTest, KeepsTheRepairOfADamagedArchiveAfterARestart) {
  chain.append_commits(40, {});
  restart_node();
  store_and_compact(std::span{chain.commits}.first(20));
  auto image = disk.copy_image();
  image.at(list_file_names(image, ".archive").at(0)).at(kFirstRecordOffset + kFrameBytes + 10) ^= 1U;
  options.storage.min_compaction_gain_percent = 100;
  restart_from_image(image);
  store_commits(std::span{chain.commits}.first(30));  // The replay writes the damaged heights again.
  ASSERT_EQ(find_difference(chain.commits.front().blocks), "");
  options.storage.min_compaction_gain_percent = 10;
  restart_node();
  store_and_compact(std::span{chain.commits}.subspan(30));
  restart_node();
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
}

TEST_F(CompactionTest, RestartResumesALongBacklog) {
  chain.append_commits(200, {});
  options.storage.min_compaction_gain_percent = 100;
  restart_node();
  store_commits(chain.commits);
  ASSERT_GT(list_file_names(disk.copy_image(), ".log").size(), 20U);
  options.storage.min_compaction_gain_percent = 10;
  restart_node();
  node->process_message<StorageInput>(chain.commits.back());
  node->run_for(3s);
  EXPECT_THAT(list_file_names(disk.copy_image(), ".log"), SizeIs(1));
}

class ContendedCompactionTest : public CompactionTest {
 protected:
  // Starts a node with a backlog, and returns the number of its log segments 3 s later.
  std::size_t compact_backlog(std::size_t commit_count) {
    chain.append_commits(commit_count, {});
    options.storage.min_compaction_gain_percent = 100;
    restart_node();
    store_commits(chain.commits);
    options.storage.min_compaction_gain_percent = 10;
    options.storage.compaction_bytes_per_s = 2'000'000;
    options.storage.is_cpu_contended = [this] { return is_contended_; };
    restart_node();
    node->process_message<StorageInput>(chain.commits.back());
    return run_and_count_segments(3s);
  }

  std::size_t run_and_count_segments(Duration duration) {
    node->run_for(duration);
    return list_file_names(disk.copy_image(), ".log").size();
  }

  bool is_contended_ = true;
};

TEST_F(ContendedCompactionTest, SlowsDownButFinishes) {
  EXPECT_GT(compact_backlog(200), 10U);
  EXPECT_EQ(run_and_count_segments(60s), 1U);
}

TEST_F(ContendedCompactionTest, CatchesUpAfterTheContention) {
  EXPECT_GT(compact_backlog(200), 10U);
  is_contended_ = false;
  EXPECT_EQ(run_and_count_segments(2s), 1U);
}

TEST_F(ContendedCompactionTest, LimitsItsBacklog) {
  const std::size_t count = compact_backlog(1'000);
  EXPECT_GT(count, 10U);
  EXPECT_LE(count, LogCompactor::kMaxPostponedSegmentCount / 2 + 2);
}

TEST_F(ContendedCompactionTest, KeepsItsRateOnANearlyFullDisk) {
  disk.set_capacity(options.storage.nearly_full_free_bytes + 64 * kMebibyte);
  EXPECT_EQ(compact_backlog(200), 1U);
}

TEST_F(CompactionTest, ResultsReportTheSizeOfARunUnlessItIsCached) {
  chain.append_varied_commits(40);
  restart_node();
  store_and_compact(chain.commits);
  const RecoveredDirectory directory = open_read_only();
  const std::size_t payload_bytes = directory.history->read_commit({1})->payload_bytes;
  ASSERT_GT(payload_bytes, 0);
  EXPECT_GE(directory.history->read_results({1})->decoded_archive_bytes, payload_bytes);
  EXPECT_EQ(directory.history->read_results({1})->decoded_archive_bytes, 0);
}

TEST_F(CompactionTest, PowerLossAtEveryOperationLosesNoBlockOrVote) {
  options.storage.segment_bytes = 2500;
  chain.append_varied_commits(10);
  bool is_complete = false;
  for (std::uint64_t operation_count = 0; !is_complete; ++operation_count) {
    SCOPED_TRACE(operation_count);
    restart_from_image({});
    disk.fail_operations_from(disk.get_operation_count() + operation_count);
    store_and_compact(chain.commits);
    is_complete = !node->stop_error;
    const auto commits = node->list_messages<GatewayInput, StoreCommit>();
    disk.lose_power();
    restart_node();
    for (const StoreCommit& commit : commits) {
      for (const auto& [committed, results] : commit.blocks) {
        ASSERT_TRUE(node->get_history()->read_block(committed.header.height));
      }
      node->process_message<StorageInput>(commit);
    }
    node->run_for(2s);  // The compaction resumes.
    for (const StoreCommit& commit : commits) ASSERT_EQ(find_difference(commit.blocks), "");
    const Height voted_height = get_loaded_safety().record.value_or(SafetyRecord{}).last_voted_height;
    ASSERT_EQ(list_voted_heights(), list_block_heights(voted_height));
  }
  EXPECT_THAT(list_file_names(disk.copy_image(), ".archive"), Not(IsEmpty()));
}

// A power loss has kept the first run of an archive, and lost the commit record after it.
TEST_F(CompactionTest, ArchivedRunWithoutItsCommitIsNoDamage) {
  options.storage.min_compaction_gain_percent = 100;
  chain.append_commits(40, {});
  restart_node();
  store_and_compact(chain.commits);
  sim::SimulatedDisk::Image image = disk.copy_image();
  options.storage.min_compaction_gain_percent = Options{}.min_compaction_gain_percent;
  restart_node();
  store_and_compact(chain.commits);
  const std::string archive_name = list_file_names(disk.copy_image(), ".archive").at(0);
  const auto reader = RecordReader::open(*disk.open_file_system(), archive_name, chain.network.chain.get_id());
  const std::vector<ScannedRecord> records = (*reader)->scan_records()->records;
  const auto commit = std::ranges::find(records, kRecordType<ArchivedCommit>, &ScannedRecord::type);
  ASSERT_NE(commit, records.end());
  image[archive_name] = disk.copy_image().at(archive_name);
  image[archive_name].resize(commit->location.offset);

  restart_from_image(image);
  store_and_compact(chain.commits);
  EXPECT_THAT(list_file_names(disk.copy_image(), ".log"), SizeIs(testing::Lt(list_file_names(image, ".log").size())));
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
  const Catalog::View view = dynamic_cast<const History&>(*node->get_history()).get_view();
  EXPECT_TRUE(std::ranges::none_of(view->list_segments(0), &SegmentDescription::is_damaged));
}

TEST_F(CompactionTest, RecycledSegmentNeverShowsItsOldRecords) {
  options.storage.segment_bytes = 12'000;
  chain.append_commits(70, {});
  restart_node();
  std::size_t count = 0;
  const auto has_recycled_file = [&] { return disk.copy_image().contains(kRecycledSegmentFileNames[0]); };
  while (!has_recycled_file()) store_commits(std::span{chain.commits}.subspan(count++, 1));
  for (std::uint64_t operation_count = 0; operation_count < 250; ++operation_count) {
    SCOPED_TRACE(operation_count);
    restart_from_image({});
    for (std::size_t index = 0; index < chain.commits.size() && !node->stop_error; ++index) {
      if (index == count) disk.fail_operations_from(disk.get_operation_count() + operation_count);
      store_commits(std::span{chain.commits}.subspan(index, 1));
    }
    const std::uint64_t answered_height = node->list_messages<ConsensusInput, SafetyPersisted>().back().sequence;
    disk.lose_power();
    restart_node();
    const Height voted_height = get_loaded_safety().record.value().last_voted_height;
    ASSERT_GE(voted_height.value, answered_height);
    ASSERT_GE(get_stored_height() + 1, voted_height);
    ASSERT_EQ(list_voted_heights(), list_block_heights(voted_height));
  }
}

TEST_F(CompactionTest, CrashAtASegmentChangeLeavesNoDamagedFile) {
  options.storage.segment_bytes = 12'000;
  chain.append_commits(70, {});
  restart_node();
  std::size_t count = 0;
  while (!disk.copy_image().contains(kRecycledSegmentFileNames[0]))
    store_commits(std::span{chain.commits}.subspan(count++, 1));
  for (std::uint64_t operation_count = 0; operation_count < 250; ++operation_count) {
    restart_from_image({});
    for (std::size_t index = 0; index < chain.commits.size() && !node->stop_error; ++index) {
      if (index == count) disk.fail_operations_from(disk.get_operation_count() + operation_count);
      store_commits(std::span{chain.commits}.subspan(index, 1));
    }
    restart_node();
    ASSERT_THAT(list_file_names(disk.copy_image(), ".damaged"), IsEmpty()) << operation_count;
  }
}

TEST_F(CompactionTest, TwoRecycledSegmentsGiveTwoSparesWithoutZeroing) {
  const auto file_system = disk.open_file_system();
  Catalog catalog{{file_system}};
  for (int index = 0; index < 3; ++index) {
    const SegmentNumber segment = SegmentWriter::create(catalog, Stream::log)->get_number();
    ASSERT_TRUE(catalog.seal_segment(segment) && catalog.recycle_segment({Stream::log, segment}));
  }
  for (const bool is_recycled : {true, true, false}) {
    EXPECT_EQ(*SpareSegmentWriter::create(*file_system, {kFirstRecordOffset, kMebibyte})->run_step({}), is_recycled);
  }
}

class OpenArchiveTest : public CompactionTest {
 protected:
  OpenArchiveTest() {
    options.storage.segment_bytes = 64'000;
    options.storage.snapshot_interval_blocks = 10;
    chain.append_commits(160, {});
  }
};

TEST_F(OpenArchiveTest, TakesSeveralLogSegmentsAndIsNotScannedAtAStart) {
  restart_node();
  store_and_compact(chain.commits);
  chain.append_commits(60, {});
  store_and_compact(std::span{chain.commits}.last(60));
  auto image = disk.copy_image();
  const std::string name = list_file_names(image, ".archive").back();
  ASSERT_LT(image.at(name).size(), options.storage.segment_bytes);
  image.at(name).resize(image.at(name).size() + 100, 1);  // As an interrupted compaction does.
  restart_from_image(image);
  const auto archive = open_read_only().history->get_view()->list_segments_with(EntryKind::commit, {{0}, {1}}).at(0);
  EXPECT_GT(archive.summary.last_height, Height{90});
  EXPECT_EQ(disk.copy_image().at(name), image.at(name));
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
  EXPECT_EQ(list_voted_heights(), list_block_heights(chain.get_height()));
  EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_read_only(), Height{1}).damage, IsEmpty());
}

TEST_F(OpenArchiveTest, IsPrunedBeforeAnyLaterSegment) {
  options.storage.retention_bytes = 120'000;
  restart_node();
  for (const StoreCommit& commit : chain.commits) {
    store_commits({&commit, 1});
    Catalog& catalog = dynamic_cast<const History&>(*node->get_history()).get_catalog();
    ASSERT_THAT(catalog.get_view()->get_ranges(EntryKind::commit), SizeIs(1));
    ASSERT_THAT(catalog.get_view()->get_ranges(EntryKind::results), SizeIs(1));
  }
  EXPECT_GT(node->metrics.get_counter("storage_compacted_bytes_total", "").get(), 0);
  EXPECT_FALSE(node->get_history()->read_block({1}));
}

TEST_F(CompactionTest, UnlistedBatchesAreDroppedAndLargeBlocksAreKept) {
  constexpr std::size_t kUnlistedBytes = 250'000;
  chain.append_commit({.batch_count = 6, .padding_bytes = 200'000});
  chain.append_commits(20, {});
  restart_node();
  node->send<StorageInput>(StoreBatch{Batch{BatchContent{.requests = Bytes(kUnlistedBytes)}}});
  store_and_compact(chain.commits);
  EXPECT_LT(disk.get_used_bytes(), 6 * 200'000 + kUnlistedBytes);
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
}

// One segment has commits with batches in two earlier ones. Compaction skips the first of these and removes the second.
TEST_F(CompactionTest, CommitWhoseBatchesWereArchivedIsNoDamage) {
  options.storage.segment_bytes = 2'000'000;
  options.storage.min_compaction_gain_percent = 70;
  options.storage.max_prezeroed_bytes_per_s = 0;
  chain.append_commits(3, {});
  chain.append_commit({.batch_count = 4, .padding_bytes = 200'000});
  chain.append_commits(2, {});
  // The segment gets the commit, an unlisted batch that fills it, and the block of a later commit.
  const auto fill_segment = [&](std::uint8_t commit_index, std::size_t voted_index, std::size_t unlisted_bytes) {
    node->process_message<StorageInput>(chain.commits[commit_index]);
    node->send<StorageInput>(StoreBatch{Batch{BatchContent{.requests = Bytes(unlisted_bytes, commit_index)}}});
    vote_for_block(chain.commits[voted_index].blocks[0].committed.full_block);
    node->run_for(3s);
  };
  restart_node();
  fill_segment(0, 1, 2'000'000);
  fill_segment(1, 3, 1'300'000);
  fill_segment(2, 4, 2'000'000);
  node->process_message<StorageInput>(chain.commits[3]);
  fill_segment(4, 5, 2'000'000);
  ASSERT_THAT(list_file_names(disk.copy_image(), ".log"), SizeIs(3));

  EXPECT_EQ(find_difference(chain.commits[4].blocks), "");
  const Catalog::View view = dynamic_cast<const History&>(*node->get_history()).get_view();
  EXPECT_TRUE(std::ranges::none_of(view->list_segments(0), &SegmentDescription::is_damaged));
}

TEST_F(CompactionTest, SegmentsOfLargeBlocksAreNotRewritten) {
  options.storage.segment_bytes = 1'500'000;
  chain.append_commits(10, {.batch_count = 4, .padding_bytes = 200'000});
  restart_node();
  store_and_compact(chain.commits);
  EXPECT_GT(list_file_names(disk.copy_image(), ".log").size(), 3U);
  EXPECT_THAT(list_file_names(disk.copy_image(), ".archive"), IsEmpty());
}

TEST_F(CompactionTest, FullDiskPostponesTheCompaction) {
  chain.append_commits(30, {});
  restart_node();
  disk.set_capacity(2 * options.storage.min_free_bytes);
  store_and_compact(chain.commits);
  EXPECT_EQ(count_file_bytes(".archive"), 0U);
  disk.set_capacity(3 * options.storage.min_free_bytes);
  node->run_for(2s);
  EXPECT_GT(count_file_bytes(".archive"), 0U);
}

TEST_F(CompactionTest, DamagedArchiveIsNeverServedAndCountsAsMissing) {
  chain.append_commits(30, {});
  restart_node();
  store_and_compact(chain.commits);
  auto image = disk.copy_image();
  image.at(list_file_names(image, ".archive").front()).at(kFirstRecordOffset + kFrameBytes + 100) ^= 1U;
  restart_from_image(image);
  EXPECT_FALSE(node->get_history()->read_block({1}));
  EXPECT_TRUE(node->get_history()->read_block({20}));
  node->process_message<HistoryReaderInput>(FindMissingHistory{chain.list_blocks().back().committed.header});
  EXPECT_EQ((node->list_messages<SyncInput, MissingHistoryFound>().back().gaps.at(0).after), Height{0});
  EXPECT_FALSE(inspect::verify_directory(chain.network.chain, open_read_only()).is_valid);
}

class DamagedRunTest : public CompactionTest {
 protected:
  DamagedRunTest() {
    chain.append_commits(30, {});
    restart_node();
    store_and_compact(chain.commits);
    auto image = disk.copy_image();
    image.at(list_file_names(image, ".archive").front()).at(kFirstRecordOffset + kFrameBytes + 100) ^= 1U;
    restart_from_image(image);
  }
};

TEST_F(DamagedRunTest, ReadOfItsResultsAlsoMarksItsBlocksAsMissing) {
  EXPECT_FALSE(node->get_history()->read_results({1}));
  node->process_message<HistoryReaderInput>(FindMissingHistory{chain.list_blocks().back().committed.header});
  EXPECT_THAT((node->list_messages<SyncInput, MissingHistoryFound>().back().block_gaps), SizeIs(1));
}

TEST_F(DamagedRunTest, DownloadReplacesItAlthoughNoReadHasFoundTheDamage) {
  const StoreCommit& commit = chain.commits.front();
  node->process_message<SnapshotWriterInput>(StoreBackfill{commit.blocks, commit.certificate});
  restart_node();
  EXPECT_EQ(find_difference(commit.blocks), "");
}

// Heights 3 to 8 are one downloaded run, which is damaged. A later segment holds heights 1 to 4.
class OverlappedRunTest : public CompactionTest {
 protected:
  OverlappedRunTest() {
    chain.append_commits(8, {});
    const std::vector<ExecutedBlock> blocks = chain.list_blocks();
    for (const auto& [begin_index, end_index] : {std::pair{2, 8}, std::pair{0, 4}}) {
      restart_node();
      node->process_message<SnapshotWriterInput>(StoreBackfill{
          {blocks.begin() + begin_index, blocks.begin() + end_index}, chain.commits.at(end_index - 1).certificate});
    }
    auto image = disk.copy_image();
    image.at(list_file_names(image, ".backfill").front()).at(kFirstRecordOffset + kFrameBytes + 100) ^= 1U;
    restart_from_image(image);
  }

  // The first call starts the scrub.
  std::uint64_t count_missing_blocks() {
    node->process_message<HistoryReaderInput>(FindMissingHistory{chain.list_blocks().back().committed.header});
    return count_heights(node->list_messages<SyncInput, MissingHistoryFound>().back().block_gaps);
  }
};

TEST_F(OverlappedRunTest, ScrubFindsTheDamage) {
  count_missing_blocks();
  node->run_for(1s);
  EXPECT_EQ(count_missing_blocks(), 4U);
}

TEST_F(OverlappedRunTest, ReadRetryDoesNotRestoreIt) {
  EXPECT_FALSE(node->get_history()->read_block({5}));
  node->run_for(6s);
  EXPECT_EQ(count_missing_blocks(), 4U);
}

class LargeCertificateTest : public CompactionTest {
 protected:
  LargeCertificateTest() : CompactionTest{100} {}
};

TEST_F(LargeCertificateTest, ArchivedRoundTakesAFractionOfOneCertificate) {
  options.storage.segment_bytes = 330'000;
  chain.append_commits(150, {.batch_count = 0});
  restart_node();
  for (const StoreCommit& commit : chain.commits) {
    vote_for_block(commit.blocks[0].committed.full_block, *commit.certificate);
    node->process_message<StorageInput>(commit);
  }
  node->run_for(2s);
  const auto segments = open_read_only().history->get_view()->list_segments();
  ASSERT_EQ(segments.back().id.stream, Stream::archive);
  EXPECT_LT(count_file_bytes(".archive") / segments.back().summary.last_height.value, 600U);
  EXPECT_THAT(node->get_history()->read_finality({1})->headers, SizeIs(LogCompactor::kRunTargetBlocks - 1));
  EXPECT_EQ(find_difference(chain.list_blocks()), "");
}

TEST(HeightRangeTest, SubtractionKeepsWhatIsOutsideTheRemovedRanges) {
  EXPECT_THAT(subtract_height_ranges({{{2}, {10}}, {{12}, {20}}}, {{{0}, {3}}, {{5}, {6}}, {{9}, {14}}}),
              ElementsAre(HeightRange{{3}, {5}}, HeightRange{{6}, {9}}, HeightRange{{14}, {20}}));
}

}  // namespace
}  // namespace furrow::storage
