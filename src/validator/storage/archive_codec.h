#pragma once

#include "storage/records.h"

// Converts a run of small committed blocks to and from its compact stored form.
namespace furrow::storage {

// Blocks of a greater total size keep one record for each batch, so that a batch can be read without the others.
inline constexpr std::size_t kMaxArchivedRunBytes = kMebibyte;

// An estimate of the encoded size of `blocks`.
[[nodiscard]] std::size_t estimate_run_bytes(std::span<const CommittedBlock> blocks);

// estimate_run_bytes(blocks) must not exceed kMaxArchivedRunBytes.
[[nodiscard]] ArchivedBlocks compress_blocks(std::span<const CommittedBlock> blocks);

// Fails unless `record` holds exactly the blocks of `headers`.
[[nodiscard]] Result<std::vector<CommittedBlock>> decompress_blocks(const ArchivedBlocks& record,
                                                                    std::span<const ExecutionHeader> headers);

}  // namespace furrow::storage
