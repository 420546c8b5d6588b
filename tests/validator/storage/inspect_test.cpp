#include "inspect/export.h"
#include "inspect/replay.h"
#include "inspect/verification.h"
#include "storage_fixture.h"

namespace furrow::storage {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class InspectTest : public StorageFixture {
 protected:
  InspectTest() {
    options.storage.segment_bytes = 3000;
    options.storage.snapshot_interval_blocks = 16;
    chain.append_varied_commits(10);
    restart_node();
    store_commits(chain.commits);
    image = disk.copy_image();
  }

  RecoveredDirectory open_image() {
    node.reset();
    disk.restore_image(image);
    return *recover_directory({disk.open_file_system(), chain.network.chain.get_id()}, RecoveryMode::read_only);
  }

  sim::SimulatedDisk::Image image;
  std::vector<json::Value> lines;
  inspect::LineWriter collect_line = [this](const json::Value& line) { lines.push_back(line); };
};

TEST_F(InspectTest, TornTailIsValidAndIsNotCut) {
  image.at(list_file_names(image, ".log").back()).push_back(1);
  const auto report = inspect::verify_directory(chain.network.chain, open_image());
  EXPECT_TRUE(report.is_valid);
  EXPECT_THAT(report.torn_tails, SizeIs(1));
  EXPECT_THAT(report.results_ranges, ElementsAre(HeightRange{{}, chain.get_height()}));
  EXPECT_EQ(disk.copy_image(), image);
}

TEST_F(InspectTest, DamagedBatchIsInvalid) {
  flip_bit_within(image, encode(chain.commits[1].blocks[0].committed.full_block.batches[0]));
  const auto report = inspect::verify_directory(chain.network.chain, open_image());
  EXPECT_FALSE(report.is_valid);
  EXPECT_THAT(report.damage, SizeIs(1));
  EXPECT_THAT(report.block_ranges, ElementsAre(HeightRange{{0}, {1}}, HeightRange{{2}, chain.get_height()}));
}

TEST_F(InspectTest, CopyThatLacksAnySegmentIsInvalid) {
  const auto complete_image = image;
  const RecoveredDirectory complete_directory = open_image();
  const Height snapshot_height = complete_directory.snapshot->get_header().certificate.get_committed_height();
  for (const SegmentDescription& segment : complete_directory.history->get_view()->list_segments()) {
    const bool is_log = segment.id.stream == Stream::log;
    const auto& ranges = segment.summary.get_ranges(is_log ? EntryKind::commit : EntryKind::results);
    if (ranges.empty() || (!is_log && ranges.front().after >= snapshot_height)) continue;
    image = complete_image;
    image.erase(format_segment_name(segment.id));
    const bool may_be_pruned = ranges.front().after == Height{};
    EXPECT_EQ(inspect::verify_directory(chain.network.chain, open_image()).is_valid, may_be_pruned)
        << format_segment_name(segment.id);
    EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_image(), Height{1}).errors,
                ElementsAre(::testing::HasSubstr("are missing")));
  }
}

TEST_F(InspectTest, DamagedSnapshotIsInvalid) {
  image.at("snapshot").back() ^= 1U;
  const auto report = inspect::verify_directory(chain.network.chain, open_image());
  EXPECT_FALSE(report.is_valid);
  EXPECT_THAT(report.errors, SizeIs(1));
}

TEST_F(InspectTest, DamagedResultsOfTheFirstBlockAreInvalid) {
  flip_bit_within(image, chain.commits[0].blocks[0].results->pages.bytes);
  EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_image()).errors,
              ElementsAre("the results of heights 1 to 1 are missing"));
}

