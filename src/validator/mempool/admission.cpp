#include "mempool/admission.h"

#include "mempool/round_tracker.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// The window lasts this long plus two round trips, or this many block intervals if they are longer.
constexpr Duration kMinWindowDuration = 1s;
constexpr int kWindowIntervals = 4;
// However long the backlog, a block holds this much work, or that of one and a half rounds. The window then drains in
// small steps, and no voter is busy for long.
constexpr Duration kMaxBlockWorkDuration = 100ms;
// At a fixed cadence most of the window is in use. It then grows to this size, which keeps the daily load flowing
// through a view change, unless that is more work than the duration. A slow network would otherwise admit requests that
// expire before they execute.
constexpr std::size_t kPreferredWindowBytes = 6 * kMebibyte;
constexpr Duration kMaxPreferredWindowDuration = 3s;
// Keeps blocks large enough to measure the capacity with.
constexpr std::size_t kMinWindowBytes = 3 * kMaxBatchBytes;
// One slow block, such as the large one after a view change, refuses nothing.
constexpr std::size_t kLateBlocksBeforeShedding = 3;
// A validator is behind if its blocks finish this long after their commit, for kMinLagDuration. After a pause, the
// queued blocks are late too, but finish sooner than that.
constexpr Duration kMaxExecutionLag = 150ms;
constexpr Duration kMinLagDuration = 200ms;
// A client loses more by moving to another validator than by a commit delay below this.
constexpr Duration kMinCommitDelay = 350ms;

// Cancels and oracle prices may exceed the window by this share.
constexpr double kPriorityWindowShare = 0.1;
// Honest authors together must stay within the capacity of their peers' pools, or batches would be dropped.
constexpr double kMaxWindowShareOfPool = 0.625;

// The share of this validator's quotas and budget at its peers that requests of `priority` may fill.
double get_quota_share(RequestPriority priority) {
  constexpr std::array kShares{0.85, 0.92, 0.98};
  return kShares.at(static_cast<std::size_t>(priority));
}

std::size_t scale_size(std::size_t size, double factor) {
  return static_cast<std::size_t>(static_cast<double>(size) * factor);
}

// Overload starts and ends many times a second, so a follower learns of it only from each request's refusal.
AdmissionReport make_report(std::optional<ErrorCode> refusal) {
  return {refusal == ErrorCode::overloaded ? std::nullopt : refusal};
}

}  // namespace

Admission::Admission(const ComponentContext& context, const Options& options, const LinkTable& links,
                     const BatchPool& pool, const CapacityEstimator& capacity, const AuthorBudgets& budgets)
    : context_{context},
      options_{options},
      links_{links},
      pool_{pool},
      capacity_{capacity},
      budgets_{budgets},
      window_gauge_{context.metrics.get_gauge(
          "mempool_admission_window_bytes", "The network's uncommitted requests above which new ones are refused.")} {}

void Admission::update_status(const ConsensusStatus& status, MonotonicTime now) {
  if (consensus_.is_recovering) commit_time_ = now;
  consensus_ = status;
}

void Admission::observe_block(const BlockProcessed& processed, MonotonicTime now) {
  late_block_count_ = processed.execution_delay > get_window_duration() ? late_block_count_ + 1 : 0;
  lag_start_time_ = was_executed_behind_quorum(processed) ? std::optional{lag_start_time_.value_or(now)} : std::nullopt;
  is_behind_quorum_ = lag_start_time_ && now >= *lag_start_time_ + kMinLagDuration;
  window_gauge_.set(static_cast<std::int64_t>(get_window_bytes()));
}

// The committing certificate has a quorum's results, so this is true for at most f validators. Their clients are better
// served by another validator, whereas `overloaded` says that the whole network is full.
bool Admission::was_executed_behind_quorum(const BlockProcessed& processed) const {
  const int depth = context_.chain.get_genesis().commit_rule == CommitRule::three_chain ? 2 : 1;
  const Duration commit_delay =
      std::max(kMinCommitDelay, depth * context_.chain.get_min_block_interval()) + links_.get_quorum_round_trip();
  return consensus_.certified_height >= processed.block->height + depth &&
         processed.execution_delay > commit_delay + kMaxExecutionLag;
}

Duration Admission::get_window_duration() const {
  return std::max(kMinWindowDuration, kWindowIntervals * context_.chain.get_block_interval()) +
         2 * links_.get_quorum_round_trip();
}

std::size_t Admission::get_window_bytes() const {
  const auto get_work_bytes = [&](std::chrono::duration<double> duration) {
    return static_cast<std::size_t>(capacity_.get_quorum_bytes_per_s() * duration.count());
  };
  const std::size_t min_bytes =
      has_responsive_rounds(context_.chain)
          ? kMinWindowBytes
          : std::clamp(get_work_bytes(kMaxPreferredWindowDuration), kMinWindowBytes, kPreferredWindowBytes);
  return std::min(std::max(get_work_bytes(get_window_duration()), min_bytes),
                  scale_size(options_.capacity_bytes, kMaxWindowShareOfPool));
}

