#include "consensus/caching_verifier.h"

#include "common/assert.h"

namespace furrow::consensus {

CachingVerifier::Entry CachingVerifier::make_entry(const crypto::SignatureCheck& check) {
  FURROW_ASSERT(check.message.size() == Hash::size(), "message has {} bytes", check.message.size());
  Entry entry{*check.public_key, *check.signature};
  std::memcpy(entry.digest.data(), check.message.data(), Hash::size());
  return entry;
}

void CachingVerifier::verify_signatures(std::span<crypto::SignatureCheck> checks) const {
  std::vector<crypto::SignatureCheck> misses;
  for (crypto::SignatureCheck& check : checks) {
    const Entry entry = make_entry(check);
    check.is_valid = newer_.contains(entry) || older_.contains(entry);
    if (!check.is_valid) misses.push_back(check);
  }
  if (misses.empty()) return;
  miss_count_ += misses.size();
  verifier_.verify_signatures(misses);
  auto miss = misses.begin();
  for (crypto::SignatureCheck& check : checks) {
    if (check.is_valid) continue;
    check.is_valid = (miss++)->is_valid;
    if (!check.is_valid) continue;
    if (newer_.size() == kGenerationCapacity) {
      older_.clear();
      older_.swap(newer_);
    }
    newer_.insert(make_entry(check));
  }
}

}  // namespace furrow::consensus
