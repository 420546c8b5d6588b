#pragma once

#include "mempool/batch_pool.h"
#include "mempool/open_requests.h"
#include "mempool/route_chooser.h"

namespace furrow::mempool {

// Decides when the open requests become a broadcast batch. Messages, not bytes, are the network's main cost, so batches
// are as rare as the latency allows. On the inline route, only requests that the leaders do not take in time are
// sealed.
class BatchSealer {
 public:
  // While this many batches of the last kBacklogPeriod are overdue, only large ones are sealed. A backlog then makes
  // batches larger, instead of making hints and proposals longer.
  static constexpr std::size_t kMaxBacklogBatches = 6;
  static constexpr std::chrono::seconds kBacklogPeriod{3};

  BatchSealer(const ComponentContext& context, const Options& options, const LinkTable& links,
              const RoundTracker& rounds, const RouteChooser& route, const BatchPool& pool, OpenRequests& requests)
      : context_{context},
        options_{options},
        links_{links},
        rounds_{rounds},
        route_{route},
        pool_{pool},
        requests_{requests} {}

  // At a fixed cadence, how long before a proposal a batch that has spread must be reported to the leader.
  [[nodiscard]] Duration get_margin() const;
  // `listed_digests` are the batches in uncommitted blocks.
  [[nodiscard]] bool is_due(const DigestSet& listed_digests, NextDeadline& deadline) const;
  // Takes every open request. Those that are listed inline are repeated, so that their order survives the loss of that
  // block.
  [[nodiscard]] Batch seal_batch(MonotonicTime now);

 private:
  [[nodiscard]] bool has_backlog(const DigestSet& listed_digests, NextDeadline& deadline) const;
  [[nodiscard]] bool exceeds_inline_limit() const;
  [[nodiscard]] Duration get_seal_age(MonotonicTime accept_time, MonotonicTime now) const;

  const ComponentContext& context_;
  Options options_;
  const LinkTable& links_;
  const RoundTracker& rounds_;
  const RouteChooser& route_;
  const BatchPool& pool_;
  OpenRequests& requests_;
  MonotonicTime seal_time_;
};

}  // namespace furrow::mempool
