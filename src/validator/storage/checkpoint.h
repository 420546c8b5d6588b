#pragma once

#include <map>

#include "storage/history.h"

namespace furrow::storage {

// The records that are not history. Every log segment starts with a copy, so a start reads only the last segment.
struct Checkpoint {
  // One pair of statements proves a validator faulty; a few more show whether it continued.
  static constexpr std::size_t kMaxEquivocationsPerValidator = 4;

  std::optional<SafetyRecord> safety;
  // Of the last safety record before a torn write. Its commit may have been reported, and then lost in that write.
  std::optional<QuorumCertificate> earlier_commit_certificate;
  std::map<Hash, BlockRecord> uncommitted_blocks;
  std::vector<Equivocation> equivocations;

  // Returns false for a duplicate. At the limit, it replaces the validator's oldest record.
  bool add_equivocation(const Equivocation& equivocation);
  void remove_blocks_up_to(Height committed_height);
  // The lowest segment that holds a batch of an uncommitted block.
  [[nodiscard]] std::optional<SegmentNumber> find_first_segment() const;
  // The commit that follows from these records alone: the safety record's certificate commits a stored child of
  // `committed_height`, in which no signature is invalid.
  [[nodiscard]] std::optional<CommitRecord> derive_commit(Height committed_height) const;
  // Returns the blocks above `committed_height` in ascending order, and removes the others and the unreadable ones.
  [[nodiscard]] std::vector<FullBlock> read_blocks_above(const History& history, Height committed_height);

 private:
  [[nodiscard]] std::optional<CommitRecord> derive_commit(Height committed_height,
                                                          const QuorumCertificate& certificate) const;
};

}  // namespace furrow::storage
