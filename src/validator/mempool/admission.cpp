#include "mempool/admission.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// A request waits up to one interval for a block, which commits two intervals later.
constexpr int kWindowIntervals = 3;
constexpr Duration kWindowSlack = 250ms;
// The window grows to this size, which keeps the daily load flowing through a view change, unless that is more work
// than the duration. A slow network would otherwise admit requests that expire before they execute.
constexpr std::size_t kPreferredWindowBytes = 6 * kMebibyte;
constexpr Duration kMaxPreferredWindowDuration = 3s;
// Keeps blocks large enough to measure the capacity with.
constexpr std::size_t kMinWindowBytes = 3 * kMaxBatchBytes;
// One slow block, such as the large one after a view change, refuses nothing.
constexpr std::size_t kLateBlocksBeforeShedding = 3;
// A validator is behind if a block of this size finishes this long after the time of its commit. A smaller block is
// late because of a pause, which has ended by then.
constexpr std::size_t kMinBlockBytesForLag = 64 * kKibibyte;
constexpr Duration kMaxExecutionLag = 150ms;

// Requests that only cancel may use a tenth more, so they are shed last.
std::size_t scale_limit(std::size_t cancel_limit_bytes, bool is_cancel_only) {
  return is_cancel_only ? cancel_limit_bytes : cancel_limit_bytes / 11 * 10;
}

// Overload starts and ends many times a second, so a follower learns of it only from each request's refusal.
AdmissionReport make_report(std::optional<ErrorCode> refusal) {
  return {refusal == ErrorCode::overloaded ? std::nullopt : refusal};
}

}  // namespace

Admission::Admission(const ComponentContext& context, const Options& options, const LinkTable& links,
                     const BatchPool& pool, const CapacityEstimator& capacity)
    : context_{context},
      options_{options},
      links_{links},
      pool_{pool},
      capacity_{capacity},
      window_gauge_{context.metrics.get_gauge(
          "mempool_admission_window_bytes", "The network's uncommitted requests above which new ones are refused.")} {}

void Admission::observe_block(const BlockProcessed& processed) {
  late_block_count_ = processed.execution_delay > get_window_duration() ? late_block_count_ + 1 : 0;
  is_behind_quorum_ = was_executed_behind_quorum(processed);
  window_gauge_.set(static_cast<std::int64_t>(get_window_bytes()));
}

// The committing certificate has a quorum's results, so this is true for at most f validators. Their clients are better
// served by another validator, whereas `overloaded` says that the whole network is full.
bool Admission::was_executed_behind_quorum(const BlockProcessed& processed) const {
  constexpr int kCommitDepth = 2;
  const Duration commit_delay = kCommitDepth * context_.chain.get_block_interval() + links_.get_quorum_round_trip();
  return consensus_.certified_height >= processed.block->height + kCommitDepth &&
         processed.execution_delay > commit_delay + kMaxExecutionLag &&
         processed.block->get_payload_bytes() >= kMinBlockBytesForLag;
}

Duration Admission::get_window_duration() const {
  return kWindowIntervals * context_.chain.get_block_interval() + 2 * links_.get_quorum_round_trip() + kWindowSlack;
}

std::size_t Admission::get_window_bytes() const {
  const auto get_work_bytes = [&](std::chrono::duration<double> duration) {
    return static_cast<std::size_t>(capacity_.get_quorum_bytes_per_s() * duration.count());
  };
  const std::size_t min_bytes =
      std::clamp(get_work_bytes(kMaxPreferredWindowDuration), kMinWindowBytes, kPreferredWindowBytes);
  // Honest authors together must stay within the capacity of their peers' pools, or batches would be dropped.
  return std::min(std::max(get_work_bytes(get_window_duration()), min_bytes), options_.capacity_bytes / 8 * 5);
}

std::size_t Admission::get_block_budget_bytes() const { return std::max(kMaxBatchBytes, get_window_bytes() / 5 * 2); }

bool Admission::has_room(std::size_t open_bytes, bool is_cancel_only) const {
  const bool has_room_at_peers =
      pool_.get_candidates(context_.self).size() + 1 < BatchPool::kMaxCandidatesPerAuthor &&
      open_bytes + pool_.get_unlisted_bytes(context_.self) < scale_limit(options_.author_quota_bytes, is_cancel_only);
  if (!has_room_at_peers || (late_block_count_ >= kLateBlocksBeforeShedding && !is_cancel_only)) return false;
  // No author counts for more than this validator does, which is max-min fairness: a flood cannot take its share.
  const std::size_t own_bytes = open_bytes + pool_.get_candidate_bytes(context_.self);
  std::size_t total_bytes = open_bytes;
  for (PeerIndex author = 0; context_.chain.is_validator(author); ++author) {
    total_bytes += std::min(own_bytes, pool_.get_candidate_bytes(author));
  }
  return total_bytes < scale_limit(get_window_bytes() / 10 * 11, is_cancel_only);
}

std::optional<ErrorCode> Admission::find_refusal(std::size_t open_bytes, bool is_cancel_only) const {
  if (!consensus_.has_quorum_links) return ErrorCode::no_quorum;
  if (consensus_.is_recovering) return ErrorCode::recovering;
  if (is_syncing_ || is_behind_quorum_) return ErrorCode::syncing;
  if (is_disk_nearly_full_) return ErrorCode::disk_full;
  if (consensus_.is_stalled) return ErrorCode::consensus_stalled;
  if (!has_room(open_bytes, is_cancel_only)) return ErrorCode::overloaded;
  return std::nullopt;
}

void Admission::report_change(std::size_t open_bytes) {
  const std::optional<ErrorCode> refusal = find_refusal(open_bytes, false);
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
