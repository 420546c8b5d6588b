#pragma once

// What the stages of a ShardedWindow pass to one another. A command index numbers the actions of the window.

#include <atomic>

#include "exchange/state.h"
#include "exchange/window_statistics.h"

namespace furrow::exchange {

using CommandIndex = std::uint32_t;

class alignas(state::kCacheLineSize) CommandSet {
 public:
  void reset_indexes(CommandIndex end_index) { words_.assign((end_index / kWordBits) + 1, 0); }
  void insert_index(CommandIndex index) { words_[index / kWordBits] |= 1ULL << (index % kWordBits); }
  void insert_set(const CommandSet& other) {
    for (std::size_t word = 0; word < words_.size(); ++word) words_[word] |= other.words_[word];
  }

  // Replaces `indexes` with the members below `end_index`, in ascending order.
  void list_indexes(CommandIndex end_index, std::vector<CommandIndex>& indexes) const {
    indexes.clear();
    for (std::uint32_t word = 0; word <= end_index / kWordBits; ++word) {
      for (std::uint64_t bits = words_[word]; bits != 0; bits &= bits - 1)
        indexes.push_back((word * kWordBits) + std::countr_zero(bits));
    }
    while (!indexes.empty() && indexes.back() >= end_index) indexes.pop_back();
  }

  // Call this between the last insertion and count_indexes_below().
  void compute_ranks() {
    ranks_.assign(1, 0);
    for (const std::uint64_t bits : words_) ranks_.push_back(ranks_.back() + std::popcount(bits));
  }
  [[nodiscard]] std::uint32_t count_indexes_below(CommandIndex index) const {
    return ranks_[index / kWordBits] + std::popcount(words_[index / kWordBits] & ((1ULL << (index % kWordBits)) - 1));
  }

 private:
  static constexpr std::uint32_t kWordBits = 64;

  std::vector<std::uint64_t> words_;
  std::vector<std::uint32_t> ranks_;
};

// One action. Planning sets its kind to an input of matching or to an outcome, and matching sets it to an outcome.
struct alignas(state::kCacheLineSize) Command {
  enum class Kind : std::uint8_t {
    place,
    cancel_slot,
    cancel_command,  // `slot` is the index of the command that places the order.
    placed,
    cancelled,
    cancel_recorded,
    rejected,
  };

  // The new order, with its remainder after matching. For a cancel, the account, the client order id and the expiry
  // time of a recorded cancel, and then the cancelled order.
  Order order;
  AccountSequence sequence;  // Of the outcome.
  Slot slot;                 // kNoSlot for a placed order that did not rest.
  Kind kind;
  RejectReason rejection;
  CancelReason remainder_reason;
  bool can_rest : 1;
  bool is_remainder_cancelled : 1;
  bool is_id_reused : 1;  // A later command assumes that this cancel finds its order.
  bool is_removed : 1;    // The order rested and left the book within the window, so it enters no index.
};
static_assert(sizeof(Command) == state::kCacheLineSize);

// The fill or the cancellation of a resting order by a taker.
struct alignas(state::kCacheLineSize) MakerStep {
  Order order;        // Before the step.
  Quantity quantity;  // 0 for a cancellation.
  CancelReason reason;
};

// The steps of one command.
struct StepRange {
  CommandIndex command_index = 0;
  std::uint32_t first_step = 0;  // In the market shard's steps.
  std::uint32_t step_count = 0;
  std::uint32_t fill_count = 0;
  std::uint32_t first_result = 0;  // Each step has the maker's result and then the taker's.
  TradeId first_trade_id;
};

// The members of FillParty that settlement computes.
struct alignas(state::kCacheLineSize) PartyResult {
  AccountSequence sequence;
  SignedQuantity position;
  Amount fee;
  Amount realized_profit;
  Amount funding_payment;
  Height previous_fill_height;
};

struct PlannedRequest {
  AccountId account;
  CommandIndex first_command;
  std::uint32_t command_count;
  std::uint32_t allowance_cost;
  bool is_cancel_only;
};

struct AccountShardPlan {
  std::vector<PlannedRequest> requests;
  CommandSet commands;
  CommandSet recorded_cancels;
  std::array<CommandSet, kShardCount> routed_commands;  // By market shard.
};

struct MarketShardResult {
  std::vector<MakerStep> steps;
  std::vector<StepRange> step_ranges;
  std::vector<std::pair<CommandIndex, AccountId>> new_portfolios;  // In the order of their fills, with repetitions.
  CommandSet placed_orders;
  CommandSet recorded_cancels;
  std::array<CommandSet, kShardCount> maker_commands;  // By the account shard of a maker that the command meets.
};

// Until a window's orders are numbered, the id of a new one is this flag plus its command index.
inline constexpr std::uint64_t kProvisionalIdFlag = 1ULL << 63U;
[[nodiscard]] inline bool is_provisional(OrderId id) { return (id.value & kProvisionalIdFlag) != 0; }
[[nodiscard]] inline CommandIndex get_placing_command(OrderId id) { return static_cast<CommandIndex>(id.value); }

// The equity that an account's orders and recorded cancels require, besides the initial margin of its positions. Of
// the rest, a window's new orders and cancels may use one half, and the fills of all market shards share the other.
[[nodiscard]] inline Int128 compute_reserved_equity(const ResourceAmounts& amounts, const Account& account) {
  return account.order_margin +
         (Int128{account.order_count + account.recorded_cancel_count} * amounts.equity_per_order);
}

struct WindowData {
  // Ends the window before the request of command `index`, unless it already ends earlier. Thread-safe.
  void truncate_at(CommandIndex index, TruncationReason reason) {
    const std::uint64_t value = (std::uint64_t{index} << 32U) | static_cast<std::uint64_t>(reason);
    for (std::uint64_t old_value = truncation.load();
         value < old_value && !truncation.compare_exchange_weak(old_value, value);) {
    }
  }
  [[nodiscard]] CommandIndex get_end_index() const { return truncation.load(std::memory_order_relaxed) >> 32U; }

  // The methods below require the numbering that follows matching.
  [[nodiscard]] OrderId resolve_order_id(OrderId id) const {
    return is_provisional(id) ? first_order_id + placed_orders.count_indexes_below(get_placing_command(id)) : id;
  }
  [[nodiscard]] const StepRange& get_step_range(CommandIndex index) const {
    return step_ranges[step_range_indexes[index]];
  }
  [[nodiscard]] std::span<const MakerStep> get_steps(CommandIndex index) const {
    const StepRange& range = get_step_range(index);
    return std::span{market_results[get_shard(commands[index].order.get_market())].steps}.subspan(range.first_step,
                                                                                                  range.step_count);
  }

  std::vector<Command> commands;
  std::vector<AccountId> request_accounts;
  std::vector<CommandIndex> request_offsets{0};  // Of each request's commands, and of the end.
  std::array<std::vector<std::uint32_t>, kShardCount> shard_requests;
  std::array<AccountShardPlan, kShardCount> account_plans;
  std::array<MarketShardResult, kShardCount> market_results;

  OrderId first_order_id;
  std::uint64_t first_cancel_number = 0;
  CommandSet placed_orders;
  CommandSet recorded_cancels;
  std::vector<StepRange> step_ranges;             // The first one is empty.
  std::vector<std::uint32_t> step_range_indexes;  // By command.
  std::vector<PartyResult> party_results;

  // The index of the first command that cannot execute, and then the TruncationReason, in 32 bits each.
  alignas(state::kCacheLineSize) std::atomic<std::uint64_t> truncation = 0;
};

}  // namespace furrow::exchange
