#pragma once

#include <functional>

#include "protocol/genesis.h"

namespace furrow::liar {

// Unlike a Behavior, each is a sequence of steps against chosen validators. docs/simulator.md describes them.
BOOST_DEFINE_ENUM_CLASS(Strategy,
                        // With invented batches in blocks that are certified.
                        oversized_batch, oversized_batch_then_silence, repeated_inline_batches, misattributed_batches,
                        // With blocks that are abandoned.
                        forged_siblings, malformed_siblings, future_siblings, pinned_blocks, stalled_run,
                        // In any role.
                        copied_batches, hidden_commit_headers, results_requests)

struct StrategyOptions {
  Strategy strategy{};
  std::function<bool()> is_triggered;  // The strategy applies while it returns true.
  std::vector<PeerIndex> targets;      // Honest validators.
  std::size_t payload_bytes = 3 * kMebibyte;
  // With pinned_blocks and stalled_run: the number of consecutive faulty terms to wait for.
  std::size_t run_length = 2;
  // With repeated_inline_batches: the number of blocks that list the same batches.
  std::size_t repetition_count = 4;
};

}  // namespace furrow::liar
