#include "sync/epoch_exchange.h"

#include "common/log.h"

namespace furrow::sync {

bool EpochExchange::is_peer_ahead(PeerIndex peer) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.latest_epoch > epochs_->get_latest_number();
}

void EpochExchange::adopt_epochs(SharedEpochs epochs) {
  const EpochNumber previous_number = epochs_->get_latest_number();
  const EpochNumber number = epochs->get_latest_number();
  if (number <= previous_number) return;
  epochs_ = std::move(epochs);
  std::vector<PeerIndex> recipients;
  for (const auto& [index, peer] : peers_) {
    if (peer.is_up && peer.latest_epoch < number) recipients.push_back(index);
    // Its announcements were ignored while it was ahead.
    if (peer.latest_epoch > previous_number && peer.latest_epoch <= number) {
      const CommitQuery query{.is_subscription = !context_.chain.is_validator(context_.self)};
      context_.outbox.send_to_peer(index, SyncPeerMessage{query});
    }
  }
  send_report(recipients, number - 1);
}

void EpochExchange::handle_link_change(LinkChanged change) {
  Peer& peer = peers_[change.peer];
  peer.is_up = change.is_up;
  peer.latest_epoch = 0;
  peer.unanswered_query.reset();
  const EpochNumber number = epochs_->get_latest_number();
  if (change.is_up && number > 0) send_report({&change.peer, 1}, number - 1);
}

void EpochExchange::handle_message(PeerIndex peer, EpochQuery query, MonotonicTime /*now*/) {
  peers_[peer].unanswered_query = query;
  has_unanswered_query_ = true;
}

void EpochExchange::handle_message(PeerIndex peer, EpochReport report, MonotonicTime now) {
  Peer& sender = peers_[peer];
  if (!context_.chain.is_validator(peer) || now < sender.penalty_end_time) return;
  const EpochNumber number = epochs_->get_latest_number();
  if (report.first_epoch <= number && number - report.first_epoch < report.proofs.size()) {
    auto extended = std::make_shared<EpochHistory>(*epochs_);
    for (EpochProof& proof : std::span{report.proofs}.subspan(number - report.first_epoch)) {
      if (const auto added = extended->add_proof(context_.verifier, std::move(proof)); !added) {
        sender.penalty_end_time = now + kInvalidProofPenalty;
        return log_message(LogLevel::warning, "sync: from validator {}: {}", peer, added.error().message);
      }
    }
    context_.outbox.send<StorageInput>(StoreEpochs{extended});
    adopt_epochs(std::move(extended));
  }
  sender.latest_epoch = report.latest_epoch;
  if (is_peer_ahead(peer))
    context_.outbox.send_to_peer(peer, SyncPeerMessage{EpochQuery{epochs_->get_latest_number()}});
}

void EpochExchange::advance(NextDeadline& deadline) {
  if (!std::exchange(has_unanswered_query_, false)) return;
  for (auto& [index, peer] : peers_) {
    if (peer.unanswered_query && deadline.poll_timer(peer.next_answer_time)) {
      peer.next_answer_time = deadline.get_now() + kAnswerInterval;
      send_report({&index, 1}, std::exchange(peer.unanswered_query, std::nullopt)->first_epoch);
    }
    has_unanswered_query_ |= peer.unanswered_query.has_value();
  }
}

void EpochExchange::send_report(std::span<const PeerIndex> peers, EpochNumber first_epoch) const {
  if (peers.empty()) return;
  EpochReport report{epochs_->get_latest_number(), first_epoch,
                     epochs_->list_proofs(first_epoch, EpochReport::kTargetBytes)};
  context_.outbox.send_to_peers(peers, SyncPeerMessage{std::move(report)});
}

}  // namespace furrow::sync
