#pragma once

#include <deque>

#include "common/metrics.h"
#include "gateway/streams/stream_frames.h"

namespace furrow::gateway {

// The latest committed and pending blocks, numbered in order of arrival. Each subscriber reads them at its own pace, so
// one that is behind costs a new block nothing. For the I/O thread only.
class BlockLog {
 public:
  static constexpr std::size_t kMaxBlockCount = 2'048;
  // Of the results of all blocks but the last.
  static constexpr std::size_t kMaxResultBytes = 16 * kMebibyte;

  explicit BlockLog(MetricRegistry& metrics)
      : size_gauge_{metrics.get_gauge("gateway_stream_log_bytes", "Results that are retained for live streams.")} {}

  [[nodiscard]] std::uint64_t get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] std::uint64_t get_end_sequence() const { return first_sequence_ + entries_.size(); }
  [[nodiscard]] StreamBlock& get_block(std::uint64_t sequence) { return entries_.at(sequence - first_sequence_).block; }

  // Returns where the committed blocks from `height` on start, or nothing if one of them has been dropped.
  [[nodiscard]] std::optional<std::uint64_t> find_sequence(Height height) const {
    if (height <= dropped_height_) return std::nullopt;
    return first_sequence_ +
           (std::ranges::lower_bound(entries_, height, {}, &Entry::committed_height) - entries_.begin());
  }

  void add_block(StreamBlock block, std::size_t result_bytes) {
    while (entries_.size() >= kMaxBlockCount || result_bytes_ > kMaxResultBytes) drop_oldest_block();
    if (block.is_committed()) committed_height_ = block.get_header().height;
    entries_.push_back({std::move(block), committed_height_, result_bytes});
    result_bytes_ += result_bytes;
    size_gauge_.set(static_cast<std::int64_t>(result_bytes_));
  }

  // Has the effect of adding and dropping every block up to `committed_height`.
  void skip_blocks(Height committed_height) {
    first_sequence_ = get_end_sequence() + 1;
    entries_.clear();
    result_bytes_ = 0;
    size_gauge_.set(0);
    dropped_height_ = committed_height_ = committed_height;
  }

 private:
  struct Entry {
    StreamBlock block;
    Height committed_height;  // Of the last committed block up to this one.
    std::size_t result_bytes = 0;
  };

  void drop_oldest_block() {
    dropped_height_ = entries_.front().committed_height;
    result_bytes_ -= entries_.front().result_bytes;
    entries_.pop_front();
    ++first_sequence_;
  }

  Metric& size_gauge_;
  std::deque<Entry> entries_;
  std::uint64_t first_sequence_ = 0;
  std::size_t result_bytes_ = 0;
  Height committed_height_;
  Height dropped_height_;
};

}  // namespace furrow::gateway
