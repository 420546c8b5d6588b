#pragma once

#include <bit>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "messages/component.h"

namespace furrow::mempool {

// A peer can name any 32 bytes as a digest. With a hash function that it knew, it could make all of them collide.
class DigestHasher {
 public:
  explicit DigestHasher(const ComponentContext& context) : seed_{derive_secret(context.random_seed, "digest tables")} {}

  std::size_t operator()(const Hash& digest) const {
    std::size_t hash = seed_;
    for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, 4>>(digest.bytes))
      boost::hash_combine(hash, word);
    return hash;
  }
  std::size_t operator()(const RequestId& request_id) const {
    Hash padded_id;
    std::ranges::copy(request_id.bytes, padded_id.bytes.begin());
    return (*this)(padded_id);
  }

 private:
  std::uint64_t seed_;
};

using DigestSet = boost::unordered_flat_set<Hash, DigestHasher>;
template <typename Value>
using DigestMap = boost::unordered_flat_map<Hash, Value, DigestHasher>;

// Replaces the content of `digests` with the batches that `blocks` list.
inline void assign_batch_digests(const std::vector<Block>& blocks, DigestSet& digests) {
  digests.clear();
  for (const Block& block : blocks) {
    for (const BatchReference& reference : block->batches) digests.insert(reference.digest);
  }
}

}  // namespace furrow::mempool
