#pragma once

#include "messages/storage.h"
#include "storage/records.h"

// Converts a run of small committed blocks and their results to and from the compact form that docs/storage.md
// specifies. Fields of one kind are compressed together, and what can be recomputed is left out.
namespace furrow::storage {

// Blocks of a greater total size keep one record for each batch, so that a batch can be read without the others.
inline constexpr std::size_t kMaxArchivedRunBytes = 3 * kMebibyte / 2;

// ResultPages whose receipts name their requests by position in the block.
struct ArchivedResults {
  Bytes request_references;
  Bytes events;
  std::vector<std::uint32_t> page_end_offsets;
};

struct DecodedRun {
  // Without their headers, against which the caller checks them.
  std::vector<CommittedBlock> blocks;
  // One for each block, or none.
  std::vector<ArchivedResults> results;
};

// An estimate of the encoded size of `blocks` and of the results that they have.
[[nodiscard]] std::size_t estimate_run_bytes(std::span<const ExecutedBlock> blocks);

// estimate_run_bytes(blocks) must not exceed kMaxArchivedRunBytes. The results are included if every block has them.
[[nodiscard]] ArchivedRun encode_run(const Hash& chain_id, std::span<const ExecutedBlock> blocks);

[[nodiscard]] Result<DecodedRun> decode_run(const ArchivedRun& record);
[[nodiscard]] Result<DecodedRun> decode_run(const ArchivedBlocks& record);

// The caller checks the pages against the results root.
[[nodiscard]] Result<ResultPages> decode_results(const Hash& chain_id, const DecodedRun& run, Height height);

[[nodiscard]] inline HeightRange get_heights(std::span<const ExecutedBlock> blocks) {
  return {blocks.front().committed.full_block.block->parent_height, blocks.back().committed.header.height};
}

}  // namespace furrow::storage
