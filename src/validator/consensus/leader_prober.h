#pragma once

#include "consensus/hand_over_table.h"
#include "consensus/replica.h"

namespace furrow::consensus {

// Finds the leaders that do not run shortly before their terms, on a local network.
//
// A leader announces a HandOver for its term to all peers: to a successor, or to itself if it is ready. A validator
// that lacks the announcement sends it a LeaderProbe. The probes of more than f
// validators make a leader announce, whichever blocks it has seen. Faulty leaders and relays can thus hide the chain
// from an honest leader, but cannot make it late at more than f honest validators.
class LeaderProber {
 public:
  LeaderProber(const Replica& replica, const HandOverTable& hand_overs)
      : replica_{replica},
        hand_overs_{hand_overs},
        is_reachable_(replica.chain.get_validator_count()),
        probed_terms_(replica.chain.get_validator_count()) {}

  // A message of this epoch has arrived. Before that, the peer would drop a probe.
  void record_message(PeerIndex peer) { is_reachable_[peer] = true; }
  // A probe or its answer may have been lost.
  void handle_link_change(PeerIndex peer);

  // Release 0.5.0 answers no probe, and keeps a HandOver for only two terms.
  [[nodiscard]] bool are_all_peers_upgraded() const;
  // Whether leaders announce and are probed.
  [[nodiscard]] bool is_enabled() const;
  // The latest term whose announcement is due at the next proposal's height.
  [[nodiscard]] Term get_announced_term() const;
  // `probe` is authentic. Returns whether it completes f + 1 probes of this validator for its term.
  [[nodiscard]] bool record_probe(PeerIndex signer, const LeaderProbe& probe);
  void send_probe(MonotonicTime now);

  // When `leader` was probed for `term`, unless it has answered.
  [[nodiscard]] std::optional<MonotonicTime> find_probe_time(Term term, PeerIndex leader) const;

 private:
  struct Probe {
    Term term;
    PeerIndex leader = 0;
    MonotonicTime time;
  };

  const Replica& replica_;
  const HandOverTable& hand_overs_;
  std::vector<bool> is_reachable_;
  // By signer, and indexed like the HandOverTable: the latest terms for which it has probed this validator.
  std::vector<std::array<Term, HandOverTable::kTermCount>> probed_terms_;
  Height considered_height_;
  std::array<Probe, 2> probes_;  // The latest for an even term and for an odd one.
};

}  // namespace furrow::consensus
