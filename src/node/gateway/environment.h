#pragma once

#include "common/clock.h"
#include "gateway/commit_clock.h"
#include "gateway/gateway.h"
#include "gateway/lag_monitor.h"
#include "gateway/monitoring/evidence_exchange.h"
#include "gateway/monitoring/voting_peers.h"
#include "gateway/queries/height_poller.h"
#include "gateway/queries/results_reader.h"
#include "gateway/released_state.h"
#include "gateway/transport/io_scheduler.h"
#include "gateway/transport/job_queue.h"
#include "gateway/transport/output_queue.h"
#include "protocol/epoch_history.h"

namespace furrow::gateway {

// The clock may be wrong by max_clock_skew_ms.
enum class FollowerLag : std::uint8_t {
  tolerated,
  tolerated_unless_clock_is_slow,
  exceeded_unless_clock_is_fast,
  exceeded
};

// What the gateway's parts share: the configuration and the validator's latest reports. For the I/O thread only; a job
// copies the pointers that it needs.
struct Environment {
  // A commit normally becomes durable here one fsync after its certificate. With slow commits, the limit is higher.
  static constexpr Duration kMaxNormalLag = std::chrono::milliseconds{15};
  // No submission waits for a state that is further behind.
  static constexpr Duration kStaleLag = std::chrono::milliseconds{250};
  // A node that has just been resumed knows of no later commit, so the age of the state's block must show the lag.
  static constexpr UnixTimeMs kStaleAgeMs = 5'000;
  // With four block intervals, the largest lag of a state that is presented as current.
  static constexpr UnixTimeMs kMaxLagMs = 2'000;
  // The validator reports far more often than this unless the process is paused, and clients go elsewhere by then.
  static constexpr Duration kMinPause = std::chrono::seconds{3};
  // What clients sent during a pause has been read after as long again, and at the latest after this.
  static constexpr Duration kMaxBacklogDuration = std::chrono::seconds{20};
  // A node normally has its links and has finished the start-up query by then.
  static constexpr Duration kStartupTimeout = std::chrono::seconds{1};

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

  SharedEpochs epochs = std::make_shared<const EpochHistory>(context.chain);
  // Both are null until storage has opened the disk.
  SharedState state;
  std::shared_ptr<ResultsReader> results;
  std::shared_ptr<const QuorumCertificate> certificate;  // It commits `state`. Null at height 0.
  // A moving average of the block time between heights, up to one block interval.
  UnixTimeMs block_spacing_ms = 0;
  Height initial_stored_height;
  LagMonitor lag;
  ConsensusStatus consensus;
  SyncStatus sync;
  std::set<PeerIndex> linked_validators;
  HeightPoller height_poller{context, linked_validators};
  VotingPeers voting_peers{context, linked_validators};
  EvidenceExchange evidence{context, epochs};
  Duration median_round_trip{};
  std::optional<ErrorCode> admission_refusal = ErrorCode::recovering;
  MonotonicTime startup_end_time;
  MonotonicTime start_time = read_monotonic_time();
  MonotonicTime last_message_time;  // From any part of the validator.
  // Until then, a request may have waited in its socket while the process was paused.
  MonotonicTime backlog_end_time = MonotonicTime::min();

  // No part of the validator has reported for `duration`.
  void record_silence(Duration duration, MonotonicTime now) {
    if (duration >= kMinPause) backlog_end_time = now + std::min(duration, kMaxBacklogDuration);
  }

