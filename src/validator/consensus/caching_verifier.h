#pragma once

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "crypto/signature.h"

namespace furrow::consensus {

// Remembers valid signatures over digests. The same votes and timeouts arrive inside many peers' certificates.
// Unlike other verifiers it is not thread-safe, and each message must be a Hash.
class CachingVerifier final : public crypto::Verifier {
 public:
  // The cache holds two generations of this many signatures and drops the older when the newer is full.
  static constexpr std::size_t kGenerationCapacity = 2048;

  explicit CachingVerifier(const crypto::Verifier& verifier) : verifier_{verifier} {}
  void verify_signatures(std::span<crypto::SignatureCheck> checks) const override;
  // How many signatures have needed a real check.
  [[nodiscard]] std::size_t get_miss_count() const { return miss_count_; }

 private:
  struct Entry {
    PublicKey public_key;
    Signature signature;
    Hash digest;
    bool operator==(const Entry&) const = default;
    friend std::size_t hash_value(const Entry& entry) {
      return entry.signature.get_prefix() ^ entry.digest.get_prefix();
    }
  };

  static Entry make_entry(const crypto::SignatureCheck& check);

  const crypto::Verifier& verifier_;
  mutable std::size_t miss_count_ = 0;
  mutable boost::unordered_flat_set<Entry> newer_;
  mutable boost::unordered_flat_set<Entry> older_;
};

}  // namespace furrow::consensus
