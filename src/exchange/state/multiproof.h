#pragma once

#include <vector>

#include "common/bytes.h"
#include "common/record.h"
#include "common/result.h"
#include "state/page.h"

namespace furrow::state {

struct StatePage {
  PageIndex index = 0;
  Bytes data;  // kPageSize bytes.
  FURROW_RECORD(StatePage, index, data)
};

// Proves the content of some pages under a state hash (state/tree_digest.h). The ancestors of the pages are listed
// level by level from the lowest, and by index within a level.
struct Multiproof {
  std::vector<StatePage> pages;  // By index.
  // One byte for each ancestor. Bit i is set if child i is neither a listed page, nor an ancestor, nor all zero.
  Bytes sibling_masks;
  Bytes sibling_digests;  // One digest for each set bit.
  FURROW_RECORD(Multiproof, pages, sibling_masks, sibling_digests)
};

// Checks an untrusted proof. Exactly one proof is accepted for a state hash and a set of page indexes.
[[nodiscard]] Result<void> verify_multiproof(const Multiproof& proof, const Hash& state_hash);

}  // namespace furrow::state
