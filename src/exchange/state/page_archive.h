#pragma once

#include <memory>
#include <shared_mutex>

#include "state/handle_allocator.h"
#include "state/page_log.h"

namespace furrow::state {

// Old versions of the hashed pages, for readers that outlast the undo log of their layer, such as snapshots.
//
// A version is saved once, for the newest such reader. The older ones look there if they have no version of their own.
class PageArchive {
 public:
  // `log` outlives this object.
  explicit PageArchive(const PageLog& log);

  // Any thread. Copies a page as of `layer`, which the archive has or the undo log covers.
  void read_page(PageIndex page, LayerNumber layer, PageSpan output) const;

  // One thread at a time. The two methods that return a bool fail rather than wait for a reader.

  // `layer` is newer than those of the archive, and the undo log still covers it.
  [[nodiscard]] bool try_add_layer(LayerNumber layer);
  [[nodiscard]] bool try_remove_layer(LayerNumber layer);
  // Precedes the release of the entries that `layer` has added for `pages`. Layers are released in order.
  void save_versions(LayerNumber layer, std::span<const PageIndex> pages);
  [[nodiscard]] std::size_t get_version_count() const { return allocator_.get_used_count(); }

 private:
  // Stands for a version that is zero. kZeroPageHandle stands for none.
  static constexpr PageHandle kEmptyVersion = UINT32_MAX;

  struct Layer {
    [[nodiscard]] std::atomic_ref<PageHandle> get_handle(PageIndex page) const {
      return std::atomic_ref{handles.get_array<PageHandle>()[page]};
    }

    LayerNumber number = 0;
    VirtualMemory handles{std::size_t{kHashedPageCount} * sizeof(PageHandle)};  // By page.
    std::vector<PageIndex> pages;                                               // Those with a handle.
  };

  [[nodiscard]] PageSpan get_version(PageHandle handle) const {
    return PageSpan{versions_.get_array<std::byte>() + (std::size_t{handle} * kPageSize), kPageSize};
  }
  [[nodiscard]] bool try_read_version(PageIndex page, LayerNumber layer, PageSpan output) const;

  const PageLog& log_;
  VirtualMemory versions_;
  HandleAllocator allocator_;
  mutable std::shared_mutex mutex_;             // Guards the changes of layers_, but not of its elements.
  std::vector<std::unique_ptr<Layer>> layers_;  // Oldest first.
  std::unique_ptr<Layer> spare_layer_;          // It has no handles. Reusing it avoids the page faults of a new array.
};

}  // namespace furrow::state
