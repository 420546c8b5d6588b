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

// The kernel for one instruction set. Both functions are thread-safe, and all kernels give the same results.
struct Ed25519Kernel {
  // Returns the table of each key, or null for a key that libsodium rejects: a non-canonical encoding, a point that is
  // not on the curve or a point of small order.
  using TableBuilder = std::vector<CombTable>(const CombShape& shape, std::span<const PublicKey> keys);
  // Sets `is_valid` of each check to whether S < L and R is the canonical encoding of
  // [S]B - [SHA-512(R || A || M) mod L]A, a point whose order is greater than 8.
  using TableVerifier = void(std::span<const TableCheckList> lists);

  TableBuilder& build_comb_tables;
  TableVerifier& verify_with_tables;
};

namespace avx2 {
Ed25519Kernel::TableBuilder build_comb_tables;
Ed25519Kernel::TableVerifier verify_with_tables;
}  // namespace avx2

namespace avx512 {
Ed25519Kernel::TableBuilder build_comb_tables;
Ed25519Kernel::TableVerifier verify_with_tables;
}  // namespace avx512

}  // namespace furrow::crypto
