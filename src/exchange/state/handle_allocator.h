#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "state/page.h"

namespace furrow::state {

// Hands out the lowest free handle. A layer's copies are then written in ascending address order, which makes their
// address translations three times cheaper than reuse in order of release does (journal/state-design.md).
class HandleAllocator {
 public:
  [[nodiscard]] PageHandle allocate_handle() {
    ++used_count_;
    while (first_summary_index_ < summary_words_.size() && summary_words_[first_summary_index_] == 0) {
      ++first_summary_index_;
    }
    if (first_summary_index_ == summary_words_.size()) return add_handle();
    std::uint64_t& summary = summary_words_[first_summary_index_];
    const std::size_t word_index = (first_summary_index_ * kWordBits) + std::countr_zero(summary);
    std::uint64_t& word = free_words_[word_index];
    const auto handle = static_cast<PageHandle>((word_index * kWordBits) + std::countr_zero(word));
    word &= word - 1;
    summary &= summary - (word == 0 ? 1 : 0);
    return handle;
  }

  void release_handle(PageHandle handle) {
    --used_count_;
    const std::size_t word_index = handle / kWordBits;
    free_words_[word_index] |= std::uint64_t{1} << (handle % kWordBits);
    summary_words_[word_index / kWordBits] |= std::uint64_t{1} << (word_index % kWordBits);
    first_summary_index_ = std::min(first_summary_index_, word_index / kWordBits);
  }

  [[nodiscard]] std::size_t get_used_count() const { return used_count_; }

 private:
  static constexpr std::size_t kWordBits = 64;

  [[nodiscard]] PageHandle add_handle() {
    if (++last_handle_ >= free_words_.size() * kWordBits) {
      summary_words_.push_back(0);
      free_words_.resize(summary_words_.size() * kWordBits);
    }
    return last_handle_;
  }

  std::vector<std::uint64_t> free_words_;     // One bit for each handle.
  std::vector<std::uint64_t> summary_words_;  // One bit for each element of free_words_ that is not zero.
  std::size_t first_summary_index_ = 0;       // The summary words before it are zero.
  PageHandle last_handle_ = kZeroPageHandle;
  std::size_t used_count_ = 0;
};

}  // namespace furrow::state
