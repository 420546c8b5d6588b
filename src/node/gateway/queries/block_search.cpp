#include "gateway/queries/block_search.h"

namespace furrow::gateway {

Result<std::optional<ProvenResults>> BlockSearch::read_previous_block() {
  while (true) {
    Height height;
    for (const history_index::Key& key : keys_) {
      height = reader_.get_index().find_candidate(key, height + 1, cursor_).value_or(height);
    }
    cursor_ = height;
    if (height == Height{}) return std::optional<ProvenResults>{};
    if (budget_.is_exhausted()) {
      return make_error("the search reached its read limit at height {}; the index may still be incomplete", height);
    }
    Result<ProvenResults> block = reader_.read_results(height);
    if (!block) return block.error();
    cursor_ = height - 1;
    if (block->header.height == height) {
      budget_.charge_block(*block);
      return std::optional{*std::move(block)};
    }
    // A view change skipped the height.
    const Result<ExecutionHeader> previous = reader_.get_history().read_header(height);
    if (!previous) return previous.error();
    cursor_ = previous->height;
  }
}

bool BlockSearch::skip_gap() {
  const Height stored_height = reader_.get_history().find_stored_height(cursor_);
  if (stored_height == cursor_ || stored_height == Height{}) return false;
  cursor_ = stored_height;
  return true;
}

}  // namespace furrow::gateway