  // Of the latest known epoch, which can be ahead of `state`.
  [[nodiscard]] const exchange::ExchangeConfig& get_exchange_config() const {
    return epochs->get_latest_chain().get_genesis().exchange;
  }
  [[nodiscard]] const Genesis& get_genesis() const { return context.chain.get_genesis(); }
  [[nodiscard]] bool is_follower() const { return !context.chain.is_validator(context.self); }
  [[nodiscard]] bool is_open() const { return state && results; }
  // Only the header of `state` can then be read.
  [[nodiscard]] bool is_state_released() const { return state && is_released(*state); }
  // A validator votes only for blocks that it has executed.
  [[nodiscard]] bool is_voting() const { return consensus.is_voting && (!sync.is_syncing || sync.is_saving_state); }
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
    return is_state_old(now.unix_ms) || sync.is_syncing || is_state_released() ||
           now.monotonic >= lag.get_deadline(kStaleLag);
  }

  // Whether the disk holds commits from before the start that `state` lacks.
  [[nodiscard]] bool is_replaying() const {
    return !is_open() || (sync.is_syncing && get_committed_height() < initial_stored_height);
  }

  [[nodiscard]] std::chrono::milliseconds get_max_lag() const {
    return std::chrono::milliseconds{kMaxLagMs + 4 * UnixTimeMs{get_genesis().block_interval_ms}};
  }

  // What the block time of a follower's `state`, which is not null, shows about a lag of get_max_lag(). Its upstreams
  // can all be late or faulty, but cannot falsify that time. The next block commits four heights after it.
  [[nodiscard]] FollowerLag estimate_follower_lag(Instant now) const {
    if (get_committed_height() == Height{} || commit_clock.get_commit_age(now.monotonic) > get_max_lag())
      return FollowerLag::exceeded;
    const UnixTimeMs max_time_ms =
        state->get_header().time_ms + static_cast<UnixTimeMs>(get_max_lag().count()) + 4 * block_spacing_ms;
    const UnixTimeMs time_ms = commit_clock.estimate_chain_time_ms(now);
    const UnixTimeMs skew_ms = get_genesis().max_clock_skew_ms;
    if (time_ms > max_time_ms)
      return time_ms > max_time_ms + skew_ms ? FollowerLag::exceeded : FollowerLag::exceeded_unless_clock_is_fast;
    return time_ms + skew_ms > max_time_ms ? FollowerLag::tolerated_unless_clock_is_slow : FollowerLag::tolerated;
  }

  // Whether `state`, which is not null, is too old by a follower's clock, and no honest upstream has refuted that.
  [[nodiscard]] bool is_follower_behind(Instant now) const {
    if (!is_follower()) return false;
    const FollowerLag follower_lag = estimate_follower_lag(now);
    if (follower_lag != FollowerLag::exceeded_unless_clock_is_fast) return follower_lag == FollowerLag::exceeded;
    return height_poller.get_confirmation_age(HeightPoller::Rule::honest_upstream, now) > get_max_lag();
  }

  // Why `state` is known not to be current, if it is. QueryBarrier establishes that it is current.
  [[nodiscard]] std::optional<ErrorCode> get_state_refusal() const {
    if (!is_open() || consensus.is_recovering) return ErrorCode::recovering;
    const bool is_behind = sync.is_syncing || is_state_released() || is_follower_behind(read_clocks());
    return is_behind ? std::optional{ErrorCode::syncing} : std::nullopt;
  }

  // The two have the effects of HeightPoller::confirm_state() and request_refresh().
  void confirm_state(HeightPoller::Rule rule, HeightPoller::Callback finish) {
    height_poller.confirm_state(rule, std::move(finish));
    request_advance();
  }
  void refresh_confirmation(MonotonicTime now) {
    if (height_poller.request_refresh(now)) request_advance();
  }

  // The likely cause of a failed poll.
  [[nodiscard]] ErrorCode get_poll_refusal() const {
    const std::size_t min_link_count = is_follower() ? 1 : context.chain.get_quorum_size() - 1;
    if (linked_validators.size() < min_link_count) return ErrorCode::no_quorum;
    const bool is_stalled = consensus.health == ChainHealth::stalled || consensus.health == ChainHealth::uncertain;
    return is_stalled ? ErrorCode::consensus_stalled : ErrorCode::syncing;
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
