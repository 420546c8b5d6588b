#pragma once

#include <map>

#include "protocol/block.h"
#include "protocol/request.h"

namespace furrow::gateway {

// Finds the requests of one block by their ids.
class BlockRequests {
 public:
  BlockRequests(const Hash& chain_id, FullBlock block) : chain_id_{chain_id}, block_{std::move(block)} {
    for (const Batch& batch : block_.batches) {
      for_each_request(*batch, [&](ByteView request) {
        if (request.size() > Signature::size())
          requests_.emplace(compute_request_digest(chain_id, request).get_prefix(), request);
      });
    }
  }
  BlockRequests(const BlockRequests&) = delete;
  BlockRequests& operator=(const BlockRequests&) = delete;

  [[nodiscard]] std::optional<exchange::RequestBody> find_body(const RequestId& request_id) const {
    for (auto [entry, end] = requests_.equal_range(request_id.get_prefix()); entry != end; ++entry) {
      auto request = decode<SignedRequest>(entry->second);
      if (request &&
          make_request_id(compute_request_digest(chain_id_, entry->second), request->body.expiry_ms) == request_id)
        return std::move(request->body);
    }
    return std::nullopt;
  }

 private:
  Hash chain_id_;
  FullBlock block_;
  std::multimap<std::uint64_t, ByteView> requests_;  // By the prefix of the digest.
};

}  // namespace furrow::gateway
