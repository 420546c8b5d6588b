#include "state/layer_chain.h"

#include <utility>

#include "common/assert.h"

namespace furrow::state {

LayerChain::LayerChain(std::shared_ptr<PageMap> page_map)
    : page_map_{std::move(page_map)}, committed_pin_{std::make_shared<const LayerPin>(page_map_, 0)} {}

const SharedPin& LayerChain::add_layer(LayerNumber number, std::vector<PageChange> changes) {
  return shadow_layers_.emplace_back(Layer{std::make_shared<const LayerPin>(page_map_, number), std::move(changes)})
      .pin;
}

const std::vector<PageChange>& LayerChain::discard_layer() {
  FURROW_ASSERT(!shadow_layers_.empty(), "no shadow layer exists");
  const Layer& layer = discarded_layers_.emplace_back(std::move(shadow_layers_.back()));
  shadow_layers_.pop_back();
  page_map_->revert_changes(layer.changes);
  return layer.changes;
}

void LayerChain::promote_layer() {
  FURROW_ASSERT(!shadow_layers_.empty(), "no sealed shadow layer exists");
  Layer& layer = shadow_layers_.front();
  superseded_layers_.push_back({std::exchange(committed_pin_, std::move(layer.pin)), std::move(layer.changes)});
  shadow_layers_.pop_front();
}

void LayerChain::collect_garbage() {
  // A pinned discarded layer reads versions of its ancestors, which are discarded later or superseded.
  for (; !discarded_layers_.empty(); discarded_layers_.pop_front()) {
    if (!is_unreferenced(discarded_layers_.front().pin)) return;
    for (const PageChange& change : discarded_layers_.front().changes) page_map_->free_version(change.new_handle);
  }
  std::vector<Layer> pinned_layers;
  for (Layer& layer : superseded_layers_) {
    if (is_unreferenced(layer.pin)) {
      release_superseded_layer(layer, pinned_layers.empty() ? nullptr : &pinned_layers.back());
    } else {
      pinned_layers.push_back(std::move(layer));
    }
  }
  superseded_layers_ = std::move(pinned_layers);
}

// A version that `layer` was the newest reader of passes to `older_layer` if that reads it too, and is freed otherwise.
// Without an older reader no traversal goes past its successor, so it needs no unlinking.
void LayerChain::release_superseded_layer(const Layer& layer, Layer* older_layer) {
  constexpr std::size_t kPrefetchDistance = 16;
  for (std::size_t index = 0; index < layer.changes.size(); ++index) {
    const PageChange& change = layer.changes[index];
    if (change.old_handle == kZeroPageHandle) continue;
    if (older_layer != nullptr) {
      page_map_->prefetch_links(layer.changes[std::min(index + kPrefetchDistance, layer.changes.size() - 1)]);
      if (page_map_->get_version_layer(change.old_handle) <= older_layer->pin->layer) {
        older_layer->changes.push_back(change);
        continue;
      }
      page_map_->unlink_version(change.page, change.old_handle);
    }
    page_map_->free_version(change.old_handle);
  }
}

}  // namespace furrow::state
