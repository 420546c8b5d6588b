#include "state/page_history.h"

#include <utility>

#include "common/assert.h"
#include "state/layer_chain.h"

namespace furrow::state {

PageHistory::PageHistory() : committed_pin_{make_pin(0)} {}

std::shared_ptr<const LogPin> PageHistory::make_pin(LayerNumber layer) const {
  return std::make_shared<const LogPin>(std::make_shared<const PagePin>(pages_, layer));
}

const LayerChanges& PageHistory::add_layer(LayerNumber layer, LayerChanges changes) {
  written_page_count_ += changes.new_page_count;
  return shadow_layers_.emplace_back(layer, std::move(changes)).changes;
}

std::vector<PageIndex> PageHistory::discard_layer() {
  FURROW_ASSERT(!shadow_layers_.empty(), "no shadow layer exists");
  Layer layer = std::move(shadow_layers_.back());
  shadow_layers_.pop_back();
  pages_->log.revert_layer(layer.number, layer.changes.pages);
  pages_->log.release_blocks(layer.changes.block_positions);
  written_page_count_ -= layer.changes.new_page_count;
  return std::move(layer.changes.pages);
}

void PageHistory::promote_layer() {
  FURROW_ASSERT(!shadow_layers_.empty(), "no sealed shadow layer exists");
  Layer layer = std::move(shadow_layers_.front());
  shadow_layers_.pop_front();
  layer.parent_pin = std::exchange(committed_pin_, make_pin(layer.number));
  const std::lock_guard lock{queue_mutex_};
  promoted_layers_.push_back(std::move(layer));
}

PageHistory::Layer* PageHistory::find_releasable_layer() {
  const std::lock_guard lock{queue_mutex_};
  if (promoted_layers_.empty() || !is_unreferenced(promoted_layers_.front().parent_pin)) return nullptr;
  return &promoted_layers_.front();
}

void PageHistory::collect_garbage() {
  was_collected_ = true;
  const std::unique_lock collection_lock{collection_mutex_, std::try_to_lock};
  if (!collection_lock) return;
  PageArchive& archive = pages_->archive;
  std::erase_if(archived_pins_,
                [&](const SharedPagePin& pin) { return is_unreferenced(pin) && archive.try_remove_layer(pin->layer); });
  while (const Layer* const layer = find_releasable_layer()) {
    if (const SharedPagePin& pin = layer->parent_pin->page_pin; !is_unreferenced(pin)) {
      if (!archive.try_add_layer(pin->layer)) break;
      archived_pins_.push_back(pin);
    }
    archive.save_versions(layer->number, layer->changes.pages);
    pages_->log.release_blocks(layer->changes.block_positions);
    const std::lock_guard lock{queue_mutex_};
    promoted_layers_.pop_front();
  }
  archived_page_count_ = archive.get_version_count();
}

std::size_t PageHistory::get_used_bytes() const {
  return ((written_page_count_ + archived_page_count_) * kPageSize) + pages_->log.get_log_bytes();
}

}  // namespace furrow::state
