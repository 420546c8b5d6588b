#pragma once

#include "consensus/leader_schedule.h"
#include "sim/cluster.h"

namespace furrow::sim {

// Stands in for one validator: it records what it receives and sends only what a test tells it to.
class ScriptedPeer final : public NetworkEndpoint {
 public:
  ScriptedPeer(Cluster& cluster, PeerIndex validator);

  void receive_message(PeerIndex /*peer*/, PeerMessage message) override { messages_.push_back(std::move(message)); }
  void receive_link_change(LinkChanged /*change*/) override {}
  [[nodiscard]] const crypto::Signer& get_signer() const override { return cluster_.get_signer(validator_); }
  [[nodiscard]] const PublicKey& get_known_key(PeerIndex validator) const override {
    return cluster_.get_chain().get_public_key(validator);
  }

  void send_message(std::span<const PeerIndex> peers, const PeerMessage& message);
  [[nodiscard]] std::vector<PeerMessage> take_messages() { return std::exchange(messages_, {}); }
  // Runs the simulation until a consensus message of this type arrives, and drops everything received until then.
  template <typename Message>
  [[nodiscard]] std::optional<Message> wait_for_message() {
    std::optional<Message> latest;
    const auto has_arrived = [&] {
      for (const PeerMessage& message : take_messages()) {
        if (const auto* body = find_message<ConsensusPeerMessage, Message>(message)) latest = *body;
      }
      return latest.has_value();
    };
    cluster_.get_simulator().run_until(has_arrived, kResumeTimeout, 10us);
    return latest;
  }

 private:
  Cluster& cluster_;
  PeerIndex validator_;
  std::vector<PeerMessage> messages_;
};

// One real validator, the subject, among scripted peers whose keys the test holds.
class ScriptedCluster {
 public:
  // The subject leads none of the terms 4 to 6, unless another validator is demoted.
  explicit ScriptedCluster(std::size_t validator_count);

  [[nodiscard]] Cluster& get_cluster() { return cluster_; }
  [[nodiscard]] Host& get_subject() { return cluster_.get_host(subject_); }
  // The scripted peers, in validator order.
  [[nodiscard]] ScriptedPeer& get_peer(std::size_t index) { return *peers_.at(peer_indexes_.at(index)); }
  void reconnect_peer(std::size_t index);

  // Starts the subject and waits until all of its links are up and its latest start-up query has been sent.
  void start_subject();
  // Returns whether the peer had received a query.
  bool answer_query(std::size_t peer_index, const Certificates& certificates);
  // Starts the subject, and a quorum less one answer its query with `certificates`.
  void recover_subject(const Certificates& certificates);
  void erase_subject_disk() { get_subject().replace_disk({}); }

  [[nodiscard]] QuorumCertificate certify_vote(const VoteData& data) const;
  [[nodiscard]] QuorumCertificate certify_block(const Block& block) const;
  // The certificates that open `term` by a TC whose signers all report `highest_qc`.
  [[nodiscard]] Certificates open_term(Term term, const QuorumCertificate& highest_qc) const;
  [[nodiscard]] Timeout sign_timeout(std::size_t peer_index, const Certificates& certificates) const;
  // A new block on `certificates.highest_qc` by the leader of `height`, which defaults to the opened height.
  [[nodiscard]] BlockContent make_block(const Certificates& certificates, std::optional<Height> height = {});

  // Each sends from a scripted peer and runs the simulation until the subject has reacted.
  void send_message(std::size_t peer_index, const PeerMessage& message);
  Block propose_block(const Certificates& certificates, BlockContent content);
  Block propose_block(const Certificates& certificates) {
    return propose_block(certificates, make_block(certificates));
  }

  [[nodiscard]] const std::vector<Proposal>& get_sent_proposals() const { return sent_proposals_; }
  [[nodiscard]] std::optional<VoteData> find_vote(const Block& block) const;

 private:
  [[nodiscard]] const Chain& get_epoch_chain() const { return cluster_.get_epochs().get_latest_chain(); }

  Simulator simulator_;
  Cluster cluster_;
  consensus::LeaderSchedule schedule_{cluster_.get_chain()};
  PeerIndex subject_ = 0;
  std::vector<PeerIndex> peer_indexes_;
  std::map<PeerIndex, std::unique_ptr<ScriptedPeer>> peers_;
  std::vector<Proposal> sent_proposals_;
  UnixTimeMs last_block_time_ms_ = 0;
};

}  // namespace furrow::sim
