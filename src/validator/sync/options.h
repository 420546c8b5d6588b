#pragma once

#include <memory>

#include "common/bytes.h"

namespace furrow {
class EpochHistory;
}  // namespace furrow

namespace furrow::sync {

// Any positive values work, however small.
struct Options {
  // The most block or snapshot data that is requested or waiting for execution. One block, or six snapshot chunks, are
  // always allowed.
  std::uint64_t window_bytes = 64 * kMebibyte;
  // The most data that one response carries. Values above 2 MiB count as 2 MiB; a snapshot chunk is never split.
  std::uint64_t response_bytes = 1 * kMebibyte;
  // A snapshot is downloaded instead of blocks if the missing blocks are estimated to exceed this size.
  std::uint64_t snapshot_sync_gap_bytes = 64 * kMebibyte;
  // Limits on history backfill and on the responses to all peers together.
  std::uint64_t backfill_bytes_per_s = 32 * kMebibyte;
  std::uint64_t serve_bytes_per_s = 64 * kMebibyte;
  // If it is set, keys that these epochs have retired prove a block only with a hash chain to a closing block's header.
  std::shared_ptr<const EpochHistory> trusted_epochs;
};

}  // namespace furrow::sync
