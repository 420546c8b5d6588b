#pragma once

#include "sync/download_context.h"

namespace furrow::sync {

// What the failed attempts to download a snapshot have shown.
struct SnapshotAttemptHistory {
  PinClass pin_class = PinClass::seconds;
  // By peer: the failed attempts of which it was a source.
  std::map<PeerIndex, unsigned> failure_counts;
};

// Collects peers' offers for one attempt, selects one height, and keeps its sources' pins alive.
class SnapshotSources {
 public:
  // Offers at or below `after_height` are ignored. `history` outlives this object.
  SnapshotSources(const DownloadContext& context, SnapshotAttemptHistory& history, Height after_height,
                  MonotonicTime now);

  // The peer's link went down, so it has dropped the query and misses renewals.
  void note_link_loss(PeerIndex peer) {
    peers_[peer].is_queried = peers_[peer].has_offered;
    peers_[peer].may_lack_renewals = peers_[peer].has_offered;
  }
  void note_piece(PeerIndex peer) { peers_[peer].may_lack_renewals = false; }
  void add_offer(PeerIndex peer, SnapshotOffer offer, MonotonicTime now);
  void withdraw_offer(PeerIndex peer, Height height) {
    if (peers_[peer].height == height) peers_[peer].has_withdrawn = true;
  }
  // `target_height` is the highest certified commit. Returns false if no usable offer has arrived in time.
  [[nodiscard]] bool advance(Height target_height, NextDeadline& deadline);
  // Updates the history.
  void record_failure(MonotonicTime now);

  // Null until a height is selected.
  [[nodiscard]] const std::shared_ptr<const QuorumCertificate>& get_certificate() const { return certificate_; }
  // The peers that still offer the selected height, connected or not.
  [[nodiscard]] std::vector<PeerIndex> list_sources(MonotonicTime now) const {
    return list_peers(certificate_->get_committed_height(), now);
  }
  // Whether all sources may be faulty while some other peer has made an offer.
  [[nodiscard]] bool has_alternative(MonotonicTime now) const;
  // How often the least tried source has failed before.
  [[nodiscard]] unsigned count_failures(MonotonicTime now) const { return count_failures(list_sources(now)); }

 private:
  struct Peer {
    bool is_queried = false;
    bool has_offered = false;
    bool has_withdrawn = false;
    bool may_lack_renewals = false;  // Its pin may then expire in any PinClass.
    std::optional<Height> height;    // Of a usable offer.
  };

  void query_new_peers();
  [[nodiscard]] MonotonicTime get_offer_deadline(Height target_height) const;
  void select_offer(bool has_timed_out, MonotonicTime now);
  [[nodiscard]] std::vector<PeerIndex> list_peers(Height height, MonotonicTime now) const;
  [[nodiscard]] unsigned count_failures(const std::vector<PeerIndex>& peers) const;

  DownloadContext context_;
  SnapshotAttemptHistory& history_;
  Height after_height_;
  std::optional<Height> first_target_height_;
  // If the chain commits nothing, every honest peer with a state sends its offer before this time.
  MonotonicTime stalled_offer_time_;
  // While the chain commits, every honest offer arrives before this time.
  MonotonicTime offer_due_time_;
  MonotonicTime selection_time_;
  MonotonicTime next_renewal_time_;
  std::vector<Peer> peers_;
  std::map<Height, std::shared_ptr<const QuorumCertificate>> offered_certificates_;
  std::shared_ptr<const QuorumCertificate> certificate_;
};

}  // namespace furrow::sync
