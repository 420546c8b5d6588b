#include "state/page_log.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "common/assert.h"

namespace furrow::state {
namespace {

constexpr std::size_t kPositionCount = std::size_t{1} << PageLog::kPositionBits;
constexpr std::size_t kHugePageSize = VirtualMemory::kHugePageSize;

// The source can be changing. The race is intended, so the function is hidden from ThreadSanitizer.
[[gnu::no_sanitize_thread]] inline void copy_racing_line(std::byte* output, const std::byte* line) {
  using Vector = std::uint64_t __attribute__((vector_size(16), may_alias));
  for (std::size_t offset = 0; offset < kCacheLineSize; offset += sizeof(Vector)) {
    const Vector words = *reinterpret_cast<const volatile Vector*>(line + offset);
    std::memcpy(output + offset, &words, sizeof words);
  }
  __atomic_thread_fence(__ATOMIC_ACQUIRE);
}

}  // namespace

PageLog::PageLog()
    : pages_{std::size_t{kHashedPageCount} * kPageSize},
      links_{kHugeLinkPageCount * kHugePageSize},
      entries_{kPositionCount * sizeof(Entry)},
      images_{kPositionCount * kCacheLineSize} {}

// A sequence lock. The writer changes a page's link before a line that it has not saved, and increments epoch_ before
// it restores a link or reuses an entry.
[[gnu::no_sanitize_thread]] bool PageLog::try_read_lines(PageIndex page, LayerNumber layer, unsigned line_mask,
                                                         PageSpan output, std::uint64_t epoch) const {
  const Link newest_link = __atomic_load_n(&get_link(page), __ATOMIC_ACQUIRE);
  bool is_zero = newest_link == 0;
  for (unsigned lines = is_zero ? 0 : line_mask; lines != 0; lines &= lines - 1) {
    const std::size_t offset = std::countr_zero(lines) * kCacheLineSize;
    copy_racing_line(&output[offset], get_page(page) + offset);
  }
  if (__atomic_load_n(&get_link(page), __ATOMIC_ACQUIRE) != newest_link) return false;
  for (Link link = newest_link; get_layer(link) > layer && get_epoch() == epoch;) {
    const std::uint32_t position = get_position(link);
    const std::uint64_t line_index = __atomic_load_n(&get_entries()[position].line_index, __ATOMIC_ACQUIRE);
    is_zero = position == 0;
    if ((line_mask >> line_index) % 2 != 0) copy_racing_line(&output[line_index * kCacheLineSize], get_image(position));
    link = __atomic_load_n(&get_entries()[position].older_link, __ATOMIC_ACQUIRE);
  }
  if (is_zero) std::ranges::fill(output, std::byte{});
  return get_epoch() == epoch;
}

std::uint32_t PageLog::allocate_block() {
  const std::lock_guard lock{mutex_};
  if (free_block_positions_.empty()) {
    FURROW_ASSERT(block_count_ + 1 < kPositionCount / kEntriesPerBlock, "all {} undo blocks are in use", block_count_);
    const std::size_t entry_count = std::size_t{++block_count_} * kEntriesPerBlock;
    entries_.allocate_ahead(entry_count * sizeof(Entry), worker_);
    images_.allocate_ahead(entry_count * kCacheLineSize, worker_);
    return entry_count - kEntriesPerBlock;
  }
  const std::uint32_t position = free_block_positions_.back();
  free_block_positions_.pop_back();
  return position;
}

void PageLog::release_blocks(std::span<const std::uint32_t> positions) {
  epoch_.fetch_add(1);
  const std::lock_guard lock{mutex_};
  free_block_positions_.insert(free_block_positions_.end(), positions.rbegin(), positions.rend());
}

std::size_t PageLog::get_log_bytes() const {
  const std::lock_guard lock{mutex_};
  return (block_count_ - 1 - free_block_positions_.size()) * kEntriesPerBlock * (sizeof(Entry) + kCacheLineSize);
}

// A table that fills three quarters of a huge page gets huge pages from there on. A small table keeps small pages.
void PageLog::record_new_page(PageIndex page) {
  if (page % kPagesPerHugePage == kPagesPerHugePage / 4 * 3)
    worker_.submit_task([this, page] { allocate_ahead(page); });
}

bool PageLog::enable_huge_page(PageIndex page) {
  const std::size_t index = page / kPagesPerHugePage;
  if (huge_page_flags_[index].exchange(true)) return false;
  pages_.enable_huge_pages(index * kHugePageSize, (index + 1) * kHugePageSize);
  return true;
}

void PageLog::populate_links(PageIndex first_page, PageIndex page_count) const {
  const std::size_t first_group = first_page / LinkGroup::kPageCount;
  const std::size_t last_group = (first_page + page_count - 1) / LinkGroup::kPageCount;
  links_.populate_pages(first_group * sizeof(LinkGroup), (last_group + 1 - first_group) * sizeof(LinkGroup));
}

void PageLog::allocate_ahead(PageIndex page) {
  // A table's links get huge pages once it has this many pages.
  constexpr PageIndex kLinkGrowthPageCount = 4 * kPagesPerHugePage;
  const std::size_t offset = page / kPagesPerHugePage * kHugePageSize;
  if (page + kPagesPerHugePage < kHashedPageCount && enable_huge_page(page + kPagesPerHugePage)) {
    pages_.populate_pages(offset + kHugePageSize);
    populate_links(((page / kPagesPerHugePage) + 1) * kPagesPerHugePage, kPagesPerHugePage);
  }
  if (enable_huge_page(page)) pages_.collapse_huge_page(offset);
  if (page >= kLinkGrowthPageCount &&
      std::atomic_ref{get_link(page - kLinkGrowthPageCount)}.load(std::memory_order_relaxed) != 0 &&
      !huge_link_page_flags_[page / kLinksPerHugePage].exchange(true)) {
    links_.collapse_huge_page(page / kLinksPerHugePage * kHugePageSize);
  }
}

void PageLog::revert_layer(LayerNumber layer, std::span<const PageIndex> pages) {
  constexpr std::size_t kPrefetchDistance = 8;
  epoch_.fetch_add(1);
  for (std::size_t index = 0; index < pages.size(); ++index) {
    prefetch_page(pages[std::min(index + kPrefetchDistance, pages.size() - 1)]);
    std::byte* const page = get_page(pages[index]);
    const std::atomic_ref newest_link{get_link(pages[index])};
    Link link = newest_link.load(std::memory_order_relaxed);
    for (; get_layer(link) == layer; link = get_entries()[get_position(link)].older_link) {
      const std::uint32_t position = get_position(link);
      std::memcpy(page + (get_entries()[position].line_index * kCacheLineSize), get_image(position), kCacheLineSize);
    }
    if (link == 0) std::memset(page, 0, kPageSize);
    newest_link.store(link, std::memory_order_release);
  }
}

}  // namespace furrow::state
