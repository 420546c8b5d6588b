#include "execution/index_pipeline.h"

#include "common/assert.h"

namespace furrow::execution {

void IndexPipeline::clear_lookups() {
  inherited_slots_.clear();
  next_.slots.clear();
}

void IndexPipeline::begin_step(std::span<const exchange::ResolvedRequest> next_requests) {
  for (Update* const update : {&client_id_update_, &order_id_update_}) {
    FURROW_ASSERT(update->has_started, "an index lacks the previous step's {} changes",
                  previous_changes_.orders.size());
    update->has_started = false;
  }
  for (const auto& [slot, previous_slot] : inherited_slots_) state::prefetch_bytes_exclusively<1>(slot);
  for (const auto& [slot, previous_slot] : inherited_slots_) *slot = *previous_slot;
  previous_changes_.clear_changes();
  indexes_.swap_buffers(*this, previous_changes_, next_);
  next_.requests = next_requests;
}

void IndexPipeline::update_client_ids() {
  const std::lock_guard lock{client_id_update_.mutex};
  if (std::exchange(client_id_update_.has_started, true)) return;
  indexes_.apply_to_client_ids(previous_changes_);
  indexes_.look_up_requests(next_);
  inherited_slots_.clear();
  const auto& current_slots = indexes_.get_prepared_lookups().slots;
  for (const auto& [key, slot] : next_.slots) {
    if (const auto current = current_slots.find(key); current != current_slots.end())
      inherited_slots_.emplace_back(slot, current->second);
  }
}

void IndexPipeline::update_order_ids() {
  const std::lock_guard lock{order_id_update_.mutex};
  if (!std::exchange(order_id_update_.has_started, true)) indexes_.apply_to_order_ids(previous_changes_);
}

}  // namespace furrow::execution
