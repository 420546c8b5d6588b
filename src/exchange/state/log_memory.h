#pragma once

#include <algorithm>

#include "state/background_worker.h"
#include "state/virtual_memory.h"

namespace furrow::state {

// The memory of an undo log, which is used from its start. The first huge page has small pages, so that a small state
// stays small. A worker allocates the others ahead of the writer, whose log grows fastest when it is already late.
class LogMemory : public VirtualMemory {
 public:
  explicit LogMemory(std::size_t size_bytes) : VirtualMemory{size_bytes} { enable_huge_pages(kHugePageSize); }

  // One thread at a time calls these two. The part from `used_bytes` on is unused. `worker` ends before this object.
  void allocate_ahead(std::size_t used_bytes, BackgroundWorker& worker) {
    for (; allocated_bytes_ < compute_allocated_bytes(used_bytes); allocated_bytes_ += kHugePageSize)
      worker.submit_task([this, offset = allocated_bytes_] { populate_pages(offset); });
  }
  void release_unused_pages(std::size_t used_bytes) {
    const std::size_t kept_bytes = compute_allocated_bytes(used_bytes);
    if (kept_bytes >= allocated_bytes_) return;
    release_pages(kept_bytes, allocated_bytes_ - kept_bytes);
    allocated_bytes_ = kept_bytes;
  }

 private:
  [[nodiscard]] static std::size_t compute_allocated_bytes(std::size_t used_bytes) {
    constexpr std::size_t kMaxSpareBytes = 16 * kHugePageSize;
    return (((used_bytes + std::min(used_bytes / 2, kMaxSpareBytes)) / kHugePageSize) + 1) * kHugePageSize;
  }

  std::size_t allocated_bytes_ = kHugePageSize;
};

}  // namespace furrow::state
