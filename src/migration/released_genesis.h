#pragma once

#include "json/json.h"
#include "migration/v2_genesis.h"

// A genesis of an earlier release is converted one version at a time. In each step a parameter takes the value of the
// older parameter of the same name, or else its default.
namespace furrow::migration {

// Each returns the chain with its original id and document.
[[nodiscard]] Chain upgrade_chain(const v1::Genesis& genesis);
[[nodiscard]] Chain upgrade_chain(const v2::Genesis& genesis);

// `document` is the JSON form of a genesis of any format_version, as in Chain::get_document(). Fails if it is invalid.
[[nodiscard]] Result<Chain> parse_genesis_document(const json::Object& document);

// The parameters under which `chain` executes the blocks of that rules version, which is at least its initial one.
[[nodiscard]] v1::Genesis get_version1_genesis(const Chain& chain);
[[nodiscard]] v2::Genesis get_version2_genesis(const Chain& chain);

// Returns whether the command line that created `existing` would now create `requested`, whose defaults may differ.
[[nodiscard]] bool has_same_options(const Chain& existing, const Chain& requested);

}  // namespace furrow::migration
