#include "consensus/closing_rules.h"

#include "consensus/leader_schedule.h"
#include "protocol/change_rules.h"

namespace furrow::consensus {

bool may_close_epoch(const Chain& chain, Height height, const VoteData& parent) {
  return !is_unpaced_block(height, parent) &&
         chain.get_term(height) >= chain.get_epoch().first_term + kMinEpochTermCount;
}

std::vector<Demotion> list_carried_demotions(const Change& change, const VoteData& parent) {
  std::vector<Demotion> demotions = parent.demotions;
  std::erase_if(demotions, is_hand_over_entry);
  for (const ChangeOperation& operation : change.operations) {
    const auto* const update = std::get_if<UpdateValidator>(&operation);
    // An operator could otherwise end its own demotion with a new key.
    if (update == nullptr || !update->public_key || change.sole_operator) continue;
    std::erase_if(demotions, [&](const Demotion& demotion) { return demotion.validator == update->index; });
  }
  return demotions;
}

Result<void> check_closing_rules(const Chain& chain, const crypto::Verifier& verifier, const BlockContent& block,
                                 const VoteData& parent) {
  const std::optional<Height> closing_height = find_closing_height(block, parent);
  if (!closing_height) return {};
  if (!block.batches.empty()) return make_error("it has batches, but the epoch ends at height {}", *closing_height);
  if (!block.epoch_end) return {};
  if (!may_close_epoch(chain, block.height, parent))
    return make_error(
        "it has a change, but the epoch is too short or its parent is not an ordinary block that commits");
  const SignedChange& signed_change = block.epoch_end->signed_change;
  if (block.epoch_end->demotions != list_carried_demotions(signed_change.change, parent))
    return make_error("its demotions for the next epoch differ from its parent's");
  return verify_change(chain, verifier, signed_change, block.time_ms);
}

}  // namespace furrow::consensus
