#include "gateway/queries/block_search.h"

#include "gateway/committed_frames.h"

namespace furrow::gateway {
namespace {

// More than the blocks that can share a range of order ids, and the latest ones that the index lacks.
constexpr std::size_t kMaxCandidateCount = 1'024;

// Whether the block assigns order ids, and only ones above `order_id`.
bool assigns_later_ids(const ProvenResults& block, exchange::OrderId order_id) {
  std::optional<exchange::OrderId> min_id;
  const auto record_id = [&](exchange::OrderId id) { min_id = std::min(min_id.value_or(id), id); };
  for_each_event(block.results->pages, [&](const exchange::Event& event, std::uint32_t /*page_index*/) {
    if (const auto* placed = std::get_if<exchange::OrderPlaced>(&event)) record_id(placed->order_id);
    const auto* replaced = std::get_if<exchange::OrderReplaced>(&event);
    if (replaced != nullptr && replaced->order_id != replaced->old_order_id) record_id(replaced->order_id);
  });
  return min_id > order_id;
}

}  // namespace

void BlockSearch::include_creation(exchange::OrderId order_id) {
  if (std::exchange(created_order_id_, order_id) == order_id) return;
  std::vector<Height> candidates;
  for (Height height = cursor_; candidates.size() < kMaxCandidateCount; height = candidates.back() - 1) {
    const auto candidate =
        reader_.get_index().find_candidate(history_index::make_order_range_key(order_id), {}, height);
    if (!candidate) break;
    candidates.push_back(*candidate);
  }
  // Ids ascend with the height, so a bisection excludes the later blocks. Each exclusion rests on a block that was
  // read.
  max_creation_height_ = cursor_;
  for (std::span rest{candidates}; rest.size() > 1;) {
    const std::size_t index = (rest.size() - 1) / 2;
    const Result<ProvenResults> block = reader_.read_results(rest[index]);
    const bool is_later = block && assigns_later_ids(*block, order_id);
    if (is_later) max_creation_height_ = rest[index] - 1;
    rest = is_later ? rest.subspan(index + 1) : rest.first(index);
  }
}

Result<std::optional<ProvenResults>> BlockSearch::read_previous_block() {
  while (true) {
    Height height;
    for (const history_index::Key& key : keys_) {
      height = reader_.get_index().find_candidate(key, height + 1, cursor_).value_or(height);
    }
    const history_index::Key range_key = history_index::make_order_range_key(created_order_id_);
    height = reader_.get_index()
                 .find_candidate(range_key, height + 1, std::min(cursor_, max_creation_height_))
                 .value_or(height);
    cursor_ = height;
    if (height == Height{}) return std::optional<ProvenResults>{};
    if (budget_.is_exhausted()) return report_read_limit(height);
    Result<ProvenResults> block = reader_.read_results(height);
    if (!block) return block.error();
    cursor_ = height - 1;
    if (block->header.height == height) {
      budget_.charge_block(*block, ReadBudget::kMaxBlockCostBytes);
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
