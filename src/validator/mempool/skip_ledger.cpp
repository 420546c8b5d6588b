#include "mempool/skip_ledger.h"

namespace furrow::mempool {

using Outcome = RequestsSkipped::Outcome;

void SkipLedger::apply_funding(RequestsSkipped::BatchOutcomes& batch, UnixTimeMs block_time_ms) {
  if (batch.session_skips.empty()) return;
  if (std::exchange(window_index_, block_time_ms / kWindowMs) != block_time_ms / kWindowMs) {
    request_hashes_ = {};
    action_counts_ = {};
  }
  const std::vector<RequestId> request_ids = std::exchange(batch.request_ids, {});
  auto request_id = request_ids.begin();
  auto skip = batch.session_skips.cbegin();
  for (std::size_t index = 0; index < batch.outcomes.size(); ++index) {
    Outcome& outcome = batch.outcomes[index];
    if (outcome != Outcome::ignored && outcome != Outcome::duplicate) continue;
    if (skip != batch.session_skips.end() && skip->entry_index == index) outcome = classify_skip(*request_id, *skip++);
    if (outcome != Outcome::executed) batch.request_ids.push_back(*request_id);
    ++request_id;
  }
}

Outcome SkipLedger::classify_skip(const RequestId& request_id, const RequestsSkipped::SessionSkip& skip) {
  const std::size_t hash = hasher_(request_id);
  if (request_hashes_.contains(hash)) return Outcome::duplicate;
  if (request_hashes_.size() == kCapacity || skip.cost > skip.funded_action_count) return Outcome::ignored;
  std::uint32_t& action_count = action_counts_[skip.account.value];
  if (action_count > skip.funded_action_count - skip.cost) return Outcome::ignored;
  action_count += skip.cost;
  request_hashes_.insert(hash);
  return Outcome::executed;
}

}  // namespace furrow::mempool
