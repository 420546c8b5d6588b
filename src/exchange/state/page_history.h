#pragma once

#include <deque>

#include "state/change_log.h"
#include "state/page_archive.h"

namespace furrow::state {

// The memory that the pins share. It outlives the store if they do.
struct HashedPages {
  PageLog log;
  PageArchive archive{log};
};

// While a reference to this object exists, the hashed pages as of `layer` stay readable. It retains at most one version
// of each page, so a snapshot can hold it for minutes.
struct PagePin {
  std::shared_ptr<const HashedPages> pages;
  LayerNumber layer = 0;

  // Any thread.
  void read_page(PageIndex page, PageSpan output) const { pages->archive.read_page(page, layer, output); }
};
using SharedPagePin = std::shared_ptr<const PagePin>;

// While a reference to this object exists, the undo log of every later layer stays allocated, so reads take no lock.
struct LogPin {
  SharedPagePin page_pin;
};

// The sealed layers of the hashed tables. It releases the undo log that no pin needs.
class PageHistory {
 public:
  PageHistory();

  // Any thread.

  [[nodiscard]] PageLog& get_log() const { return pages_->log; }
  // Returns at once if another thread is running it.
  void collect_garbage();
  // Returns whether collect_garbage() has been called since the last call of this method.
  [[nodiscard]] bool take_collection_flag() { return was_collected_.exchange(false); }
  [[nodiscard]] std::size_t get_used_bytes() const;

  // The store's thread.

  [[nodiscard]] const std::shared_ptr<const LogPin>& get_committed_pin() const { return committed_pin_; }
  // The result is valid until the layer is discarded or promoted.
  const LayerChanges& add_layer(LayerNumber layer, LayerChanges changes);
  // Reverts the newest shadow layer, and returns its pages.
  std::vector<PageIndex> discard_layer();
  void promote_layer();

 private:
  struct Layer {
    LayerNumber number = 0;
    LayerChanges changes;
    std::shared_ptr<const LogPin> parent_pin;  // Set by the promotion.
  };

  [[nodiscard]] std::shared_ptr<const LogPin> make_pin(LayerNumber layer) const;
  // Returns the oldest promoted layer if no pin needs its undo log.
  [[nodiscard]] Layer* find_releasable_layer();

  std::shared_ptr<HashedPages> pages_ = std::make_shared<HashedPages>();
  std::shared_ptr<const LogPin> committed_pin_;
  std::deque<Layer> shadow_layers_;  // Oldest first.
  std::atomic<std::size_t> written_page_count_ = 0;
  std::atomic<std::size_t> archived_page_count_ = 0;
  std::atomic<bool> was_collected_ = false;

  std::mutex queue_mutex_;             // Guards the next member, and is held briefly.
  std::deque<Layer> promoted_layers_;  // Oldest first.

  std::mutex collection_mutex_;  // Serializes collect_garbage(), which owns the next member.
  std::vector<SharedPagePin> archived_pins_;
};

}  // namespace furrow::state