TEST_F(InspectTest, DamagedVoteIsInvalid) {
  const Block& block = chain.commits[1].blocks[0].committed.full_block.block;
  flip_bit_within(image, encode(Vote{{block->height, block.get_digest()}}));
  EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_image()).errors,
              ElementsAre(::testing::HasSubstr("signed statement")));
  EXPECT_FALSE(inspect::export_statements(open_image(), inspect::kAllHeights, collect_line));
  EXPECT_THAT(lines, SizeIs(chain.list_blocks().size() - 1));
}

TEST_F(InspectTest, DamagedVoteIsInvalidWhereverTheDamageBegins) {
  const auto intact_image = image;
  const std::string name = list_file_names(image, ".log").front();
  const auto records = open_image().history->get_catalog().get_directory().open_reader(name)->scan_records()->records;
  const auto vote =
      std::ranges::find(records.begin() + 1, records.end(), kRecordType<SafetyRecord>, &ScannedRecord::type);
  ASSERT_NE(vote, records.end());
  // In its frame, and in the payload of the preceding record.
  for (const std::uint64_t offset : {vote->location.offset, vote->location.offset - 1}) {
    image = intact_image;
    image.at(name).at(offset) ^= 1U;
    image.at(name).at(vote->location.offset + kFrameBytes) ^= 1U;
    EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_image()).errors,
                ::testing::Contains(::testing::HasSubstr("signed statement")));
    EXPECT_FALSE(inspect::export_statements(open_image(), inspect::kAllHeights, collect_line));
  }
}

TEST_F(InspectTest, IndexFileIsInvalidIfDamagedButNotIfIncomplete) {
  const std::string name = list_file_names(image, ".index").front();
  for (Bytes& content = image.at(name); std::uint8_t& byte : std::span{content}.subspan(kFirstRecordOffset)) {
    byte ^= 1U;
    EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_image()).errors,
                ElementsAre(::testing::HasSubstr(name)));
    byte ^= 1U;
  }
  for (Bytes& content = image.at(name); content.size() > 10; content.resize(content.size() - 10)) {
    EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_image()).errors, IsEmpty());
  }
}

TEST_F(InspectTest, DamagedDeltaThatAnotherFollowsIsInvalid) {
  const SnapshotFileReader snapshot = *open_image().snapshot;
  const DataDirectory directory{disk.open_file_system(), chain.network.chain.get_id()};
  SnapshotFileWriter writer = *SnapshotFileWriter::create(directory, snapshot.get_header());
  std::vector<std::size_t> end_offsets;
  for (const bool is_delta : {false, true, true}) {
    for (std::uint32_t index = 0; index < snapshot.get_header().chunk_count; ++index) {
      ASSERT_TRUE(is_delta ? writer.append_chunk({}, index) : writer.append_chunk(*snapshot.read_chunk(index), {}));
    }
    ASSERT_TRUE(writer.finish_snapshot(snapshot.get_header()));
    end_offsets.push_back(disk.copy_image().at("snapshot").size());
  }
  image = disk.copy_image();
  EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_image()).errors, IsEmpty());
  image.at("snapshot").at(end_offsets[1] - 1) ^= 1U;
  EXPECT_THAT(inspect::verify_directory(chain.network.chain, open_image()).errors,
              ElementsAre(::testing::HasSubstr("of snapshot are damaged")));
}

TEST_F(InspectTest, GapThatPruningLeavesIsValidUnlessItsHeightsAreRequired) {
  options.storage.segment_bytes = Options{}.segment_bytes;
  options.storage.snapshot_interval_blocks = 4;
  chain.append_commits(30, {});
  restart_from_image({});
  store_commits(std::span{chain.commits}.first(3));
  node->process_message<SnapshotWriterInput>(StoreBackfill{chain.commits[3].blocks, chain.commits[3].certificate});
  store_commits(std::span{chain.commits}.subspan(4));
  options.storage.retention_age_s = 2;
  restart_node();
  node->process_message<StorageInput>(chain.commits.back());
  node->run_for(std::chrono::seconds{3});
  image = disk.copy_image();
  const auto report = inspect::verify_directory(chain.network.chain, open_image());
  ASSERT_THAT(report.block_ranges, SizeIs(2));
  EXPECT_THAT(report.errors, IsEmpty());
  EXPECT_FALSE(inspect::verify_directory(chain.network.chain, open_image(), Height{1}).is_valid);

  // Heights that were downloaded again no longer count as pruned.
  options.storage.retention_age_s = 0;
  restart_node();
  node->process_message<SnapshotWriterInput>(StoreBackfill{chain.commits[3].blocks, chain.commits[3].certificate});
  image = disk.copy_image();
  EXPECT_TRUE(inspect::verify_directory(chain.network.chain, open_image()).is_valid);
  image.erase(list_file_names(image, ".backfill").back());
  EXPECT_FALSE(inspect::verify_directory(chain.network.chain, open_image()).is_valid);
}

