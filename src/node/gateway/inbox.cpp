#include "gateway/inbox.h"

#include <bitset>
#include <ranges>

namespace furrow::gateway {
namespace {

template <typename... Messages>
bool holds_any(const GatewayInput& message) {
  return (std::holds_alternative<Messages>(message) || ...);
}

// Whether a jump to `height` makes `message` unnecessary.
bool is_skipped(const GatewayInput& message, Height height) {
  return std::visit(
      Overloaded{[&](const StateCommitted& committed) { return committed.state->get_header().height < height; },
                 [&](const ShadowExecuted& block) { return block.height <= height; },
                 [&](const ShadowDiscarded& block) { return block.height <= height; },
                 [&](const BlockProposed& proposed) { return proposed.block->height <= height; },
                 [&](const auto& /*other*/) {
                   return holds_any<StoreCommit, StoreRestoredState, CommitWithheld, RequestsIgnored, FromGatewayPeer>(
                       message);
                 }},
      message);
}

}  // namespace

Inbox::Inbox(MetricRegistry& metrics)
    : message_count_{metrics.get_gauge("gateway_inbox_messages",
                                       "The validator's messages that wait for the gateway.")},
      skipped_commit_count_{
          metrics.get_counter("gateway_skipped_commits_total", "Commits that overflowed the gateway's inbox.")} {}

bool Inbox::push_message(GatewayInput message) {
  const std::lock_guard lock{mutex_};
  const bool can_wait = is_routine(message) && is_polling_;
  if (const auto* const commit = std::get_if<StoreCommit>(&messages_.emplace_back(std::move(message)))) {
    if (++commit_count_ > kMaxCommitCount || result_bytes_ > kMaxResultBytes) {
      skip_commits();
    } else {
      for (const ExecutedBlock& block : commit->blocks) result_bytes_ += block.results->pages.bytes.size();
    }
  }
  message_count_.set(std::ssize(messages_));
  return !can_wait && !std::exchange(is_due_, true);
}

bool Inbox::is_routine(const GatewayInput& message) {
  const auto* const status = std::get_if<ConsensusStatus>(&message);
  if (status == nullptr) return holds_any<BlockProposed, StateCommitted>(message);
  const bool is_healthy = status->health == ChainHealth::healthy && status->is_voting;
  return std::exchange(is_chain_healthy_, is_healthy) && is_healthy;
}

std::vector<GatewayInput> Inbox::take_messages(bool is_polling) {
  const std::lock_guard lock{mutex_};
  is_due_ = false;
  is_polling_ = is_polling;
  commit_count_ = 0;
  result_bytes_ = 0;
  message_count_.set(0);
  return std::exchange(messages_, {});
}

void Inbox::skip_commits() {
  const auto& last_commit = std::get<StoreCommit>(messages_.back());
  const Height height = last_commit.get_header().height;
  std::vector<GatewayInput> kept{StoreRestoredState{last_commit.certificate, last_commit.get_header()}};
  std::bitset<std::variant_size_v<GatewayInput>> later_types;
  for (GatewayInput& message : std::views::reverse(messages_)) {
    const bool is_superseded = later_types[message.index()] &&
                               holds_any<ConsensusStatus, SyncStatus, RoundTripsMeasured, AdmissionChanged>(message);
    later_types.set(message.index());
    if (!is_superseded && !is_skipped(message, height)) kept.push_back(std::move(message));
  }
  std::ranges::reverse(kept);
  messages_ = std::move(kept);
  skipped_commit_count_.add(static_cast<std::int64_t>(std::exchange(commit_count_, 0)));
  result_bytes_ = 0;
}

}  // namespace furrow::gateway
