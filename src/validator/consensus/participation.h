#pragma once

#include "messages/link_table.h"

namespace furrow::consensus {

// The share of the recent QCs that each validator signed. The fastest validators sign most. Validators see different
// signers in the QC of one block, so it guides only local choices: relays and successors.
class Participation {
 public:
  explicit Participation(const Chain& chain) : chain_{chain}, relative_shares_(chain.get_validator_count(), 1) {}

  // Call it once for each certified height.
  void record_certificate(const QuorumCertificate& certificate);

  // 1 for a validator with the average share.
  [[nodiscard]] double get_relative_share(PeerIndex validator) const { return relative_shares_[validator]; }
  // The connected peers that signed the latest QC, by descending share.
  [[nodiscard]] std::vector<PeerIndex> list_fastest_peers(const LinkTable& links) const;
  // The greatest share comes first.
  void sort_by_share(std::span<PeerIndex> peers) const;

 private:
  const Chain& chain_;
  std::vector<double> relative_shares_;
  std::vector<PeerIndex> latest_signers_;
};

}  // namespace furrow::consensus
