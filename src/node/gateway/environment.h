#pragma once

#include "common/clock.h"
#include "gateway/commit_clock.h"
#include "gateway/gateway.h"
#include "gateway/lag_monitor.h"
#include "gateway/queries/query_barrier.h"
#include "gateway/queries/results_reader.h"
#include "gateway/transport/io_scheduler.h"
#include "gateway/transport/job_queue.h"
#include "gateway/transport/output_queue.h"

namespace furrow::gateway {

// What the gateway's parts share: the configuration and the validator's latest reports. For the I/O thread only; a job
// copies the pointers that it needs.
struct Environment {
  // A commit normally becomes durable here one fsync after its certificate. With slow commits, the limit is higher.
  static constexpr Duration kMaxNormalLag = std::chrono::milliseconds{15};
  // No submission waits for a state that is further behind.
  static constexpr Duration kStaleLag = std::chrono::milliseconds{250};
  // A node that has just been resumed knows of no later commit, so the age of the state's block must show the lag.
  static constexpr UnixTimeMs kStaleAgeMs = 5'000;
  // With four block intervals, the lag at which a node that knows of it reports `syncing`.
  static constexpr UnixTimeMs kMaxUnknownLagMs = 2'000;
  // A node normally has its links and has finished the start-up query by then.
  static constexpr Duration kStartupTimeout = std::chrono::seconds{1};
  static constexpr Duration kHeartbeatInterval = std::chrono::milliseconds{500};

  ComponentContext context;
  Options options;
  SharePointer listener_share;
  IoScheduler scheduler;
  // Large messages are parsed on their own thread. A query reads the state or a few blocks. A scan reads any number of
  // blocks.
  JobQueue parser;
  JobQueue queries;
  JobQueue scans;
  CommitClock commit_clock;
  // Has the parts' advance() called soon. Each message from the validator does that too.
  std::function<void()> request_advance;

  // Both are null until storage has opened the disk.
  SharedState state;
  std::shared_ptr<ResultsReader> results;
  std::shared_ptr<const QuorumCertificate> certificate;  // It commits `state`. Null at height 0.
  // A moving average of the block time between heights, up to one block interval.
  UnixTimeMs block_spacing_ms = 0;
  Height initial_stored_height;
  LagMonitor lag;
  QueryBarrier query_barrier;
  ConsensusStatus consensus;
  SyncStatus sync;
  std::set<PeerIndex> linked_validators;
  Duration median_round_trip{};
  std::size_t delayed_link_count = 0;  // As in RoundTripsMeasured.
  std::optional<ErrorCode> admission_refusal = ErrorCode::recovering;
  MonotonicTime startup_end_time;
  // After a pause or an isolation, sync has learned the height of the chain by then.
  MonotonicTime resumption_end_time;
  std::optional<Instant> heartbeat_time;  // The I/O thread sets it every kHeartbeatInterval.
  Instant start_time = read_clocks();
  MonotonicTime last_message_time;  // From any part of the validator.

  [[nodiscard]] const Genesis& get_genesis() const { return context.chain.get_genesis(); }
  [[nodiscard]] bool is_follower() const { return !context.chain.is_validator(context.self); }
  [[nodiscard]] bool is_open() const { return state && results; }
  [[nodiscard]] Height get_committed_height() const { return state ? state->get_header().height : Height{}; }
  [[nodiscard]] bool can_queue_job(const Share& share) const {
    return share.can_acquire(Resource::queued_jobs, 1, options.max_queued_queries);
  }
  [[nodiscard]] bool is_output_scarce(const Share& share) const {
    return gateway::is_output_scarce(*listener_share, share, options.max_total_output_bytes);
  }

  // When `state` is abnormally far behind the chain, unless it advances.
  [[nodiscard]] MonotonicTime get_lag_deadline() const {
    return lag.get_deadline(std::max(kMaxNormalLag, lag.get_commit_delay() / 2));
  }

  // A follower downloads a block only after its commit.
  [[nodiscard]] bool needs_receipts_from_peers(MonotonicTime now) const {
    return is_follower() || sync.is_syncing || now >= get_lag_deadline();
  }

