#include <gtest/gtest.h>

#include <map>
#include <random>

#include "exchange/forest.h"
#include "exchange/hash_index.h"

namespace furrow::exchange {
namespace {

constexpr std::uint32_t kMaxEntryCount = 30'000;

enum class KeyOrder { random, ascending, descending };

class ForestTest : public testing::TestWithParam<KeyOrder> {
 protected:
  using Key = std::pair<std::uint32_t, std::uint64_t>;

  void add_expected_key() {
    ++last_slot_;
    const std::uint64_t rank = GetParam() == KeyOrder::random      ? random_()
                               : GetParam() == KeyOrder::ascending ? last_slot_
                                                                   : UINT64_MAX - last_slot_;
    const Key key{random_() % 3, rank};
    expected_[key] = last_slot_;
    keys_.push_back(key);
  }

  // Leaves `next_key` with a current hint or none, and a random key with a hint that is stale when it is used.
  void prefetch_some_keys(const Key& next_key) {
    const Key& key = random_() % 2 == 0 ? next_key : keys_[random_() % keys_.size()];
    PrefetchBatch<Forest::Search> searches{{{key.first, key.second}}};
    forest_.prefetch_searches(searches);
  }

  void insert_next_key() {
    add_expected_key();
    prefetch_some_keys(keys_.back());
    forest_.insert_entry(0, {keys_.back().first, keys_.back().second, last_slot_});
  }

  void erase_random_key() {
    std::swap(keys_[random_() % keys_.size()], keys_.back());
    const TreeEntry key{keys_.back().first, keys_.back().second};
    prefetch_some_keys(keys_.back());
    ASSERT_EQ(forest_.find_slot(kNewestLayer, 0, key), expected_.extract(keys_.back()).mapped());
    forest_.erase_entry(0, key);
    ASSERT_EQ(forest_.find_slot(kNewestLayer, 0, key), kNoSlot);
    keys_.pop_back();
  }

  void expect_equal_entries() {
    std::vector<std::pair<const Key, Slot>> entries;
    forest_.visit_entries(kNewestLayer, 0, {1, 0}, [&](TreeEntry entry) {
      entries.emplace_back(Key{entry.get_group(), entry.get_rank()}, entry.get_slot());
      return true;
    });
    ASSERT_TRUE(std::equal(entries.begin(), entries.end(), expected_.lower_bound({1, 0}), expected_.end()));
  }

