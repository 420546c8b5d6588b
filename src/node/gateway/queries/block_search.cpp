#include "gateway/queries/block_search.h"

#include "gateway/committed_frames.h"

namespace furrow::gateway {
namespace {

// More than the latest blocks that the index usually lacks.
constexpr std::size_t kMaxUnindexedCandidateCount = 1'024;

std::optional<exchange::OrderId> find_lowest_assigned_id(const ProvenResults& block) {
  std::optional<exchange::OrderId> min_id;
  const auto record_id = [&](exchange::OrderId id) { min_id = std::min(min_id.value_or(id), id); };
  for_each_event(block.results->pages, [&](const exchange::Event& event, std::uint32_t /*page_index*/) {
    if (const auto* placed = std::get_if<exchange::OrderPlaced>(&event)) record_id(placed->order_id);
    const auto* replaced = std::get_if<exchange::OrderReplaced>(&event);
    if (replaced != nullptr && replaced->order_id != replaced->old_order_id) record_id(replaced->order_id);
  });
  return min_id;
}

bool has_any_key(const ProvenResults& block, const std::vector<history_index::Key>& keys) {
  bool is_found = false;
  for_each_event(block.results->pages, [&](const exchange::Event& event, std::uint32_t /*page_index*/) {
    for (const history_index::Key& key : keys) is_found = is_found || history_index::has_key(event, key);
  });
  return is_found;
}

}  // namespace

void BlockSearch::include_creation(exchange::OrderId order_id) {
  if (std::exchange(created_order_id_, order_id) == order_id) return;
  max_creation_height_ = cursor_;
  while (exclude_later_blocks(list_creation_candidates())) {
  }
}

std::vector<Height> BlockSearch::list_creation_candidates() const {
  const history_index::Index& index = reader_.get_index();
  const history_index::Key key = history_index::make_order_range_key(created_order_id_);
  std::vector<Height> candidates;
  std::optional<Height> min_height;
  std::size_t unindexed_count = 0;
  for (Height height = max_creation_height_; unindexed_count < kMaxUnindexedCandidateCount;) {
    const auto candidate = index.find_candidate(key, min_height.value_or(Height{}), height);
    if (!candidate) break;
    height = candidates.emplace_back(*candidate) - 1;
    if (!index.is_indexed(*candidate)) {
      ++unindexed_count;
    } else if (!min_height && key.first_value != 0) {
      // The previous range of ids ends the search, which would otherwise visit every older run.
      min_height = index.find_candidate({key.kind, key.first_value - 1}, {}, *candidate).value_or(Height{});
    }
  }
  return candidates;
}

// Ids ascend with the height, so this is a bisection. Each exclusion rests on a block that was read.
bool BlockSearch::exclude_later_blocks(std::vector<Height> candidates) {
  if (candidates.empty()) return false;
  const Height lowest_height = candidates.back();
  bool excludes_all = reader_.get_index().is_indexed(lowest_height);
  while (!candidates.empty()) {
    const auto middle = candidates.begin() + ((std::ssize(candidates) - 1) / 2);
    const Result<ProvenResults> block = reader_.read_results(*middle);
    const std::optional<exchange::OrderId> min_id = block ? find_lowest_assigned_id(*block) : std::nullopt;
    if (min_id > created_order_id_) {
      max_creation_height_ = *middle - 1;
      candidates.erase(candidates.begin(), middle + 1);
    } else if (block && !min_id && reader_.get_index().is_indexed(*middle)) {
      candidates.erase(middle);  // A collision.
    } else {
      excludes_all = false;
      candidates.erase(middle, candidates.end());
    }
  }
  if (excludes_all) max_creation_height_ = lowest_height - 1;
  return excludes_all;
}

Result<std::optional<ProvenResults>> BlockSearch::read_previous_block() {
  while (true) {
    const history_index::Key range_key = history_index::make_order_range_key(created_order_id_);
    Height height =
        reader_.get_index().find_candidate(range_key, {}, std::min(cursor_, max_creation_height_)).value_or(Height{});
    for (const history_index::Key& key : keys_) {
      height = reader_.get_index().find_candidate(key, height + 1, cursor_).value_or(height);
    }
    cursor_ = height;
    if (height == Height{}) return std::optional<ProvenResults>{};
    if (budget_.is_exhausted()) return report_read_limit(height);
    Result<ProvenResults> block = reader_.read_results(height);
    if (!block) return block.error();
    cursor_ = height - 1;
    if (block->header.height == height) {
      previous_budget_ = budget_;
      budget_.charge_block(*block, ReadBudget::kMaxBlockCostBytes);
      return std::optional{*std::move(block)};
    }
    // A view change skipped the height.
    const Result<ExecutionHeader> previous = reader_.get_history().read_header(height);
    if (!previous) return previous.error();
    cursor_ = previous->height;
  }
}

void BlockSearch::refund_collision(const ProvenResults& block) {
  if (!reader_.get_index().is_indexed(block.header.height)) return;
  std::vector<history_index::Key> keys = keys_;
  if (block.header.height <= max_creation_height_)
    keys.push_back(history_index::make_order_range_key(created_order_id_));
  if (!has_any_key(block, keys)) budget_ = previous_budget_;
}

bool BlockSearch::skip_gap() {
  const Height stored_height = reader_.get_history().find_stored_height(cursor_);
  if (stored_height == cursor_ || stored_height == Height{}) return false;
  cursor_ = stored_height;
  return true;
}

bool is_account_created_after(ResultsReader& reader, exchange::AccountId account, HeightRange heights) {
  const std::vector keys{history_index::make_account_creation_key(account)};
  BlockSearch search{reader, keys, heights.last};
  while (true) {
    const auto block = search.read_previous_block();
    if (!block && search.skip_gap()) continue;  // An account is created only once.
    if (!block || !*block || (*block)->header.height <= heights.after) return false;
    if (has_any_key(**block, keys)) return true;
    search.refund_collision(**block);
  }
}

}  // namespace furrow::gateway