  // Whether the block of `state`, which is not null, is older than that of a current node on a live chain. A validator
  // learns from a quorum whether height 0 is current, and a follower cannot.
  [[nodiscard]] bool is_state_old(UnixTimeMs now_ms) const {
    const ExecutionHeader& header = state->get_header();
    if (header.height == Height{}) return is_follower();
    return now_ms > header.time_ms + kStaleAgeMs + 4 * UnixTimeMs{get_genesis().block_interval_ms};
  }

  // Whether `state`, which is not null, is too old to refuse a request by.
  [[nodiscard]] bool is_state_stale(Instant now) const {
    return is_state_old(now.unix_ms) || sync.is_syncing || now.monotonic >= lag.get_deadline(kStaleLag);
  }

  // Whether the disk holds commits from before the start that `state` lacks.
  [[nodiscard]] bool is_replaying() const {
    return !is_open() || (sync.is_syncing && get_committed_height() < initial_stored_height);
  }

  [[nodiscard]] std::chrono::milliseconds get_max_unknown_lag() const {
    return std::chrono::milliseconds{kMaxUnknownLagMs + 4 * UnixTimeMs{get_genesis().block_interval_ms}};
  }

  // Whether this node has missed its heartbeat, or has not run since `last_message_time`, at which the chain was
  // committing. The network alone reports once a second.
  [[nodiscard]] bool has_been_paused(Instant now) const {
    if (heartbeat_time) {
      // Only the system clock shows a suspension of the machine.
      const std::chrono::milliseconds system_elapsed{static_cast<std::int64_t>(now.unix_ms - heartbeat_time->unix_ms)};
      if (std::max<Duration>(now.monotonic - heartbeat_time->monotonic, system_elapsed) > get_max_unknown_lag())
        return true;
    }
    return consensus.health == ChainHealth::healthy && now.monotonic > last_message_time + get_max_unknown_lag();
  }

  // Whether the previous process can have reported a peer's receipt from a block after `state`, which is not null.
  // Later, the age of that block shows it.
  [[nodiscard]] bool may_precede_reported_result(MonotonicTime now) const {
    return initial_stored_height != Height{} && state->get_header().time_ms < start_time.unix_ms &&
           now < start_time.monotonic + get_max_unknown_lag();
  }

  // Whether the validators to which this one has no link are a quorum. Otherwise every commit needs the vote of this
  // validator or of a linked peer.
  [[nodiscard]] bool is_isolated() const {
    return !is_follower() && !consensus.has_quorum_links &&
           context.chain.get_validator_count() - 1 - linked_validators.size() >= context.chain.get_quorum_size();
  }

  // The equivalent of an isolation for a follower. Unlike the age of a block, it does not depend on clock skew.
  [[nodiscard]] bool is_follower_commit_overdue(MonotonicTime now) const {
    return is_follower() && commit_clock.get_commit_age(now) > get_max_unknown_lag();
  }

  // Whether the chain can have advanced unknown to sync. While sync reports `syncing`, it learns the height itself.
  [[nodiscard]] bool may_have_missed_commits(Instant now) const {
    return has_been_paused(now) || (!sync.is_syncing && (is_isolated() || is_follower_commit_overdue(now.monotonic)));
  }

  // Whether a live chain would be too far ahead of `state`, which is not null.
  [[nodiscard]] bool may_exceed_max_lag(Instant now) const {
    return now.unix_ms > state->get_header().time_ms + static_cast<UnixTimeMs>(get_max_unknown_lag().count()) ||
           commit_clock.get_commit_age(now.monotonic) > get_max_unknown_lag();
  }

  // Whether delayed links can hide that a validator's `state`, which is not null, is too far behind. Over them,
  // certificates arrive without a gap and the peers' heights as late as their blocks. A delayed link therefore counts
  // as none, so a faulty peer gains nothing over closing its link.
  [[nodiscard]] bool may_links_hide_lag(Instant now, bool allow_stalled) const {
    if (is_follower() || delayed_link_count == 0) return false;
    const Chain& chain = context.chain;
    const std::size_t timely_count =
        1 + linked_validators.size() - std::min(delayed_link_count, linked_validators.size());
    if (chain.get_validator_count() - timely_count >= chain.get_quorum_size()) {
      // Only the block's age limits the lag, and this node's clock may be slow.
      now.unix_ms += get_genesis().max_clock_skew_ms;
      return may_exceed_max_lag(now);
    }
    if (allow_stalled && delayed_link_count <= chain.get_max_faulty_count()) return false;
    return timely_count < chain.get_quorum_size() && may_exceed_max_lag(now);
  }

