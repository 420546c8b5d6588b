#pragma once

#include "common/bytes.h"
#include "common/record.h"

namespace furrow::mempool {

struct Options {
  // Limits on batches that no block lists yet: from one author, and from all. Further batches are dropped, starting
  // with the author that holds the most. A validator admits no more than its own quota.
  std::size_t author_quota_bytes = 16 * kMebibyte;
  std::size_t capacity_bytes = 96 * kMebibyte;
  // At a fixed cadence, a batch is sealed this long, plus the round trip to a quorum, before a proposal is due. At most
  // half an interval.
  std::uint32_t seal_margin_ms = 20;
  // If not 0, every request is broadcast, in batches that are sealed at this age. That keeps proposals small, but at
  // the daily load it is slower and takes more messages, so it is off. Use it to compare, or if leaders' uplinks are
  // far below 1 Gbit/s. See journal/request-routes.md and journal/batch-timing.md.
  std::uint32_t fixed_seal_interval_ms = 0;
  // A validator with far more than its share of the traffic sends batches through relays once sending them to every
  // peer would take more than this. 0 turns relaying off.
  std::size_t relay_threshold_bytes_per_s = 24 * kMebibyte;
  // Above this many requests per second in the whole network, validators divide the signature checks between them.
  // A validator whose checkers saturate starts earlier. 0 makes it check everything itself. See
  // journal/shared-signature-checks.md.
  std::size_t shared_check_threshold_per_s = 160'000;
  FURROW_RECORD(Options, author_quota_bytes, capacity_bytes, seal_margin_ms, fixed_seal_interval_ms,
                relay_threshold_bytes_per_s, shared_check_threshold_per_s)
};

}  // namespace furrow::mempool
