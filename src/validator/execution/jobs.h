#pragma once

#include "execution/phase.h"
#include "messages/execution.h"
#include "protocol/results.h"
#include "state/state_hasher.h"

// The executor's messages to its workers. A worker owns a job's outputs until it sends the job back.
namespace furrow {
namespace execution {

// The parts of a batch's check that depend on no state and no block.
struct CheckedBatch {
  struct Request {
    RequestId id;
    PublicKey account_key;
    std::uint32_t entry_index = 0;  // Counts malformed entries too.
    std::uint32_t body_offset = 0;  // In BatchContent::requests.
    std::uint16_t action_count = 0;
    Phase phase{};  // See classify_request().
    bool has_replacement : 1 = false;
    bool is_signed_by_owner : 1 = false;
  };

  // The well-formed requests. Decoded actions are up to 50 times larger than encoded ones, so they are not kept.
  std::vector<Request> requests;
  std::vector<std::uint32_t> invalid_signature_indexes;  // Values of Request::entry_index.
  std::uint32_t entry_count = 0;
  std::uint32_t action_count = 0;  // Of `requests`.
  bool is_ready = false;           // Only the executor accesses this: the job has returned.
};

}  // namespace execution

struct BatchCheckJob {
  struct Item {
    Batch batch;
    bool needs_signature_check = true;
    bool is_live = true;  // False during catch-up.
    std::shared_ptr<execution::CheckedBatch> output;
  };
  std::vector<Item> items;
  std::size_t size_bytes = 0;
};

struct HashingJob {
  std::shared_ptr<state::StateHasher> hasher;
  state::LayerDelta delta;  // The hasher releases the inputs.
  std::shared_ptr<const ResultPages> pages;

  Hash state_hash;
  state::SnapshotManifest manifest;
  SharedResults results;
};

}  // namespace furrow