  state::Store store_;
  Forest forest_{store_, 1, kMaxEntryCount};
  std::mt19937_64 random_{1};
  Slot last_slot_ = 0;
  std::map<Key, Slot> expected_;
  std::vector<Key> keys_;
};

TEST_P(ForestTest, MatchesStdMapWhileGrowingAndShrinking) {
  store_.open_layer();
  for (const std::size_t target_size : {kMaxEntryCount - 100, 100U, 5'000U, 0U, 50U}) {
    for (std::size_t step = 0; keys_.size() != target_size && !HasFailure(); ++step) {
      const bool is_towards_target = random_() % 4 != 0;
      if (keys_.empty() || is_towards_target == (keys_.size() < target_size)) {
        insert_next_key();
      } else {
        erase_random_key();
      }
      if (step % 2'000 == 0) expect_equal_entries();
    }
    expect_equal_entries();
  }
}

TEST_P(ForestTest, MatchesStdMapAfterLoadingAndEmptying) {
  store_.open_layer();
  for (const std::size_t size : {0U, 1U, 13U, 14U, 169U, 170U, kMaxEntryCount - 100}) {
    forest_.load_entries([&](const auto& add) {
      while (keys_.size() < size) add_expected_key();
      for (const Key& key : keys_) add(0, TreeEntry{key.first, key.second, expected_.at(key)});
    });
    expect_equal_entries();
    for (int count = 0; count < 100; ++count) insert_next_key();
    expect_equal_entries();
    while (!keys_.empty() && !HasFailure()) erase_random_key();
    ASSERT_EQ(forest_.find_first_entry(0), std::nullopt);
  }
}

INSTANTIATE_TEST_SUITE_P(KeyOrders, ForestTest,
                         testing::Values(KeyOrder::random, KeyOrder::ascending, KeyOrder::descending));

TEST(ForestHintTest, IgnoresAHintWhoseLeafNowBelongsToAnotherTree) {
  state::Store store;
  Forest forest{store, 2, kMaxEntryCount};
  store.open_layer();
  forest.insert_entry(0, {0, 7, 1});
  PrefetchBatch<Forest::Search> searches{{{0, 7}}};
  forest.prefetch_searches(searches);
  ASSERT_EQ(searches.front().slot, 1);
  store.discard_layer();
  store.open_layer();
  forest.insert_entry(1, {0, 7, 2});
  EXPECT_EQ(forest.find_slot(kNewestLayer, 0, {0, 7}), kNoSlot);
}

// Each loaded tree has three levels of 13 entries per node. Without a minimum node size, this order of erasures leaves
// 63 nodes for 157 entries, because no underfull node has a sibling that it can merge with.
TEST(ForestCapacityTest, NodeTableHoldsMaxEntryCountAfterErasuresThatAvoidMerges) {
  constexpr std::uint32_t kFanout = 13;
  constexpr std::uint32_t kLoadedCount = kFanout * kFanout * kFanout;
  constexpr std::uint32_t kRemainingCount = 157;
  constexpr std::uint32_t kTreeCount = 400;
  state::Store store;
  Forest forest{store, kTreeCount, (kTreeCount * kRemainingCount) + kLoadedCount};
  store.open_layer();
  for (TreeIndex tree = 0; tree < kTreeCount; ++tree) {
    forest.load_entries([&](const auto& add) {
      for (std::uint32_t rank = 0; rank < kLoadedCount; ++rank) add(tree, TreeEntry{0, rank, 1});
    });
    const auto shrink_leaves = [&](std::uint32_t first_parent, const std::vector<std::uint32_t>& leaves,
                                   std::uint32_t size) {
      for (std::uint32_t parent = first_parent; parent < kFanout; parent += 2) {
        for (const std::uint32_t leaf : leaves) {
          for (std::uint32_t index = size; index < kFanout; ++index)
            forest.erase_entry(tree, {0, (((parent * kFanout) + leaf) * kFanout) + index});
        }
      }
    };
    shrink_leaves(0, {12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1}, 0);
    shrink_leaves(0, {0}, 1);
    shrink_leaves(1, {12, 11, 10, 9, 8, 7}, 0);
    shrink_leaves(1, {0, 2, 4, 6}, 1);
    shrink_leaves(1, {1, 3, 5}, 7);
    std::uint32_t entry_count = 0;
    forest.visit_group(kNewestLayer, tree, 0, [&](Slot) { ++entry_count; });
    ASSERT_EQ(entry_count, kRemainingCount);
  }
}

// The expiry index has a ring of 2^18 elements, which the reference model's flows are too short to fill.
TEST(HashIndexTest, FindsExactlyTheInsertedSlotsDespiteEqualHashes) {
  state::Store store;
  HashIndex<> index{store, kMaxEntryCount};
  const SeededHasher hasher{1};
  const auto hash_slot = [&](Slot slot) { return hasher.hash_sequence_number(slot / 2); };
  store.open_layer();
  for (Slot slot = 1; slot <= kMaxEntryCount; ++slot) index.insert_slot(slot, hash_slot);
  for (Slot slot = 3; slot <= kMaxEntryCount; slot += 3) index.erase_slot(hash_slot(slot), slot);
  for (Slot slot = 1; slot <= kMaxEntryCount; ++slot) {
    ASSERT_EQ(index.find_slot(kNewestLayer, hash_slot(slot), [&](Slot other) { return other == slot; }),
              slot % 3 == 0 ? kNoSlot : slot);
  }
}

}  // namespace
}  // namespace furrow::exchange
