#pragma once

#include "json/json.h"
#include "v2/v2_genesis.h"
#include "v4/v3_genesis.h"

// A genesis of an earlier release is converted one version at a time. In each step a parameter takes the value of the
// older parameter of the same name, or else its default.
namespace furrow::migration {

namespace v1 = frozen::rules::v1;
namespace v2 = frozen::rules::v2;
namespace v3 = frozen::rules::v3;

// Each returns the chain with its original id and document.
[[nodiscard]] Chain upgrade_chain(const v1::Genesis& genesis);
[[nodiscard]] Chain upgrade_chain(const v2::Genesis& genesis);
[[nodiscard]] Chain upgrade_chain(const v3::Genesis& genesis);

// `document` is the JSON form of a genesis of any format_version, as in Chain::get_document(). Fails if it is invalid.
[[nodiscard]] Result<Chain> parse_genesis_document(const json::Object& document);

// The parameters under which `chain` executes the blocks of that rules version, which is at least its initial one.
[[nodiscard]] v1::Genesis get_version1_genesis(const Chain& chain);
[[nodiscard]] v2::Genesis get_version2_genesis(const Chain& chain);
[[nodiscard]] v3::Genesis get_version3_genesis(const Chain& chain);  // And of version 4.

// Returns whether the command line that created `existing` would now create `requested`, whose defaults may differ.
[[nodiscard]] bool has_same_options(const Chain& existing, const Chain& requested);

}  // namespace furrow::migration
