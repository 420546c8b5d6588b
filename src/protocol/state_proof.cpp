#include "protocol/state_proof.h"

#include "common/assert.h"
#include "state/state_tree.h"

namespace furrow {

StateProof make_state_proof(const state::StateTree& tree, const state::PagePin& hashed_pin,
                            std::span<const state::PageIndex> pages, std::uint32_t part_index) {
  const std::uint32_t part_count = count_proof_parts(pages.size());
  FURROW_ASSERT(part_index < part_count, "part_index={} part_count={}", part_index, part_count);
  pages = pages.subspan(part_index * kPagesPerProofPart);
  return {part_index, part_count,
          tree.prove_pages(hashed_pin, pages.first(std::min(pages.size(), kPagesPerProofPart)))};
}

Result<void> StateProofVerifier::add_part(StateProof part) {
  std::vector<state::StatePage>& pages = part.multiproof.pages;
  if (part.part_index != next_part_index_)
    return make_error("the state proof has part_index={}; expected {}", part.part_index, next_part_index_);
  if (part.part_index >= part.part_count || part.part_count > kMaxProofPartCount ||
      part.part_count != part_count_.value_or(part.part_count)) {
    return make_error("part {} of the state proof has an invalid part_count={}", part.part_index, part.part_count);
  }
  const bool is_last = part.part_index + 1 == part.part_count;
  if (is_last ? pages.size() > kPagesPerProofPart : pages.size() != kPagesPerProofPart) {
    return make_error("part {} of a state proof with part_count={} has {} pages", part.part_index, part.part_count,
                      pages.size());
  }
  FURROW_RETURN_IF_ERROR(state::verify_multiproof(part.multiproof, state_hash_));
  if (!pages_.empty() && pages.front().index <= pages_.back().index)
    return make_error("part {} of the state proof overlaps the previous part", part.part_index);
  std::ranges::move(pages, std::back_inserter(pages_));
  part_count_ = part.part_count;
  ++next_part_index_;
  return {};
}

}  // namespace furrow