std::size_t Admission::get_block_budget_bytes(MonotonicTime now) const {
  // An empty block needs no fetch, check or memory at any voter, and its commit releases what abandoned blocks hold.
  if (now >= get_stall_time()) return 0;
  const std::chrono::duration<double> work_duration = std::max(
      kMaxBlockWorkDuration, std::max(context_.chain.get_min_block_interval(), links_.get_quorum_round_trip()) * 3 / 2);
  return std::max(kMaxBatchBytes, scale_size(get_window_bytes(), work_duration / get_window_duration()));
}

bool Admission::has_room_at_peers(RequestPriority priority, std::size_t open_bytes, MonotonicTime now) const {
  const double share = get_quota_share(priority);
  return pool_.get_candidates(context_.self).size() < scale_size(BatchPool::kMaxCandidatesPerAuthor, share) &&
         open_bytes + pool_.get_unlisted_bytes(context_.self) < scale_size(options_.author_quota_bytes, share) &&
         budgets_.get_unexecuted_balance(context_.self, now) > (1 - share) * AuthorBudgets::kUnexecutedBurstBytes;
}

bool Admission::has_room_in_window(RequestPriority priority, std::size_t open_bytes) const {
  const bool is_normal = priority == RequestPriority::normal;
  if (is_normal && late_block_count_ >= kLateBlocksBeforeShedding) return false;
  const std::size_t limit_bytes = scale_size(get_window_bytes(), is_normal ? 1 : 1 + kPriorityWindowShare);
  if (open_bytes + pool_.get_total_candidate_bytes() < limit_bytes) return true;
  // No author counts for more than this validator does, which is max-min fairness: a flood cannot take its share.
  const std::size_t own_bytes = open_bytes + pool_.get_candidate_bytes(context_.self);
  std::size_t total_bytes = open_bytes;
  for (PeerIndex author = 0; context_.chain.is_validator(author); ++author) {
    total_bytes += std::min(own_bytes, pool_.get_candidate_bytes(author));
  }
  return total_bytes < limit_bytes;
}

std::optional<ErrorCode> Admission::find_refusal(RequestPriority priority, std::size_t open_bytes,
                                                 MonotonicTime now) const {
  if (!consensus_.has_quorum_links) return ErrorCode::no_quorum;
  if (consensus_.is_recovering) return ErrorCode::recovering;
  if (is_syncing_ || is_behind_quorum_) return ErrorCode::syncing;
  if (disk_.is_reserve_exhausted || (disk_.is_nearly_full && priority == RequestPriority::normal))
    return ErrorCode::disk_full;
  if (consensus_.is_stalled || now >= get_stall_time()) return ErrorCode::consensus_stalled;
  if (!has_room_at_peers(priority, open_bytes, now)) return ErrorCode::overloaded;
  return std::nullopt;
}

std::optional<ErrorCode> Admission::admit_request(const SubmitRequests::Entry& entry, std::size_t open_bytes,
                                                  MonotonicTime now) {
  if (const auto refusal = find_refusal(entry.priority, open_bytes, now)) return refusal;
  if (has_room_in_window(entry.priority, open_bytes)) return std::nullopt;
  if (entry.priority == RequestPriority::normal) return ErrorCode::overloaded;
  TokenBucket& reserve = entry.priority == RequestPriority::oracle ? oracle_reserve_ : cancel_reserve_;
  if (reserve.take_tokens(entry.request.bytes.size(), now)) return std::nullopt;
  return ErrorCode::overloaded;
}

void Admission::report_change(std::size_t open_bytes, NextDeadline& deadline) {
  if (deadline.get_now() < get_stall_time()) deadline.schedule_wakeup(get_stall_time());
  std::optional<ErrorCode> refusal = find_refusal(RequestPriority::normal, open_bytes, deadline.get_now());
  if (!refusal && !has_room_in_window(RequestPriority::normal, open_bytes)) refusal = ErrorCode::overloaded;
  const std::optional<ErrorCode> previous_refusal = std::exchange(reported_refusal_, refusal);
  if (previous_refusal == refusal) return;
  context_.outbox.send<GatewayInput>(AdmissionChanged{refusal});
  const AdmissionReport report = make_report(refusal);
  if (!followers_.empty() && report.refusal != make_report(previous_refusal).refusal) {
    context_.outbox.send_to_peers(followers_, report);
  }
}

void Admission::update_follower_link(LinkChanged change) {
  std::erase(followers_, change.peer);
  if (!change.is_up) return;
  followers_.push_back(change.peer);
  context_.outbox.send_to_peer(change.peer, make_report(reported_refusal_));
}

}  // namespace furrow::mempool
