#include "sim/scripted_peers.h"

#include "consensus/certificates.h"

namespace furrow::sim {
namespace {

// Long enough for an fsync and a reply, and far below a view timeout.
constexpr Duration kReactionTime = 20ms;
// Covers redialing and the start-up query's retry after a new link.
constexpr Duration kConnectTime = 600ms;

}  // namespace

ScriptedPeer::ScriptedPeer(Cluster& cluster, PeerIndex validator) : cluster_{cluster}, validator_{validator} {
  cluster.get_host(validator).make_byzantine();
  cluster.get_network().attach_endpoint(validator, *this);
}

void ScriptedPeer::send_message(std::span<const PeerIndex> peers, const PeerMessage& message) {
  cluster_.get_network().send_message(validator_, peers, message);
}

ScriptedCluster::ScriptedCluster(std::size_t validator_count)
    : simulator_{1, false}, cluster_{simulator_, {.validator_count = validator_count}} {
  const Chain& chain = cluster_.get_chain();
  const auto is_leader = [&](Term term) { return schedule_.get_leader(chain.get_first_height(term), {}) == subject_; };
  while (std::ranges::any_of(std::array<Term, 3>{{{4}, {5}, {6}}}, is_leader)) ++subject_;
  for (PeerIndex validator = 0; chain.is_validator(validator); ++validator) {
    if (validator == subject_) continue;
    peer_indexes_.push_back(validator);
    peers_[validator] = std::make_unique<ScriptedPeer>(cluster_, validator);
  }
}

void ScriptedCluster::reconnect_peer(std::size_t index) {
  cluster_.get_network().reset_connection(subject_, peer_indexes_.at(index));
  static_cast<void>(get_peer(index).take_messages());
  simulator_.run_for(kConnectTime);
}

void ScriptedCluster::start_subject() {
  for (const auto& [validator, peer] : peers_) static_cast<void>(peer->take_messages());
  get_subject().start_process();
  simulator_.run_for(kConnectTime);
}

bool ScriptedCluster::answer_query(std::size_t peer_index, const Certificates& certificates) {
  const auto query = get_peer(peer_index).wait_for_message<CertificateQuery>();
  if (query) send_message(peer_index, CertificateAnswer{query->nonce, certificates});
  return query.has_value();
}

void ScriptedCluster::recover_subject(const Certificates& certificates) {
  start_subject();
  for (std::size_t index = 0; index + 1 < cluster_.get_chain().get_quorum_size(); ++index) {
    if (!answer_query(index, certificates)) simulator_.report_violation("peer {} received no start-up query", index);
  }
}

QuorumCertificate ScriptedCluster::certify_vote(const VoteData& data) const {
  QuorumCertificate certificate{data};
  const Hash digest = hash_vote(get_epoch_chain(), data);
  for (const PeerIndex signer : std::span{peer_indexes_}.first(cluster_.get_chain().get_quorum_size())) {
    certificate.signatures.push_back({signer, cluster_.get_signer(signer).sign_message(digest.get_view())});
  }
  return certificate;
}

QuorumCertificate ScriptedCluster::certify_block(const Block& block) const {
  return certify_vote({block->height, block.get_digest(), block->proposer});
}

Certificates ScriptedCluster::open_term(Term term, const QuorumCertificate& highest_qc) const {
  TimeoutCertificate certificate{term - 1};
  const Hash digest = hash_timeout(get_epoch_chain(), certificate.term, highest_qc.data.height);
  for (const PeerIndex signer : std::span{peer_indexes_}.first(cluster_.get_chain().get_quorum_size())) {
    certificate.signatures.push_back(
        {signer, highest_qc.data.height, cluster_.get_signer(signer).sign_message(digest.get_view())});
  }
  return {highest_qc, std::nullopt, std::move(certificate)};
}

Timeout ScriptedCluster::sign_timeout(std::size_t peer_index, const Certificates& certificates) const {
  const Chain& chain = cluster_.get_chain();
  const Term term = chain.get_term(consensus::get_opened_height(chain, certificates));
  const Hash digest = hash_timeout(chain, term, certificates.highest_qc.data.height);
  return {term, certificates, cluster_.get_signer(peer_indexes_.at(peer_index)).sign_message(digest.get_view())};
}

BlockContent ScriptedCluster::make_block(const Certificates& certificates, std::optional<Height> height) {
  const VoteData& parent = certificates.highest_qc.data;
  if (!height) height = consensus::get_opened_height(get_epoch_chain(), certificates);
  last_block_time_ms_ = std::max(last_block_time_ms_ + 1, get_subject().read_clock().unix_ms);
  return {*height, last_block_time_ms_, schedule_.get_leader(*height, parent), parent.height, parent.block_id};
}

void ScriptedCluster::send_message(std::size_t peer_index, const PeerMessage& message) {
  get_peer(peer_index).send_message({&subject_, 1}, message);
  simulator_.run_for(kReactionTime);
}

Block ScriptedCluster::propose_block(const Certificates& certificates, BlockContent content) {
  Block block{std::move(content)};
  const Hash digest = hash_proposal(get_epoch_chain(), block->height, block.get_digest());
  const Signature signature = cluster_.get_signer(block->proposer).sign_message(digest.get_view());
  const auto peer_index = std::ranges::find(peer_indexes_, block->proposer) - peer_indexes_.begin();
  send_message(peer_index, sent_proposals_.emplace_back(block, certificates, signature));
  return block;
}

std::optional<VoteData> ScriptedCluster::find_vote(const Block& block) const {
  const auto& votes = cluster_.get_signature_checker().get_votes(subject_, get_epoch_chain().get_epoch().number);
  const auto entry = votes.find(block->height);
  if (entry == votes.end() || entry->second.block_id != block.get_digest()) return std::nullopt;
  return entry->second;
}

}  // namespace furrow::sim
