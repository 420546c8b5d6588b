#pragma once

#include "protocol/consensus_records.h"

namespace furrow::consensus {

// Finds the validators that are connected but send no votes. A slow or distant one signs no QC either, so after a view
// change every validator periodically sends its latest vote to all peers.
class SilenceDetector {
 public:
  static constexpr Duration kBroadcastPeriod = std::chrono::seconds{1};
  // A validator that has just started abstains for up to two terms.
  static constexpr Duration kNewLinkGracePeriod = std::chrono::seconds{10};

  SilenceDetector(const Chain& chain, PeerIndex self)
      : chain_{chain}, self_{self}, entries_(chain.get_validator_count()) {}

  // `certificates` have just opened a height. `has_new_qc` tells whether the highest QC has changed too.
  void record_certificates(const Certificates& certificates, bool has_new_qc, MonotonicTime now);
  void record_vote(PeerIndex validator, MonotonicTime now) { entries_[validator].vote_time = now; }
  void record_new_link(PeerIndex validator, MonotonicTime now) { entries_[validator].link_time = now; }

  // From a TC on, and for as long as any validator is demoted.
  [[nodiscard]] bool are_votes_broadcast() const { return are_votes_broadcast_; }
  // When the validator's next broadcast was due, if the votes of a quorum have arrived since. At most f have such a
  // time.
  [[nodiscard]] std::optional<MonotonicTime> find_missed_broadcast_time(PeerIndex validator) const;

 private:
  struct Entry {
    MonotonicTime vote_time;
    MonotonicTime link_time;
  };

  const Chain& chain_;
  PeerIndex self_;
  std::vector<Entry> entries_;
  bool are_votes_broadcast_ = false;
};

}  // namespace furrow::consensus
