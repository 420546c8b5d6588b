#pragma once

#include "exchange/exchange.h"
#include "exchange/hash_index.h"
#include "execution/replay_filter.h"
#include "execution/state_machine.h"

namespace furrow::execution {

// A well-formed request of a block, with a valid signature and within its lifetime.
struct BlockRequest {
  const CheckedBatch::Request* checked = nullptr;
  std::uint32_t batch_index = 0;
  Phase phase{};
  bool has_executed = false;

  // From the request to the end of its batch.
  [[nodiscard]] ByteView get_bytes(const BlockInput& input) const {
    return ByteView{input.full_block.batches[batch_index]->requests}.subspan(checked->body_offset);
  }
  void decode_body(const BlockInput& input, exchange::RequestBody& body) const {
    Reader reader{get_bytes(input)};
    read_value(reader, body);
  }
};

// Decides the order in which a block's requests execute. docs/execution.md states the rule.
class BlockOrder {
 public:
  // `hash_seed` is a local secret against hash flooding, and does not affect results.
  BlockOrder(const exchange::Exchange& exchange, ReplayFilter& filter, std::uint64_t hash_seed)
      : exchange_{exchange}, filter_{filter}, hasher_{hash_seed} {}

  // The exchange and the filter have begun the block and executed none of it. The result points into `input`.
  [[nodiscard]] std::vector<BlockRequest> order_requests(const BlockInput& input);

 private:
  // A request's relation to the later requests for the same account key.
  struct AccountLink {
    std::uint32_t last_request_index;
    Phase earliest_later_phase;
  };

  [[nodiscard]] std::vector<BlockRequest> collect_requests(const BlockInput& input) const;
  [[nodiscard]] std::vector<AccountLink> link_accounts(const std::vector<BlockRequest>& requests) const;
  void assign_phases(const BlockInput& input, std::vector<BlockRequest>& requests);
  [[nodiscard]] bool is_new_and_authorized(const BlockInput& input, const BlockRequest& request);

  const exchange::Exchange& exchange_;
  ReplayFilter& filter_;
  exchange::SeededHasher hasher_;
  exchange::RequestBody body_;
};

// Describes the batches of `input` in which some entry did not execute.
[[nodiscard]] std::vector<RequestsSkipped::BatchOutcomes> list_skipped_requests(const BlockInput& input,
                                                                                std::span<const BlockRequest> requests);

}  // namespace furrow::execution
