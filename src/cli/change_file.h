#pragma once

#include <filesystem>

#include "protocol/change.h"

// The files of `furrow governance`, which docs/epochs.md describes.
namespace furrow::cli {

// What a proposal file holds. It has all that `sign` needs, so an operator signs offline.
struct ChangeProposal {
  Hash chain_id;
  Change change;
  std::vector<ChangeSignature> signatures;
  FURROW_RECORD(ChangeProposal, chain_id, change, signatures)
};

// Returns the change without its sequence and deadline. `chain` is the current epoch's.
[[nodiscard]] Result<Change> read_change_file(const std::filesystem::path& path, const Chain& chain);

// Refuses a number. Validators accept one, because a released chain can have it.
[[nodiscard]] Result<void> check_new_symbol(const std::string& symbol);

// Refuses what validators would accept but `furrow genesis` would not. `next` is `chain` after a valid change.
[[nodiscard]] Result<void> check_proposed_configuration(const Chain& chain, const Chain& next);

// One line for each value that a signature covers.
[[nodiscard]] std::string describe_proposal(const ChangeProposal& proposal);

}  // namespace furrow::cli
