#include "mempool/batch_sender.h"

#include <cmath>

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// Relays only move upload to other validators, which helps if this one has this many times the average traffic.
constexpr double kMinTrafficShareForRelays = 3;
// A batch that goes missing may have met faulty relays, so batches then go directly for a while.
constexpr Duration kRelaySuspension = 2s;
constexpr Duration kMinResendDelay = 750ms;

Metric& get_sent_batch_counter(MetricRegistry& metrics, std::string_view route) {
  return metrics.get_counter("mempool_sent_batches_total", "This validator's batches that were sent to its peers.",
                             fmt::format("route=\"{}\"", route));
}

}  // namespace

BatchSender::BatchSender(const ComponentContext& context, const Options& options, const LinkTable& links,
                         const BatchPool& pool, const RelayGroup& relay_group, BatchServer& server)
    : context_{context},
      options_{options},
      links_{links},
      pool_{pool},
      relay_group_{relay_group},
      server_{server},
      generator_{context.random_seed + 1},
      direct_batch_count_{get_sent_batch_counter(context.metrics, "direct")},
      relayed_batch_count_{get_sent_batch_counter(context.metrics, "relayed")},
      resent_batch_count_{get_sent_batch_counter(context.metrics, "resent")} {}

void BatchSender::count_batch(const Batch& batch, MonotonicTime now) {
  total_rate_.add_count(batch.get_encoded_size(), now);
  if (batch->author == context_.self) own_rate_.add_count(batch.get_encoded_size(), now);
}

std::size_t BatchSender::choose_relay_count(MonotonicTime now) const {
  const auto peer_count = static_cast<double>(links_.get_connected_peers().size());
  const auto threshold = static_cast<double>(options_.relay_threshold_bytes_per_s);
  const double own_bytes_per_s = own_rate_.get_rate(now);
  if (threshold == 0 || own_bytes_per_s * peer_count <= threshold ||
      own_bytes_per_s * (peer_count + 1) <= kMinTrafficShareForRelays * total_rate_.get_rate(now)) {
    return 0;
  }
  // The square root minimizes the time to serialize both hops.
  return static_cast<std::size_t>(std::ceil(std::min(std::sqrt(peer_count), threshold / own_bytes_per_s)));
}

std::vector<PeerIndex> BatchSender::choose_relays(const Batch& batch, bool has_claim, MonotonicTime now) {
  if (now < relay_allowed_time_) return {};
  if (const std::size_t count = choose_relay_count(now); count > 0) return links_.sample_peers(count, generator_);
  // A claim cannot be relayed, so it needs a message to every peer anyway.
  if (has_claim || !relay_group_.should_group(batch)) return {};
  const std::optional<PeerIndex> relay = relay_group_.choose_relay();
  return relay ? std::vector{*relay} : std::vector<PeerIndex>{};
}

void BatchSender::send_batch(const Batch& batch, ValidityClaim& claim, MonotonicTime now) {
  const std::vector<PeerIndex> relays = choose_relays(batch, !claim.digests.empty(), now);
  if (!relays.empty()) return send_through_relays(batch, relays, now);
  direct_batch_count_.add();
  context_.outbox.send_to_peers(links_.get_connected_peers(), BatchMessage{batch, std::exchange(claim, {})});
}

void BatchSender::send_through_relays(const Batch& batch, const std::vector<PeerIndex>& relays, MonotonicTime now) {
  relayed_batch_count_.add();
  const Signature signature = context_.signer.sign_message(hash_batch_relay(context_.chain, batch.get_digest()).bytes);
  std::vector<PeerIndex> recipients = links_.get_connected_peers();
  std::erase_if(recipients, [&](PeerIndex peer) { return std::ranges::count(relays, peer) > 0; });
  std::ranges::shuffle(recipients, generator_);
  for (std::size_t relay_index = 0; relay_index < relays.size(); ++relay_index) {
    RelayedBatch message{batch, signature};
    for (std::size_t index = relay_index; index < recipients.size(); index += relays.size()) {
      message.recipients.push_back(recipients[index]);
    }
    if (relays[relay_index] == context_.self) {
      server_.forward_batch(std::move(message), now);
    } else {
      context_.outbox.send_to_peer(relays[relay_index], std::move(message));
    }
  }
}

void BatchSender::resend_to_peer(PeerIndex peer, const DigestSet& listed_digests) {
  for (const BatchPool::Candidate& candidate : pool_.get_candidates(context_.self)) {
    if (!listed_digests.contains(candidate.batch.get_digest())) {
      context_.outbox.send_to_peer(peer, BatchMessage{candidate.batch});
    }
  }
}

// Each period resends one batch's worth of the oldest overdue batches, so that resending cannot feed an overload.
void BatchSender::resend_overdue_batches(const DigestSet& listed_digests, NextDeadline& deadline) {
  const Duration delay =
      std::max(kMinResendDelay, 3 * context_.chain.get_block_interval()) + 2 * links_.get_quorum_round_trip();
  std::size_t resent_bytes = 0;
  for (const BatchPool::Candidate& candidate : pool_.get_candidates(context_.self)) {
    if (listed_digests.contains(candidate.batch.get_digest())) continue;
    if (resent_bytes >= kMaxBatchBytes || !deadline.has_reached(candidate.arrival_time + delay)) return;
    if (resent_bytes == 0 && !deadline.consume_period(next_resend_time_, delay)) return;
    resent_bytes += candidate.batch.get_encoded_size();
    resent_batch_count_.add();
    relay_allowed_time_ = deadline.get_now() + kRelaySuspension;
    context_.outbox.send_to_peers(links_.get_connected_peers(), BatchMessage{candidate.batch});
  }
}

}  // namespace furrow::mempool
