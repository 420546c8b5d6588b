#include "storage/segment_table.h"

#include <gtest/gtest.h>

#include <thread>

#include "simulated_disk/random.h"
#include "simulated_disk/simulated_disk.h"
#include "storage/read_retry.h"
#include "storage/segment_writer.h"

namespace furrow::storage {
namespace {

TEST(SegmentTableTest, ReadRetryMakesNoProgressOnAnEntryWithoutHeights) {
  SegmentDescription segment{.id = {Stream::log, 1}, .entries = SegmentEntries{}, .is_damaged = true};
  segment.entries->add_entries(std::array{IndexEntry{EntryKind::commit, {Height{9}, Height{5}}}});
  CatalogView view;
  view.set_segment(segment);
  sim::SimulatedDisk disk;
  Catalog catalog{{disk.open_file_system()}, std::move(view)};
  EXPECT_FALSE(restore_readable_entries(catalog));
}

TEST(SegmentTableTest, FindsTheNewestOfOverlappingEntries) {
  sim::Random random{1};
  SegmentEntries entries;
  std::vector<IndexEntry> added;
  while (added.size() < 300) {
    const Height after{random.draw_below(600)};
    const EntryKind kind = random.draw_chance(50) ? EntryKind::commit : EntryKind::results;
    added.push_back({kind, {after, after + 1 + random.draw_below(1 + (added.size() / 10))}});
    added.back().location.offset = added.size();
    entries.add_entries({&added.back(), 1});
    for (Height height; height.value < 640; height = height + 1) {
      std::optional<IndexEntry> expected;
      for (const IndexEntry& entry : added) {
        if (entry.kind == kind && entry.heights.contains(height)) expected = entry;
      }
      ASSERT_EQ(entries.find_newest_entry(kind, height), expected);
    }
  }
  EXPECT_EQ(entries.list_entries(), added);
}

TEST(SegmentTableTest, AgreesWithAScanOfAllSegmentsAfterEveryChange) {
  sim::Random random{1};
  const auto draw_range = [&] {
    const Height after{random.draw_below(60)};
    return HeightRange{after, after + 1 + random.draw_below(10)};
  };
  SegmentTable table;
  for (int step = 0; step < 5000; ++step) {
    SegmentDescription changed{{Stream::log, random.draw_below(12)}, {.size_bytes = random.draw_below(100)}};
    while (random.draw_chance(60)) add_height_range(changed.summary.commit_ranges, draw_range());
    random.draw_chance(60) ? table.set_segment(changed) : table.remove_segment(changed.id.number);

    const HeightRange query = draw_range();
    std::vector<HeightRange> ranges;
    std::set<SegmentNumber> overlapping_segments;
    std::optional<SegmentNumber> newest_segment;
    std::uint64_t total_bytes = 0;
    for (const SegmentDescription& segment : table.list_segments()) {
      const SegmentNumber number = segment.id.number;
      total_bytes += segment.summary.size_bytes;
      for (const HeightRange& range : segment.summary.commit_ranges) add_height_range(ranges, range);
      if (!intersect_height_ranges(segment.summary.commit_ranges, query).empty()) overlapping_segments.insert(number);
      if (find_height_range(segment.summary.commit_ranges, query.last)) newest_segment = number;
    }
    ASSERT_EQ(table.get_ranges(EntryKind::commit), ranges);
    ASSERT_TRUE(std::ranges::equal(table.list_segments_with(EntryKind::commit, query), overlapping_segments, {},
                                   [](const SegmentDescription& segment) { return segment.id.number; }));
    ASSERT_EQ(table.find_newest_segment(EntryKind::commit, query.last),
              newest_segment ? table.find_segment(*newest_segment) : nullptr);
    ASSERT_EQ(table.get_total_bytes(), total_bytes);
    std::size_t prunable_count = 0;
    ASSERT_FALSE(table.find_oldest_segment([&](const SegmentDescription&) { return ++prunable_count == 0; }));
    ASSERT_EQ(prunable_count, table.list_segments().size());
  }
}

TEST(SegmentTableTest, RecentLoadDoesNotInflateTheSizeOfALongRange) {
  SegmentTable table;
  table.set_segment({{Stream::log, 1}, {.size_bytes = 1'000, .commit_ranges = {{{0}, {8'000'000}}}}});
  table.set_segment({{Stream::log, 2}, {.size_bytes = 50'000, .commit_ranges = {{{8'000'000}, {9'000'000}}}}});
  EXPECT_EQ(table.estimate_log_bytes({{0}, {9'000'000}}), 51'000U);
}

// It would not finish if a change took time in proportion to the copies.
TEST(SegmentTableTest, HoldsManyCopiesOfOneRange) {
  constexpr SegmentNumber kSegmentCount = 100'000;
  SegmentTable table;
  for (SegmentNumber number = 1; number <= kSegmentCount; ++number) {
    table.set_segment({{Stream::results, number}, {.results_ranges = {{{0}, {10}}}}});
    ASSERT_EQ(table.find_newest_segment(EntryKind::results, {5})->id.number, number);
  }
}

TEST(PersistentMapTest, EveryCopyKeepsItsOwnContent) {
  sim::Random random{1};
  std::vector<std::pair<PersistentMap<std::uint64_t, int>, std::map<std::uint64_t, int>>> versions(1);
  for (int step = 0; step < 5000; ++step) {
    if (random.draw_chance(10)) versions.push_back(versions.back());
    auto& [map, expected] = versions.back();
    if (const std::uint64_t key = random.draw_below(200); random.draw_chance(60)) {
      map.set_value(key, expected[key] = step);
    } else {
      map.erase_key(key);
      expected.erase(key);
    }
  }
  for (const auto& [map, expected] : versions) {
    using Entries = std::vector<std::pair<std::uint64_t, int>>;
    Entries visited;
    const std::uint64_t first_key = random.draw_below(50);
    map.visit_from(first_key, [&](std::uint64_t key, int value) {
      visited.emplace_back(key, value);
      return true;
    });
    ASSERT_EQ(visited, Entries(expected.lower_bound(first_key), expected.end()));
    ASSERT_EQ(map.find_value(first_key) != nullptr, expected.contains(first_key));
  }
}

TEST(CatalogTest, ConcurrentWritersLoseNoEntryAndEachViewIsConsistent) {
  constexpr std::uint64_t kEntryCount = 2'000;
  sim::SimulatedDisk disk;
  Catalog catalog{{disk.open_file_system()}};
  const auto add_entries = [&](SegmentNumber segment, EntryKind kind) {
    for (std::uint64_t height = 1; height <= kEntryCount; ++height) {
      catalog.add_entries(segment, {{.kind = kind, .heights = {{height - 1}, {height}}, .first_segment = segment}},
                          height);
    }
  };
  const std::jthread first{add_entries, SegmentWriter::create(catalog, Stream::log)->get_number(), EntryKind::commit};
  const std::jthread second{add_entries, SegmentWriter::create(catalog, Stream::results)->get_number(),
                            EntryKind::results};
  for (std::uint64_t total_bytes = 0; total_bytes < 2 * kEntryCount;) {
    const Catalog::View view = catalog.get_view();
    ASSERT_GE(view->get_total_bytes(), std::exchange(total_bytes, view->get_total_bytes()));
    ASSERT_EQ(count_heights(view->get_ranges(EntryKind::commit)) + count_heights(view->get_ranges(EntryKind::results)),
              total_bytes);
  }
}

}  // namespace
}  // namespace furrow::storage
