#include "consensus/equivocation_detector.h"

#include "common/log.h"

namespace furrow::consensus {

EquivocationDetector::EquivocationDetector(const ComponentContext& context)
    : outbox_{context.outbox},
      equivocation_count_{context.metrics.get_counter("consensus_equivocations_total",
                                                      "Validators that were seen to sign two blocks at one height.")} {}

void EquivocationDetector::observe_proposal(const Proposal& proposal) {
  const BlockContent& block = *proposal.block;
  const SignedBlockId statement{block.height, proposal.block.get_digest(), proposal.signature};
  ObservedProposal& observed =
      proposals_.try_emplace({block.height, block.proposer}, ObservedProposal{statement}).first->second;
  if (observed.first.block_id != statement.block_id) {
    observed.has_sibling = true;
    report_equivocation({block.proposer, observed.first, statement});
  }
  if (proposals_.size() > kProposalCapacity) proposals_.erase(proposals_.begin());
}

bool EquivocationDetector::has_observed(const Proposal& proposal) const {
  const auto entry = proposals_.find({proposal.block->height, proposal.block->proposer});
  return entry != proposals_.end() && entry->second.first.block_id == proposal.block.get_digest();
}

bool EquivocationDetector::has_sibling(const BlockContent& block) const {
  const auto entry = proposals_.find({block.height, block.proposer});
  return entry != proposals_.end() && entry->second.has_sibling;
}

void EquivocationDetector::report_equivocation(Equivocation equivocation) {
  if (!reported_validators_.insert(equivocation.validator).second) return;
  log_message(LogLevel::warning, "validator {} signed two conflicting statements at one height",
              equivocation.validator);
  equivocation_count_.add();
  outbox_.send<StorageInput>(StoreEquivocation{equivocation});
  outbox_.send<GatewayInput>(StoreEquivocation{std::move(equivocation)});
}

}  // namespace furrow::consensus
