#include "consensus/leader_prober.h"

namespace furrow::consensus {
namespace {

constexpr RulesVersion kFirstProbeRulesVersion = 6;
// By how many heights each precedes the term. The block that names a successor precedes it by 2.
constexpr std::uint64_t kAnnouncementLeadHeightCount = 6;
constexpr std::uint64_t kProbeLeadHeightCount = 4;

}  // namespace

void LeaderProber::handle_link_change(PeerIndex peer) {
  if (!replica_.chain.is_validator(peer)) return;
  is_reachable_[peer] = false;
  for (Probe& probe : probes_) {
    if (probe.leader == peer) probe = {};
  }
}

bool LeaderProber::are_all_peers_upgraded() const {
  return replica_.chain.get_epoch().rules_version >= kFirstProbeRulesVersion;
}

bool LeaderProber::is_enabled() const { return !replica_.distances.is_wide_area() && are_all_peers_upgraded(); }

Term LeaderProber::get_announced_term() const {
  return replica_.chain.get_term(replica_.get_next_proposal_height() + kAnnouncementLeadHeightCount);
}

bool LeaderProber::record_probe(PeerIndex signer, const LeaderProbe& probe) {
  const std::size_t index = probe.term.value % HandOverTable::kTermCount;
  if (probe.leader != replica_.context.self || probe.term < probed_terms_[signer][index]) return false;
  probed_terms_[signer][index] = probe.term;
  const auto count =
      std::ranges::count_if(probed_terms_, [&](const auto& terms) { return terms[index] == probe.term; });
  return std::cmp_equal(count, replica_.chain.get_max_faulty_count() + 1);
}

void LeaderProber::send_probe(MonotonicTime now) {
  const Height height = replica_.get_next_proposal_height();
  if (!is_enabled() || !replica_.options.use_hand_over || std::exchange(considered_height_, height) == height) return;
  const Term term = replica_.chain.get_term(height + kProbeLeadHeightCount);
  const PeerIndex leader = replica_.get_leader(replica_.chain.get_first_height(term));
  Probe& probe = probes_[term.value % 2];
  if (term == replica_.chain.get_term(height) || (probe.term == term && probe.leader == leader) ||
      leader == replica_.context.self || !is_reachable_[leader] ||
      hand_overs_.find_hand_over(leader, term) != nullptr) {
    return;
  }
  probe = {term, leader, now};
  replica_.context.outbox.send_to_peer(leader, replica_.safety.sign_leader_probe(term, leader));
}

std::optional<MonotonicTime> LeaderProber::find_probe_time(Term term, PeerIndex leader) const {
  const Probe& probe = probes_[term.value % 2];
  if (probe.term != term || probe.leader != leader || term == Term{} ||
      hand_overs_.find_hand_over(leader, term) != nullptr) {
    return std::nullopt;
  }
  return probe.time;
}

}  // namespace furrow::consensus
