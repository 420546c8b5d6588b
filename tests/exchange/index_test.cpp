#include <gtest/gtest.h>

#include <map>
#include <random>

#include "exchange/account_order_index.h"
#include "exchange/deposit_ids.h"
#include "exchange/expiry_queue.h"
#include "exchange/forest.h"
#include "exchange/hash_index.h"
#include "exchange/rank_sets.h"
#include "exchange_fixture.h"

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

using OrderIndexTest = ExchangeTest;

TEST_F(OrderIndexTest, PagesMergeRecentAndSortedOrdersByClientOrderId) {
  constexpr std::uint64_t kOrderCount = AccountOrderIndex::kMaxRecentCount + 2'000;
  start_chain({1'000'000'000});
  for (std::uint64_t index = 0; index < kOrderCount; ++index)
    add_request(0, {make_order(index * 737 % kOrderCount, Side::buy, 990, 1)});
  ASSERT_THAT(list_rejections(execute_block()), testing::IsEmpty());
  std::uint64_t expected_id = 0;
  for (std::optional cursor{ClientOrderId{}}; cursor;) {
    const OrderPage page = chain_->create_reader()->list_open_orders({0}, *cursor, 999);
    for (const OrderInfo& order : page.orders) ASSERT_EQ(order.client_order_id.value, expected_id++);
    cursor = page.next_cursor;
  }
  EXPECT_EQ(expected_id, kOrderCount);
  chain_ = chain_->restore_snapshot(2);
  auto cancels = select_events<OrderCancelled>(execute_request(0, {CancelAll{}}));
  std::ranges::copy(select_events<OrderCancelled>(execute_block()), std::back_inserter(cancels));
  EXPECT_EQ(cancels.size(), kOrderCount);
  EXPECT_TRUE(std::ranges::is_sorted(cancels, {}, &OrderCancelled::order_id));
}

TEST_F(OrderIndexTest, FindsAnOrderByIdAfterItsRingElementIsReused) {
  config_.limits.max_orders = 4;
  start_chain({1'000'000});
  execute_request(0, {make_order(1, Side::buy, 990, 1)});
  chain_ = chain_->restore_snapshot(1);
  execute_request(0, {make_order(3, Side::buy, 990, 1)});
  for (int count = 0; count < 200; ++count) {
    execute_request(0, {make_order(2, Side::buy, 990, 1), CancelOrder{{2}}});
    ASSERT_TRUE(chain_->create_reader()->find_order({2}));
  }
  EXPECT_FALSE(chain_->create_reader()->find_order({5}));
  EXPECT_THAT(list_rejections(execute_request(0, {CancelOrderById{{1}}, CancelOrderById{{1}}})),
              testing::ElementsAre(RejectReason::unknown_order));
}

// The times are in the tree, in the wheel, at its end and beyond it, and each has orders in descending time.
TEST_F(OrderIndexTest, OrdersExpireByTimeAndIdAfterAnyPause) {
  constexpr UnixTimeMs kWheelMs = ExpiryQueue::kWheelSeconds * kSecondMs;
  for (const UnixTimeMs pause_ms : {kWheelMs / 64, kWheelMs, 3 * kWheelMs}) {
    start_chain({1'000'000'000});
    std::vector<std::pair<UnixTimeMs, std::uint64_t>> expected_expiries;
    for (const UnixTimeMs delay_ms : {2 * kWheelMs, kWheelMs + 4'000, kWheelMs + 3'000, kSecondMs * 9, kSecondMs}) {
      for (UnixTimeMs offset_ms = 0; offset_ms < 30; ++offset_ms) {
        PlaceOrder order = make_order(expected_expiries.size(), Side::buy, 990, 1);
        order.good_till_ms = block_.time_ms + delay_ms - (offset_ms / 2);
        expected_expiries.emplace_back(order.good_till_ms, order.client_order_id.value);
        add_request(0, {order});
      }
    }
    execute_block();
    std::ranges::sort(expected_expiries);
    for (auto expected = expected_expiries.begin(); expected != expected_expiries.end();) {
      const UnixTimeMs time_ms = block_.time_ms += pause_ms;
      for (const OrderCancelled& event : select_events<OrderCancelled>(execute_block())) {
        ASSERT_LE(expected->first, time_ms);
        ASSERT_EQ(event.client_order_id.value, (expected++)->second);
      }
      ASSERT_TRUE(expected == expected_expiries.end() || expected->first > time_ms);
    }
  }
}

TEST(RankSetsTest, VisitsTheRanksOfAnOrderedSetFromAnyRank) {
  state::Store store;
  RankSets sets{store, 2, kMaxEntryCount, SeededHasher{1}};
  std::array<std::set<std::uint32_t>, 2> expected_sets;
  std::mt19937 random{1};
  // The ranks lie around the boundaries of words and segments, and most segments are empty.
  const auto draw_rank = [&] {
    return static_cast<std::uint32_t>((random() % 6 * 384'000) + (random() % 8 * 64) + (random() % 2 * 63));
  };
  store.open_layer();
  for (std::uint32_t step = 0; step < 20'000; ++step) {
    const RankSets::Key key{step % 2, draw_rank()};
    std::set<std::uint32_t>& expected = expected_sets[key.set_index];
    if (expected.erase(key.rank) != 0) {
      sets.erase_rank(key);
    } else if (random() % 8 == 0) {
      expected.insert(key.rank);
      sets.insert_rank(key);
    }
    const std::uint32_t first_rank = draw_rank();
    std::vector<std::uint32_t> ranks;
    sets.visit_ranks(kNewestLayer, {key.set_index, first_rank}, [&](std::uint32_t rank) {
      ranks.push_back(rank);
      return true;
    });
    ASSERT_EQ(ranks, std::vector(expected.lower_bound(first_rank), expected.end()));
  }
}

TEST(HashIndexTest, FindsExactlyTheInsertedSlotsDespiteEqualHashes) {
  state::Store store;
  const SeededHasher hasher{1};
  HashIndex index{store, kMaxEntryCount, hasher};
  const auto hash_slot = [&](Slot slot) { return hasher.hash_sequence_number(slot / 2); };
  store.open_layer();
  for (Slot slot = 1; slot <= kMaxEntryCount; ++slot) index.insert_slot(hash_slot(slot), slot);
  for (Slot slot = 3; slot <= kMaxEntryCount; slot += 3) index.erase_slot(hash_slot(slot), slot);
  for (Slot slot = 1; slot <= kMaxEntryCount; ++slot) {
    ASSERT_EQ(index.find_slot(kNewestLayer, hash_slot(slot), [&](Slot other) { return other == slot; }),
              slot % 3 == 0 ? kNoSlot : slot);
  }
}

// Books relies on this to tell the sides apart.
TEST(HashIndexTest, DistinguishesHashesThatDifferInOneBitAtEverySize) {
  constexpr std::uint32_t kHash = 0x1234'5678;
  state::Store store;
  const SeededHasher hasher{1};
  HashIndex index{store, kMaxEntryCount, hasher};
  store.open_layer();
  index.insert_slot(kHash, 1);
  const auto is_first_slot = [](Slot slot) { return slot == 1; };
  for (Slot slot = 2; slot <= kMaxEntryCount; ++slot) {
    ASSERT_EQ(index.find_slot(kNewestLayer, kHash, is_first_slot), 1);
    for (unsigned bit = 0; bit < HashIndex::kHashBitCount; ++bit)
      ASSERT_EQ(index.find_slot(kNewestLayer, kHash ^ (1U << bit), is_first_slot), kNoSlot) << "bit=" << bit;
    index.insert_slot(hasher.hash_pair(slot, 0), slot);
  }
}

TEST(DepositIdsTest, FindsExactlyTheAddedIdsOfFullAndPartialRuns) {
  constexpr std::uint64_t kIdCount = 2'048;
  std::vector<std::uint64_t> ids(kIdCount);
  std::iota(ids.begin(), ids.end(), UINT64_MAX - (kIdCount - 1));
  std::ranges::shuffle(ids, std::mt19937_64{1});
  state::Store store;
  DepositIds deposit_ids{store, kIdCount};
  store.open_layer();
  for (std::size_t count = 0; count <= kIdCount; ++count) {
    for (std::size_t index = 0; index < kIdCount; ++index)
      ASSERT_EQ(deposit_ids.is_duplicate(ids[index]), index < count) << "count=" << count << " index=" << index;
    if (count < kIdCount) deposit_ids.add_id(ids[count]);
  }
}

}  // namespace
}  // namespace furrow::exchange
