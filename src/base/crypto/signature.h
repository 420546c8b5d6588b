#pragma once

#include <span>

#include "common/bytes.h"

// The interfaces through which components sign and verify. Production uses Ed25519 (crypto/ed25519.h).
namespace furrow::crypto {

// Thread-safe.
class Signer {
 public:
  virtual ~Signer() = default;
  [[nodiscard]] virtual const PublicKey& get_public_key() const = 0;
  [[nodiscard]] virtual Signature sign_message(ByteView message) const = 0;
};

// docs/cryptography.md states both rules. They differ only on signatures that the key's holder has crafted.
enum class SignatureRule : std::uint8_t {
  // For validators' signatures, which clients verify with any library, and for requests before rules version 3.
  cofactorless,
  // For requests. It accepts whatever the other rule does, and allows batch verification.
  cofactored,
};

// The pointers and the view must outlive the call that verifies them.
struct SignatureCheck {
  const PublicKey* public_key = nullptr;
  const Signature* signature = nullptr;
  ByteView message;
  bool is_valid = false;  // Output.
  SignatureRule rule = SignatureRule::cofactorless;
};

// All zero for a verifier without a key cache.
struct KeyCacheStatistics {
  std::uint64_t check_count = 0;
  std::uint64_t miss_count = 0;  // Keys that had to be decoded because no table was cached.
  std::size_t table_bytes = 0;   // Currently cached, without the pinned keys.
};

// Thread-safe; one instance serves a whole process.
class Verifier {
 public:
  virtual ~Verifier() = default;
  // Sets `is_valid` of each check, independently of the others. Spans of 64 or more are the cheapest per signature.
  virtual void verify_signatures(std::span<SignatureCheck> checks) const = 0;
  // Returns true only if all checks are valid under the cofactored rule. False means that one is invalid, or that
  // verify_signatures() would be faster. It sets no `is_valid`.
  [[nodiscard]] virtual bool try_verify_batch(std::span<const SignatureCheck> /*checks*/) const { return false; }
  [[nodiscard]] virtual KeyCacheStatistics get_key_cache_statistics() const { return {}; }

  [[nodiscard]] bool verify_signature(const PublicKey& public_key, const Signature& signature, ByteView message) const {
    SignatureCheck check{&public_key, &signature, message};
    verify_signatures({&check, 1});
    return check.is_valid;
  }
};

}  // namespace furrow::crypto
