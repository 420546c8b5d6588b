#pragma once

#include <atomic>

#include "common/bytes.h"
#include "common/record.h"

namespace furrow::mempool {

struct Options {
  // Limits on batches that no block lists yet: from one author, and from all. Further batches are dropped, starting
  // with the author that holds the most. A validator admits no more than its own quota.
  std::size_t author_quota_bytes = 16 * kMebibyte;
  std::size_t capacity_bytes = 96 * kMebibyte;
  // Under overload, admitted requests commit within about this time plus six unloaded rounds.
  std::uint32_t target_queue_delay_ms = 220;
  // The network's usual rate of requests. Up to this commit rate, four times the target delay is tolerated: faulty
  // leaders are then a likelier cause than the load, and slow machines need long rounds.
  std::size_t usual_load_bytes_per_s = 3'000'000;
  // false broadcasts every request. That keeps proposals small, but at the daily load it is slower and takes more
  // messages. Use it to compare the routes. See journal/request-routes.md.
  bool use_inline_route = true;
  // true keeps the inline route however slow the rounds are, at as many validators as fit a proposal. With 100
  // validators on one machine that saves a third of the latency. It is off because it ignores the leader's uplink, and
  // gives censors half a second more. Set it if all validators share one machine. See journal/batch-scheduling.md.
  bool prefer_inline_route = false;
  // A validator with far more than its share of the traffic sends batches through relays once sending them to every
  // peer would take more than this, and on a wide-area network more than half of the uplink. 0 turns relaying off.
  std::size_t relay_threshold_bytes_per_s = 24 * kMebibyte;
  // Above this many requests per second in a local network, validators divide the signature checks between them.
  // A validator whose checkers saturate or whose threads wait for cores starts earlier. 0 makes it check everything
  // itself. See journal/shared-signature-checks.md.
  std::size_t shared_check_threshold_per_s = 300'000;
  // Requested batches in flight to one peer. The node derives it from the limits of its send queues.
  std::size_t max_response_bytes_in_flight = 16 * kMebibyte;
  // Not a setting. In the simulator each request can stand for this many, and the sizes that choose a route, a seal
  // time or a block's contents shrink in proportion.
  std::size_t request_weight = 1;
  // Not a setting. True while the threads of a round wait for cores. Null where that is not measured.
  const std::atomic<bool>* cpu_contention_flag = nullptr;
  FURROW_RECORD(Options, author_quota_bytes, capacity_bytes, target_queue_delay_ms, usual_load_bytes_per_s,
                use_inline_route, prefer_inline_route, relay_threshold_bytes_per_s, shared_check_threshold_per_s,
                max_response_bytes_in_flight)
};

}  // namespace furrow::mempool
