#pragma once

#include "protocol/sync_records.h"

namespace furrow {

struct ProvenResults {
  ExecutionHeader header;
  FinalityProof finality;
  SharedResults results;
  // The size of the archived blocks that this read had to decode, which are all those archived with this one.
  std::size_t decoded_archive_bytes = 0;
};

// Read access to the durable committed history. Thread-safe. Calls block on the disk but never delay the log writer.
// They return an error for a height that is pruned, not yet downloaded, damaged, or above the committed height.
class CommittedHistory {
 public:
  virtual ~CommittedHistory() = default;

  // The header of the last block at or below `height`. Its height is lower if `height` was skipped.
  [[nodiscard]] virtual Result<ExecutionHeader> read_header(Height height) const = 0;
  // `height` must be one that has a block.
  [[nodiscard]] virtual Result<FullBlock> read_block(Height height) const = 0;
  [[nodiscard]] virtual Result<FinalityProof> read_finality(Height height) const = 0;
  // The results of the first block at or above `height`. It never skips a block that is unavailable.
  [[nodiscard]] virtual Result<ProvenResults> read_results(Height height) const = 0;
  // Every block up to `after` is earlier than `time_ms`, and no block above `last` is. The two are equal unless the
  // blocks between them are not stored.
  [[nodiscard]] virtual HeightRange find_heights_at_time(UnixTimeMs time_ms) const = 0;
  // The highest height up to `max_height` that has its block and its results, or 0. It reads no file.
  [[nodiscard]] virtual Height find_stored_height(Height max_height) const = 0;
};

}  // namespace furrow
