#include "gateway/streams/book_sums.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace furrow::gateway {
namespace {

class BookSumsTest : public testing::Test {
 protected:
  static constexpr StreamKey kBook{StreamKey::Kind::book};
  static constexpr std::uint32_t kLevelCount = 16;

  // The block at sequence n has height n + 1, and adds 1 to each level.
  void add_block() {
    StreamContents contents;
    for (std::uint32_t price = 1; price <= kLevelCount; ++price)
      contents[kBook].book_changes.push_back({exchange::Side::buy, {price}, 1});
    log.add_block({{{Height{log.get_end_sequence() + 1}}, {}, std::make_shared<BlockResults>(ResultPages{})}, contents},
                  0);
  }

  void send_sum(std::uint64_t& sequence) {
    const BookSums::Sum sum = sums.get_sum(log, sequence, {BookStream{}, kBook, Height{sequence + 1}});
    const auto& frame = std::get<StreamFrame>(sum.frame->get_frame());
    ASSERT_EQ(frame.from_height, Height{sequence + 1});
    ASSERT_EQ(frame.height, Height{sum.end_sequence});
    ASSERT_EQ(frame.book_changes.size(), kLevelCount);
    ASSERT_EQ(frame.book_changes.back().quantity_change, sum.end_sequence - sequence);
    if (built_frames.insert(sum.frame).second) summed_block_count += sum.end_sequence - sequence;
    sequence = sum.end_sequence;
  }

  MetricRegistry registry;
  BlockLog log{registry};
  BookSums sums;
  std::set<SharedFrame> built_frames;
  std::uint64_t summed_block_count = 0;
};

TEST_F(BookSumsTest, SubscribersWithScatteredCursorsShareTheirSumsWhileBlocksCommit) {
  constexpr std::uint64_t kInitialBlockCount = 1'000;
  while (log.get_end_sequence() < kInitialBlockCount) add_block();
  std::mt19937 random{1};
  std::vector<std::uint64_t> sequences(2'000);
  std::ranges::generate(sequences, [&] { return random() % (kInitialBlockCount / 2); });
  std::uint64_t lag_block_count = 0;
  for (std::size_t index = 0; index < sequences.size(); ++index) {
    if (index % 20 == 0) add_block();
    lag_block_count += log.get_end_sequence() - sequences[index];
    while (sequences[index] < log.get_end_sequence()) ASSERT_NO_FATAL_FAILURE(send_sum(sequences[index]));
  }
  // Without sharing, the two would be equal.
  EXPECT_LT(summed_block_count, lag_block_count / 4);
}

}  // namespace
}  // namespace furrow::gateway
