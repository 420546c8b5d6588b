#pragma once

#include "common/codec.h"
#include "crypto/sha256.h"

namespace furrow {

// The first byte of everything that is hashed for an identifier or a signature, so that one kind of record can never
// pass for another. Values 0 and 1 belong to Merkle trees.
enum class Domain : std::uint8_t {
  genesis = 16,
  request = 17,
  batch = 18,
  block = 19,
  execution_header = 20,
  invalid_signatures = 21,
  proposal = 22,
  vote = 23,
  timeout = 24,
  leader_schedule = 25,
  batch_relay = 26,
  hand_over = 27,
  change = 28,
  epoch_history = 29,
  leader_probe = 30,
};

[[nodiscard]] inline Hash hash_in_domain(Domain domain, ByteView encoded) {
  const auto prefix = static_cast<std::uint8_t>(domain);
  return crypto::compute_sha256({ByteView{&prefix, 1}, encoded});
}

// Returns SHA-256(domain || encode(values...)). Every Ed25519 signature is over such a digest, with the chain id as the
// first value.
template <typename... Values>
[[nodiscard]] Hash hash_values(Domain domain, const Values&... values) {
  return hash_in_domain(domain, encode(values...));
}

}  // namespace furrow
