#pragma once

#include "protocol/consensus_records.h"

namespace furrow::consensus {

// `term_distance` counts back from the term that timed out last.
[[nodiscard]] inline bool is_term_exempt(ExemptionMask mask, std::uint64_t term_distance = 0) {
  return (mask >> std::min<std::uint64_t>(term_distance, kExemptionBitCount - 1) & 1U) != 0;
}

// Returns the mask for the term after that of `mask`.
[[nodiscard]] inline ExemptionMask append_exemption(ExemptionMask mask, bool is_exempt) {
  constexpr unsigned kHighestBit = 1U << (kExemptionBitCount - 1);
  return static_cast<ExemptionMask>((mask & kHighestBit) | mask % kHighestBit << 1U | (is_exempt ? 1U : 0U));
}

// Two TCs for one term can give different masks, and votes must depend on the block alone. A block after a TC cannot
// name a successor, so its `successor` holds this value plus the mask, unless the mask is empty.
inline constexpr PeerIndex kExemptionBase = 1U << kExemptionBitCount;
static_assert(kExemptionBase >= kMaxValidatorCount);

[[nodiscard]] inline std::optional<PeerIndex> encode_exemption_mask(ExemptionMask mask) {
  return mask == 0 ? std::nullopt : std::optional{static_cast<PeerIndex>(kExemptionBase + mask)};
}

[[nodiscard]] inline std::optional<PeerIndex> find_successor(const BlockContent& block) {
  return block.successor < kExemptionBase ? block.successor : std::nullopt;
}

}  // namespace furrow::consensus
