#include "history_index/index.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "simulated_disk/simulated_disk.h"

namespace furrow::history_index {
namespace {

using exchange::OrderId;

// Each block cancels random orders, and every third one has a trade in market 0. Some heights are skipped.
class RandomHistory final : public CommittedHistory {
 public:
  static constexpr std::uint64_t kOrderCount = 5'000;

  explicit RandomHistory(std::uint8_t seed) : random_{seed}, seed_{seed} {}

  void append_block() {
    height = height + (random_() % 10 == 0 ? 3 : 1);
    Writer events;
    for (std::uint64_t count = random_() % 60; count > 0; --count) {
      const OrderId order_id{1 + random_() % kOrderCount};
      write_value(events, exchange::Event{exchange::OrderCancelled{.order_id = order_id}});
      order_heights[order_id].insert(height);
    }
    if (blocks_.size() % 3 == 0) {
      write_value(events, exchange::Event{exchange::Fill{}});
      trade_heights.insert(height);
    }
    const Bytes page = encode(Receipt{{}, events.get_view()});
    blocks_[height] = {
        {height, Hash{{seed_}}},
        {},
        std::make_shared<const BlockResults>(ResultPages{page, {static_cast<std::uint32_t>(page.size())}})};
  }

  [[nodiscard]] Result<ExecutionHeader> read_header(Height target) const override {
    if (!is_stored(target) && target != restored_height) return make_error("height {} is not stored", target);
    const auto above = blocks_.upper_bound(target);
    return above == blocks_.begin() ? ExecutionHeader{} : std::prev(above)->second.header;
  }
  [[nodiscard]] Result<ProvenResults> read_results(Height target) const override {
    if (!is_stored(target)) return make_error("height {} is not stored", target);
    ++read_count;
    return blocks_.lower_bound(target)->second;
  }
  [[nodiscard]] Result<FullBlock> read_block(Height /*height*/) const override { std::abort(); }
  [[nodiscard]] Result<FinalityProof> read_finality(Height /*height*/) const override { std::abort(); }
  [[nodiscard]] HeightRange find_heights_at_time(UnixTimeMs /*time_ms*/) const override { std::abort(); }
  [[nodiscard]] Height find_stored_height(Height max_height) const override {
    while (max_height > Height{} && !is_stored(max_height)) max_height = max_height - 1;
    return max_height;
  }

  Height height;
  Height first_stored_height{1};
  HeightRange gap;
  std::optional<Height> restored_height;  // The header of a restored snapshot outlasts pruning.
  std::map<OrderId, std::set<Height>> order_heights;
  std::set<Height> trade_heights;
  mutable std::size_t read_count = 0;

 private:
  [[nodiscard]] bool is_stored(Height target) const {
    return target >= first_stored_height && target <= height && !gap.contains(target);
  }

  std::mt19937_64 random_;
  std::uint8_t seed_;
  std::map<Height, ProvenResults> blocks_;
};

class IndexTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kMinFreeBytes = 100 * kKibibyte;

  IndexTest() { restart_index(); }

  void restart_index() { index.emplace(disk.open_file_system(), kMinFreeBytes, ++start_count, metrics); }

  void commit_blocks(std::size_t block_count) {
    for (; block_count > 0; --block_count) {
      history.append_block();
      index->update_runs(history, history.height);
    }
  }

  // Asserts that no block with a key is missed, and returns the number of needless candidates.
  std::size_t count_false_candidates() {
    std::size_t false_count = 0;
    const auto check_key = [&](const Key& key, const std::set<Height>& heights) {
      std::set<Height> candidates;
      for (Height cursor = history.height;
           const auto height = index->find_candidate(key, history.first_stored_height, cursor);) {
        candidates.insert(*height);
        cursor = *height - 1;
      }
      const std::set<Height> expected{heights.lower_bound(history.first_stored_height), heights.end()};
      EXPECT_TRUE(std::ranges::includes(candidates, expected)) << "key value " << key.first_value;
      false_count += candidates.size() - expected.size();
    };
    for (OrderId id{1}; id.value < 2 * RandomHistory::kOrderCount; id = id + 97)
      check_key(make_order_key(id), history.order_heights[id]);
    check_key({Key::Kind::trade}, history.trade_heights);
    return false_count;
  }

