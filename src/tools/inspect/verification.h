#pragma once

#include "storage/recovery.h"

namespace furrow::inspect {

struct FileDamage {
  std::string file;
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  FURROW_RECORD(FileDamage, file, begin_offset, end_offset)
};

struct VerificationReport {
  // False if there are errors, which include missing heights. Damage alone has been repaired or has hit records that
  // are no longer needed.
  bool is_valid = false;
  std::uint64_t segment_count = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t block_count = 0;
  std::optional<Height> snapshot_height;
  // The heights whose blocks, batches and certificates passed.
  std::vector<HeightRange> block_ranges;
  std::vector<HeightRange> results_ranges;
  // Invalid bytes that a power loss may have left in an unsynced write.
  std::vector<FileDamage> torn_tails;
  std::vector<FileDamage> damage;
  std::vector<std::string> errors;
  FURROW_RECORD(VerificationReport, is_valid, segment_count, size_bytes, block_count, snapshot_height, block_ranges,
                results_ranges, torn_tails, damage, errors)
};

// Checks every checksum, digest, header link, certificate and results root, restores the snapshot, and checks that no
// height is missing. Pruning removes the oldest heights, so those are required only from `first_required_height` on.
[[nodiscard]] VerificationReport verify_directory(const Chain& chain, const storage::RecoveredDirectory& directory,
                                                  std::optional<Height> first_required_height = {});

}  // namespace furrow::inspect
