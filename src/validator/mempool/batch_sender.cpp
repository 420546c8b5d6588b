#include "mempool/batch_sender.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

// A batch that goes missing may have met faulty relays, so batches then go directly for a while.
constexpr Duration kRelaySuspension = 2s;
constexpr Duration kMinOfferDelay = 750ms;

Metric& get_sent_batch_counter(MetricRegistry& metrics, std::string_view route) {
  return metrics.get_counter("mempool_sent_batches_total", "This validator's batches that were sent to its peers.",
                             fmt::format("route=\"{}\"", route));
}

}  // namespace

BatchSender::BatchSender(const ComponentContext& context, const LinkTable& links, const RouteChooser& route,
                         const BatchPool& pool)
    : context_{context},
      links_{links},
      route_{route},
      pool_{pool},
      generator_{derive_secret(context.random_seed, "batch relays")},
      direct_batch_count_{get_sent_batch_counter(context.metrics, "direct")},
      relayed_batch_count_{get_sent_batch_counter(context.metrics, "relayed")},
      resent_batch_count_{get_sent_batch_counter(context.metrics, "resent")} {}

void BatchSender::send_batch(const Batch& batch, CheckSharer& sharer, MonotonicTime now) {
  const std::size_t relay_count = now < relay_allowed_time_ ? 0 : route_.choose_relay_count(now);
  if (relay_count == 0) {
    direct_batch_count_.add();
    return context_.outbox.send_to_peers(links_.get_connected_peers(),
                                         BatchMessage{batch, sharer.take_broadcast_claim(now),
                                                      static_cast<std::uint64_t>(now.time_since_epoch().count())});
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

BatchOffer BatchSender::make_offer(const DigestSet& listed_digests, MonotonicTime seal_time, UnixTimeMs unix_ms) const {
  BatchOffer offer;
  for (const auto& [batch, arrival_time] : pool_.get_candidates(context_.self)) {
    if (arrival_time > seal_time || offer.digests.size() == BatchOffer::kMaxCount) break;
    if (batch->expiry_ms >= unix_ms && !listed_digests.contains(batch.get_digest()))
      offer.digests.push_back(batch.get_digest());
  }
  return offer;
}

void BatchSender::offer_to_peer(PeerIndex peer, const DigestSet& listed_digests, Instant now) {
  BatchOffer offer = make_offer(listed_digests, now.monotonic, now.unix_ms);
  if (!offer.digests.empty()) context_.outbox.send_to_peer(peer, std::move(offer));
}

void BatchSender::offer_overdue_batches(const DigestSet& listed_digests, UnixTimeMs unix_ms, NextDeadline& deadline) {
  const Duration delay =
      std::max(kMinOfferDelay, 3 * context_.chain.get_block_interval()) + 2 * links_.get_quorum_round_trip();
  const auto seal_time = pool_.find_oldest_unlisted_time(context_.self, listed_digests, unix_ms);
  if (!seal_time || !deadline.poll_timer(*seal_time + delay) || !deadline.consume_period(next_offer_time_, delay)) {
    return;
  }
  BatchOffer offer = make_offer(listed_digests, deadline.get_now() - delay, unix_ms);
  resent_batch_count_.add(std::ssize(offer.digests));
  relay_allowed_time_ = deadline.get_now() + kRelaySuspension;
  context_.outbox.send_to_peers(links_.get_connected_peers(), std::move(offer));
}

}  // namespace furrow::mempool
