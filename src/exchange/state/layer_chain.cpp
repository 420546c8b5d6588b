#include "state/layer_chain.h"

#include <utility>

namespace furrow::state {

LayerChain::LayerChain(std::shared_ptr<PageMap> page_map)
    : page_map_{std::move(page_map)}, committed_pin_{std::make_shared<const LayerPin>(page_map_, 0)} {}

void LayerChain::add_layer(SharedPin pin, std::vector<PageChange> changes) {
  superseded_layers_.push_back({std::exchange(committed_pin_, std::move(pin)), std::move(changes)});
}

void LayerChain::collect_garbage() {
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
