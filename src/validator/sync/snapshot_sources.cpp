#include "sync/snapshot_sources.h"

#include "sync/pin_schedule.h"

namespace furrow::sync {
namespace {

constexpr Duration kOfferTransitTime = std::chrono::seconds{1};
// Each offer carries a certificate, so on a slow link they take this much longer together.
constexpr Duration kSlowLinkAllowance = std::chrono::seconds{5};

}  // namespace

SnapshotSources::SnapshotSources(const DownloadContext& context, SnapshotAttemptHistory& history, Height after_height,
                                 MonotonicTime now)
    : context_{context},
      history_{history},
      after_height_{after_height},
      stalled_offer_time_{now + get_commit_timeout(context.component.chain, history.pin_class)},
      offer_due_time_{now + get_pin_period(history.pin_class) + kOfferTransitTime},
      selection_time_{offer_due_time_ + get_commit_timeout(context.component.chain, history.pin_class)},
      peers_(context.component.chain.get_validator_count()) {}

void SnapshotSources::add_offer(PeerIndex peer, SnapshotOffer offer, MonotonicTime now) {
  if (peers_[peer].has_offered) return;
  peers_[peer].has_offered = true;
  const Height height = offer.certificate.get_committed_height();
  if (height <= after_height_ || context_.pool.is_banned(peer, now)) return;
  if (!offered_certificates_.contains(height)) {
    if (!context_.certificates.verify_certificate(offer.certificate)) {
      return context_.pool.ban_peer(peer, now);
    }
    if (context_.certificates.is_unlinked(offer.certificate)) return;
    offered_certificates_[height] = std::make_shared<const QuorumCertificate>(std::move(offer.certificate));
  }
  peers_[peer].height = height;
}

bool SnapshotSources::advance(Height target_height, NextDeadline& deadline) {
  if (!first_target_height_) first_target_height_ = target_height;
  if (!certificate_) {
    query_new_peers();
    const auto has_offered = [&](PeerIndex peer) { return peers_[peer].has_offered; };
    const bool have_all_offered = std::ranges::all_of(context_.links.get_connected_peers(), has_offered);
    select_offer(have_all_offered || deadline.poll_timer(get_offer_deadline(target_height)), deadline.get_now());
    if (!certificate_) return !have_all_offered && !deadline.poll_timer(selection_time_ + kSlowLinkAllowance);
  }
  if (deadline.consume_period(next_renewal_time_, kPinRenewalInterval)) {
    const SnapshotRenewal renewal{certificate_->get_committed_height()};
    context_.component.outbox.send_to_peers(list_sources(deadline.get_now()), SyncPeerMessage{renewal});
  }
  return true;
}

void SnapshotSources::query_new_peers() {
  std::vector<PeerIndex> peers = context_.links.get_connected_peers();
  std::erase_if(peers, [&](PeerIndex peer) { return peers_[peer].is_queried; });
  if (peers.empty()) return;
  for (const PeerIndex peer : peers) peers_[peer].is_queried = true;
  context_.component.outbox.send_to_peers(peers, SyncPeerMessage{SnapshotQuery{history_.pin_class}});
}

// Validators without a state never offer, and a stalled chain may need them all. The first attempt therefore
// waits less once more than f peers have offered, or one has offered the last commit of a stalled chain.
MonotonicTime SnapshotSources::get_offer_deadline(Height target_height) const {
  if (!history_.failure_counts.empty()) return selection_time_;
  if (target_height == first_target_height_ && offered_certificates_.contains(target_height))
    return stalled_offer_time_;
  const auto offer_count = static_cast<std::size_t>(std::ranges::count_if(peers_, &Peer::has_offered));
  const bool has_honest_offer = offer_count > context_.component.chain.get_max_faulty_count();
  return has_honest_offer ? offer_due_time_ : selection_time_;
}

// More than f offers include an honest one. After the timeout fewer must do, and the peers take turns.
void SnapshotSources::select_offer(bool has_timed_out, MonotonicTime now) {
  const std::size_t max_faulty_count = context_.component.chain.get_max_faulty_count();
  const auto rank_offer = [&](const auto& offer) {
    const std::vector<PeerIndex> peers = list_peers(offer.first, now);
    return std::tuple{peers.size() > max_faulty_count, -std::int64_t{count_failures(peers)}, peers.size(), offer.first};
  };
  const auto best = std::ranges::max_element(offered_certificates_, {}, rank_offer);
  if (best == offered_certificates_.end()) return;
  if (!has_timed_out && list_peers(best->first, now).size() <= max_faulty_count) return;
  certificate_ = best->second;
  selection_time_ = now;
  next_renewal_time_ = now + kPinRenewalInterval;
}

void SnapshotSources::record_failure(MonotonicTime now) {
  if (!certificate_) return;
  std::size_t offer_count = 0;
  std::size_t source_count = 0;
  std::size_t withdrawn_count = 0;
  for (PeerIndex index = 0; context_.component.chain.is_validator(index); ++index) {
    if (peers_[index].height) ++offer_count;
    if (peers_[index].height != certificate_->get_committed_height()) continue;
    ++history_.failure_counts[index];
    ++source_count;
    if (peers_[index].has_withdrawn && !peers_[index].may_lack_renewals) ++withdrawn_count;
  }
  // A longer class means a longer wait, so a minority must not be able to cause it.
  const bool was_pin_too_short = now >= selection_time_ + kMinPinLifetime / 2 && 2 * source_count > offer_count &&
                                 2 * withdrawn_count >= source_count;
  if (!was_pin_too_short) return;
  history_.pin_class = history_.pin_class == PinClass::seconds ? PinClass::minute : PinClass::ten_minutes;
}

bool SnapshotSources::has_alternative(MonotonicTime now) const {
  const std::vector<PeerIndex> sources = list_sources(now);
  return sources.size() <= context_.component.chain.get_max_faulty_count() &&
         std::ranges::any_of(context_.links.get_connected_peers(), [&](PeerIndex peer) {
           return peers_[peer].height && !context_.pool.is_banned(peer, now) &&
                  !std::ranges::binary_search(sources, peer);
         });
}

std::vector<PeerIndex> SnapshotSources::list_peers(Height height, MonotonicTime now) const {
  std::vector<PeerIndex> peers;
  for (PeerIndex index = 0; context_.component.chain.is_validator(index); ++index) {
    const Peer& peer = peers_[index];
    if (peer.height == height && !peer.has_withdrawn && !context_.pool.is_banned(index, now)) peers.push_back(index);
  }
  return peers;
}

unsigned SnapshotSources::count_failures(const std::vector<PeerIndex>& peers) const {
  unsigned count = std::numeric_limits<unsigned>::max();
  for (const PeerIndex peer : peers) {
    const auto entry = history_.failure_counts.find(peer);
    count = std::min(count, entry == history_.failure_counts.end() ? 0 : entry->second);
  }
  return count;
}

}  // namespace furrow::sync
