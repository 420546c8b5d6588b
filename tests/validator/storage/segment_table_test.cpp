#include "storage/segment_table.h"

#include <gtest/gtest.h>

#include <thread>

#include "simulated_disk/random.h"
#include "storage/update_queue.h"

namespace furrow::storage {
namespace {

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
    for (const auto& [number, segment] : table.get_segments()) {
      total_bytes += segment.summary.size_bytes;
      for (const HeightRange& range : segment.summary.commit_ranges) add_height_range(ranges, range);
      if (!intersect_height_ranges(segment.summary.commit_ranges, query).empty()) overlapping_segments.insert(number);
      if (find_height_range(segment.summary.commit_ranges, query.last)) newest_segment = number;
    }
    const HeightMap& heights = table.get_heights(EntryKind::commit);
    ASSERT_EQ(heights.get_ranges(), ranges);
    ASSERT_EQ(heights.list_segments(query), overlapping_segments);
    ASSERT_EQ(heights.find_newest_segment(query.last), newest_segment);
    ASSERT_EQ(table.get_total_bytes(), total_bytes);
    ASSERT_EQ(table.get_pruning_order().size(), table.get_segments().size());
  }
}

TEST(UpdateQueueTest, KeepsTheOrderOfEachProducer) {
  constexpr int kUpdateCount = 20'000;
  UpdateQueue<std::pair<std::size_t, int>> queue;
  const auto push_updates = [&](std::size_t producer) {
    for (int index = 0; index < kUpdateCount; ++index) queue.push_update({producer, index});
  };
  const std::jthread first{push_updates, 0};
  const std::jthread second{push_updates, 1};
  for (std::array<int, 2> counts{}; counts != std::array{kUpdateCount, kUpdateCount};) {
    for (const auto& [producer, index] : queue.take_updates()) ASSERT_EQ(index, counts.at(producer)++);
  }
}

}  // namespace
}  // namespace furrow::storage
