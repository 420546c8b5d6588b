#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "state/background_worker.h"
#include "state/log_memory.h"
#include "state/page.h"
#include "state/virtual_memory.h"

namespace furrow::state {

using PageSpan = std::span<std::byte, kPageSize>;

// The memory of the hashed tables, which are updated in place, and the undo log through which any thread reads them as
// of an earlier layer.
//
// A layer's first write to a cache line appends the line's old content to the log. Each page has a link to its newest
// entry, and each entry has the link that it replaced. UndoLog keeps such links in its units, which a hashed page has
// no room for.
class PageLog {
 public:
  // The number of the layer that last wrote the page, and the position of an entry. 0 for a page that is still zero.
  using Link = std::uint64_t;
  static constexpr unsigned kPositionBits = 27;
  static constexpr std::uint32_t kEntriesPerBlock = 128;
  static constexpr unsigned kAllLines = (1U << (kPageSize / kCacheLineSize)) - 1;

  struct Entry {
    Link older_link;
    std::uint64_t line_index;
  };

  // The links of consecutive pages. A write to a page that its layer has saved reads only this cache line.
  struct alignas(kCacheLineSize) LinkGroup {
    static constexpr PageIndex kPageCount = 7;

    std::array<Link, kPageCount> links;
    // For the writer: one bit for each line that the link's layer has saved. Valid while that layer is open.
    std::array<std::uint8_t, kPageCount> saved_lines;
  };
  static_assert(sizeof(LinkGroup) == kCacheLineSize);

  PageLog();

  [[nodiscard]] static LayerNumber get_layer(Link link) { return link >> kPositionBits; }
  [[nodiscard]] static std::uint32_t get_position(Link link) { return link % (1U << kPositionBits); }
  [[nodiscard]] static unsigned get_line_mask(std::size_t offset, std::size_t size) {
    return (2U << ((offset + size - 1) / kCacheLineSize)) - (1U << (offset / kCacheLineSize));
  }

  [[nodiscard]] std::byte* get_page(PageIndex page) const {
    return pages_.get_array<std::byte>() + (std::size_t{page} * kPageSize);
  }
  [[nodiscard]] LinkGroup* get_link_groups() const { return links_.get_array<LinkGroup>(); }
  [[nodiscard]] Link& get_link(PageIndex page) const {
    return get_link_groups()[page / LinkGroup::kPageCount].links[page % LinkGroup::kPageCount];
  }
  // The entry at position 0 stands for all lines of a page that was zero.
  [[nodiscard]] Entry* get_entries() const { return entries_.get_array<Entry>(); }
  [[nodiscard]] std::byte* get_image(std::uint32_t position) const {
    return images_.get_array<std::byte>() + (std::size_t{position} * kCacheLineSize);
  }

  // Any thread.

  // Copies the lines in `line_mask` as of `layer`. The entries of all later layers must stay allocated.
  void read_lines(PageIndex page, LayerNumber layer, unsigned line_mask, PageSpan output) const {
    while (!try_read_lines(page, layer, line_mask, output, get_epoch())) {
    }
  }
  // Fails if the page has changed meanwhile, or if any entry has been released since get_epoch() returned `epoch`.
  [[nodiscard]] bool try_read_lines(PageIndex page, LayerNumber layer, unsigned line_mask, PageSpan output,
                                    std::uint64_t epoch) const;
  // Returns whether a layer after `layer` has written the page and has not been discarded.
  [[nodiscard]] bool is_written_after(PageIndex page, LayerNumber layer) const {
    return get_layer(std::atomic_ref{get_link(page)}.load(std::memory_order_acquire)) > layer;
  }
  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_.load(std::memory_order_acquire); }
  void prefetch_page(PageIndex page) const {
    prefetch_bytes<1>(&get_link(page));
    prefetch_bytes<kPageSize>(get_page(page));
  }

  // Returns the position of the block's first entry.
  [[nodiscard]] std::uint32_t allocate_block();
  void release_blocks(std::span<const std::uint32_t> positions);
  [[nodiscard]] std::size_t get_log_bytes() const;

  // Call it when a page is first written. A growing table then gets huge pages, without a page fault in the writer.
  void record_new_page(PageIndex page);
  // Returns false if the memory around `page` has had huge pages enabled before.
  bool enable_huge_page(PageIndex page);
  void populate_links(PageIndex first_page, PageIndex page_count) const;

  // The writer thread. Restores `pages`, which the newest layer has written.
  void revert_layer(LayerNumber layer, std::span<const PageIndex> pages);

 private:
  static constexpr PageIndex kPagesPerHugePage = VirtualMemory::kHugePageSize / kPageSize;
  static constexpr PageIndex kLinksPerHugePage =
      VirtualMemory::kHugePageSize / sizeof(LinkGroup) * LinkGroup::kPageCount;
  static constexpr PageIndex kHugeLinkPageCount = (kHashedPageCount / kLinksPerHugePage) + 1;

  void allocate_ahead(PageIndex page);

  VirtualMemory pages_;
  VirtualMemory links_;
  LogMemory entries_;
  LogMemory images_;
  std::atomic<std::uint64_t> epoch_ = 0;

  alignas(kCacheLineSize) mutable std::mutex mutex_;  // Guards the members below, and is held briefly.
  std::vector<std::uint32_t> free_block_positions_;
  std::uint32_t block_count_ = 1;

  // By huge page of pages_ and of links_: whether huge pages are enabled there.
  std::array<std::atomic<bool>, kHashedPageCount / kPagesPerHugePage> huge_page_flags_{};
  std::array<std::atomic<bool>, kHugeLinkPageCount> huge_link_page_flags_{};
  BackgroundWorker worker_;  // Last, so that its thread ends first.
};

}  // namespace furrow::state