  // Whether the known lag and the time that the certificate took to arrive can add up to get_max_unknown_lag().
  [[nodiscard]] bool may_known_lag_exceed_limit(Instant now) const {
    // A rising round trip is up to four times its smoothed value. A block that seems recent halves that margin, but
    // does not remove it, because this node's clock may be slow.
    const Duration link_delay = (may_exceed_max_lag(now) ? 4 : 2) * median_round_trip;
    return !is_follower() && now.monotonic >= lag.get_deadline(std::max(kStaleLag, get_max_unknown_lag() - link_delay));
  }

  // Whether a follower's `state`, which is not null, can be get_max_unknown_lag() behind the chain. Its upstreams can
  // all be late or faulty, so only a certified time shows that it is not. The next block commits four heights after
  // that time.
  [[nodiscard]] bool is_follower_block_old(UnixTimeMs now_ms) const {
    const auto max_age_ms = static_cast<UnixTimeMs>(get_max_unknown_lag().count()) + 4 * block_spacing_ms;
    return is_follower() && (get_committed_height() == Height{} || now_ms > state->get_header().time_ms + max_age_ms);
  }

  // Why `state` cannot be presented as the current state, if it cannot. Faulty peers can make a partition look like a
  // halt, so only a client that sets `allow_stalled`, and checks that itself, gets the state of a halted chain.
  [[nodiscard]] std::optional<ErrorCode> get_state_refusal(bool allow_stalled = false) const {
    if (!is_open() || consensus.is_recovering) return ErrorCode::recovering;
    const Instant now = read_clocks();
    if (sync.is_syncing || is_follower_block_old(commit_clock.estimate_chain_time_ms(now))) return ErrorCode::syncing;
    if (may_precede_reported_result(now.monotonic)) return ErrorCode::syncing;
    if (may_links_hide_lag(now, allow_stalled) || may_known_lag_exceed_limit(now)) return ErrorCode::syncing;
    if (!may_exceed_max_lag(now)) return std::nullopt;
    if (is_isolated()) return ErrorCode::no_quorum;
    if (is_follower_commit_overdue(now.monotonic)) return ErrorCode::syncing;
    if (has_been_paused(now) || now.monotonic < resumption_end_time) return ErrorCode::syncing;
    if (allow_stalled || is_follower() || consensus.health == ChainHealth::healthy) return std::nullopt;
    if (!consensus.has_quorum_links) return ErrorCode::no_quorum;
    const bool is_stalled = consensus.health == ChainHealth::stalled || consensus.health == ChainHealth::uncertain;
    return is_stalled ? std::optional{ErrorCode::consensus_stalled} : std::nullopt;
  }

  // Why the absence of an account or an order from `state`, which is not null, does not show that it never existed.
  [[nodiscard]] std::optional<ErrorCode> get_absence_refusal() const {
    if (admission_refusal == ErrorCode::no_quorum || admission_refusal == ErrorCode::consensus_stalled) {
      return admission_refusal;
    }
    return read_monotonic_time() >= lag.get_deadline(kStaleLag) ? std::optional{ErrorCode::syncing} : std::nullopt;
  }

  [[nodiscard]] bool must_delay_queries() const {
    return !get_state_refusal(true) && query_barrier.get_reported_height() > get_committed_height();
  }

  // Why every new request of normal priority is refused, if it is. An overloaded mempool still admits some.
  [[nodiscard]] std::optional<ErrorCode> get_order_refusal(Instant now) const {
    if (!is_open()) return ErrorCode::recovering;
    if (commit_clock.is_skewed(now)) return ErrorCode::clock_skew;
    return admission_refusal == ErrorCode::overloaded ? std::nullopt : admission_refusal;
  }

  // Whether submissions wait for the start-up instead of being refused.
  [[nodiscard]] bool is_starting(Instant now) const {
    if (now.monotonic >= startup_end_time) return false;
    const std::optional<ErrorCode> refusal = get_order_refusal(now);
    return refusal == ErrorCode::recovering || refusal == ErrorCode::no_quorum;
  }
};

}  // namespace furrow::gateway
