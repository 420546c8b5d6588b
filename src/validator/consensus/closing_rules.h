#pragma once

#include "protocol/block.h"

// The rules for a closing block and its descendants, which docs/epochs.md explains. `parent` is certified.
namespace furrow::consensus {

// The height of the closing block that `block` is or descends from.
[[nodiscard]] inline std::optional<Height> find_closing_height(const BlockContent& block, const VoteData& parent) {
  return block.epoch_end ? block.height : parent.find_closing_height();
}

// A validator that repeats its start-up query when an epoch starts abstains for up to this many terms. With shorter
// epochs, it would repeat the query in each and never vote.
inline constexpr std::uint64_t kMinEpochTermCount = 2;

// Whether the block at `height` may be a closing block. An epoch commits ordinary blocks first, so a series of changes
// cannot keep requests out. It has one closing block on each branch.
[[nodiscard]] bool may_close_epoch(const Chain& chain, Height height, const VoteData& parent);

// EpochEnd::demotions of a closing block with `change`.
[[nodiscard]] std::vector<Demotion> list_carried_demotions(const Change& change, const VoteData& parent);

[[nodiscard]] Result<void> check_closing_rules(const Chain& chain, const crypto::Verifier& verifier,
                                               const BlockContent& block, const VoteData& parent);

}  // namespace furrow::consensus
