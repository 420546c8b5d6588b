#pragma once

#include "gateway/queries/results_reader.h"

namespace furrow::gateway {

// Reads, from the latest to the earliest, the blocks that may have one of some keys. Blocks on the disk.
class BlockSearch {
 public:
  BlockSearch(ResultsReader& reader, std::vector<history_index::Key> keys, Height max_height)
      : reader_{reader}, keys_{std::move(keys)}, cursor_{max_height} {}

  // Returns nothing once no block is left. Fails if the next block is unavailable or the query's budget is used up.
  [[nodiscard]] Result<std::optional<ProvenResults>> read_previous_block();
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
  ResultsReader& reader_;
  std::vector<history_index::Key> keys_;
  Height cursor_;
  exchange::OrderId created_order_id_;
  Height max_creation_height_;
  ReadBudget budget_{ReadBudget::kQueryBytes};
};

}  // namespace furrow::gateway
