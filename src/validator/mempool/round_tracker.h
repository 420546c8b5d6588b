#pragma once

#include "common/deadline.h"
#include "mempool/digest_table.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// Follows who proposes next and when, and derives the mempool's delays from the round time. A fixed cadence is merely
// a long round.
class RoundTracker {
 public:
  // A message is repeated after this fraction of the time that it has been waiting for its effect.
  static constexpr int kBackoffDivisor = 4;

  RoundTracker(const ComponentContext& context, const LinkTable& links)
      : chain_{context.chain}, links_{links}, listed_digests_{0, DigestHasher{context}} {}

  // `schedule` must not list committed blocks.
  void apply_schedule(ProposalScheduled schedule, MonotonicTime now);
  // A certificate has opened `height`.
  void record_open_height(Height height, MonotonicTime now);
  // Call it after each measurement. While `is_congested`, a longer round trip is mostly queueing, and is adopted
  // slowly.
  void update_round_trip(bool is_congested);

  // Absent until consensus has started.
  [[nodiscard]] const std::optional<ProposalScheduled>& get_schedule() const { return schedule_; }
  [[nodiscard]] Height get_open_height() const { return open_height_; }
  // The batches in the schedule's uncommitted blocks.
  [[nodiscard]] const DigestSet& get_listed_digests() const { return listed_digests_; }

  [[nodiscard]] Duration get_round_time() const;
  // The round time that the links and the genesis allow. Unlike get_round_time(), it does not grow with the load.
  [[nodiscard]] Duration get_unloaded_round_time() const;
  // The part of a round that is neither propagation nor pacing. It grows when processors are short.
  [[nodiscard]] Duration get_processing_time() const;
  // A working leader lists a request within this time.
  [[nodiscard]] Duration get_listing_timeout() const;
  // A request that is unlisted for this long is overdue: it was lost or omitted.
  [[nodiscard]] Duration get_overdue_age() const;
  // If the open height has no proposal yet, the time from which a leader with work is late.
  [[nodiscard]] std::optional<MonotonicTime> find_proposal_due_time() const;

  // The remaining functions require a schedule.

  // Since when the next proposal has been awaited.
  [[nodiscard]] MonotonicTime get_height_start_time() const { return height_start_time_; }
  // The last time at which a batch can be broadcast and reported to the leader before the next proposal.
  [[nodiscard]] MonotonicTime get_last_seal_time() const;
  // The leader hears from all n validators, so each sends it one message at the start of a round, and more only in a
  // long round, or if it is one of the few major senders.
  [[nodiscard]] MonotonicTime get_next_send_time(MonotonicTime previous_send_time, bool is_major_sender = false) const;

 private:
  const Chain& chain_;
  const LinkTable& links_;
  std::optional<ProposalScheduled> schedule_;
  DigestSet listed_digests_;
  MonotonicTime height_start_time_;
  Height open_height_;
  MonotonicTime open_time_;
  Duration unloaded_round_trip_{};
};

}  // namespace furrow::mempool
