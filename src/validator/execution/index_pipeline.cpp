#include "execution/index_pipeline.h"

#include "common/assert.h"

namespace furrow::execution {

void IndexPipeline::clear_lookups() {
  inherited_slots_.clear();
  next_.entries.assign(1, {});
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
  const exchange::PreparedLookups& current = indexes_.get_prepared_lookups();
  for (const exchange::Lookup& lookup : next_.lookups) {
    if (lookup.slot != &lookup.own_slot) continue;
    const std::uint32_t number = current.entries[current.find_entry(lookup)].lookup_number;
    if (number != 0) inherited_slots_.emplace_back(lookup.slot, &current.lookups[number - 1].own_slot);
  }
}

void IndexPipeline::update_order_ids() {
  const std::lock_guard lock{order_id_update_.mutex};
  if (!std::exchange(order_id_update_.has_started, true)) indexes_.apply_to_order_ids(previous_changes_);
}

}  // namespace furrow::execution
