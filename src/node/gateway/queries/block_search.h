#pragma once

#include "gateway/queries/results_reader.h"

namespace furrow::gateway {

// Reads, from the latest to the earliest, the blocks that may have one of some keys. Blocks on the disk.
class BlockSearch {
 public:
  // The search for each key ends at the candidate of the previous keys, so the most frequent one comes first.
  BlockSearch(ResultsReader& reader, std::vector<history_index::Key> keys, Height max_height)
      : reader_{reader}, keys_{std::move(keys)}, cursor_{max_height} {}

  // Returns nothing once no block is left. Fails if the next block is unavailable or the query's budget is used up.
  [[nodiscard]] Result<std::optional<ProvenResults>> read_previous_block();
  // `block` is the last one that was read. If only a collision of fingerprints made it a candidate, its cost is taken
  // back, so that no answer depends on the activity of a colliding key.
  void refund_collision(const ProvenResults& block);
  // After a failed read, moves the cursor below the missing blocks. Returns false if that leaves nothing to read.
  [[nodiscard]] bool skip_gap();
  // Also reads the block at or below the cursor that assigned `order_id`. It replaces the order of an earlier call.
  void include_creation(exchange::OrderId order_id);
  void exclude_creation() {
    created_order_id_ = {};
    max_creation_height_ = {};
  }
  void set_keys(std::vector<history_index::Key> keys) { keys_ = std::move(keys); }
  [[nodiscard]] const ReadBudget& get_budget() const { return budget_; }
  // Every block above it has been returned or has none of the keys.
  [[nodiscard]] Height get_cursor() const { return cursor_; }

 private:
  // Descending from max_creation_height_. A collision can end the list early.
  [[nodiscard]] std::vector<Height> list_creation_candidates() const;
  // Lowers max_creation_height_. Returns whether the creation is below all of `candidates`.
  bool exclude_later_blocks(std::vector<Height> candidates);

  ResultsReader& reader_;
  std::vector<history_index::Key> keys_;
  Height cursor_;
  exchange::OrderId created_order_id_;
  Height max_creation_height_;
  ReadBudget budget_{ReadBudget::kQueryBytes};
  ReadBudget previous_budget_;  // Before the last block.
};

// Whether the history shows that the account's first event is at one of `heights`. Blocks on the disk.
[[nodiscard]] bool is_account_created_after(ResultsReader& reader, exchange::AccountId account, HeightRange heights);

}  // namespace furrow::gateway