  sim::SimulatedDisk disk;
  MetricRegistry metrics;
  RandomHistory history{1};
  std::uint64_t start_count = 0;
  std::optional<Index> index;
};

TEST_F(IndexTest, FindsExactlyTheBlocksOfAKeyWithFewFiles) {
  for (const std::size_t block_count : {1, 20, 300, 4'000}) {
    commit_blocks(block_count);
    EXPECT_EQ(count_false_candidates(), 0);
  }
  EXPECT_LT(disk.copy_image().size(), 20);
  EXPECT_TRUE(disk.copy_image().begin()->first.ends_with("-3.run"));
}

TEST_F(IndexTest, IndexesExistingHistoryWhileBlocksCommit) {
  while (history.height < Height{20'000}) history.append_block();
  commit_blocks(1);
  EXPECT_EQ(index->find_candidate(make_order_key({}), Height{1}, Height{100}), Height{100});
  EXPECT_FALSE(index->find_candidate(make_order_key({}), Height{19'000}, history.height));
  commit_blocks(20);
  EXPECT_EQ(count_false_candidates(), 0);
}

TEST_F(IndexTest, KeepsItsFilesAcrossARestart) {
  commit_blocks(330);
  disk.crash_process();
  restart_index();
  history.read_count = 0;
  commit_blocks(1);
  EXPECT_EQ(count_false_candidates(), 0);
  EXPECT_LT(history.read_count, 30);
}

TEST_F(IndexTest, WritesThePinnedFileOfFormatVersion3) {
  commit_blocks(16);
  const auto [name, content] = *disk.copy_image().begin();
  EXPECT_EQ(fmt::format("{} {}", name, crypto::compute_sha256(content)),
            "000000000001-000000000020-1.run 8eab64d86e7316f07a57a734f273b1a7f3be3c87004f397321aa454ab01d28c5");
}

TEST_F(IndexTest, MissesNoBlockAfterAPowerLossOrCrashAtAnyWrite) {
  for (std::uint64_t round = 0; round < 40; ++round) {
    disk.fail_operations_from(disk.get_operation_count() + round / 2);
    commit_blocks(37);
    round % 4 == 0 ? disk.lose_power() : disk.crash_process();
    restart_index();
    commit_blocks(1);
    count_false_candidates();
  }
  commit_blocks(20);
  EXPECT_EQ(count_false_candidates(), 0);
}

TEST_F(IndexTest, RebuildsDamagedFiles) {
  commit_blocks(300);
  sim::SimulatedDisk::Image image = disk.copy_image();
  for (auto& [name, content] : image) {
    for (std::size_t offset = sizeof(Page) + 5; offset < content.size(); offset += sizeof(Page)) content[offset] ^= 1U;
  }
  disk.restore_image(image);
  restart_index();
  commit_blocks(1);
  EXPECT_GT(count_false_candidates(), 0);
  commit_blocks(1);
  EXPECT_EQ(count_false_candidates(), 0);
}

TEST_F(IndexTest, DiscardsTheFilesOfAnotherHistory) {
  commit_blocks(100);
  history = RandomHistory{2};
  while (history.height < Height{200}) history.append_block();
  restart_index();
  commit_blocks(1);
  EXPECT_EQ(count_false_candidates(), 0);
}

TEST_F(IndexTest, FollowsPruningAndBackfill) {
  commit_blocks(300);
  const std::uint64_t unpruned_bytes = disk.get_used_bytes();
  history.first_stored_height = history.height - 20;
  commit_blocks(1);
  EXPECT_LT(disk.get_used_bytes(), unpruned_bytes / 4);
  EXPECT_EQ(count_false_candidates(), 0);
  history.first_stored_height = Height{1};
  commit_blocks(1);
  EXPECT_EQ(count_false_candidates(), 0);
}

TEST_F(IndexTest, RemovesTheRunsOfPrunedHeightsAboveRetainedOnes) {
  while (disk.get_used_bytes() == 0) commit_blocks(1);
  commit_blocks(300);
  const Height retained_height = history.height;
  commit_blocks(100);
  const std::size_t unpruned_file_count = disk.copy_image().size();
  history.gap = {retained_height, history.height};
  commit_blocks(1);
  EXPECT_LE(disk.copy_image().size() + 4, unpruned_file_count);
}

TEST_F(IndexTest, RemovesARunThatEndsAtTheRestoredSnapshot) {
  while (disk.get_used_bytes() == 0) commit_blocks(1);
  const std::string name = disk.copy_image().begin()->first;
  history.restored_height = history.height;
  commit_blocks(5);
  history.first_stored_height = history.height;
  commit_blocks(1);
  EXPECT_FALSE(disk.copy_image().contains(name));
}

TEST_F(IndexTest, IndexesTheBlocksBelowAGap) {
  while (history.height < Height{300}) history.append_block();
  history.gap = {{100}, {200}};
  commit_blocks(1);
  EXPECT_EQ(index->find_candidate(make_order_key({}), Height{1}, history.height), Height{200});
  EXPECT_FALSE(index->find_candidate(make_order_key({}), Height{1}, Height{100}));
}

TEST_F(IndexTest, KeepsTheMinimumFreeSpaceAndResumesWhenThereIsMore) {
  disk.set_capacity(kMinFreeBytes);
  commit_blocks(100);
  EXPECT_EQ(disk.get_used_bytes(), 0);
  EXPECT_GT(count_false_candidates(), 0);
  disk.set_capacity(100 * kMebibyte);
  commit_blocks(2);
  EXPECT_EQ(count_false_candidates(), 0);
}

}  // namespace
}  // namespace furrow::history_index
