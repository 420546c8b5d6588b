#pragma once

#include <span>
#include <vector>

#include "crypto/comb_table.h"
#include "crypto/signature.h"

namespace furrow::crypto {

struct TableCheck {
  SignatureCheck* check = nullptr;
  const CombEntry* key_table = nullptr;  // The non-null result of build_comb_tables for check->public_key.
};

// Checks whose key tables have the same shape, which must support scalars of 253 bits.
struct TableCheckList {
  CombShape shape;
  std::vector<TableCheck> checks;
};

// Sets `is_valid` of each check to whether S < L and R is the canonical encoding of [S]B - [SHA-512(R || A || M) mod
// L]A, a point whose order is greater than 8. Requires has_vector_kernels(). Thread-safe.
void verify_with_tables(std::span<const TableCheckList> lists);

}  // namespace furrow::crypto