TEST_F(InspectTest, GapThatBackfillOmitsForItsAgeIsValid) {
  options.storage.segment_bytes = Options{}.segment_bytes;
  chain.append_commits(30, {});
  for (const auto& [retention_age_s, is_valid] : {std::pair{2U, true}, std::pair{1000U, false}}) {
    options.storage.retention_age_s = retention_age_s;
    restart_from_image({});
    store_commits(std::span{chain.commits}.first(3));
    store_commits(std::span{chain.commits}.subspan(6));
    image = disk.copy_image();
    const auto report = inspect::verify_directory(chain.network.chain, open_image());
    ASSERT_THAT(report.block_ranges, SizeIs(2));
    EXPECT_EQ(report.is_valid, is_valid) << retention_age_s;
  }
}

TEST_F(InspectTest, StateAtEveryHeightHasTheCommittedHeader) {
  const RecoveredDirectory directory = open_image();
  ASSERT_TRUE(directory.snapshot);
  for (Height height{1}; height <= chain.get_height(); height = height + 1) {
    const auto state = inspect::compute_state(chain.network.chain, directory, height);
    ASSERT_TRUE(state) << state.error().message;
    EXPECT_EQ((*state)->get_header(), *directory.history->read_header(height));
  }
  EXPECT_FALSE(inspect::compute_state(chain.network.chain, directory, chain.get_height() + 1));
}

TEST_F(InspectTest, StateExportListsEveryAccount) {
  inspect::export_state(*chain.states.at(chain.get_height()), collect_line);
  EXPECT_EQ(std::ranges::count_if(lines, [](const json::Value& line) { return line.at("type") == "account"; }),
            chain.states.at(chain.get_height())->get_exchange().get_totals().account_count);
}

TEST_F(InspectTest, ExportsCoverCommittedAndUncommittedBlocksAndEachVoteOnce) {
  vote_for_block(chain.append_commit({}).blocks[0].committed.full_block);
  image = disk.copy_image();
  const RecoveredDirectory directory = open_image();
  const std::size_t block_count = chain.list_blocks().size();

  inspect::export_blocks(chain.network.chain, directory, inspect::kAllHeights, inspect::BlockDetail::with_requests,
                         collect_line);
  ASSERT_THAT(lines, SizeIs(block_count));
  EXPECT_EQ(lines.back().at("is_committed"), false);
  const json::Value request_id = lines[0].at_pointer("/batches/0/requests/0/request_id");
  lines.clear();
  inspect::export_results(directory, {{0}, {4}}, collect_line);
  ASSERT_THAT(lines, SizeIs(4));
  EXPECT_THAT(json::format_compact(lines[0].at("receipts")), ::testing::HasSubstr(json::format_compact(request_id)));
  lines.clear();
  inspect::export_equivocations(directory, collect_line);
  EXPECT_THAT(lines, IsEmpty());
  ASSERT_TRUE(inspect::export_statements(directory, inspect::kAllHeights, collect_line));
  EXPECT_THAT(lines, SizeIs(block_count));
}

}  // namespace
}  // namespace furrow::storage
