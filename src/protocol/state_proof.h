#pragma once

#include "exchange_api/state_queries.h"
#include "state/multiproof.h"

namespace furrow {

namespace state {
struct PagePin;
class StateTree;
}  // namespace state

// A part has at most 2 MiB, and takes a few milliseconds to build or to verify.
inline constexpr std::size_t kPagesPerProofPart = 1024;
// More than an account with the largest valid number of orders needs.
inline constexpr std::uint32_t kMaxProofPartCount = 8192;

// One part of the state pages that answer an exchange::StateQuery. The pages ascend across the parts, and each part but
// the last has kPagesPerProofPart of them. All parts are against one state hash.
struct StateProof {
  std::uint32_t part_index = 0;
  std::uint32_t part_count = 0;
  state::Multiproof multiproof;
  FURROW_RECORD(StateProof, part_index, part_count, multiproof)
};

[[nodiscard]] constexpr std::uint32_t count_proof_parts(std::size_t page_count) {
  return static_cast<std::uint32_t>((page_count + kPagesPerProofPart - 1) / kPagesPerProofPart);
}

// Returns one part of the proof of `pages`. The other arguments are those of StateTree::prove_pages().
[[nodiscard]] StateProof make_state_proof(const state::StateTree& tree, const state::PagePin& hashed_pin,
                                          std::span<const state::PageIndex> pages, std::uint32_t part_index);

// Checks the untrusted parts of one proof, and collects their pages for exchange::evaluate_query().
class StateProofVerifier {
 public:
  explicit StateProofVerifier(const Hash& state_hash) : state_hash_{state_hash} {}

  // `part` must have get_next_part_index(). After an error the verifier is unchanged.
  [[nodiscard]] Result<void> add_part(StateProof part);

  [[nodiscard]] std::uint32_t get_next_part_index() const { return next_part_index_; }
  // 0 before the first part.
  [[nodiscard]] std::uint32_t get_part_count() const { return part_count_.value_or(0); }
  [[nodiscard]] bool is_complete() const { return next_part_index_ == part_count_; }
  // By index.
  [[nodiscard]] std::span<const state::StatePage> get_pages() const { return pages_; }

 private:
  Hash state_hash_;
  std::optional<std::uint32_t> part_count_;
  std::uint32_t next_part_index_ = 0;
  std::vector<state::StatePage> pages_;
};

}  // namespace furrow
