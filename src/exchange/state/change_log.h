#pragma once

#include "state/page_log.h"

namespace furrow::state {

// What one layer has added to a PageLog.
struct LayerChanges {
  std::vector<PageIndex> pages;  // Each once.
  std::vector<std::uint32_t> block_positions;
  std::size_t new_page_count = 0;  // Those that were zero.
};

// Saves the lines that one writer, such as a table, changes in the open layer. Two writers share no page.
class alignas(kCacheLineSize) ChangeLog {
 public:
  explicit ChangeLog(PageLog& log) : log_{&log}, links_{log.get_links()}, entries_{log.get_entries()} {}

  // Precedes each write to the lines in `line_mask`.
  void save_lines(PageIndex page, unsigned line_mask) {
    const PageLog::Link link = links_[page];
    if (link < min_open_link_ || (line_mask & ~entries_[PageLog::get_position(link)].saved_lines) != 0)
      append_entries(page, line_mask);
  }

  void open_layer(LayerNumber layer) { min_open_link_ = layer << PageLog::kPositionBits; }
  // Appends to `changes`.
  void seal_layer(LayerChanges& changes);

 private:
  void append_entries(PageIndex page, unsigned line_mask);
  void add_block();

  PageLog* log_;
  PageLog::Link* links_;
  PageLog::Entry* entries_;
  PageLog::Link min_open_link_ = UINT64_MAX;
  std::uint32_t next_position_ = 0;  // A multiple of kEntriesPerBlock if it has no block with room.
  LayerChanges changes_;
};

}  // namespace furrow::state
