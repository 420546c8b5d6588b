#pragma once

#include "consensus/replica.h"

namespace furrow::consensus {

// Whether the proposal lacks its parent's QC.
[[nodiscard]] inline bool is_early_proposal(const Proposal& proposal) {
  return proposal.block->parent_height > proposal.certificates.highest_qc.data.height;
}

// Holds the current leader's early proposals until their parents' QCs exist. They are not verified, stored or executed.
class EarlyProposalBuffer {
 public:
  struct Entry {
    Proposal proposal;
    // The voting rules on time and censorship apply as of the arrival.
    Instant arrival_time;
    RequiredBatches required_batches;
    bool is_released = false;
  };

  explicit EarlyProposalBuffer(const Replica& replica) : replica_{replica} {}

  void add_entry(PeerIndex peer, Entry entry);
  [[nodiscard]] const Entry* find_entry(const Block& block) const;
  // Returns, once, the current height's proposal with this validator's certificates, if they certify its parent.
  [[nodiscard]] std::optional<Proposal> release_proposal();

 private:
  const Replica& replica_;
  // By height and proposer: for the current height and the next, from the leaders of the current one and the previous.
  std::map<std::pair<Height, PeerIndex>, Entry> entries_;
};

}  // namespace furrow::consensus
