#pragma once

#include <sodium.h>

#include "common/assert.h"
#include "crypto/ed25519.h"

// Builds signatures that no honest signer produces, with libsodium's group operations.
namespace furrow::crypto {

using EncodedPoint = PublicKey;
using EncodedScalar = FixedBytes<32, struct EncodedScalarTag>;

struct SignedMessage {
  PublicKey public_key;
  Signature signature;
  Bytes message;
};

// The point [scalar]B + [torsion_multiple]T, where T has order 8.
struct PointLogarithm {
  EncodedScalar scalar;
  std::size_t torsion_multiple = 0;
};

inline EncodedScalar reduce_bytes(ByteView bytes) {
  std::array<std::uint8_t, 64> padded{};
  std::ranges::copy(bytes, padded.begin());
  EncodedScalar scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), padded.data());
  return scalar;
}

inline EncodedPoint compute_point(const PointLogarithm& logarithm) {
  static const auto generator =
      *EncodedPoint::parse_hex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");
  EncodedPoint point{{1}};
  if (logarithm.scalar != EncodedScalar{}) {
    FURROW_ASSERT(crypto_scalarmult_ed25519_base_noclamp(point.data(), logarithm.scalar.data()) == 0, "scalar={}",
                  logarithm.scalar);
  }
  for (std::size_t count = 0; count < logarithm.torsion_multiple; ++count) {
    FURROW_ASSERT(crypto_core_ed25519_add(point.data(), point.data(), generator.data()) == 0, "point={}", point);
  }
  return point;
}

// Signs with S = nonce + h * secret over the given encodings of A and R, whichever points they encode.
inline SignedMessage sign_with_encodings(const EncodedPoint& key, const EncodedScalar& secret,
                                         const EncodedPoint& commitment, const EncodedScalar& nonce, ByteView message) {
  Bytes input(commitment.bytes.begin(), commitment.bytes.end());
  std::ranges::copy(key.bytes, std::back_inserter(input));
  std::ranges::copy(message, std::back_inserter(input));
  std::array<std::uint8_t, 64> digest{};
  crypto_hash_sha512(digest.data(), input.data(), input.size());
  EncodedScalar product;
  crypto_core_ed25519_scalar_mul(product.data(), reduce_bytes(digest).data(), secret.data());
  SignedMessage result{key, {}, Bytes(message.begin(), message.end())};
  std::ranges::copy(commitment.bytes, result.signature.data());
  crypto_core_ed25519_scalar_add(result.signature.data() + 32, product.data(), nonce.data());
  return result;
}

// The equation holds exactly if commitment.torsion_multiple + h * key.torsion_multiple is a multiple of 8.
inline SignedMessage sign_with_logarithms(const PointLogarithm& key, const PointLogarithm& commitment,
                                          ByteView message) {
  return sign_with_encodings(compute_point(key), key.scalar, compute_point(commitment), commitment.scalar, message);
}

// Adds L to S, modulo 2^256.
inline void add_group_order(Signature& signature) {
  static const auto order =
      *EncodedScalar::parse_hex("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
  sodium_add(signature.data() + 32, order.data(), EncodedScalar::size());
}

// Each check starts as valid, so that a verifier that skips it is detected.
inline std::vector<bool> verify_messages(const Verifier& verifier, std::span<const SignedMessage> messages) {
  std::vector<SignatureCheck> checks;
  for (const SignedMessage& item : messages) checks.push_back({&item.public_key, &item.signature, item.message, true});
  verifier.verify_signatures(checks);
  std::vector<bool> verdicts;
  verdicts.reserve(checks.size());
  for (const SignatureCheck& check : checks) verdicts.push_back(check.is_valid);
  return verdicts;
}

struct Comparison {
  std::vector<bool> expected_verdicts;  // From libsodium.
  bool does_kernel_agree = false;
};

// Verifies with libsodium and with each kernel, through both small tables and large ones.
inline Comparison compare_with_libsodium(std::span<const SignedMessage> messages) {
  Comparison comparison{verify_messages(*make_ed25519_verifier({.use_vector_kernel = false}), messages), true};
  std::vector<PublicKey> keys;
  for (const SignedMessage& item : messages) keys.push_back(item.public_key);
  for (const bool use_avx512 : {true, false}) {
    for (const auto& pinned_keys : {std::vector<PublicKey>{}, keys}) {
      const auto verifier =
          make_ed25519_verifier({.use_avx512 = use_avx512, .key_cache_capacity_bytes = 0, .pinned_keys = pinned_keys});
      comparison.does_kernel_agree &= verify_messages(*verifier, messages) == comparison.expected_verdicts;
    }
  }
  return comparison;
}

}  // namespace furrow::crypto
