#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "sim/host.h"

namespace furrow::sim {

// Checks each signature that leaves an honest host against all that its key has signed, across restarts and disk
// losses, and against what its disk would keep after a power loss at that moment.
class SignatureChecker final : public HostObserver {
 public:
  SignatureChecker(HostEnvironment& environment, std::size_t host_count);

  void observe_start(Host& host) override;
  void observe_envelope(Host& host, const Envelope& envelope) override;
  void observe_peer_message(Host& host, const PeerMessage& message) override;

  // Any block that any host has stored.
  [[nodiscard]] const FullBlock* find_block(const Hash& block_id) const;
  [[nodiscard]] Height get_highest_stored_height() const { return highest_stored_height_; }
  // Whether the block and its batches are durable on `host`.
  [[nodiscard]] bool is_block_durable(Host& host, const FullBlock& full_block);
  // The votes that have left the honest `host`, by height.
  [[nodiscard]] std::map<Height, VoteData> get_votes(HostIndex host, EpochNumber epoch = 0) const;

 private:
  struct VotedBlock {
    Height height;
    Height parent_height;
    Height grandparent_height;
  };
  struct SigningState {
    Height committed_height;
    std::uint64_t disk_generation = 0;
    std::optional<VoteData> highest_certified_block;
  };
  struct Statements {
    std::map<Height, Hash> proposals;
    std::map<Height, VoteData> votes;
    std::vector<VotedBlock> voted_blocks;
    std::optional<Term> last_timeout_term;
  };
  struct HostRecord {
    std::map<EpochNumber, Statements> statements;
    std::map<Height, SigningState> signing_states;      // By the height of the vote.
    std::deque<SafetyRecord> reservations;              // The latest safety records, newest first.
    boost::unordered_flat_set<Hash> durable_block_ids;  // A cache for the running process.
  };

  [[nodiscard]] Statements& get_statements(Host& host);
  void check_earlier_epochs(Host& host, Height height);
  void check_committed_header(Host& host, const VoteData& data);
  void check_proposal(Host& host, const Proposal& proposal);
  void check_early_proposal(Host& host, const BlockContent& block);
  void check_vote(Host& host, const VoteData& data, const Signature& signature);
  void compare_vote_with_proposal(Host& host, Height height);
  void check_voting_rules(Host& host, const Block& block);
  void check_timeout(Host& host, const Timeout& timeout);
  void check_certificate(Host& host, const QuorumCertificate& certificate);

  Simulator& simulator_;
  const Chain& chain_;
  const crypto::Verifier& verifier_;
  std::vector<HostRecord> records_;
  boost::unordered_flat_map<Hash, FullBlock> blocks_;
  std::map<std::pair<EpochNumber, Height>, QuorumCertificate> certificates_;
  Height highest_stored_height_;
};

}  // namespace furrow::sim
