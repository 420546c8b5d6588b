#pragma once

#include <mutex>

#include "exchange/deferred_indexes.h"

namespace furrow::execution {

// Lets other threads maintain the exchange's deferred indexes while the rules run:
//
//   the rules' thread, step n:      executes its requests, and logs their changes
//   update_order_ids(), step n:     applies the changes of step n - 1
//   update_client_ids(), step n:    the same, and then looks up the client order ids that step n + 1 will name
//
// Those lookups lack the changes of step n, so each one whose key step n names too inherits that step's result. Any
// other read first finishes the step's update. Every answer is therefore that of a current index, whatever the timing.
class IndexPipeline final : public exchange::IndexUpdater {
 public:
  explicit IndexPipeline(exchange::DeferredIndexes& indexes)
      : indexes_{indexes}, next_{indexes.get_prepared_lookups()} {}

  // Call it before a block's first step.
  void clear_lookups();
  // The rules' thread calls it while no update runs. `next_requests` are those of the step after this one, and stay
  // valid until that ends.
  void begin_step(std::span<const exchange::ResolvedRequest> next_requests);

  // Call each at least once in each step, on any thread of one TaskRunner.
  void update_client_ids() override;
  void update_order_ids() override;

 private:
  struct alignas(state::kCacheLineSize) Update {
    std::mutex mutex;  // Held during the update. Afterwards the index belongs to the rules' thread.
    bool has_started = true;
  };

  exchange::DeferredIndexes& indexes_;
  exchange::ChangeLog previous_changes_;
  exchange::PreparedLookups next_;
  // For each key of next_ that the current step names too: its result in next_, and in the current step.
  std::vector<std::pair<exchange::Slot*, const exchange::Slot*>> inherited_slots_;
  Update client_id_update_;
  Update order_id_update_;
};

}  // namespace furrow::execution
