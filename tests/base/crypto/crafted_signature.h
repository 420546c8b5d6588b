#pragma once

#include <sodium.h>

#include "common/assert.h"
#include "crypto/cpu_features.h"
#include "crypto/ed25519.h"
#include "crypto/ed25519_kernel.h"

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

// The cofactorless equation holds exactly if commitment.torsion_multiple + h * key.torsion_multiple is a multiple of 8.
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
inline std::vector<SignatureCheck> make_checks(std::span<const SignedMessage> messages, SignatureRule rule) {
  std::vector<SignatureCheck> checks;
  for (const SignedMessage& item : messages)
    checks.push_back({&item.public_key, &item.signature, item.message, true, rule});
  return checks;
}

inline std::vector<bool> verify_messages(const Verifier& verifier, std::span<const SignedMessage> messages,
                                         SignatureRule rule = SignatureRule::cofactorless) {
  std::vector<SignatureCheck> checks = make_checks(messages, rule);
  verifier.verify_signatures(checks);
  std::vector<bool> verdicts;
  verdicts.reserve(checks.size());
  for (const SignatureCheck& check : checks) verdicts.push_back(check.is_valid);
  return verdicts;
}

// Calls the kernel itself, which takes a batch of any size.
inline bool verify_as_batch(std::span<const SignedMessage> messages, bool use_avx512) {
  const std::vector<SignatureCheck> checks = make_checks(messages, SignatureRule::cofactored);
  SignatureBatch batch;
  for (const SignatureCheck& check : checks) {
    batch.key_indexes.push_back(static_cast<std::uint32_t>(batch.keys.size()));
    batch.keys.push_back(check.public_key);
    batch.checks.push_back(&check);
  }
  return checks.empty() || (use_avx512 && has_avx512_ifma() ? avx512::verify_batch(batch) : avx2::verify_batch(batch));
}

// Returns whether the batch of all valid messages is accepted, and each invalid message is rejected as a batch.
inline bool do_batches_agree(std::span<const SignedMessage> messages, const std::vector<bool>& verdicts,
                             bool use_avx512) {
  std::vector<SignedMessage> valid_messages;
  for (std::size_t index = 0; index < messages.size(); ++index) {
    if (verdicts[index]) valid_messages.push_back(messages[index]);
    if (!verdicts[index] && verify_as_batch(messages.subspan(index, 1), use_avx512)) return false;
  }
  return verify_as_batch(valid_messages, use_avx512);
}

struct Comparison {
  // Both are from libsodium.
  std::vector<bool> expected_verdicts;
  std::vector<bool> cofactored_verdicts;
  bool does_kernel_agree = false;
};

// Verifies by both rules with libsodium and with each kernel: through small tables, large ones and batches.
inline Comparison compare_with_libsodium(std::span<const SignedMessage> messages) {
  const auto sodium = make_ed25519_verifier({.use_vector_kernel = false});
  Comparison comparison{verify_messages(*sodium, messages),
                        verify_messages(*sodium, messages, SignatureRule::cofactored), true};
  std::vector<PublicKey> keys;
  for (const SignedMessage& item : messages) keys.push_back(item.public_key);
  for (const bool use_avx512 : {true, false}) {
    for (const auto& pinned_keys : {std::vector<PublicKey>{}, keys}) {
      const auto verifier =
          make_ed25519_verifier({.use_avx512 = use_avx512, .key_cache_capacity_bytes = 0, .pinned_keys = pinned_keys});
      comparison.does_kernel_agree &= verify_messages(*verifier, messages) == comparison.expected_verdicts;
      comparison.does_kernel_agree &=
          verify_messages(*verifier, messages, SignatureRule::cofactored) == comparison.cofactored_verdicts;
    }
    comparison.does_kernel_agree &= do_batches_agree(messages, comparison.cofactored_verdicts, use_avx512);
  }
  return comparison;
}

}  // namespace furrow::crypto
