#pragma once

#include "gateway/streams/block_log.h"

namespace furrow::gateway {

// Frames with a book's net changes over several blocks of the BlockLog. Subscribers that are equally far behind share
// one, so a subscriber's cost does not grow with its lag. For the I/O thread only.
class BookSums {
 public:
  struct Sum {
    SharedFrame frame;
    std::uint64_t end_sequence = 0;  // The blocks before it have no further content for the book.
  };

  // The block at `sequence` is committed, and is the first with content for `position`, which has no proofs.
  [[nodiscard]] Sum get_sum(BlockLog& log, std::uint64_t sequence, const StreamPosition& position);

 private:
  struct CachedSum {
    Sum sum;
    std::uint64_t max_log_end_sequence = 0;  // With a longer log, the sum is built again.
  };

  [[nodiscard]] static CachedSum build_sum(BlockLog& log, std::uint64_t sequence, const StreamPosition& position);

  std::uint64_t log_end_sequence_ = 0;                                              // At the last call.
  boost::unordered_flat_map<std::pair<StreamKey, std::uint64_t>, CachedSum> sums_;  // By book and cursor.
};

}  // namespace furrow::gateway
