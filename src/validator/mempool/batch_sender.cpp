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
                         const BatchPool& pool)
    : context_{context},
      options_{options},
      links_{links},
      pool_{pool},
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
  if (threshold == 0 || now < relay_allowed_time_ || own_bytes_per_s * peer_count <= threshold ||
      own_bytes_per_s * (peer_count + 1) <= kMinTrafficShareForRelays * total_rate_.get_rate(now)) {
    return 0;
  }
  // The square root minimizes the time to serialize both hops.
  return static_cast<std::size_t>(std::ceil(std::min(std::sqrt(peer_count), threshold / own_bytes_per_s)));
}

void BatchSender::send_batch(const Batch& batch, ValidityClaim& claim, MonotonicTime now) {
  const std::size_t relay_count = choose_relay_count(now);
  if (relay_count == 0) {
    direct_batch_count_.add();
    return context_.outbox.send_to_peers(links_.get_connected_peers(), BatchMessage{batch, std::exchange(claim, {})});
  }
  relayed_batch_count_.add();
  const Signature signature = context_.signer.sign_message(hash_batch_relay(context_.chain, batch.get_digest()).bytes);
  std::vector<PeerIndex> peers = links_.get_connected_peers();
  std::ranges::shuffle(peers, generator_);
  for (std::size_t relay = 0; relay < relay_count; ++relay) {
    RelayedBatch message{batch, signature};
    for (std::size_t index = relay + relay_count; index < peers.size(); index += relay_count) {
      message.recipients.push_back(peers[index]);
    }
    context_.outbox.send_to_peer(peers[relay], std::move(message));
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
