#pragma once

#include "messages/notifications.h"
#include "protocol/results.h"

// The messages between the executor and its own workers. Each job gets exactly one answer, with the job's number.
namespace furrow {

namespace execution {
struct CheckedBatch;
}
namespace state {
struct LayerDelta;
class StateHasher;
class StateTree;
}  // namespace state

struct BatchCheckJob {
  struct Item {
    Batch batch;
    bool needs_signature_check = true;
    crypto::SignatureRule signature_rule = crypto::SignatureRule::cofactored;
    bool is_batch_verifiable = true;  // False if an invalid signature is likely.
    // If set, only blocks need the check. It expires when the last of them is discarded, which cancels the check.
    std::optional<std::weak_ptr<const void>> owner;

    [[nodiscard]] bool is_canceled() const { return owner && owner->expired(); }
  };
  std::uint64_t number = 0;
  std::vector<Item> items;
  MonotonicTime send_time;
};

struct BatchCheckFinished {
  std::uint64_t number = 0;
  std::vector<std::shared_ptr<const execution::CheckedBatch>> checks;  // One for each item; empty if canceled.
  Duration queue_delay{};
};

struct HashingJob {
  // The state tree of the delta's store. After the store's first layer, only the hasher's thread calls it.
  std::shared_ptr<state::StateHasher> hasher;
  std::shared_ptr<const state::LayerDelta> delta;
  std::shared_ptr<const ResultPages> pages;
  std::uint64_t number = 0;
  bool is_state_hash_deferred = false;  // The answer then has neither a state hash nor a tree.
};

struct HashingFinished {
  std::uint64_t number = 0;
  Hash state_hash;
  std::shared_ptr<const state::StateTree> tree;
  SharedResults results;
};

// Input of the batch checker, which the runtime runs on a pool of threads: jobs may finish in any order.
using BatchCheckerInput = std::variant<BatchCheckJob>;
// Input of the hasher, which computes a block's state hash and results root while the next block executes.
using HasherInput = std::variant<HashingJob>;

}  // namespace furrow
