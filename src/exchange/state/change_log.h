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
  explicit ChangeLog(PageLog& log) : log_{&log}, link_groups_{log.get_link_groups()}, entries_{log.get_entries()} {}

  // Precedes each write to the lines in `line_mask`.
  void save_lines(PageIndex page, unsigned line_mask) {
    const PageLog::LinkGroup& group = link_groups_[page / PageLog::LinkGroup::kPageCount];
    const PageIndex offset = page % PageLog::LinkGroup::kPageCount;
    // One branch instead of two unpredictable ones.
    const unsigned saved_lines = group.saved_lines[offset] * unsigned{group.links[offset] >= min_open_link_};
    if ((line_mask & ~saved_lines) != 0) append_entries(page, line_mask, saved_lines);
  }

  void open_layer(LayerNumber layer) { min_open_link_ = layer << PageLog::kPositionBits; }
  // Appends to `changes`.
  void seal_layer(LayerChanges& changes);

 private:
  void append_entries(PageIndex page, unsigned line_mask, unsigned saved_lines);
  void add_block();

  PageLog* log_;
  PageLog::LinkGroup* link_groups_;
  PageLog::Entry* entries_;
  PageLog::Link min_open_link_ = UINT64_MAX;
  std::uint32_t next_position_ = 0;  // A multiple of kEntriesPerBlock if it has no block with room.
  LayerChanges changes_;
};

}  // namespace furrow::state
