#pragma once

#include "common/task_runner.h"
#include "exchange/shard_matcher.h"
#include "exchange/shard_settler.h"

namespace furrow::exchange {

// Executes consecutive requests in stages, each of which has one task per shard:
//
//   plan, by account:    proves that the account's own checks pass, and routes its actions to their markets
//   match, by market:    changes the books, and proves that each fill's margin checks pass
//   number:              assigns order ids, trade ids and portfolios in the order of the block, on the calling thread
//   settle, by account:  changes accounts and positions, and assigns sequence numbers
//
// The events and the hashed state are exactly those of Exchange::execute_requests(). The window is truncated before the
// first request for which a stage cannot prove that, and the caller passes that request to
// Exchange::execute_requests().
//
// Call the methods in the order of their declarations, with no call to the Exchange between them.
class ShardedWindow {
 public:
  static constexpr std::size_t kSettlementTaskCount = std::size_t{2} * kShardCount;

  // `hash_seed` is a local secret against hash flooding.
  ShardedWindow(State& state, std::uint64_t hash_seed);

  void clear_requests();
  // `action_count` is 1 to kMaxActionsPerRequest.
  void add_request(AccountId account, std::uint32_t action_count) {
    data_.shard_requests[get_shard(account)].push_back(data_.request_accounts.size());
    data_.request_accounts.push_back(account);
    data_.request_offsets.push_back(data_.request_offsets.back() + action_count);
  }

  // Returns how many of the requests execute. They have fewer than `max_event_count` events.
  [[nodiscard]] std::size_t match_requests(TaskRunner& runner, const RequestDecoder& decode_requests,
                                           std::size_t max_event_count);
  [[nodiscard]] std::size_t get_executed_action_count() const { return end_index_; }
  [[nodiscard]] TruncationReason get_truncation_reason() const {
    return static_cast<TruncationReason>(data_.truncation.load());
  }

  // The tasks can run concurrently. The longest come first.
  void run_settlement_task(std::size_t task_index);

  // These can run concurrently.
  void merge_shards();
  // Calls visit(request index, events) for the executed requests from `begin` to `end`.
  void visit_events(std::size_t begin, std::size_t end,
                    const std::function<void(std::size_t, std::span<const Event>)>& visit) const;

 private:
  [[nodiscard]] std::size_t compute_max_step_count(std::size_t max_event_count) const;
  void number_outcomes();
  void add_portfolios();

  State& state_;
  WindowData data_;
  std::vector<ShardPlanner> planners_;
  std::vector<ShardMatcher> matchers_;
  std::vector<ShardSettler> settlers_;
  std::vector<Event> unused_events_;
  std::optional<BlockContext> block_;
  CommandIndex end_index_ = 0;
  std::vector<PositionListChange> list_changes_;
};

}  // namespace furrow::exchange
