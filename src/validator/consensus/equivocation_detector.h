#pragma once

#include <map>
#include <set>

#include "messages/component.h"

namespace furrow::consensus {

// Reports validators that signed two different proposals or votes at one height. One report per validator and process
// is proof enough, and bounds what a liar can make this validator store.
class EquivocationDetector {
 public:
  static constexpr std::size_t kProposalCapacity = 64;

  explicit EquivocationDetector(const ComponentContext& context);

  // `proposal` is verified and from the leader of its height.
  void observe_proposal(const Proposal& proposal);
  // Whether a verified proposal of the same block has been observed.
  [[nodiscard]] bool has_observed(const Proposal& proposal) const;
  // Whether the proposer of `block` has been observed to sign two blocks at its height.
  [[nodiscard]] bool has_sibling(const BlockContent& block) const;
  void report_equivocation(Equivocation equivocation);
  // Only statements of one epoch conflict.
  void clear_statements() {
    proposals_.clear();
    reported_validators_.clear();
  }

 private:
  struct ObservedProposal {
    SignedBlockId first;
    bool has_sibling = false;
  };

  Outbox& outbox_;
  Metric& equivocation_count_;
  std::map<std::pair<Height, PeerIndex>, ObservedProposal> proposals_;
  std::set<PeerIndex> reported_validators_;
};

}  // namespace furrow::consensus
