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
