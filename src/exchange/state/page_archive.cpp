#include "state/page_archive.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/assert.h"

namespace furrow::state {
namespace {

constexpr std::size_t kMaxVersionCount = std::size_t{1} << 26U;
constexpr std::size_t kPrefetchDistance = 8;

}  // namespace

PageArchive::PageArchive(const PageLog& log) : log_{log}, versions_{kMaxVersionCount * kPageSize} {
  versions_.enable_huge_pages(2 * VirtualMemory::kHugePageSize);
}

bool PageArchive::try_read_version(PageIndex page, LayerNumber layer, PageSpan output) const {
  for (const std::unique_ptr<Layer>& archived : layers_) {
    if (archived->number < layer) continue;
    const PageHandle handle = archived->get_handle(page).load(std::memory_order_acquire);
    if (handle == kZeroPageHandle) continue;
    std::ranges::copy(get_version(handle == kEmptyVersion ? kZeroPageHandle : handle), output.begin());
    return true;
  }
  return false;
}

// A version is saved before its entries are released, which changes the epoch.
void PageArchive::read_page(PageIndex page, LayerNumber layer, PageSpan output) const {
  const std::shared_lock lock{mutex_};
  for (bool is_read = false; !is_read;) {
    const std::uint64_t epoch = log_.get_epoch();
    is_read =
        try_read_version(page, layer, output) || log_.try_read_lines(page, layer, PageLog::kAllLines, output, epoch);
  }
}

bool PageArchive::try_add_layer(LayerNumber layer) {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) return false;
  layers_.push_back(spare_layer_ ? std::move(spare_layer_) : std::make_unique<Layer>());
  layers_.back()->number = layer;
  return true;
}

bool PageArchive::try_remove_layer(LayerNumber layer) {
  std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) return false;
  const auto found = std::ranges::find(layers_, layer, &Layer::number);
  std::unique_ptr<Layer> removed = std::move(*found);
  Layer* const older = found == layers_.begin() ? nullptr : std::prev(found)->get();
  layers_.erase(found);
  if (older == nullptr) lock.unlock();
  for (const PageIndex page : removed->pages) {
    const PageHandle handle = removed->get_handle(page).load(std::memory_order_relaxed);
    removed->get_handle(page).store(kZeroPageHandle, std::memory_order_relaxed);
    if (older != nullptr && older->get_handle(page).load(std::memory_order_relaxed) == kZeroPageHandle) {
      older->get_handle(page).store(handle, std::memory_order_relaxed);
      older->pages.push_back(page);
    } else if (handle != kEmptyVersion) {
      allocator_.release_handle(handle);
    }
  }
  removed->pages.clear();
  spare_layer_ = std::move(removed);
  return true;
}

// Each earlier change since the newest archived layer has been saved, so a page without a handle has had none.
void PageArchive::save_versions(LayerNumber layer, std::span<const PageIndex> pages) {
  if (layers_.empty()) return;
  Layer& archived = *layers_.back();
  const std::size_t old_count = archived.pages.size();
  for (const PageIndex page : pages) {
    if (archived.get_handle(page).load(std::memory_order_relaxed) == kZeroPageHandle) archived.pages.push_back(page);
  }
  const std::span<const PageIndex> new_pages = std::span{archived.pages}.subspan(old_count);
  for (std::size_t index = 0; index < new_pages.size(); ++index) {
    log_.prefetch_page(new_pages[std::min(index + kPrefetchDistance, new_pages.size() - 1)]);
    PageHandle handle = allocator_.allocate_handle();
    FURROW_ASSERT(handle < kMaxVersionCount, "all {} page versions are in use", kMaxVersionCount);
    log_.read_lines(new_pages[index], layer - 1, PageLog::kAllLines, get_version(handle));
    if (std::memcmp(get_version(handle).data(), get_version(kZeroPageHandle).data(), kPageSize) == 0)
      allocator_.release_handle(std::exchange(handle, kEmptyVersion));
    archived.get_handle(new_pages[index]).store(handle, std::memory_order_release);
  }
}

}  // namespace furrow::state
