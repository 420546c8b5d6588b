#include "state/change_log.h"

#include <bit>
#include <cstring>
#include <utility>

#include "common/assert.h"

namespace furrow::state {
namespace {

// In entries. A reader on another core may have read the block last.
constexpr std::uint32_t kPrefetchDistance = 8;
// An import changes every page, and no block needs a buffer of that size.
constexpr std::size_t kMaxRetainedPageCount = std::size_t{1} << 17U;

// Orders the store of the link before later plain stores. ThreadSanitizer does not model fences.
[[gnu::no_sanitize_thread]] void publish_link(PageLog::Link& destination, PageLog::Link link) {
  __atomic_store_n(&destination, link, __ATOMIC_RELEASE);
  __atomic_thread_fence(__ATOMIC_RELEASE);
}

}  // namespace

void ChangeLog::add_block() {
  next_position_ = changes_.block_positions.emplace_back(log_->allocate_block());
  prefetch_bytes_exclusively<kPrefetchDistance * kCacheLineSize>(log_->get_image(next_position_));
  prefetch_bytes_exclusively<kPrefetchDistance * sizeof(PageLog::Entry)>(entries_ + next_position_);
}

void ChangeLog::append_entries(PageIndex page, unsigned line_mask, unsigned saved_lines) {
  FURROW_ASSERT(min_open_link_ != UINT64_MAX, "page {} is mutated while no layer is open", page);
  PageLog::LinkGroup& group = link_groups_[page / PageLog::LinkGroup::kPageCount];
  const PageIndex offset = page % PageLog::LinkGroup::kPageCount;
  PageLog::Link link = group.links[offset];
  if (saved_lines == 0) changes_.pages.push_back(page);
  group.saved_lines[offset] = static_cast<std::uint8_t>(link == 0 ? PageLog::kAllLines : saved_lines | line_mask);
  if (link == 0) {
    ++changes_.new_page_count;
    log_->record_new_page(page);
    return publish_link(group.links[offset], min_open_link_);
  }
  for (unsigned lines = line_mask & ~saved_lines; lines != 0; lines &= lines - 1) {
    if (next_position_ % PageLog::kEntriesPerBlock == 0) add_block();
    const std::uint32_t position = next_position_++;
    const auto line_index = static_cast<std::uint32_t>(std::countr_zero(lines));
    prefetch_bytes_exclusively<1>(log_->get_image(position + kPrefetchDistance));
    prefetch_bytes_exclusively<1>(entries_ + position + kPrefetchDistance);
    std::memcpy(log_->get_image(position), log_->get_page(page) + (line_index * kCacheLineSize), kCacheLineSize);
    entries_[position] = {std::exchange(link, min_open_link_ | position), line_index};
  }
  publish_link(group.links[offset], link);
}

void ChangeLog::seal_layer(LayerChanges& changes) {
  min_open_link_ = UINT64_MAX;
  next_position_ = 0;
  changes.pages.insert(changes.pages.end(), changes_.pages.begin(), changes_.pages.end());
  changes.block_positions.insert(changes.block_positions.end(), changes_.block_positions.begin(),
                                 changes_.block_positions.end());
  changes.new_page_count += std::exchange(changes_.new_page_count, 0);
  changes_.pages.clear();
  changes_.block_positions.clear();
  if (changes_.pages.capacity() > kMaxRetainedPageCount) changes_.pages.shrink_to_fit();
}

}  // namespace furrow::state
