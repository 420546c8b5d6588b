#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "protocol/request.h"

namespace furrow::gateway {

// Clients choose the ids that they watch, so the hash is seeded and covers the whole id.
struct RequestIdHash {
  std::uint64_t seed = 0;
  std::size_t operator()(const RequestId& request_id) const {
    return XXH3_64bits_withSeed(request_id.data(), RequestId::size(), seed);
  }
};

}  // namespace furrow::gateway
