#pragma once

#include "common/deadline.h"
#include "mempool/batch_pool.h"
#include "mempool/check_sharer.h"
#include "mempool/route_chooser.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Gets this validator's batches to its peers, directly or through relays, until a block lists them.
class BatchSender {
 public:
  BatchSender(const ComponentContext& context, const LinkTable& links, const RouteChooser& route,
              const BatchPool& pool);

  // A claim of `sharer` travels with the batch, if that goes directly.
  void send_batch(const Batch& batch, CheckSharer& sharer, MonotonicTime now);
  // Both send digests only, and a peer requests what it lacks: a backlog must not multiply the upload.
  // `listed_digests` are the batches in uncommitted blocks.
  void offer_to_peer(PeerIndex peer, const DigestSet& listed_digests, Instant now);
  void offer_overdue_batches(const DigestSet& listed_digests, UnixTimeMs unix_ms, NextDeadline& deadline);

 private:
  // Of the unlisted, unexpired batches that were sealed by `seal_time`.
  [[nodiscard]] BatchOffer make_offer(const DigestSet& listed_digests, MonotonicTime seal_time,
                                      UnixTimeMs unix_ms) const;

  const ComponentContext& context_;
  const LinkTable& links_;
  const RouteChooser& route_;
  const BatchPool& pool_;
  std::mt19937_64 generator_;
  MonotonicTime next_offer_time_;
  MonotonicTime relay_allowed_time_;
  Metric& direct_batch_count_;
  Metric& relayed_batch_count_;
  Metric& resent_batch_count_;
};

}  // namespace furrow::mempool
