#include <gtest/gtest.h>

#include <atomic>
#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "crypto/sha256.h"
#include "state/tree_digest.h"
#include "state_fixture.h"

namespace furrow::state {
namespace {

constexpr std::uint64_t kRecordsPerPage = HashedTable<std::uint64_t>::kRecordsPerPage;

// For the first table of a store.
std::uint64_t read_pinned_record(const PagePin& pin, std::uint64_t index) {
  std::array<std::uint64_t, kRecordsPerPage> records{};
  pin.read_page(static_cast<PageIndex>(index / kRecordsPerPage), std::as_writable_bytes(std::span{records}));
  return records[index % kRecordsPerPage];
}

TEST(StoreTest, DiscardRestoresTheParentLayer) {
  HashedStore state;
  const Hash parent_hash = state.add_layer({{1, 10}});
  EXPECT_NE(state.add_layer({{1, 20}, {100'000, 30}}), parent_hash);
  state.store.discard_layer();
  EXPECT_EQ(state.hashed.get(1), 10);
  EXPECT_EQ(state.derived.get(100'000), 0);
  EXPECT_EQ(state.add_layer({}), parent_hash);
}

TEST(StoreTest, ViewShowsOnlyPromotedLayersAndOutlivesTheStore) {
  auto state = std::make_unique<HashedStore>();
  const HashedTable<std::uint64_t> table = state->hashed;
  state->add_layer({{1, 10}});
  state->add_layer({{1, 20}});
  const View empty_view = state->store.create_view();
  state->store.promote_layer();
  const View view = state->store.create_view();
  state.reset();
  EXPECT_EQ(empty_view.get(table, 1), 0);
  EXPECT_EQ(view.get(table, 1), 10);
}

TEST(StoreTest, MutableReferenceSurvivesOtherWritesInItsLayer) {
  HashedStore state;
  state.store.open_layer();
  std::uint64_t& first = state.hashed.mutate(0);
  for (std::uint64_t index = 1; index < 100'000; ++index) state.hashed.mutate(index) = index;
  first = 7;
  EXPECT_EQ(state.hashed.get(0), 7);
}

TEST(StoreTest, SnapshotPinRetainsOneVersionPerPageAndNoUndoImages) {
  HashedStore state;
  const auto commit_values = [&](std::uint64_t first_value, std::uint64_t last_value) {
    for (std::uint64_t value = first_value; value <= last_value; ++value) {
      state.add_layer({{0, value}});
      state.store.promote_layer();
    }
    state.store.collect_garbage();
    return state.store.get_used_bytes();
  };
  const std::size_t initial_bytes = commit_values(1, 1);
  std::optional<View> view = state.store.create_view();
  EXPECT_GT(commit_values(2, 100), initial_bytes + kPageSize);
  EXPECT_EQ(view->get(state.hashed, 0), 1);
  EXPECT_EQ(view->get(state.derived, 0), 1);
  SharedPagePin snapshot_pin = view->get_hashed_pin();
  view.reset();
  EXPECT_EQ(commit_values(101, 1000), initial_bytes + kPageSize);
  snapshot_pin.reset();
  EXPECT_EQ(commit_values(1001, 1001), initial_bytes);
}

TEST(StoreTest, LargeDerivedRecordsFollowLayersThatSpanManyUndoBlocks) {
  using Record = std::array<std::uint32_t, 64>;
  constexpr std::uint32_t kRecordCount = 10'000;
  Store store;
  DerivedTable<Record> table{store, kRecordCount};
  const auto write_layer = [&](std::uint32_t offset) {
    store.open_layer();
    for (std::uint32_t index = 0; index < kRecordCount; ++index) table.mutate(index).fill(index + offset);
    store.seal_layer();
  };
  write_layer(1);
  store.promote_layer();
  const View view = store.create_view();
  write_layer(2);
  write_layer(3);
  store.discard_layer();
  for (std::uint32_t index = 0; index < kRecordCount; ++index) {
    ASSERT_EQ(std::ranges::count(view.get(table, index), index + 1), Record{}.size());
    ASSERT_EQ(std::ranges::count(table.get(index), index + 2), Record{}.size());
  }
}

TEST(StoreTest, ViewKeepsItsUndoImagesWhileUnusedOnesAreFreed) {
  constexpr std::uint64_t kRecordCount = 500'000;  // Their images fill several huge pages.
  Store store;
  DerivedTable<std::uint64_t> table{store, kRecordCount};
  const auto commit_value = [&](std::uint64_t value, std::uint64_t record_count) {
    store.open_layer();
    for (std::uint64_t index = 0; index < record_count; ++index) table.mutate(index) = value;
    store.seal_layer();
    store.promote_layer();
  };
  for (const std::uint64_t value : {1, 3}) {
    commit_value(value, kRecordCount);
    for (int count = 0; count < 2'000; ++count) commit_value(value, 1);
    const View view = store.create_view();
    commit_value(value + 1, kRecordCount);
    for (int count = 0; count < 2'000; ++count) commit_value(0, 1);
    for (std::uint64_t index = 0; index < kRecordCount; ++index) ASSERT_EQ(view.get(table, index), value);
  }
}

TEST(StoreDeathTest, AbortsOnTheDiscardOfABaseLayer) {
  Store store;
  store.open_base_layer();
  EXPECT_DEATH(store.discard_layer(), "the base layer cannot be discarded");
}

TEST(StoreDeathTest, AbortsOnAnIndexOutOfRangeOrAWriteOutsideALayer) {
  HashedStore state;
  EXPECT_DEATH(static_cast<void>(state.hashed.get(HashedStore::kCapacity)), "index=16777216 capacity=16777216");
  EXPECT_DEATH(static_cast<void>(state.hashed.mutate(0)), "no layer is open");
  EXPECT_DEATH(static_cast<void>(state.derived.mutate(0)), "no layer is open");
}

TEST(StateHashTest, FollowsTheSpecification) {
  Bytes node(kPageSize);
  node[0] = 5;
  Hash expected_hash = crypto::compute_sha256(node);
  for (unsigned level = 0; level < kInnerLevelCount; ++level) {
    std::copy(expected_hash.bytes.begin(), expected_hash.bytes.end(), node.begin());
    expected_hash = crypto::compute_sha256(node);
  }
  HashedStore state;
  EXPECT_EQ(state.add_layer({{0, 5}}), expected_hash);
  EXPECT_EQ(state.add_layer({{0, 0}}), Hash{});
}

TEST(StateHashTest, IgnoresDerivedTables) {
  HashedStore state;
  state.store.open_layer();
  state.derived.mutate(3) = 4;
  EXPECT_EQ(state.hasher.apply_delta(state.store.seal_layer()), Hash{});
}

// Random layers, promotions, discards and views, with a hasher that lags, against maps and a fresh store's hash.
class RandomHistoryTest : public testing::TestWithParam<unsigned> {
 protected:
  std::uint64_t draw_index() { return ((random_() % 40) * 9973 * kRecordsPerPage) + (random_() % 2 * 9); }

  void add_layer() {
    Model changes;
    for (std::uint64_t count = random_() % 20; count > 0; --count) changes[draw_index()] = random_() % 4;
    Model model = models_.back();
    for (const auto& [index, value] : changes) model[index] = value;
    deltas_.emplace_back(state_.write_layer(changes), model);
    models_.push_back(std::move(model));
    layers_.push_back(deltas_.back().first.layer);
  }

  void check_oldest_delta() {
    const auto& [delta, model] = deltas_.front();
    const Hash state_hash = state_.hasher.apply_delta(delta);
    EXPECT_TRUE(discarded_layers_.contains(delta.layer) || state_hash == HashedStore{}.add_layer(model));
    delta.run_maintenance();
    deltas_.pop_front();
  }

  void run_step() {
    const std::uint64_t choice = random_() % 16;
    if (choice < 4) {
      add_layer();
    } else if (choice < 7 && models_.size() > 1) {
      state_.store.promote_layer();
      models_.pop_front();
    } else if (choice < 9 && models_.size() > 1) {
      state_.store.discard_layer();
      models_.pop_back();
      discarded_layers_.insert(layers_.back());
      layers_.pop_back();
    } else if (choice == 9) {
      views_.emplace_back(state_.store.create_view(), models_.front());
    } else if (choice == 10 && !views_.empty()) {
      const auto view = views_.begin() + static_cast<std::ptrdiff_t>(random_() % views_.size());
      pins_.emplace_back(view->first.get_hashed_pin(), view->second);
      views_.erase(views_.begin(), view + 1);
      if (pins_.size() > 4) pins_.erase(pins_.begin() + static_cast<std::ptrdiff_t>(random_() % pins_.size()));
    } else if (choice == 11) {
      state_.store.open_layer();
      state_.hashed.mutate(draw_index()) = 9;
      state_.store.discard_layer();
    } else if (!deltas_.empty()) {
      check_oldest_delta();
    }
  }

  std::mt19937_64 random_{GetParam()};
  HashedStore state_;
  std::deque<Model> models_{Model{}};  // The committed state, then each shadow layer.
  std::deque<std::pair<LayerDelta, Model>> deltas_;
  std::vector<std::pair<View, Model>> views_;
  std::vector<std::pair<SharedPagePin, Model>> pins_;
  std::vector<LayerNumber> layers_;  // Those that have not been discarded.
  std::set<LayerNumber> discarded_layers_;
};

TEST_P(RandomHistoryTest, MatchesTheModel) {
  for (int step = 0; step < 1000; ++step) {
    run_step();
    for (int probe = 0; probe < 20; ++probe) {
      const std::uint64_t index = draw_index();
      ASSERT_EQ(state_.derived.get(index), models_.back()[index]);
      for (auto& [view, model] : views_)
        ASSERT_EQ(probe % 2 == 0 ? view.get(state_.hashed, index) : view.get(state_.derived, index), model[index]);
      for (auto& [pin, model] : pins_) ASSERT_EQ(read_pinned_record(*pin, index), model[index]);
    }
  }
  deltas_.clear();
  views_.clear();
  pins_.clear();
  for (; models_.size() > 1; models_.pop_front()) state_.store.promote_layer();
  state_.store.collect_garbage();
  EXPECT_LE(state_.store.get_used_bytes(), 40 * (kPageSize + (2 * kCacheLineSize)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistoryTest, testing::Range(0U, 4U));

TEST(StoreTest, ConcurrentViewsStayConsistentWhileVersionsAreReused) {
  constexpr std::uint64_t kPages = 8;
  HashedStore state;
  std::mutex mutex;
  std::pair<View, std::uint64_t> published{state.store.create_view(), 0};
  std::atomic<std::uint64_t> mismatch_count = 0;
  const auto read_views = [&](const std::stop_token& stop, unsigned reads_per_view) {
    while (!stop.stop_requested()) {
      std::unique_lock lock{mutex};
      const auto [view, layer_value] = published;
      lock.unlock();
      for (unsigned read = 0; read < reads_per_view; ++read) {
        const std::uint64_t page = read % kPages;
        const std::uint64_t index = page * kRecordsPerPage;
        const std::uint64_t value =
            (read / kPages) % 2 == 0 ? view.get(state.hashed, index) : view.get(state.derived, index);
        if (value != layer_value * (page + 1)) ++mismatch_count;
      }
    }
  };
  const auto read_pins = [&](const std::stop_token& stop, unsigned reads_per_pin) {
    while (!stop.stop_requested()) {
      std::unique_lock lock{mutex};
      const SharedPagePin pin = published.first.get_hashed_pin();
      const std::uint64_t layer_value = published.second;
      lock.unlock();
      for (unsigned read = 0; read < reads_per_pin; ++read) {
        const std::uint64_t page = read % kPages;
        if (read_pinned_record(*pin, page * kRecordsPerPage) != layer_value * (page + 1)) ++mismatch_count;
      }
    }
  };
  const auto write_layer = [&](std::uint64_t layer_value) {
    Model changes;
    for (std::uint64_t page = 0; page < kPages; ++page) changes[page * kRecordsPerPage] = layer_value * (page + 1);
    state.write_layer(changes);
  };
  {
    const std::jthread brief_reader{read_views, 16};
    const std::jthread long_reader{read_views, 20'000};
    std::jthread brief_pin_reader{read_pins, 1'000};
    std::jthread long_pin_reader{read_pins, 20'000};
    for (std::uint64_t layer_value = 1; layer_value < 20'000; ++layer_value) {
      // Archiving a pin maps memory, which is slow under ThreadSanitizer.
      if (layer_value == 1'000) brief_pin_reader = {};
      if (layer_value == 2'000) long_pin_reader = {};
      write_layer(layer_value);
      write_layer(1'000'000);
      state.store.promote_layer();
      state.store.discard_layer();
      const std::scoped_lock lock{mutex};
      published = {state.store.create_view(), layer_value};
    }
  }
  EXPECT_EQ(mismatch_count, 0);
}

}  // namespace
}  // namespace furrow::state
