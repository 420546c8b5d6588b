#pragma once

#include "messages/component.h"

namespace furrow::mempool {

// Passes batches to storage ahead of their block, which shortens the fsync before the vote. It passes them in groups,
// because waking the log writer and a write call cost more than copying a small batch.
class EarlyWriter {
 public:
  static constexpr std::size_t kGroupBytes = 128 * kKibibyte;
  // A smaller batch is written with its block.
  static constexpr std::size_t kMinBatchBytes = 4 * kKibibyte;

  explicit EarlyWriter(Outbox& outbox) : outbox_{outbox} {}

  void add_batch(const Batch& batch) {
    if (batch.get_encoded_size() < kMinBatchBytes) return;
    group_.push_back(batch);
    group_bytes_ += batch.get_encoded_size();
    if (group_bytes_ < kGroupBytes) return;
    for (Batch& member : group_) outbox_.send<StorageInput>(StoreBatch{std::move(member)});
    discard_group();
  }

  // Storage writes a batch with the first block that lists it, if it has not done so before.
  void discard_group() {
    group_.clear();
    group_bytes_ = 0;
  }

 private:
  Outbox& outbox_;
  std::vector<Batch> group_;
  std::size_t group_bytes_ = 0;
};

}  // namespace furrow::mempool
