#pragma once

#include <map>

#include "exchange/exchange.h"
#include "exchange/hash_index.h"
#include "execution/replay_filter.h"
#include "execution/state_machine.h"

namespace furrow::execution {

// A well-formed request of a block, with a valid signature and within its lifetime.
struct OrderedRequest {
  static constexpr std::uint32_t kNoCopyGroup = 0;

  const CheckedBatch::Request* checked = nullptr;
  std::uint32_t batch_index = 0;
  // These two repeat members of `checked`, which saves a cache miss.
  std::uint32_t body_offset = 0;
  std::uint16_t action_count = 0;
  Phase phase{};
  bool has_executed = false;
  // Equal for the requests with one id, if the block has several. At most the block's number of requests.
  std::uint32_t copy_group = kNoCopyGroup;
  std::optional<exchange::AccountId> account;  // As of the start of the block.

  // From the request to the end of its batch.
  [[nodiscard]] ByteView get_bytes(const BlockInput& input) const {
    return ByteView{input.full_block.batches[batch_index]->requests}.subspan(body_offset);
  }
  void decode_body(const BlockInput& input, exchange::RequestBody& body) const {
    Reader reader{get_bytes(input)};
    read_value(reader, body);
  }
};

// Decides the order in which a block's requests execute. docs/execution.md states the rule.
class BlockOrder {
 public:
  // `hasher` has a local secret against hash flooding, and does not affect results.
  BlockOrder(const exchange::Exchange& exchange, const ReplayFilter& filter, const exchange::SeededHasher& hasher)
      : exchange_{exchange}, filter_{filter}, hasher_{hasher} {}

  // The exchange and the filter have begun the block and executed none of it. `output` then points into `input`, and
  // lacks the requests that an earlier block has executed. Superseded requests can remain, but move no other.
  void order_requests(const BlockInput& input, TaskRunner& runner, std::vector<OrderedRequest>& output);

 private:
  struct AccountPhases {
    Phase earliest_later_phase = Phase::taking;  // Of the account's requests after the current one.
    Phase current_phase = Phase::system;         // The one to which its earlier requests delay the next.
  };

  // What the state at the start of the block says about a request.
  struct Lookup {
    std::optional<exchange::AccountId> account;
    bool is_obsolete = false;  // It has executed, or its session has reached its number.
    bool replaces_taking_order = false;
  };

  void collect_requests(const BlockInput& input);
  void group_copies();
  void look_up_requests(const BlockInput& input, std::size_t begin, std::size_t end);
  void look_up_replacements(const BlockInput& input, std::span<const std::uint32_t> request_indexes);
  [[nodiscard]] bool drop_if_superseded(const BlockInput& input, std::size_t index);
  [[nodiscard]] std::vector<std::uint32_t> list_unsorted_requests() const;
  void sort_sessions(const BlockInput& input, std::span<const std::uint32_t> unsorted_indexes);
  [[nodiscard]] AccountPhases& get_account_phases(std::size_t index);
  void assign_phases(const BlockInput& input);
  [[nodiscard]] bool is_authorized(const BlockInput& input, std::size_t index) const;
  void sort_by_phase(std::vector<OrderedRequest>& output) const;

  const exchange::Exchange& exchange_;
  const ReplayFilter& filter_;
  exchange::SeededHasher hasher_;
  // By account id, and by key for those without one. Both are reset after each block.
  std::vector<AccountPhases> account_phases_;
  std::map<PublicKey, AccountPhases> unknown_account_phases_;

  // One element for each request, in the order of the batches.
  std::vector<OrderedRequest> requests_;
  std::vector<Phase> earliest_later_phases_;
  std::vector<std::uint32_t> copy_groups_;
  std::vector<Lookup> lookups_;
};

// Describes the batches of `input` in which some entry did not execute. `filter` and `exchange` have executed the
// block.
[[nodiscard]] std::vector<RequestsSkipped::BatchOutcomes> list_skipped_requests(
    const BlockInput& input, std::span<const OrderedRequest> requests, const ReplayFilter& filter,
    exchange::Exchange& exchange);

}  // namespace furrow::execution
